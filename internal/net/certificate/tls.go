package certificate

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
)

// The server name tells a node what kind of connection the client opens. The
// reserved top-level domain guarantees that it names no real host.
const (
	regularServerName    = "node.nereid.invalid"
	enrollmentServerName = "enrollment.nereid.invalid"
)

// Peer is the client of a connection.
type Peer struct {
	// Identity is zero on an enrollment connection without a certificate.
	Identity
	// IsEnrolling means that the certificate may be absent or expired, and so grants no role.
	IsEnrolling bool
	// Issuer is the CA that signed the certificate, or nil without one.
	Issuer *x509.Certificate
}

// NewClientTLS returns the configuration of a client that accepts only nodes of
// the same cluster. admitNode is optional, and may refuse a node.
func (c *Credential) NewClientTLS(admitNode func(Identity) error) *tls.Config {
	config := c.NewRenewalTLS()
	config.ServerName = regularServerName
	config.VerifyConnection = func(state tls.ConnectionState) error {
		node, err := verifyNode(state, c.checkNodeAuthorities)
		if err == nil && admitNode != nil {
			err = admitNode(node)
		}
		if err != nil {
			return err
		}
		if err := node.CheckValidity("this machine"); err != nil {
			return fmt.Errorf("%w; a running node renews its certificate, so check both clocks", err)
		}
		return nil
	}
	return config
}

// NewRenewalTLS returns the configuration of an enrollment connection that presents the certificate.
func (c *Credential) NewRenewalTLS() *tls.Config {
	config := newEnrollmentTLS(c.checkNodeAuthorities)
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return &c.current.Load().Certificate, nil
	}
	return config
}

// NewJoinTLS returns the configuration of an enrollment connection to a node that trusts the CA whose certificate has digest.
func NewJoinTLS(digest Fingerprint) *tls.Config {
	return newEnrollmentTLS(func(authorities []*x509.Certificate) error {
		index := slices.IndexFunc(authorities, func(listed *x509.Certificate) bool {
			return Authority{Certificate: listed}.GetCertificateDigest() == digest
		})
		if index < 0 || !isSameOrSuccessor(authorities[0], authorities[index]) {
			return fmt.Errorf("wrong cluster: the node has %v, and the token is from %v: check the addresses, or use a new token if the cluster's CA has been replaced",
				Authority{Certificate: authorities[0]}.GetCertificateDigest(), digest)
		}
		return nil
	})
}

// checkNodeAuthorities returns an error unless c trusts the first of a node's CAs, which has issued its certificate.
func (c *Credential) checkNodeAuthorities(authorities []*x509.Certificate) error {
	issuer := Authority{Certificate: authorities[0]}
	// The node may have retired the CA in memory, because the file has its successor. The client sends its certificate after this check.
	if issuer.GetRevision().Rank > c.GetAuthority().GetRevision().Rank {
		c.AdoptSaved()
	}
	own := c.GetAuthority()
	switch {
	case own.IsTrustedIssuer(issuer.Certificate):
		return nil
	case issuer.GetFingerprint() == own.GetFingerprint():
		return newReplacementError(issuer.Certificate, own.Certificate)
	default:
		return fmt.Errorf("wrong cluster: the node has %v, and this machine's credential is from %v: "+
			"check the addresses, or join that cluster with one of its tokens", issuer.GetFingerprint(), own.GetFingerprint())
	}
}

// newEnrollmentTLS ignores the local clock, so that the node's answer can report a skew.
func newEnrollmentTLS(checkAuthorities func([]*x509.Certificate) error) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		ServerName: enrollmentServerName,
		// VerifyConnection replaces the verification against host names and system roots.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			_, err := verifyNode(state, checkAuthorities)
			return err
		},
	}
}

// verifyNode returns the identity of a server, whose chain is its certificate, the certificate of the CA and the certificate of any former CA.
func verifyNode(state tls.ConnectionState, checkAuthorities func([]*x509.Certificate) error) (Identity, error) {
	if len(state.PeerCertificates) < 2 {
		return Identity{}, errors.New("wrong address: the server's certificate is not that of a Nereid node")
	}
	if err := checkAuthorities(state.PeerCertificates[1:]); err != nil {
		return Identity{}, err
	}
	node, err := Authority{Certificate: state.PeerCertificates[1]}.verifySignature(state.PeerCertificates[0])
	if err == nil && node.Role != RoleNode {
		err = fmt.Errorf("the server presents %v, expected the node role", node)
	}
	return node, err
}

// NewServerTLS returns the configuration of a node's server. It accepts every client, and
// the caller must pass each connection to VerifyClient. A TLS alert could not name the cause of a refusal.
func (c *Credential) NewServerTLS() *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		ClientAuth:             tls.RequestClientCert,
		SessionTicketsDisabled: true,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return &c.current.Load().Certificate, nil
		},
	}
}

// VerifyClient returns the client of a completed handshake, or the cause for which it must be refused.
func (c *Credential) VerifyClient(state tls.ConnectionState) (peer Peer, err error) {
	peer.IsEnrolling = state.ServerName == enrollmentServerName
	if len(state.PeerCertificates) == 0 {
		if !peer.IsEnrolling {
			err = errors.New("the client presented no certificate: obtain one with 'nereid join'")
		}
		return peer, err
	}
	own := c.GetAuthority()
	peer.Issuer = own.Certificate
	if len(state.PeerCertificates) > 1 {
		if stated := (Authority{Certificate: state.PeerCertificates[1]}); own.IsTrustedIssuer(stated.Certificate) {
			peer.Issuer = stated.Certificate
		} else if stated.GetFingerprint() == own.GetFingerprint() {
			return peer, newReplacementError(own.Certificate, stated.Certificate)
		}
	}
	if peer.Identity, err = (Authority{Certificate: peer.Issuer}).verifySignature(state.PeerCertificates[0]); err != nil || peer.IsEnrolling {
		return peer, err
	}
	return peer, peer.CheckValidity("the node")
}
