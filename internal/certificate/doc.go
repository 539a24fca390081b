// Package certificate creates and loads the credentials of one cluster.
//
// A cluster has its own certificate authority (CA). A peer is identified by a
// certificate that this CA signed and by the Role in that certificate, not by
// a host name, so a node can change its address without a new certificate.
// Every connection uses TLS 1.3 and authenticates both sides. Only RoleNode
// may act as a server.
//
// The files of a certificate directory are:
//
//	ca.crt             the CA certificate; every process needs it
//	ca.key             the CA key; needed only to issue certificates
//	ROLE.crt, ROLE.key one pair for each of node, admin and worker
//
// A process needs only ca.crt and the pair of its own role.
package certificate
