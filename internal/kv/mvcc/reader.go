package mvcc

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// Span is the keys from (FirstGroup, FirstKey) up to but excluding (LastGroup,
// EndKey). An empty EndKey includes all of LastGroup.
type Span struct {
	FirstGroup, LastGroup uint64
	FirstKey, EndKey      []byte
}

// NewSpan returns the keys [firstKey, endKey) of one group.
func NewSpan(group uint64, firstKey, endKey []byte) Span {
	return Span{FirstGroup: group, LastGroup: group, FirstKey: firstKey, EndKey: endKey}
}

// ContainsKey reports whether the span includes key of group.
func (s Span) ContainsKey(group uint64, key []byte) bool {
	return compareKeys(group, key, s.FirstGroup, s.FirstKey) >= 0 && group <= s.LastGroup &&
		(len(s.EndKey) == 0 || compareKeys(group, key, s.LastGroup, s.EndKey) < 0)
}

func compareKeys(group uint64, key []byte, otherGroup uint64, otherKey []byte) int {
	return cmp.Or(cmp.Compare(group, otherGroup), bytes.Compare(key, otherKey))
}

// Reader reads the versions that were current at one timestamp.
type Reader struct {
	source engine.Reader
	// timestamp is 0 for the latest versions.
	timestamp int64
	cache     cacheView
	// buffer is empty except in a Writer.
	buffer valueBuffer
	err    error
	// keyCount counts the lookups in the engine, and the rows at which a scan has stopped.
	keyCount int
}

// NewReader returns a reader of source at timestamp, which is 0 for the latest versions.
func NewReader(source engine.Reader, timestamp int64) *Reader {
	return &Reader{source: source, timestamp: timestamp}
}

// Err returns the first error of the engine.
func (r *Reader) Err() error { return r.err }

// GetKeyCount returns the number of keys that the reader has read from the engine.
func (r *Reader) GetKeyCount() int { return r.keyCount }

func (r *Reader) recordError(err error) {
	if r.err == nil {
		r.err = err
	}
}

// Get returns the value of key, or nil.
func (r *Reader) Get(group uint64, key []byte) *wire.Value {
	if r.timestamp != 0 {
		for row := range r.Scan(NewSpan(group, key, slices.Concat(key, zeroByte))) {
			return row.Value
		}
		return nil
	}
	value, isCached := r.cache.findValue(group, key)
	if !isCached {
		if value = r.readLatest(group, key); r.err == nil {
			r.cache.recordRead(group, key, value)
		}
	}
	return value
}

func (r *Reader) readLatest(group uint64, key []byte) *wire.Value {
	r.keyCount++
	engineKey := engine.EncodeKey(engine.TableLatest, group, key)
	if value := r.buffer.findValue(engineKey); value != nil {
		return value
	}
	encoded, closer, err := r.source.Get(engineKey)
	if err != nil {
		if !errors.Is(err, engine.ErrNotFound) {
			r.recordError(err)
		}
		return nil
	}
	value := r.decodeValue(encoded)
	r.recordError(closer.Close())
	return value
}

func (r *Reader) decodeValue(encoded []byte) *wire.Value {
	return r.decodeValueWith((*wire.Value).UnmarshalVT, encoded)
}

func (r *Reader) decodeValueWith(unmarshal func(*wire.Value, []byte) error, encoded []byte) *wire.Value {
	value := &wire.Value{}
	if err := cmp.Or(unmarshal(value, encoded), wire.CheckKnown(value)); err != nil {
		r.recordError(fmt.Errorf("decode stored value: %w", err))
	}
	return value
}

// scanWithoutCopies is Scan, except that in a Writer each row is valid only until the next.
func (r *Reader) scanWithoutCopies(span Span) iter.Seq[*wire.Row] {
	if !r.cache.isWriter {
		return r.Scan(span)
	}
	return r.scanLatest(span, (*wire.Value).UnmarshalVTUnsafe)
}

// Scan yields the rows of span in order. It does not see writes made after it starts.
func (r *Reader) Scan(span Span) iter.Seq[*wire.Row] {
	if r.timestamp == 0 {
		return r.scanLatest(span, (*wire.Value).UnmarshalVT)
	}
	return func(yield func(*wire.Row) bool) {
		yieldIfVisible := func(row *wire.Row) bool { return row.Value.Timestamp > r.timestamp || yield(row) }
		getNextSuperseded, stop := iter.Pull(r.scanSuperseded(span))
		defer stop()
		superseded, _ := getNextSuperseded()
		for row := range r.scanLatest(span, (*wire.Value).UnmarshalVT) {
			isSuperseded := false
			for superseded != nil {
				order := compareKeys(superseded.Group, superseded.Key, row.Group, row.Key)
				if order > 0 {
					break
				}
				if !yieldIfVisible(superseded) {
					return
				}
				isSuperseded = order == 0
				superseded, _ = getNextSuperseded()
			}
			if !isSuperseded && !yieldIfVisible(row) {
				return
			}
		}
		for superseded != nil && yieldIfVisible(superseded) {
			superseded, _ = getNextSuperseded()
		}
	}
}

func (r *Reader) scanLatest(span Span, unmarshal func(*wire.Value, []byte) error) iter.Seq[*wire.Row] {
	return func(yield func(*wire.Row) bool) {
		start, end := getEngineSpan(engine.TableLatest, span)
		for engineKey, encoded := range r.ScanEngine(start, end) {
			group, key := engine.DecodeKey(engineKey)
			value := r.buffer.findValue(engineKey)
			if value == nil {
				value = r.decodeValueWith(unmarshal, encoded)
			}
			if !yield(&wire.Row{Group: group, Key: bytes.Clone(key), Value: value}) {
				return
			}
		}
	}
}

// ScanKeys yields the latest keys of span, whatever the reader's timestamp. Each is valid only until the next.
func (r *Reader) ScanKeys(span Span) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for engineKey := range r.ScanEngine(getEngineSpan(engine.TableLatest, span)) {
			if _, key := engine.DecodeKey(engineKey); !yield(key) {
				return
			}
		}
	}
}

// scanSuperseded yields, for each key, the first version that was superseded after the reader's timestamp.
func (r *Reader) scanSuperseded(span Span) iter.Seq[*wire.Row] {
	return func(yield func(*wire.Row) bool) {
		_, end := engine.GetGroupSpan(engine.TableHistory, span.FirstGroup, span.LastGroup)
		if len(span.EndKey) > 0 {
			end = encodeHistoryKey(span.LastGroup, span.EndKey, 0)
		}
		r.useIterator(encodeHistoryKey(span.FirstGroup, span.FirstKey, 0), end, func(iterator *engine.Iterator) {
			for isValid := iterator.First(); isValid; {
				r.keyCount++
				group, key, supersededTimestamp := DecodeHistoryKey(iterator.Key())
				if supersededTimestamp <= r.timestamp {
					isValid = iterator.SeekGE(encodeHistoryKey(group, key, r.timestamp+1))
					continue
				}
				isValid = yield(&wire.Row{Group: group, Key: key, Value: r.decodeValue(iterator.Value())}) &&
					iterator.SeekGE(encodeHistoryKey(group, key, math.MaxInt64))
			}
		})
	}
}

// ScanEngine yields the engine rows in [start, end). Both slices are valid only until the next row.
func (r *Reader) ScanEngine(start, end []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(engineKey, encoded []byte) bool) {
		r.useIterator(start, end, func(iterator *engine.Iterator) {
			for isValid := iterator.First(); isValid && r.err == nil; {
				r.keyCount++
				isValid = yield(iterator.Key(), iterator.Value()) && iterator.Next()
			}
		})
	}
}

func (r *Reader) useIterator(start, end []byte, use func(*engine.Iterator)) {
	if r.err != nil || bytes.Compare(start, end) >= 0 {
		return
	}
	iterator, err := r.source.NewIterator(engine.Span{Start: start, End: end})
	if err != nil {
		r.recordError(err)
		return
	}
	use(iterator)
	r.recordError(iterator.Close())
}

func getEngineSpan(table engine.Table, span Span) (start, end []byte) {
	_, end = engine.GetGroupSpan(table, span.FirstGroup, span.LastGroup)
	if len(span.EndKey) > 0 {
		end = engine.EncodeKey(table, span.LastGroup, span.EndKey)
	}
	return engine.EncodeKey(table, span.FirstGroup, span.FirstKey), end
}

// GetRowSize returns the bytes that a key counts toward the size of its range. It is 0 if value is nil.
func GetRowSize(key []byte, value *wire.Value) int64 {
	if value == nil {
		return 0
	}
	return int64(engine.GroupPrefixLength+len(key)+value.SizeVT()) + int64(value.Payload.GetStoredLength())
}
