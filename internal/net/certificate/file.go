package certificate

import (
	"crypto"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"

	"github.com/nereidfs/nereid/internal/base/atomicfile"
	"github.com/nereidfs/nereid/internal/base/config"
)

const (
	certificateBlockType = "CERTIFICATE"
	keyBlockType         = "PRIVATE KEY"
	otherUsersMask       = 0o007
)

// LoadCredential reads the file at path, which must not be accessible to all users.
func LoadCredential(path string) (*Credential, error) {
	content, err := config.ReadTextFile(path)
	if errors.Is(err, os.ErrPermission) {
		return nil, fmt.Errorf("load the credential: %w; run the command as the owner of the file", err)
	} else if err != nil {
		return nil, fmt.Errorf("load the credential: %w; 'nereid init' or 'nereid join' creates it", err)
	}
	if info, err := os.Stat(path); err == nil && info.Mode()&otherUsersMask != 0 {
		return nil, fmt.Errorf("credential %s holds a private key, and its mode %#o opens it to all users: run 'chmod o-rwx' on it", path, info.Mode().Perm())
	}
	credential, err := decodeCredential([]byte(content))
	if err != nil {
		return nil, fmt.Errorf("credential %s is damaged: %w; remove it and run 'nereid join'", path, err)
	}
	credential.path = path
	return credential, nil
}

// LoadSaved returns what the file of c now holds, which another process may have renewed. It fails after a removal or a later join.
func (c *Credential) LoadSaved() (*Credential, error) {
	saved, err := LoadCredential(c.path)
	if err == nil && saved.GetIdentity().ID != c.GetIdentity().ID {
		return nil, fmt.Errorf("%s now holds %v: restart this process to use it", c.path, saved.GetIdentity())
	}
	return saved, err
}

// AdoptSaved takes a later Revision from the file of c, which another process may have renewed. It returns that of the file, or zero.
func (c *Credential) AdoptSaved() Revision {
	saved, err := c.LoadSaved()
	if err != nil {
		return Revision{}
	}
	revision := saved.GetAuthority().GetRevision()
	if revision.IsAfter(c.GetAuthority().GetRevision()) {
		c.Replace(saved)
	}
	return revision
}

// SaveRenewal writes renewed to the file of c. It undoes no removal, no later join and no later Revision.
func (c *Credential) SaveRenewal(renewed *Credential) error {
	c.saveMutex.Lock()
	defer c.saveMutex.Unlock()
	saved, err := c.LoadSaved()
	if err != nil || saved.GetAuthority().GetRevision().IsAfter(renewed.GetAuthority().GetRevision()) {
		return err
	}
	return renewed.Save(c.path)
}

func decodeCredential(content []byte) (*Credential, error) {
	var certificates []*x509.Certificate
	var keys []crypto.Signer
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == certificateBlockType {
			certificate, err := x509.ParseCertificate(block.Bytes)
			if err != nil {
				return nil, err
			}
			certificates = append(certificates, certificate)
			continue
		}
		key, err := DecodeKey(block.Bytes)
		if err != nil {
			return nil, err
		}
		keys = append(keys, key)
	}
	if len(certificates) < 2 || len(keys) == 0 {
		return nil, fmt.Errorf("it has %d PEM certificates and %d keys, expected 2 certificates and a key", len(certificates), len(keys))
	}
	authority := Authority{Certificate: certificates[1]}
	if len(certificates) > 2 {
		authority.Former = certificates[2]
	}
	if len(keys) > 1 {
		authority.Key = keys[1]
	}
	return NewCredential(authority, certificates[0], keys[0])
}

// DecodeKey parses a private key in PKCS #8 form.
func DecodeKey(encoded []byte) (crypto.Signer, error) {
	key, err := x509.ParsePKCS8PrivateKey(encoded)
	if signer, isSigner := key.(crypto.Signer); isSigner || err != nil {
		return signer, err
	}
	return nil, fmt.Errorf("a key of type %T cannot sign", key)
}

func encodeCertificate(certificate *x509.Certificate) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: certificateBlockType, Bytes: certificate.Raw})
}

func encodeKeyPair(certificate *x509.Certificate, key crypto.PrivateKey) ([]byte, error) {
	content := encodeCertificate(certificate)
	if key == nil {
		return content, nil
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	return append(content, pem.EncodeToMemory(&pem.Block{Type: keyBlockType, Bytes: encodedKey})...), err
}

// Save replaces the file at path atomically. A new file has mode 0600. An existing
// one keeps its owner, group and mode, with which an administrator may have shared it.
func (c *Credential) Save(path string) error {
	if err := c.writeFile(path); err != nil {
		return fmt.Errorf("save the credential to %s: %w", path, err)
	}
	return nil
}

func (c *Credential) writeFile(path string) error {
	pair := c.current.Load()
	ownBlocks, ownErr := encodeKeyPair(pair.Leaf, pair.PrivateKey)
	authorityBlocks, authorityErr := encodeKeyPair(pair.authority.Certificate, pair.authority.Key)
	if err := errors.Join(ownErr, authorityErr); err != nil {
		return err
	}
	if former := pair.authority.Former; former != nil {
		authorityBlocks = append(authorityBlocks, encodeCertificate(former)...)
	}
	return atomicfile.ReplaceSecret(path, append(ownBlocks, authorityBlocks...), otherUsersMask)
}
