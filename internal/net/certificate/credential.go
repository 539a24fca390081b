package certificate

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"sync/atomic"
)

// Credential is a certificate with its key and its CA. It is safe for concurrent use.
type Credential struct {
	authority Authority
	// current is replaced by a renewal. Each TLS handshake reads it.
	current atomic.Pointer[keyPair]
}

type keyPair struct {
	tls.Certificate
	identity Identity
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
	}
	chain := [][]byte{certificate.Raw, authority.Certificate.Raw}
	credential := &Credential{authority: authority}
	credential.current.Store(&keyPair{tls.Certificate{Certificate: chain, PrivateKey: key, Leaf: certificate}, identity})
	return credential, nil
}

func isKeyOf(certificate *x509.Certificate, key crypto.Signer) bool {
	publicKey, isECDSA := certificate.PublicKey.(*ecdsa.PublicKey)
	return isECDSA && key != nil && publicKey.Equal(key.Public())
}

// GetAuthority returns the CA of the cluster.
func (c *Credential) GetAuthority() Authority { return c.authority }

// GetIdentity returns the identity in the current certificate.
func (c *Credential) GetIdentity() Identity { return c.current.Load().identity }

// Replace makes later connections use the certificate of renewed, which has the same CA.
func (c *Credential) Replace(renewed *Credential) { c.current.Store(renewed.current.Load()) }
