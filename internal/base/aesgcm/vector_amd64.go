package aesgcm

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/fips140"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/cpu"
)

const (
	keyLength     = 16
	nonceLength   = 12
	tagLength     = 16
	roundKeyCount = 11
	// powerCount is the number of blocks that updateHash multiplies before it reduces their sum.
	powerCount = 32
	// laneCount is the number of blocks in a register.
	laneCount = 4
	// The first block of the key stream masks the tag, and the others encrypt the data.
	tagCounter, firstDataCounter = 1, 2
	maxPlaintextLength           = (1<<32 - firstDataCounter) * aes.BlockSize
)

var errAuthentication = errors.New("message authentication failed")

type block = [aes.BlockSize]byte

// vectorCipher computes GHASH as POLYVAL of the reversed blocks (RFC 8452, appendix A).
type vectorCipher struct {
	roundKeys [roundKeyCount]block
	// powers descends to the first power of the hash key. Zeros follow for the unused lanes of a last register.
	powers [powerCount + laneCount - 1]block
}

//go:noescape
func expandKey(key *block, roundKeys *[roundKeyCount]block)

// xorKeyStream writes len(source) bytes to destination. It increments the last 32 bits of a copy of counter.
//
//go:noescape
func xorKeyStream(roundKeys *[roundKeyCount]block, counter *block, destination, source []byte)

// updateHash pads data with zeros to whole blocks.
//
//go:noescape
func updateHash(powers *[powerCount + laneCount - 1]block, hash *block, data []byte)

// newVectorCipher returns nil if the processor, the mode or the length of key rules it out.
func newVectorCipher(key []byte) cipher.AEAD {
	x86 := &cpu.X86
	hasInstructions := x86.HasAES && x86.HasBMI2 && x86.HasAVX512BW && x86.HasAVX512VL && x86.HasAVX512VAES && x86.HasAVX512VPCLMULQDQ
	if !hasInstructions || fips140.Enabled() || len(key) != keyLength {
		return nil
	}
	c := &vectorCipher{}
	expandKey((*block)(key), &c.roundKeys)
	var zero, hashKey block
	xorKeyStream(&c.roundKeys, &zero, hashKey[:], zero[:])
	power := convertHashKey(hashKey)
	for index := powerCount - 1; index >= 0; index-- {
		c.powers[index] = power
		updateHash(&c.powers, &power, zero[:])
	}
	return c
}

// convertHashKey returns mulX_POLYVAL(ByteReverse(hashKey)).
func convertHashKey(hashKey block) (converted block) {
	const polynomialHighBits = 0xc2 << 56
	high, low := binary.BigEndian.Uint64(hashKey[:]), binary.BigEndian.Uint64(hashKey[8:])
	carry := high >> 63
	binary.LittleEndian.PutUint64(converted[:], low<<1|carry)
	binary.LittleEndian.PutUint64(converted[8:], (high<<1|low>>63)^(-carry&polynomialHighBits))
	return converted
}

func (*vectorCipher) NonceSize() int { return nonceLength }

func (*vectorCipher) Overhead() int { return tagLength }

func (c *vectorCipher) Seal(prefix, nonce, plaintext, additionalData []byte) []byte {
	if len(plaintext) > maxPlaintextLength {
		panic(fmt.Sprintf("aesgcm: plaintext has %d bytes, and the limit is %d", len(plaintext), maxPlaintextLength))
	}
	result := slices.Grow(prefix, len(plaintext)+tagLength)[:len(prefix)+len(plaintext)]
	ciphertext := result[len(prefix):]
	c.applyKeyStream(nonce, firstDataCounter, ciphertext, plaintext)
	tag := c.computeTag(nonce, ciphertext, additionalData)
	return append(result, tag[:]...)
}

func (c *vectorCipher) Open(prefix, nonce, sealed, additionalData []byte) ([]byte, error) {
	length := len(sealed) - tagLength
	if length < 0 || length > maxPlaintextLength {
		return nil, errAuthentication
	}
	if tag := c.computeTag(nonce, sealed[:length], additionalData); subtle.ConstantTimeCompare(tag[:], sealed[length:]) != 1 {
		return nil, errAuthentication
	}
	result := slices.Grow(prefix, length)[:len(prefix)+length]
	c.applyKeyStream(nonce, firstDataCounter, result[len(prefix):], sealed[:length])
	return result, nil
}

func (c *vectorCipher) applyKeyStream(nonce []byte, firstCounter uint32, destination, source []byte) {
	if len(nonce) != nonceLength {
		panic(fmt.Sprintf("aesgcm: nonce has %d bytes, expected %d", len(nonce), nonceLength))
	}
	var counter block
	binary.BigEndian.PutUint32(counter[copy(counter[:], nonce):], firstCounter)
	xorKeyStream(&c.roundKeys, &counter, destination[:len(source)], source)
}

func (c *vectorCipher) computeTag(nonce, ciphertext, additionalData []byte) (tag block) {
	var hash, bitLengths block
	binary.BigEndian.PutUint64(bitLengths[:], 8*uint64(len(additionalData)))
	binary.BigEndian.PutUint64(bitLengths[8:], 8*uint64(len(ciphertext)))
	updateHash(&c.powers, &hash, additionalData)
	updateHash(&c.powers, &hash, ciphertext)
	updateHash(&c.powers, &hash, bitLengths[:])
	binary.BigEndian.PutUint64(tag[:], binary.LittleEndian.Uint64(hash[8:]))
	binary.BigEndian.PutUint64(tag[8:], binary.LittleEndian.Uint64(hash[:]))
	c.applyKeyStream(nonce, tagCounter, tag[:], tag[:])
	return tag
}
