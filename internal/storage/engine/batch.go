package engine

import "github.com/cockroachdb/pebble/v2"

// Batch collects writes that Engine.Apply commits atomically. It cannot commit
// itself, so no write bypasses the write-ahead log.
type Batch struct {
	// reader works only in an indexed batch. It sees the batch's writes over the engine.
	reader
	inner *pebble.Batch
}

// NewBatch returns a batch that cannot be read.
func (e *Engine) NewBatch() *Batch {
	return e.wrapBatch(e.db.NewBatch())
}

// NewIndexedBatch returns a batch that is also a Reader. It first allocates
// capacityBytes, or a small default if capacityBytes is 0.
func (e *Engine) NewIndexedBatch(capacityBytes int) *Batch {
	return e.wrapBatch(e.db.NewIndexedBatchWithSize(capacityBytes))
}

func (e *Engine) wrapBatch(inner *pebble.Batch) *Batch {
	return &Batch{reader: reader{source: inner}, inner: inner}
}

// Set copies key and value into the batch.
func (b *Batch) Set(key, value []byte) error { return b.inner.Set(key, value, nil) }

// SetEncoded sets key to a value of valueLength bytes, which encode writes directly into the batch.
func (b *Batch) SetEncoded(key []byte, valueLength int, encode func(value []byte) (int, error)) error {
	operation := b.inner.SetDeferred(len(key), valueLength)
	copy(operation.Key, key)
	if _, err := encode(operation.Value); err != nil {
		return err
	}
	return operation.Finish()
}

// Delete deletes key. Pebble's SingleDelete is not offered: see upgradedFileName.
func (b *Batch) Delete(key []byte) error { return b.inner.Delete(key, nil) }

// DeleteRange deletes the keys [start, end).
func (b *Batch) DeleteRange(start, end []byte) error { return b.inner.DeleteRange(start, end, nil) }

// Len returns the encoded size of the batch in bytes.
func (b *Batch) Len() int { return b.inner.Len() }

// IsEmpty reports whether the batch has no write.
func (b *Batch) IsEmpty() bool { return b.inner.Empty() }

// Close releases the batch, whether or not it was committed.
func (b *Batch) Close() error { return b.inner.Close() }
