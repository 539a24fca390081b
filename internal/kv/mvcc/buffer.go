package mvcc

import "github.com/nereidfs/nereid/internal/net/wire"

// minBufferedDataLength is the length of Value.Data from which a Writer buffers a value.
const minBufferedDataLength = 256

// valueBuffer holds the large values of one transaction until its end, so that the batch gets only the
// last version of each. Every write into an inline extent would otherwise add a copy of what remains of it.
//
// The batch meanwhile has an empty row for each, which keeps the keys of a scan complete and in order.
type valueBuffer struct {
	// values is indexed by the engine key.
	values map[string]*wire.Value
	// engineKeys is in order of insertion, and may hold keys that values no longer has.
	engineKeys []string
}

// findValue returns the buffered value of engineKey, or nil.
func (b *valueBuffer) findValue(engineKey []byte) *wire.Value {
	return b.values[string(engineKey)]
}

// storeLatestRow writes value, which is nil for an absent key. Its data must stay valid until flushBuffer.
func (w *Writer) storeLatestRow(engineKey []byte, value *wire.Value) {
	buffered := w.buffer.findValue(engineKey)
	w.cost -= int64(len(buffered.GetData()))
	switch {
	case value == nil:
		delete(w.buffer.values, string(engineKey))
		w.DeleteEngineRow(engineKey)
	case len(value.Data) < minBufferedDataLength:
		delete(w.buffer.values, string(engineKey))
		w.SetEngineRow(engineKey, value)
	default:
		if w.buffer.values == nil {
			w.buffer.values = map[string]*wire.Value{}
		}
		key := string(engineKey)
		w.buffer.values[key], w.buffer.engineKeys = value, append(w.buffer.engineKeys, key)
		w.cost += int64(len(value.Data))
		w.SetEngineRow(engineKey, &wire.Value{})
	}
}

func (w *Writer) flushBuffer() {
	for _, engineKey := range w.buffer.engineKeys {
		if value := w.buffer.values[engineKey]; value != nil {
			w.SetEngineRow([]byte(engineKey), value)
			delete(w.buffer.values, engineKey)
		}
	}
	w.buffer = valueBuffer{}
}
