package certificate

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

const (
	authorityName = "ca"
	validityYears = 10
	// backdating makes a new certificate valid on machines whose clocks are behind.
	backdating = 24 * time.Hour
)

func getCertificatePath(directory, name string) string { return filepath.Join(directory, name+".crt") }

func getKeyPath(directory, name string) string { return filepath.Join(directory, name+".key") }

type keyPair struct {
	certificate *x509.Certificate
	key         *ecdsa.PrivateKey
}

// GenerateCluster writes a new CA and a certificate for each role to directory,
// which it creates if necessary. It changes nothing if directory already has a
// CA certificate, because a new CA would invalidate every issued certificate.
// Calls for one directory must not overlap.
func GenerateCluster(directory string) error {
	if err := generateCluster(directory); err != nil {
		return fmt.Errorf("generate certificates in %s: %w", directory, err)
	}
	return nil
}

func generateCluster(directory string) error {
	if _, err := os.Stat(getCertificatePath(directory, authorityName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	authority, err := issueKeyPair(&x509.Certificate{
		// The random suffix distinguishes the CAs of different clusters in error messages.
		Subject:               pkix.Name{CommonName: "Nereid CA " + rand.Text()[:8]},
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
		KeyUsage:              x509.KeyUsageCertSign,
	}, nil)
	if err != nil {
		return err
	}
	for _, role := range allRoles {
		pair, err := issueKeyPair(buildTemplate(role), authority)
		if err != nil {
			return err
		}
		if err := pair.write(directory, string(role)); err != nil {
			return err
		}
	}
	// The CA certificate is written last, so that an interrupted call can be repeated.
	return authority.write(directory, authorityName)
}

func buildTemplate(role Role) *x509.Certificate {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: "Nereid " + string(role), OrganizationalUnit: []string{string(role)}},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if role == RoleNode {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		template.DNSNames = []string{serverName}
	}
	return template
}

// issueKeyPair signs template with issuer, or with the new key itself if issuer is nil.
func issueKeyPair(template *x509.Certificate, issuer *keyPair) (*keyPair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	if issuer == nil {
		issuer = &keyPair{certificate: template, key: key}
	}
	template.NotBefore = time.Now().Add(-backdating)
	template.NotAfter = time.Now().AddDate(validityYears, 0, 0)
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer.certificate, key.Public(), issuer.key)
	if err != nil {
		return nil, err
	}
	certificate, err := x509.ParseCertificate(encoded)
	return &keyPair{certificate: certificate, key: key}, err
}

func (p *keyPair) write(directory, name string) error {
	encodedKey, err := x509.MarshalPKCS8PrivateKey(p.key)
	if err != nil {
		return err
	}
	if err := writePEMFile(getKeyPath(directory, name), "PRIVATE KEY", encodedKey, 0o600); err != nil {
		return err
	}
	return writePEMFile(getCertificatePath(directory, name), "CERTIFICATE", p.certificate.Raw, 0o644)
}

// writePEMFile replaces path atomically and durably.
func writePEMFile(path, blockType string, content []byte, mode fs.FileMode) error {
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer directory.Close()
	file, err := os.CreateTemp(directory.Name(), filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	err = errors.Join(pem.Encode(file, &pem.Block{Type: blockType, Bytes: content}), file.Chmod(mode), file.Sync(), file.Close())
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return directory.Sync()
}
