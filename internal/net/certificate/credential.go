package certificate

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"sync"
	"sync/atomic"
)

// Credential is a certificate with its key and its CA. It is safe for concurrent use.
type Credential struct {
	// path is the file from which the credential was loaded, or empty. saveMutex orders its renewals.
	path      string
	saveMutex sync.Mutex
	// current is replaced by a renewal. Each TLS handshake reads it.
	current atomic.Pointer[keyPair]
}

type keyPair struct {
	tls.Certificate
	identity  Identity
	authority Authority
}

// NewCredential verifies that its arguments belong together. It accepts an expired certificate.
func NewCredential(authority Authority, certificate *x509.Certificate, key crypto.Signer) (*Credential, error) {
	identity, err := authority.verifySignature(certificate)
	switch {
	case err != nil:
		return nil, err
	case !isKeyOf(certificate, key):
		return nil, errors.New("the private key does not match the certificate")
	case identity.Role == RoleNode && !isKeyOf(authority.Certificate, authority.Key):
		return nil, errors.New("the CA key is absent or does not match the CA certificate")
	case authority.Former != nil && !isSameOrSuccessor(authority.Certificate, authority.Former):
		return nil, errors.New("the former CA has not signed the CA certificate")
	}
	chain := [][]byte{certificate.Raw, authority.Certificate.Raw}
	if authority.Former != nil {
		chain = append(chain, authority.Former.Raw)
	}
	credential := &Credential{}
	credential.current.Store(&keyPair{tls.Certificate{Certificate: chain, PrivateKey: key, Leaf: certificate}, identity, authority})
	return credential, nil
}

func isKeyOf(certificate *x509.Certificate, key crypto.Signer) bool {
	publicKey, isECDSA := certificate.PublicKey.(*ecdsa.PublicKey)
	return isECDSA && key != nil && publicKey.Equal(key.Public())
}

// GetAuthority returns the CA of the cluster.
func (c *Credential) GetAuthority() Authority { return c.current.Load().authority }

// GetIdentity returns the identity in the current certificate.
func (c *Credential) GetIdentity() Identity { return c.current.Load().identity }

// Replace makes later connections use the certificate and the CA of renewed, unless c has a later Revision.
func (c *Credential) Replace(renewed *Credential) {
	for next := renewed.current.Load(); ; {
		if current := c.current.Load(); current.authority.GetRevision().IsAfter(next.authority.GetRevision()) || c.current.CompareAndSwap(current, next) {
			return
		}
	}
}
