// Package randomid generates random IDs. No ID is 0, which stands for an absent one.
package randomid

import (
	cryptorand "crypto/rand"
	"encoding/binary"
	"math/rand/v2"
)

// Generate returns an ID from the runtime's generator, which the operating system seeds once. It makes no system call.
func Generate() uint64 {
	return max(rand.Uint64(), 1)
}

// GenerateSecure returns an ID below 1<<bitCount from the operating system's generator. bitCount is from 1 to 64.
func GenerateSecure(bitCount int) uint64 {
	var random [8]byte
	_, _ = cryptorand.Read(random[:]) // It never fails.
	return max(binary.BigEndian.Uint64(random[:])>>(64-bitCount), 1)
}
