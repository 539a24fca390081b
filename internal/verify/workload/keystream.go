package workload

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
)

// zeros is the plaintext of every keystream. It fits in a core's L2 cache.
var zeros [64 << 10]byte

// Keystream is a seekable sequence of pseudorandom bytes.
type Keystream struct {
	block cipher.Block
}

// NewKeystream returns the AES-CTR keystream whose key derives from label.
func NewKeystream(label string) Keystream {
	digest := sha256.Sum256([]byte(label))
	block, _ := aes.NewCipher(digest[:16]) // fails only for an invalid key length
	return Keystream{block: block}
}

// seek returns a stream that starts at offset.
func (k Keystream) seek(offset int64) cipher.Stream {
	var counter, discarded [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(k.block, counter[:])
	stream.XORKeyStream(discarded[:], zeros[:offset%aes.BlockSize])
	return stream
}

// Fill sets data to the bytes at offset.
func (k Keystream) Fill(data []byte, offset int64) {
	stream := k.seek(offset)
	for len(data) > 0 {
		length := min(len(data), len(zeros))
		stream.XORKeyStream(data[:length], zeros[:length])
		data = data[length:]
	}
}

// findDifference returns the index of the first byte of data that differs from
// the bytes at offset, or -1. It overwrites the bytes before that index.
func (k Keystream) findDifference(data []byte, offset int64) int {
	stream := k.seek(offset)
	for start := 0; start < len(data); start += len(zeros) {
		block := data[start:min(len(data), start+len(zeros))]
		stream.XORKeyStream(block, block)
		if !bytes.Equal(block, zeros[:len(block)]) {
			index := start + len(block) - len(bytes.TrimLeft(block, "\x00"))
			k.seek(offset+int64(start)).XORKeyStream(block, block)
			return index
		}
	}
	return -1
}
