package wire

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
)

const (
	// ChecksumBlockSize is the number of payload bytes that one checksum covers.
	ChecksumBlockSize = 64 << 10
	// MaxPayloadSize limits one payload and one ReadBytesRequest.
	MaxPayloadSize = 4 << 20
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the CRC32C of data.
func ComputeChecksum(data []byte) uint32 {
	return crc32.Checksum(data, castagnoliTable)
}

// UpdateChecksum returns the CRC32C of the bytes that checksum covers, followed by data.
func UpdateChecksum(checksum uint32, data []byte) uint32 {
	return crc32.Update(checksum, castagnoliTable, data)
}

// PayloadID is the comparable identity of a payload.
type PayloadID [16]byte

// NewPayloadReference returns a reference to data with a new random ID.
func NewPayloadReference(data []byte) *PayloadReference {
	var id PayloadID
	rand.Read(id[:])
	reference := &PayloadReference{
		IdHigh: binary.BigEndian.Uint64(id[:8]),
		IdLow:  binary.BigEndian.Uint64(id[8:]),
		Length: uint32(len(data)),
	}
	for block := range slices.Chunk(data, ChecksumBlockSize) {
		reference.BlockChecksums = append(reference.BlockChecksums, ComputeChecksum(block))
	}
	return reference
}

// GetID returns the identity of the payload.
func (r *PayloadReference) GetID() PayloadID {
	var id PayloadID
	binary.BigEndian.PutUint64(id[:8], r.IdHigh)
	binary.BigEndian.PutUint64(id[8:], r.IdLow)
	return id
}

// NewReference returns a reference that has only the ID.
func (id PayloadID) NewReference() *PayloadReference {
	return &PayloadReference{IdHigh: binary.BigEndian.Uint64(id[:8]), IdLow: binary.BigEndian.Uint64(id[8:])}
}

// Validate checks the length and the number of checksums.
func (r *PayloadReference) Validate() error {
	if r.GetLength() == 0 || r.Length > MaxPayloadSize {
		return fmt.Errorf("payload length %d is outside [1, %d]", r.GetLength(), MaxPayloadSize)
	}
	if r.Code != nil {
		if err := r.Code.Validate(); err != nil {
			return err
		}
	}
	blockCount := countBlocks(r.GetStoredLength())
	if r.Code != nil {
		blockCount *= r.Code.GetFragmentCount()
	}
	if len(r.BlockChecksums) != blockCount {
		return fmt.Errorf("payload of %d bytes has %d checksums, expected %d", r.Length, len(r.BlockChecksums), blockCount)
	}
	return nil
}

func countBlocks(length int) int {
	return (length + ChecksumBlockSize - 1) / ChecksumBlockSize
}

// VerifyBlocks checks the whole checksum blocks that start at offset. r has no code, and contains them.
func (r *PayloadReference) VerifyBlocks(offset int, data []byte) error {
	blockIndex := offset / ChecksumBlockSize
	for block := range slices.Chunk(data, ChecksumBlockSize) {
		if checksum, expected := ComputeChecksum(block), r.BlockChecksums[blockIndex]; checksum != expected {
			return fmt.Errorf("block %d of %x has checksum %08x, expected %08x", blockIndex, r.GetID(), checksum, expected)
		}
		blockIndex++
	}
	return nil
}
