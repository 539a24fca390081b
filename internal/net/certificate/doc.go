// Package certificate issues, stores and verifies the credentials of one cluster.
//
// A cluster has its own certificate authority (CA). A peer is identified by a
// certificate that this CA signed and by the Identity in that certificate, not by
// a host name, so a node can change its address without a new certificate.
// Every connection uses TLS 1.3. Only RoleNode may act as a server.
//
// A Credential is one PEM file, so that a renewal replaces it atomically:
//
//	CERTIFICATE   the machine's certificate
//	PRIVATE KEY   its key, which never leaves the machine
//	CERTIFICATE   the CA certificate
//	PRIVATE KEY   the CA key; only in the credential of a node
//	CERTIFICATE   the former CA certificate; only while it is trusted
//
// A CA is replaced by a successor that it has signed. A credential trusts its CA, its
// former CA until the former CA is retired, and their successors, so the machines of a cluster
// can move to the new key in any order (succession.go).
//
// A client that has no valid certificate opens an enrollment connection, which
// it marks by its TLS server name. Such a connection has no role, and serves only
// to join or to renew. Package access decides who may, and what is revoked.
package certificate
