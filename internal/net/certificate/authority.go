package certificate

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"time"
)

const authorityName = "Nereid CA"

// Authority is the CA of a cluster.
type Authority struct {
	Certificate *x509.Certificate
	// Key is nil except on a node.
	Key crypto.Signer
	// Former is the predecessor of Certificate while the predecessor is still trusted, and otherwise nil.
	Former *x509.Certificate
}

// Fingerprint is the SHA-256 digest of a CA certificate.
type Fingerprint [sha256.Size]byte

// String returns the prefix by which messages distinguish clusters.
func (f Fingerprint) String() string { return fmt.Sprintf("CA %x", f[:6]) }

// GenerateKey returns a new private key.
func GenerateKey() (crypto.Signer, error) { return ecdsa.GenerateKey(elliptic.P256(), rand.Reader) }

// GenerateAuthority returns the CA of a new cluster. It never expires.
func GenerateAuthority() (Authority, error) {
	key, err := GenerateKey()
	if err != nil {
		return Authority{}, err
	}
	template := buildAuthorityTemplate(pkix.Name{CommonName: authorityName})
	certificate, err := Authority{Certificate: template, Key: key}.signTemplate(template, key.Public())
	return Authority{Certificate: certificate, Key: key}, err
}

func buildAuthorityTemplate(subject pkix.Name) *x509.Certificate {
	return &x509.Certificate{
		Subject:               subject,
		NotBefore:             time.Unix(0, 0),
		NotAfter:              time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC),
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
		KeyUsage:              x509.KeyUsageCertSign,
	}
}

// SignCertificate certifies that the holder of publicKey has identity.
func (a Authority) SignCertificate(identity Identity, publicKey crypto.PublicKey) (*x509.Certificate, error) {
	return a.signTemplate(&x509.Certificate{
		Subject:   identity.buildSubject(),
		NotBefore: identity.IssueTime.Add(-MaxClockOffset),
		NotAfter:  identity.ExpiryTime,
		KeyUsage:  x509.KeyUsageDigitalSignature,
	}, publicKey)
}

func (a Authority) signTemplate(template *x509.Certificate, publicKey crypto.PublicKey) (*x509.Certificate, error) {
	encoded, err := x509.CreateCertificate(rand.Reader, template, a.Certificate, publicKey, a.Key)
	if err != nil {
		return nil, fmt.Errorf("sign a certificate: %w", err)
	}
	return x509.ParseCertificate(encoded)
}

// IssueCredential returns a credential with a new key, for use on this machine.
func (a Authority) IssueCredential(identity Identity) (*Credential, error) {
	key, err := GenerateKey()
	if err != nil {
		return nil, err
	}
	certificate, err := a.SignCertificate(identity, key.Public())
	if err != nil {
		return nil, err
	}
	if identity.Role != RoleNode {
		a.Key = nil
	}
	return NewCredential(a, certificate, key)
}

// verifySignature returns the identity in a certificate that a has signed, whatever its age.
func (a Authority) verifySignature(certificate *x509.Certificate) (Identity, error) {
	if err := certificate.CheckSignatureFrom(a.Certificate); err != nil {
		return Identity{}, fmt.Errorf("wrong cluster: certificate %q was not issued by %v", certificate.Subject.CommonName, a.GetFingerprint())
	}
	return parseIdentity(certificate)
}
