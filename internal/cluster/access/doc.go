// Package access decides who belongs to a cluster, and what each role may ask of the store.
//
// # Registry
//
// Every node holds the CA key and a registry with one record for each token and
// each credential. The registry is a file beside the node's store, not a part of
// the keyspace. No store request can reach it, and joins, renewals and
// authentication need no range, so they work before the cluster has formed.
//
// A record only moves forward: its expiry time rises, and its revocation is final.
// Two registries therefore merge without coordination. The node that creates a
// token or a revocation sends it to every node before it answers. Each node also
// compares digests with one random peer per second, and with several before it
// admits its first client, which repairs whatever it has missed.
//
// A credential is valid by its signature unless it is revoked. Its record serves
// to list it, and any node that sees an unlisted certificate adds one.
//
// # Enrollment
//
// A Token names some nodes and pins the CA. Join sends it with a new public key
// and receives a certificate. A Renewer replaces the certificate and the key
// while the credential's ID stays, so that a revocation covers every renewal.
// An expired certificate needs a new token, unless its holder has the CA key.
//
// # Replacement of the CA
//
// The CA is in each node's credential, and spreads with the exchanges of records: the later
// certificate.Revision wins. A Renewer polls a node for that revision, and reports the one
// in its file, which the registry records. The former CA is retired only once no
// usable credential depends on it (service_authority.go).
package access
