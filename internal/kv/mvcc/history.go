package mvcc

import (
	"bytes"
	"encoding/binary"

	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// A history key escapes zero bytes and ends the key with a sequence that sorts
// below every continuation. Rows then sort by key first and by timestamp second.
var (
	zeroByte        = []byte{0}
	escapedZeroByte = []byte{0, 0xff}
	keyTerminator   = []byte{0, 1}
)

const timestampLength = 8

func encodeHistoryKey(group uint64, key []byte, supersededTimestamp int64) []byte {
	engineKey := engine.EncodeKey(engine.TableHistory, group, bytes.ReplaceAll(key, zeroByte, escapedZeroByte))
	return binary.BigEndian.AppendUint64(append(engineKey, keyTerminator...), uint64(supersededTimestamp))
}

// DecodeHistoryKey returns the key of a storage.TableHistory row, and the timestamp at which its version was superseded.
func DecodeHistoryKey(engineKey []byte) (group uint64, key []byte, supersededTimestamp int64) {
	group, suffix := engine.DecodeKey(engineKey)
	timestampIndex := len(suffix) - timestampLength
	key = bytes.ReplaceAll(suffix[:timestampIndex-len(keyTerminator)], escapedZeroByte, zeroByte)
	return group, key, int64(binary.BigEndian.Uint64(suffix[timestampIndex:]))
}

// SupersededVersion describes a row of storage.TableHistory, whose value was current in [Timestamp, SupersededTimestamp).
type SupersededVersion struct {
	Group                          uint64
	Timestamp, SupersededTimestamp int64
	// SizeBytes is what the row counts toward the size of its range.
	SizeBytes int64
}

// DecodeSupersededVersion takes a row of storage.TableHistory.
func (r *Reader) DecodeSupersededVersion(engineKey, encoded []byte) SupersededVersion {
	group, _, supersededTimestamp := DecodeHistoryKey(engineKey)
	value := r.decodeValueWith((*wire.Value).UnmarshalVTUnsafe, encoded)
	return SupersededVersion{Group: group, Timestamp: value.Timestamp, SupersededTimestamp: supersededTimestamp, SizeBytes: int64(len(engineKey) + len(encoded))}
}
