package mvcc

import (
	"bytes"
	"iter"

	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// getIndexedRetention returns nil unless value is in the retained index. A mark moves it to the work index.
func getIndexedRetention(value *wire.Value) *wire.Retention {
	if value.GetIsMarked() {
		return nil
	}
	return value.GetRetention()
}

func (w *Writer) updateRetainedIndex(group uint64, key []byte, previous, value *wire.Value) {
	retention := getIndexedRetention(value)
	switch {
	case retention != nil:
		w.SetEngineRow(engine.EncodeKey(engine.TableRetained, group, key), &wire.Value{Retention: retention})
	case getIndexedRetention(previous) != nil:
		w.DeleteEngineRow(engine.EncodeKey(engine.TableRetained, group, key))
	default:
		return
	}
	w.observer.ObserveRetention(retention)
}

// ScanRetainedIndex yields the keys of span that are in the retained index. Each value has only its Retention.
func (r *Reader) ScanRetainedIndex(span Span) iter.Seq[*wire.Row] {
	return func(yield func(*wire.Row) bool) {
		for engineKey, encoded := range r.ScanEngine(getEngineSpan(engine.TableRetained, span)) {
			group, key := engine.DecodeKey(engineKey)
			if !yield(&wire.Row{Group: group, Key: bytes.Clone(key), Value: r.decodeValue(encoded)}) {
				return
			}
		}
	}
}
