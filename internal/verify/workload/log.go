package workload

import (
	"encoding/binary"
	"fmt"
)

// FillRecord is FillBlock for an append, whose position is not known in advance.
func (k Keystream) FillRecord(record []byte, writeID uint32) { k.FillBlock(record, writeID, 0) }

// LogTail is the position of a reader in a log.
type LogTail struct {
	Content Keystream
	// Offset is the end of the last complete record.
	Offset int64
}

// DecodeRecords takes the bytes at t.Offset, advances past the complete records and returns their
// write IDs. An append is atomic, so if data reaches the end of the log, it must end with a record.
func (t *LogTail) DecodeRecords(data []byte, isAtEnd bool) (writeIDs []uint32, err error) {
	for len(data) >= HeaderLength {
		length := int(binary.LittleEndian.Uint32(data[4:]))
		if length < HeaderLength {
			return nil, fmt.Errorf("%w: the record at offset %d has length %d", ErrMismatch, t.Offset, length)
		}
		if length > len(data) {
			break
		}
		writeID, err := t.Content.DecodeBlock(data[:length], 0)
		if err != nil {
			return nil, fmt.Errorf("the record at offset %d: %w", t.Offset, err)
		}
		writeIDs, t.Offset, data = append(writeIDs, writeID), t.Offset+int64(length), data[length:]
	}
	if isAtEnd && len(data) > 0 {
		return writeIDs, fmt.Errorf("%w: the log ends %d bytes into the record at offset %d", ErrMismatch, len(data), t.Offset)
	}
	return writeIDs, nil
}
