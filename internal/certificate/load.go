package certificate

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
)

// serverName is the one DNS name of every node certificate. Clients verify it
// in place of the host that they dialed. The reserved top-level domain
// guarantees that it names no real host.
const serverName = "node.nereid.invalid"

// LoadClientTLS returns the configuration of a client that presents the
// certificate of role, and accepts only nodes of the same cluster.
func LoadClientTLS(directory string, role Role) (*tls.Config, error) {
	authorities, pair, err := loadCredentials(directory, role)
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{pair},
		RootCAs:      authorities,
		ServerName:   serverName,
		VerifyConnection: func(state tls.ConnectionState) error {
			return verifyRole(state.PeerCertificates[0], RoleNode)
		},
	}, nil
}

// LoadServerTLS returns the configuration of a node's server, which accepts
// clients of the same cluster in any role.
func LoadServerTLS(directory string) (*tls.Config, error) {
	authorities, pair, err := loadCredentials(directory, RoleNode)
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{pair},
		ClientCAs:              authorities,
		ClientAuth:             tls.RequireAndVerifyClientCert,
		SessionTicketsDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			_, err := GetRole(state.PeerCertificates[0])
			return err
		},
	}, nil
}

// loadCredentials also verifies the process's own certificate, so that a wrong
// or expired file is reported at startup and not as a peer's TLS alert.
func loadCredentials(directory string, role Role) (*x509.CertPool, tls.Certificate, error) {
	if err := role.validate(); err != nil {
		return nil, tls.Certificate{}, err
	}
	authorityPath := getCertificatePath(directory, authorityName)
	authorityPEM, err := os.ReadFile(authorityPath)
	if err != nil {
		return nil, tls.Certificate{}, fmt.Errorf("load CA certificate: %w", err)
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(authorityPEM) {
		return nil, tls.Certificate{}, fmt.Errorf("load CA certificate: %s has no PEM certificate", authorityPath)
	}
	certificatePath, keyPath := getCertificatePath(directory, string(role)), getKeyPath(directory, string(role))
	pair, err := tls.LoadX509KeyPair(certificatePath, keyPath)
	if err != nil {
		return nil, tls.Certificate{}, fmt.Errorf("load %s and %s: %w", certificatePath, keyPath, err)
	}
	options := x509.VerifyOptions{Roots: authorities, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	if _, err := pair.Leaf.Verify(options); err != nil {
		return nil, tls.Certificate{}, fmt.Errorf("verify %s against %s: %w", certificatePath, authorityPath, err)
	}
	if err := verifyRole(pair.Leaf, role); err != nil {
		return nil, tls.Certificate{}, fmt.Errorf("verify %s: %w", certificatePath, err)
	}
	return authorities, pair, nil
}

func verifyRole(certificate *x509.Certificate, expectedRole Role) error {
	role, err := GetRole(certificate)
	if err == nil && role != expectedRole {
		return fmt.Errorf("certificate has role %q: expected %q", role, expectedRole)
	}
	return err
}
