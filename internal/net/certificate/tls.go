package certificate

import (
	"crypto/tls"
	"errors"
	"fmt"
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
}

// NewClientTLS returns the configuration of a client that accepts only nodes of
// the same cluster. admitNode is optional, and may refuse a node.
func (c *Credential) NewClientTLS(admitNode func(Identity) error) *tls.Config {
	config := c.NewRenewalTLS()
	config.ServerName = regularServerName
	config.VerifyConnection = func(state tls.ConnectionState) error {
		node, err := verifyNode(state, c.authority.GetFingerprint())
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
	config := NewJoinTLS(c.authority.GetFingerprint())
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return &c.current.Load().Certificate, nil
	}
	return config
}

// NewJoinTLS returns the configuration of an enrollment connection to a node of the CA with
// fingerprint. It ignores the local clock, so that the node's answer can report a skew.
func NewJoinTLS(fingerprint Fingerprint) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		ServerName: enrollmentServerName,
		// VerifyConnection replaces the verification against host names and system roots.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			_, err := verifyNode(state, fingerprint)
			return err
		},
	}
}

// verifyNode returns the identity of a server, whose chain is its certificate and that of the CA.
func verifyNode(state tls.ConnectionState, expected Fingerprint) (Identity, error) {
	if len(state.PeerCertificates) != 2 {
		return Identity{}, errors.New("wrong address: the server's certificate is not that of a Nereid node")
	}
	authority := Authority{Certificate: state.PeerCertificates[1]}
	if actual := authority.GetFingerprint(); actual != expected {
		return Identity{}, fmt.Errorf("wrong cluster: the node has %v, and this machine's credential or token is from %v: "+
			"check the addresses, or join that cluster with one of its tokens", actual, expected)
	}
	node, err := authority.verifySignature(state.PeerCertificates[0])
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
	if peer.Identity, err = c.authority.verifySignature(state.PeerCertificates[0]); err != nil || peer.IsEnrolling {
		return peer, err
	}
	return peer, peer.CheckValidity("the node")
}
