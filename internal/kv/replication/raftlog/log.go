package raftlog

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nereidfs/nereid/internal/storage/engine"
)

// entryOverheadBytes is added to the size of each entry, so that a limit in
// bytes also bounds the memory of many small entries.
const entryOverheadBytes = 256

// summary is what a log keeps in memory of one entry.
type summary struct {
	term uint64
	// totalBytes is a running sum that includes this entry.
	totalBytes uint64
	// attachment is zero unless the entry's data is in the engine's write-ahead log.
	attachment engine.Attachment
	// cached is nil if the entry must be read from the engine.
	cached *raftpb.Entry
}

// Log is the log of one replica. It is not safe for concurrent use.
type Log struct {
	store   *Store
	rangeID uint64
	// truncated describes the last deleted entry, and summaries[i] the entry at truncatedIndex+1+i.
	truncatedIndex uint64
	truncated      summary
	summaries      []summary
	// No entry at or below evictedIndex is cached.
	evictedIndex uint64
}

// GetTruncatedIndex returns the index before the first entry.
func (l *Log) GetTruncatedIndex() uint64 {
	return l.truncatedIndex
}

// GetLastIndex returns the index of the last entry, or the truncated index of an empty log.
func (l *Log) GetLastIndex() uint64 {
	return l.truncatedIndex + uint64(len(l.summaries))
}

// getSummary requires index to be in [truncatedIndex, GetLastIndex()].
func (l *Log) getSummary(index uint64) *summary {
	if index == l.truncatedIndex {
		return &l.truncated
	}
	return &l.summaries[index-l.truncatedIndex-1]
}

// MeasureSuffix returns the size of the retained entries after index.
func (l *Log) MeasureSuffix(index uint64) uint64 {
	lastIndex := l.GetLastIndex()
	base, last := l.getSummary(min(max(index, l.truncatedIndex), lastIndex)), l.getSummary(lastIndex)
	return last.totalBytes - base.totalBytes
}

// Term implements raft.Storage.
func (l *Log) Term(index uint64) (uint64, error) {
	switch {
	case index < l.truncatedIndex:
		return 0, raft.ErrCompacted
	case index > l.GetLastIndex():
		return 0, raft.ErrUnavailable
	}
	return l.getSummary(index).term, nil
}

// FirstIndex implements raft.Storage.
func (l *Log) FirstIndex() (uint64, error) {
	return l.truncatedIndex + 1, nil
}

// LastIndex implements raft.Storage.
func (l *Log) LastIndex() (uint64, error) {
	return l.GetLastIndex(), nil
}

// Entries implements raft.Storage.
func (l *Log) Entries(startIndex, endIndex, maxBytes uint64) ([]*raftpb.Entry, error) {
	switch {
	case startIndex <= l.truncatedIndex:
		return nil, raft.ErrCompacted
	case endIndex > l.GetLastIndex()+1:
		return nil, raft.ErrUnavailable
	}
	var entries []*raftpb.Entry
	baseBytes := l.getSummary(startIndex - 1).totalBytes
	for index := startIndex; index < endIndex; index++ {
		summary := l.getSummary(index)
		if index > startIndex && summary.totalBytes-baseBytes > maxBytes {
			break
		}
		entry, err := l.getEntry(index, l.store.engine.ReadAttachment)
		if err != nil {
			return nil, err
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

func (l *Log) getEntry(index uint64, readAttachment attachmentReader) (entry *raftpb.Entry, err error) {
	if entry = l.getSummary(index).cached; entry != nil {
		return entry, nil
	}
	if entry, err = l.readEntry(index, readAttachment); err != nil {
		return nil, fmt.Errorf("read entry %d of range %x: %w", index, l.rangeID, err)
	}
	return entry, nil
}

func (l *Log) readEntry(index uint64, readAttachment attachmentReader) (*raftpb.Entry, error) {
	value, closer, err := l.store.engine.Get(encodeKey(l.rangeID, index))
	if err != nil {
		return nil, err
	}
	defer closer.Close()
	entry, _, err := decodeRow(index, value, readAttachment)
	return entry, err
}

// Append replaces the suffix that begins at the first of entries.
func (l *Log) Append(batch *engine.Batch, entries []*raftpb.Entry) (err error) {
	if len(entries) == 0 {
		return nil
	}
	if err := l.deleteSuffix(batch, entries[0].GetIndex()-1); err != nil {
		return err
	}
	for _, entry := range entries {
		summary := l.addSummary(entry)
		row := ConvertToWire(entry)
		if len(entry.Data) >= engine.MinAttachmentBytes {
			if summary.attachment, err = l.store.engine.Attach(entry.Data); err != nil {
				return err
			}
			row.Data, row.IsAttached = summary.attachment.Encode(), true
		}
		if err := WriteMessage(batch, encodeKey(l.rangeID, entry.GetIndex()), row); err != nil {
			return err
		}
		if l.store.cacheBytes.Add(measureEntry(entry)) <= l.store.maxCacheBytes {
			summary.cached = entry
		} else {
			l.store.cacheBytes.Add(-measureEntry(entry))
		}
	}
	return nil
}

func measureEntry(entry *raftpb.Entry) int64 {
	return int64(len(entry.Data)) + entryOverheadBytes
}

func (l *Log) addSummary(entry *raftpb.Entry) *summary {
	previous := l.getSummary(l.GetLastIndex())
	l.summaries = append(l.summaries, summary{term: entry.GetTerm(), totalBytes: previous.totalBytes + uint64(measureEntry(entry))})
	return &l.summaries[len(l.summaries)-1]
}

// Truncate deletes the entries up to index, which is in (GetTruncatedIndex(), GetLastIndex()].
func (l *Log) Truncate(batch *engine.Batch, index uint64) error {
	if err := l.deleteEntries(batch, l.truncatedIndex+1, index); err != nil {
		return err
	}
	l.truncated = *l.getSummary(index)
	l.summaries = l.summaries[index-l.truncatedIndex:]
	if len(l.summaries) == 0 {
		l.summaries = nil // An idle log keeps no array.
	}
	l.truncatedIndex = index
	return WriteTruncatedState(batch, l.rangeID, index, l.truncated.term)
}

// Reset deletes every entry, and lets the log continue after index, which has term.
func (l *Log) Reset(batch *engine.Batch, index, term uint64) error {
	if err := l.deleteSuffix(batch, l.truncatedIndex); err != nil {
		return err
	}
	*l = Log{store: l.store, rangeID: l.rangeID, truncatedIndex: index, truncated: summary{term: term}}
	return WriteTruncatedState(batch, l.rangeID, index, term)
}

// Destroy deletes every row of the log.
func (l *Log) Destroy(batch *engine.Batch) error {
	if err := l.deleteSuffix(batch, l.truncatedIndex); err != nil {
		return err
	}
	return batch.Delete(encodeKey(l.rangeID, truncatedStateIndex))
}

// EvictEntries removes the entries up to index from the cache if the node has
// used half of its budget, which leaves room for entries that await commit.
func (l *Log) EvictEntries(index uint64) {
	if l.store.cacheBytes.Load() < l.store.maxCacheBytes/2 {
		return
	}
	for l.evictedIndex = max(l.evictedIndex, l.truncatedIndex); l.evictedIndex < index; l.evictedIndex++ {
		l.evictEntry(l.getSummary(l.evictedIndex + 1))
	}
}

func (l *Log) evictEntry(summary *summary) {
	if summary.cached != nil {
		l.store.cacheBytes.Add(-measureEntry(summary.cached))
		summary.cached = nil
	}
}

// deleteSuffix deletes the entries after index.
func (l *Log) deleteSuffix(batch *engine.Batch, index uint64) error {
	err := l.deleteEntries(batch, index+1, l.GetLastIndex())
	l.summaries = l.summaries[:index-l.truncatedIndex]
	return err
}

// deleteEntries uses point deletions: each range deletion in a memtable makes
// the next reader of that memtable rebuild its fragments.
func (l *Log) deleteEntries(batch *engine.Batch, firstIndex, lastIndex uint64) error {
	for index := firstIndex; index <= lastIndex; index++ {
		l.evictEntry(l.getSummary(index))
		if err := batch.Delete(encodeKey(l.rangeID, index)); err != nil {
			return err
		}
	}
	return nil
}
