package engine

import (
	"bytes"
	"io"

	"github.com/cockroachdb/pebble/v2"
)

// ErrNotFound reports that a key has no value.
var ErrNotFound = pebble.ErrNotFound

// Span is the keys [Start, End). A nil bound is unlimited.
type Span struct {
	Start, End []byte
}

// ContainsKey requires that s has an end.
func (s Span) ContainsKey(key []byte) bool {
	return bytes.Compare(s.Start, key) <= 0 && bytes.Compare(key, s.End) < 0
}

// Intersect returns the keys of both spans, which must have ends, and whether there are any.
func (s Span) Intersect(other Span) (Span, bool) {
	if bytes.Compare(other.Start, s.Start) > 0 {
		s.Start = other.Start
	}
	if bytes.Compare(other.End, s.End) < 0 {
		s.End = other.End
	}
	return s, s.ContainsKey(s.Start)
}

// GetPrefixSpan returns the keys that start with prefix, which has a byte below 0xff.
func GetPrefixSpan(prefix []byte) Span {
	end := bytes.Clone(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return Span{Start: prefix, End: end}
}

// Reader is an Engine, a Snapshot or an indexed Batch. A read that the disk fails
// returns ErrCorrupt, after a call of Config.OnCorruption.
type Reader interface {
	// Get returns the value of key, which is valid until closer is closed, or ErrNotFound.
	Get(key []byte) (value []byte, closer io.Closer, err error)
	// NewIterator returns an unpositioned iterator over span.
	NewIterator(span Span) (*Iterator, error)
}

// reader implements Reader. Every read of the engine passes through it.
type reader struct {
	source pebble.Reader
}

// Get implements Reader.
func (r reader) Get(key []byte) ([]byte, io.Closer, error) {
	value, closer, err := r.source.Get(key)
	return value, closer, markCorruption(err)
}

// NewIterator implements Reader.
func (r reader) NewIterator(span Span) (*Iterator, error) {
	inner, err := r.source.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
	if err != nil {
		return nil, markCorruption(err)
	}
	return &Iterator{inner: inner}, nil
}

// Iterator visits rows in key order. A positioning method returns false at the end of the
// span and after an error, which only Close reports.
type Iterator struct {
	inner *pebble.Iterator
	value []byte
}

// loadValue ends the iteration at a row whose value is in an unreadable block.
func (i *Iterator) loadValue(isValid bool) bool {
	if !isValid {
		return false
	}
	var err error
	i.value, err = i.inner.ValueAndErr()
	return err == nil
}

// First moves to the first row.
func (i *Iterator) First() bool { return i.loadValue(i.inner.First()) }

// Last moves to the last row.
func (i *Iterator) Last() bool { return i.loadValue(i.inner.Last()) }

// Next moves to the next row.
func (i *Iterator) Next() bool { return i.loadValue(i.inner.Next()) }

// SeekGE moves to the first row whose key is at least key.
func (i *Iterator) SeekGE(key []byte) bool { return i.loadValue(i.inner.SeekGE(key)) }

// Key returns the key of the current row, which is valid until the iterator moves.
func (i *Iterator) Key() []byte { return i.inner.Key() }

// Value returns the value of the current row, which is valid until the iterator moves.
func (i *Iterator) Value() []byte { return i.value }

// Close releases the iterator, and returns the error that ended the iteration, if any.
func (i *Iterator) Close() error { return markCorruption(i.inner.Close()) }

// Snapshot reads the engine as it was at one instant.
type Snapshot struct {
	reader
}

// NewSnapshot returns a snapshot of the committed batches.
func (e *Engine) NewSnapshot() *Snapshot {
	return &Snapshot{reader{source: e.db.NewSnapshot()}}
}

// Close releases the snapshot.
func (s *Snapshot) Close() error { return s.source.Close() }
