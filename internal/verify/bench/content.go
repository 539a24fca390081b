package bench

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
)

// maximumTruncatedLength bounds the tail that a handoff removes from its file.
const maximumTruncatedLength = 1 << 20

// zeros is the plaintext of every keystream. It fits in a core's L2 cache.
var zeros [64 << 10]byte

// keystream is a seekable sequence of pseudorandom bytes.
type keystream struct {
	block cipher.Block
}

func newKeystream(label string) keystream {
	digest := sha256.Sum256([]byte(label))
	block, _ := aes.NewCipher(digest[:16]) // fails only for an invalid key length
	return keystream{block: block}
}

// seek returns a stream that starts at offset.
func (k keystream) seek(offset int64) cipher.Stream {
	var counter, discarded [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(k.block, counter[:])
	stream.XORKeyStream(discarded[:], zeros[:offset%aes.BlockSize])
	return stream
}

// fill sets data to the bytes at offset.
func (k keystream) fill(data []byte, offset int64) {
	stream := k.seek(offset)
	for len(data) > 0 {
		length := min(len(data), len(zeros))
		stream.XORKeyStream(data[:length], zeros[:length])
		data = data[length:]
	}
}

// findDifference returns the index of the first byte of data that differs from
// the bytes at offset, or -1. It overwrites data.
func (k keystream) findDifference(data []byte, offset int64) int {
	stream := k.seek(offset)
	for start := 0; start < len(data); start += len(zeros) {
		block := data[start:min(len(data), start+len(zeros))]
		stream.XORKeyStream(block, block)
		if !bytes.Equal(block, zeros[:len(block)]) {
			return start + len(block) - len(bytes.TrimLeft(block, "\x00"))
		}
	}
	return -1
}

// span is the interval [start, end) of a file, with its content.
type span struct {
	start, end int64
	content    keystream
}

// filePlan describes the writes to one file and the content that results.
type filePlan struct {
	initial, rewritten span
	finalSize          int64
}

func newFilePlan(seed, name string, fileSize int64) filePlan {
	rewriteLength := fileSize / 8
	rewriteOffset := (fileSize - rewriteLength) / 2
	return filePlan{
		initial:   span{0, fileSize, newKeystream(seed + "/initial/" + name)},
		rewritten: span{rewriteOffset, rewriteOffset + rewriteLength, newKeystream(seed + "/rewritten/" + name)},
		finalSize: fileSize - min(maximumTruncatedLength, fileSize/16),
	}
}

// verifyBytes compares data, which it overwrites, with the final content at offset.
func (p filePlan) verifyBytes(data []byte, offset int64) error {
	dataEnd := offset + int64(len(data))
	if dataEnd > p.finalSize {
		return fmt.Errorf("%w: read up to offset %d, expected size %d", errMismatch, dataEnd, p.finalSize)
	}
	for _, expected := range [...]span{
		{0, p.rewritten.start, p.initial.content},
		p.rewritten,
		{p.rewritten.end, p.finalSize, p.initial.content},
	} {
		start, end := max(expected.start, offset), min(expected.end, dataEnd)
		if start >= end {
			continue
		}
		if index := expected.content.findDifference(data[start-offset:end-offset], start); index >= 0 {
			return fmt.Errorf("%w: incorrect byte at offset %d", errMismatch, start+int64(index))
		}
	}
	return nil
}
