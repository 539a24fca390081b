//go:build !amd64

package aesgcm

import "crypto/cipher"

func newVectorCipher([]byte) cipher.AEAD { return nil }
