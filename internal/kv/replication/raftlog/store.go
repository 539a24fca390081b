package raftlog

import (
	"encoding/binary"
	"fmt"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

const (
	keyLength           = 1 + 8 + 8
	truncatedStateIndex = 0
)

// Store holds what the logs of one node share.
type Store struct {
	engine        *engine.Engine
	maxCacheBytes int64
	cacheBytes    atomic.Int64
}

// NewStore returns a store whose logs cache maxCacheBytes of entries in all.
func NewStore(engine *engine.Engine, maxCacheBytes int64) *Store {
	return &Store{engine: engine, maxCacheBytes: maxCacheBytes}
}

// NewLog returns a log with no entries and a truncated index of 0.
func (s *Store) NewLog(rangeID uint64) *Log {
	return &Log{store: s, rangeID: rangeID}
}

// LoadLogs reads all stored logs in one scan, and returns them by range ID.
func (s *Store) LoadLogs() (map[uint64]*Log, error) {
	logs := map[uint64]*Log{}
	start, end := []byte{byte(engine.TableLog)}, []byte{byte(engine.TableLog) + 1}
	err := ScanRows(s.engine, start, end, func(key, value []byte) (bool, error) {
		if len(key) != keyLength {
			return false, fmt.Errorf("log key %x has %d bytes, expected %d", key, len(key), keyLength)
		}
		rangeID := binary.BigEndian.Uint64(key[1:])
		if logs[rangeID] == nil {
			logs[rangeID] = s.NewLog(rangeID)
		}
		return true, logs[rangeID].loadRow(decodeIndex(key), value)
	})
	return logs, err
}

func (l *Log) loadRow(index uint64, value []byte) error {
	if index == truncatedStateIndex {
		var state wire.RaftTruncatedState
		err := state.UnmarshalVT(value)
		l.truncatedIndex, l.truncated.term = state.Index, state.Term
		return err
	}
	if index != l.GetLastIndex()+1 {
		return fmt.Errorf("log of range %x has index %d after index %d", l.rangeID, index, l.GetLastIndex())
	}
	entry, attachment, err := decodeRow(index, value, l.store.engine.ReadAttachment)
	if err != nil {
		return err
	}
	l.addSummary(entry).attachment = attachment
	return nil
}

// WriteTruncatedState stores the index and term of the entry before the log of rangeID.
func WriteTruncatedState(batch *engine.Batch, rangeID, index, term uint64) error {
	return WriteMessage(batch, encodeKey(rangeID, truncatedStateIndex), &wire.RaftTruncatedState{Index: index, Term: term})
}

func encodeKey(rangeID, index uint64) []byte {
	key := append(make([]byte, 0, keyLength), byte(engine.TableLog))
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, rangeID), index)
}

func decodeIndex(key []byte) uint64 {
	return binary.BigEndian.Uint64(key[keyLength-8:])
}

// attachmentReader is engine.Engine.ReadAttachment or ReadOptionalAttachment.
type attachmentReader func(engine.Attachment) ([]byte, error)

// decodeRow reads the attachment of the row, if it has one.
func decodeRow(index uint64, value []byte, readAttachment attachmentReader) (entry *raftpb.Entry, attachment engine.Attachment, err error) {
	row := &wire.RaftEntry{}
	if err = row.UnmarshalVT(value); err == nil && row.IsAttached {
		if attachment, err = engine.DecodeAttachment(row.Data); err == nil {
			row.Data, err = readAttachment(attachment)
		}
	}
	if err != nil {
		return nil, attachment, fmt.Errorf("decode log entry at index %d: %w", index, err)
	}
	return ConvertFromWire(row, index), attachment, nil
}
