package tlsrecord

import (
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/nereidfs/nereid/internal/base/aesgcm"
)

const nonceLength = 12

type cipherSuite struct {
	newHash   func() hash.Hash
	newCipher func(key []byte) (cipher.AEAD, error)
	keyLength int
}

var cipherSuites = map[uint16]cipherSuite{
	tls.TLS_AES_128_GCM_SHA256:       {sha256.New, aesgcm.New, 16},
	tls.TLS_AES_256_GCM_SHA384:       {sha512.New384, aesgcm.New, 32},
	tls.TLS_CHACHA20_POLY1305_SHA256: {sha256.New, chacha20poly1305.New, chacha20poly1305.KeySize},
}

// expandLabel is HKDF-Expand-Label with an empty context (RFC 8446, section 7.1).
func (s cipherSuite) expandLabel(secret []byte, label string, length int) ([]byte, error) {
	label = "tls13 " + label
	info := append(binary.BigEndian.AppendUint16(nil, uint16(length)), byte(len(label)))
	return hkdf.Expand(s.newHash, secret, string(info)+label+"\x00", length)
}

// trafficKey protects the records of one direction.
type trafficKey struct {
	cipher    cipher.AEAD
	iv, nonce [nonceLength]byte
	// sequenceNumber is that of the next record.
	sequenceNumber uint64
}

func deriveTrafficKey(suiteID uint16, secret []byte) (*trafficKey, error) {
	suite, isKnown := cipherSuites[suiteID]
	if !isKnown || len(secret) != suite.newHash().Size() {
		return nil, fmt.Errorf("cannot use the cipher suite %s with a secret of %d bytes", tls.CipherSuiteName(suiteID), len(secret))
	}
	key, keyErr := suite.expandLabel(secret, "key", suite.keyLength)
	iv, ivErr := suite.expandLabel(secret, "iv", nonceLength)
	if err := errors.Join(keyErr, ivErr); err != nil {
		return nil, err
	}
	aead, err := suite.newCipher(key)
	return &trafficKey{cipher: aead, iv: [nonceLength]byte(iv)}, err
}

// takeNonce returns the nonce of the next record, which is valid until the next call.
func (k *trafficKey) takeNonce() []byte {
	k.nonce = k.iv
	lowBytes := k.nonce[nonceLength-8:]
	binary.BigEndian.PutUint64(lowBytes, binary.BigEndian.Uint64(lowBytes)^k.sequenceNumber)
	k.sequenceNumber++
	return k.nonce[:]
}
