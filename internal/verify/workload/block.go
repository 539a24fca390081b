package workload

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
)

// HeaderLength is the length of the header of a block, and so its minimum length.
const HeaderLength = 8

// FillBlock overwrites block with the data of writeID, which is not 0, at position.
// A block is a header (the write ID and the length) and bytes that depend on the key,
// the header and the position. Those of another file, write or position are never a valid block.
func (k Keystream) FillBlock(block []byte, writeID uint32, position int) {
	clear(block)
	binary.LittleEndian.PutUint32(block, writeID)
	binary.LittleEndian.PutUint32(block[4:], uint32(len(block)))
	var counter [aes.BlockSize]byte
	copy(counter[:], block[:HeaderLength])
	binary.LittleEndian.PutUint32(counter[HeaderLength:], uint32(position))
	cipher.NewCTR(k.block, counter[:]).XORKeyStream(block[HeaderLength:], block[HeaderLength:])
}

// DecodeBlock returns the write ID of block, or 0 if all its bytes are zero.
func (k Keystream) DecodeBlock(block []byte, position int) (uint32, error) {
	writeID := binary.LittleEndian.Uint32(block)
	expected := make([]byte, len(block))
	if writeID != 0 {
		k.FillBlock(expected, writeID, position)
	}
	if !bytes.Equal(expected, block) {
		index := 0
		for expected[index] == block[index] {
			index++
		}
		return 0, fmt.Errorf("block %d of write %d: %w", position, writeID, describeIncorrectBytes(block[index:], int64(index)))
	}
	return writeID, nil
}
