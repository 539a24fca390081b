package history

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"slices"
)

// HeaderLength is the length of the header of a block, and so its minimum length.
const HeaderLength = 8

// Pattern generates incompressible blocks that identify their write. A block
// is a header (the write ID and the length) and a keystream that depends on the
// seed, the header and a position. Bytes from another file, write or position
// therefore never pass for a valid block.
type Pattern struct {
	cipher cipher.Block
}

// NewPattern returns the pattern for seed.
func NewPattern(seed uint64) Pattern {
	block, _ := aes.NewCipher(binary.LittleEndian.AppendUint64(make([]byte, 8), seed)) // 16 bytes is a valid key length
	return Pattern{cipher: block}
}

// FillBlock overwrites block with the data of writeID, which is not 0, at position.
func (p Pattern) FillBlock(block []byte, writeID uint32, position int) {
	clear(block)
	binary.LittleEndian.PutUint32(block, writeID)
	binary.LittleEndian.PutUint32(block[4:], uint32(len(block)))
	var counter [aes.BlockSize]byte
	copy(counter[:], block[:HeaderLength])
	binary.LittleEndian.PutUint32(counter[HeaderLength:], uint32(position))
	cipher.NewCTR(p.cipher, counter[:]).XORKeyStream(block[HeaderLength:], block[HeaderLength:])
}

// DecodeBlock returns the write ID of block, or 0 if all its bytes are zero.
func (p Pattern) DecodeBlock(block []byte, position int) (uint32, error) {
	writeID := binary.LittleEndian.Uint32(block)
	expected := make([]byte, len(block))
	if writeID != 0 {
		p.FillBlock(expected, writeID, position)
	}
	if err := CompareBytes(expected, block); err != nil {
		return 0, fmt.Errorf("block %d of write %d: %w", position, writeID, err)
	}
	return writeID, nil
}

// DecodeRecords returns the write IDs of the complete blocks at the start of
// data, which all have position 0, and their total length.
func (p Pattern) DecodeRecords(data []byte) (writeIDs []uint32, decodedLength int, err error) {
	for len(data) >= HeaderLength {
		length := int(binary.LittleEndian.Uint32(data[4:]))
		if length < HeaderLength {
			return nil, 0, fmt.Errorf("the record at offset %d has length %d", decodedLength, length)
		}
		if length > len(data) {
			break
		}
		writeID, err := p.DecodeBlock(data[:length], 0)
		if err != nil {
			return nil, 0, fmt.Errorf("the record at offset %d: %w", decodedLength, err)
		}
		writeIDs, decodedLength, data = append(writeIDs, writeID), decodedLength+length, data[length:]
	}
	return writeIDs, decodedLength, nil
}

// CompareBytes returns an error that locates the first difference, if there is one.
func CompareBytes(expected, actual []byte) error {
	if bytes.Equal(expected, actual) {
		return nil
	}
	if len(expected) != len(actual) {
		return fmt.Errorf("length is %d, expected %d", len(actual), len(expected))
	}
	offset := 0
	for expected[offset] == actual[offset] {
		offset++
	}
	zeroCount := slices.IndexFunc(actual[offset:], func(value byte) bool { return value != 0 })
	if zeroCount < 0 {
		zeroCount = len(actual) - offset
	}
	return fmt.Errorf("byte %d of %d is incorrect, and begins a run of %d zeros", offset, len(actual), zeroCount)
}
