package aesgcm

import (
	"crypto/aes"
	"crypto/cipher"
)

// New returns the fastest implementation for key, which has 16, 24 or 32 bytes.
func New(key []byte) (cipher.AEAD, error) {
	if vectorized := newVectorCipher(key); vectorized != nil {
		return vectorized, nil
	}
	return newStandardCipher(key)
}

func newStandardCipher(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}
