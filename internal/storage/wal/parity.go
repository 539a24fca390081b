package wal

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"slices"
)

// The blocks of a frame are unitCount units of equal size, and the last unit is the XOR
// of the others. That corrects one burst of errors of up to half a unit: 32 bytes for each block.
const (
	unitCount            = 64
	contentBytesPerBlock = blockBytes - blockBytes/unitCount
)

// getStoredBytes returns the size on the disk of a frame with contentBytes of header and records.
func getStoredBytes(contentBytes int) int {
	return (contentBytes + contentBytesPerBlock - 1) / contentBytesPerBlock * blockBytes
}

// xorUnits adds each len(sum) bytes of content to sum.
func xorUnits(sum, content []byte) {
	for unit := range slices.Chunk(content, len(sum)) {
		subtle.XORBytes(sum, sum, unit)
	}
}

// decodeStoredBytes returns the size on the disk that header states for its frame.
func decodeStoredBytes(header []byte) int {
	return getStoredBytes(int(binary.LittleEndian.Uint32(header[lengthOffset:])))
}

// reconstructHeader computes the header from all units but the first, assuming that blocks is exactly one frame.
func reconstructHeader(blocks []byte) (header [frameHeaderBytes]byte) {
	unitBytes := len(blocks) / unitCount
	for unit := range slices.Chunk(blocks[unitBytes:], unitBytes) {
		subtle.XORBytes(header[:], header[:], unit)
	}
	return header
}

// correctFrame returns the corrected blocks of the invalid frame at the start of content, or nil.
func correctFrame(content []byte, position Position, salt uint32) []byte {
	if len(content) < blockBytes {
		return nil
	}
	// The error may be in the length, so each size whose parity yields a matching header is a candidate too.
	lengths := []int{decodeStoredBytes(content)}
	for length := blockBytes; length <= len(content); length += blockBytes {
		header := reconstructHeader(content[:length])
		if decodeStoredBytes(header[:]) == length && Position(binary.LittleEndian.Uint64(header[positionOffset:])) == position {
			lengths = append(lengths, length)
		}
	}
	for _, length := range slices.Compact(lengths) {
		if length == 0 || length > len(content) {
			continue
		}
		blocks := bytes.Clone(content[:length])
		if correctBurst(blocks, func() bool { return decodeFrame(blocks, position, salt) != nil }) {
			return blocks
		}
	}
	return nil
}

// correctBurst takes the pattern of the error from the parity, and tries it in each unit until isValid holds.
func correctBurst(blocks []byte, isValid func() bool) bool {
	syndrome := make([]byte, len(blocks)/unitCount)
	xorUnits(syndrome, blocks)
	// A burst that crosses into the next unit wraps around. It starts after the longest run of zeros.
	var burstStart, runLength, maxRunLength int
	for index, value := range slices.Concat(syndrome, syndrome) {
		if runLength++; value != 0 {
			runLength = 0
		} else if runLength > maxRunLength {
			burstStart, maxRunLength = (index+1)%len(syndrome), runLength
		}
	}
	burst := slices.Concat(syndrome[burstStart:], syndrome[:burstStart])
	for unit := range slices.Chunk(blocks[burstStart:], len(burst)) {
		if subtle.XORBytes(unit, unit, burst); isValid() {
			return true
		}
		subtle.XORBytes(unit, unit, burst)
	}
	return false
}
