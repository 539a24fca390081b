package mvcc

import (
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// ReferenceCounter is the part of the payload store that keeps payloads alive.
type ReferenceCounter interface {
	AddReference(batch *engine.Batch, reference *wire.PayloadReference, holder []byte) error
	RemoveReference(batch *engine.Batch, reference *wire.PayloadReference, holder []byte) error
}

// Observer connects a Writer to the range that it writes.
type Observer interface {
	// NeedsVersion reports whether a snapshot may read a version of group that was current in [timestamp, supersededTimestamp).
	NeedsVersion(group uint64, timestamp, supersededTimestamp int64) bool
	// ObserveHistory reports by how much the size of the superseded versions changed.
	ObserveHistory(sizeDifference int64)
	// ObserveRetention reports a new row of the retained index, or with nil, a deleted one.
	ObserveRetention(retention *wire.Retention)
	// ObserveUsage reports by how much the usage of account changed.
	ObserveUsage(account wire.Account, difference wire.Usage)
	// ObserveWrite reports that key has a new version, and by how much the size of the range changed.
	ObserveWrite(group uint64, key []byte, sizeDifference int64)
}

// Writer applies the mutations of one transaction to an indexed batch, and reads its own writes.
type Writer struct {
	Reader
	batch      *engine.Batch
	references ReferenceCounter
	observer   Observer
	// Timestamp is given to each new version. It must exceed the timestamp of the version before the transaction.
	Timestamp int64
	// TimestampOffset is how far timestamps are ahead of the time.
	TimestampOffset int64
	// releaseCount makes the keys of this transaction's released extents distinct.
	releaseCount uint32
	// CostLimit, if not 0, is the cost at which the writer leaves the rest of its transaction as a Remainder.
	// The cost is the bytes that the mutations have written or copied, plus a constant for each row.
	CostLimit, cost   int64
	remainders        []*Remainder
	remaindersByGroup map[uint64]*Remainder
}

// NewWriter returns a writer at timestamp.
func NewWriter(batch *engine.Batch, cache *Cache, references ReferenceCounter, observer Observer, timestamp int64) *Writer {
	return &Writer{Reader: Reader{source: batch, cache: cacheView{Cache: cache, isWriter: true}}, batch: batch, references: references, observer: observer, Timestamp: timestamp}
}

// Message is a protobuf message that the engine can store.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// SetEngineRow writes message at engineKey.
func (w *Writer) SetEngineRow(engineKey []byte, message Message) {
	if w.err != nil {
		return
	}
	size := message.SizeVT()
	w.cost += int64(RowCost + len(engineKey) + size)
	w.recordError(w.batch.SetEncoded(engineKey, size, message.MarshalToSizedBufferVT))
}

// DeleteEngineRow removes engineKey.
func (w *Writer) DeleteEngineRow(engineKey []byte) {
	w.cost += int64(RowCost + len(engineKey))
	w.recordError(w.batch.Delete(engineKey))
}

// writeVersion replaces previous, the current value of key, with value. Either is nil for an absent key.
func (w *Writer) writeVersion(group uint64, key []byte, previous, value *wire.Value) {
	if previous == nil && value == nil {
		return
	}
	if previous != nil && previous.Timestamp < w.Timestamp && w.observer.NeedsVersion(group, previous.Timestamp, w.Timestamp) {
		engineKey := encodeHistoryKey(group, key, w.Timestamp)
		w.SetEngineRow(engineKey, previous)
		w.observer.ObserveHistory(int64(len(engineKey) + previous.SizeVT()))
	}
	if value != nil {
		value.Timestamp = w.Timestamp
		// An increment that was prepared earlier can overtake one in a Remainder. No snapshot observes either.
		if previous.GetTimestamp() > w.Timestamp {
			value.Timestamp = previous.Timestamp + 1
		}
	}
	if previous.GetPayload() != value.GetPayload() {
		w.replaceReference(engine.EncodeKey(engine.TableReference, group, key), previous.GetPayload(), value.GetPayload())
	}
	w.writeRow(group, key, previous, value)
}

// writeRow stores value as it is, and keeps the work index and the usage in step with it.
func (w *Writer) writeRow(group uint64, key []byte, previous, value *wire.Value) {
	w.storeLatestRow(engine.EncodeKey(engine.TableLatest, group, key), value)
	w.cache.recordWrite(group, key, value)
	if value.GetIsMarked() && !previous.GetIsMarked() {
		w.SetEngineRow(engine.EncodeKey(engine.TableMark, group, key), &wire.Value{}) // An empty message has no bytes.
	} else if previous.GetIsMarked() && !value.GetIsMarked() {
		w.DeleteEngineRow(engine.EncodeKey(engine.TableMark, group, key))
	}
	w.updateRetainedIndex(group, key, previous, value)
	if wire.IsCountedKey(group, key) {
		w.reportUsage(previous, value)
	}
	w.observer.ObserveWrite(group, key, GetRowSize(key, value)-GetRowSize(key, previous))
}

func (w *Writer) replaceReference(holder []byte, previous, reference *wire.PayloadReference) {
	if previous != nil {
		w.recordError(w.references.RemoveReference(w.batch, previous, holder))
		w.DeleteEngineRow(holder)
	}
	if reference != nil {
		w.recordError(w.references.AddReference(w.batch, reference, holder))
		w.SetEngineRow(holder, reference)
	}
}
