package engine

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/nereidfs/nereid/internal/storage/wal"
)

// The first byte of a record in the write-ahead log is attachmentTag, or the commit slot of a batch.
const (
	commitSlotCount = 16
	attachmentTag   = 0xff
)

// commitSlot lets one batch at a time enter the log and then Pebble. The batch stores its
// position under the commit slot's key, so recovery knows which batches of the commit slot were
// flushed. One commit slot would suffice, and would serialize all insertions into the memtable.
type commitSlot struct {
	index byte
}

func encodeCommitSlotKey(slotIndex byte) []byte {
	return []byte{byte(TableEngine), 'l', slotIndex}
}

// Durability selects whether a commit waits for the disk.
type Durability bool

const (
	// Sync makes the batch and all earlier ones durable before the commit returns.
	Sync Durability = true
	// NoSync leaves the batch to a later sync.
	NoSync Durability = false
)

// Apply commits batch.
func (e *Engine) Apply(batch *Batch, durability Durability) error {
	mustSync := durability == Sync && !batch.inner.Empty()
	if err := e.ApplyDerived(batch, nil); err != nil || !mustSync {
		return err
	}
	return e.Sync()
}

// ApplyDerived commits batch without a sync. Values that repeat the data of
// sources, which are in the order of batch, are not written to the log again.
func (e *Engine) ApplyDerived(batch *Batch, sources []Source) error {
	if batch.inner.Empty() {
		return nil
	}
	tag := []byte{0}
	parts := encodeDelta([][]byte{tag}, batch.inner.Repr(), sources)
	current := <-e.commitSlots
	defer func() { e.commitSlots <- current }()
	tag[0] = current.index
	position, err := e.appendRecord(parts...)
	if err != nil {
		return err
	}
	if err := e.applyLogged(batch, current.index, position); err != nil {
		e.Fail(fmt.Errorf("commit a logged batch: %w", err))
	}
	return nil
}

func (e *Engine) appendRecord(parts ...[]byte) (wal.Position, error) {
	var length int
	for _, part := range parts {
		length += len(part)
	}
	e.loggedBytes.Add(uint64(length))
	return e.log.Append(parts...)
}

func (e *Engine) applyLogged(batch *Batch, slotIndex byte, position wal.Position) error {
	if err := batch.Set(encodeCommitSlotKey(slotIndex), binary.BigEndian.AppendUint64(nil, uint64(position))); err != nil {
		return err
	}
	return e.db.Apply(batch.inner, pebble.NoSync)
}

// Set commits a batch that sets key.
func (e *Engine) Set(key, value []byte, durability Durability) error {
	return e.WriteBatch(durability, func(batch *Batch) error { return batch.Set(key, value) })
}

// Delete commits a batch that deletes key.
func (e *Engine) Delete(key []byte, durability Durability) error {
	return e.WriteBatch(durability, func(batch *Batch) error { return batch.Delete(key) })
}

// WriteBatch commits what write adds to a new batch.
func (e *Engine) WriteBatch(durability Durability, write func(*Batch) error) error {
	batch := e.NewBatch()
	defer batch.Close()
	if err := write(batch); err != nil {
		return err
	}
	return e.Apply(batch, durability)
}

// GetDurableLogEnd returns the position before which the log is durable. Each completed sync raises it.
func (e *Engine) GetDurableLogEnd() wal.Position {
	return e.log.GetDurableEnd()
}

// GetLogEnd returns the position after everything that has been committed or attached.
func (e *Engine) GetLogEnd() wal.Position {
	return e.log.GetEnd()
}

// IsSyncedTo reports whether SyncTo(end) would return without waiting.
func (e *Engine) IsSyncedTo(end wal.Position) bool {
	return e.log.GetDurableEnd() >= end
}

// SyncTo makes everything before end durable. After an error the caller must stop the node.
func (e *Engine) SyncTo(end wal.Position) error {
	return e.log.SyncTo(end)
}

// Sync makes every batch that was committed before the call durable. A failure calls Fail.
func (e *Engine) Sync() error {
	if err := e.SyncTo(e.GetLogEnd()); err != nil {
		e.Fail(err)
	}
	return nil
}

// RestoreFrame is wal.Log.RestoreFrame. After a result of true, the caller must close the engine.
func (e *Engine) RestoreFrame(content []byte) (isRestored bool, err error) {
	return e.log.RestoreFrame(content)
}

// replayLog commits the logged batches that Pebble had not flushed.
func (e *Engine) replayLog(flushed checkpoint) error {
	e.firstAttachment.Store(uint64(flushed.firstAttachment))
	var flushedPositions [commitSlotCount]wal.Position
	for index := range byte(commitSlotCount) {
		if err := e.readFlushedPositions(encodeCommitSlotKey(index), &flushedPositions[index]); err != nil {
			return err
		}
	}
	err := e.log.Recover(flushed.replayStart, func(position wal.Position, record []byte) error {
		if len(record) == 0 || record[0] >= commitSlotCount && record[0] != attachmentTag {
			return fmt.Errorf("%w: the record at position %#x has no valid tag", wal.ErrCorrupt, position)
		}
		if record[0] == attachmentTag {
			e.firstAttachment.Store(min(e.firstAttachment.Load(), uint64(position)))
			return nil
		}
		if position <= flushedPositions[record[0]] {
			return nil
		}
		representation, err := decodeDelta(record[1:], e.readAttachment)
		if err == nil {
			err = replaceSingleDeletions(representation)
		}
		if err != nil {
			return err
		}
		batch := e.NewBatch()
		defer batch.Close()
		if err := batch.inner.SetRepr(representation); err != nil {
			return err
		}
		return e.applyLogged(batch, record[0], position)
	})
	for _, position := range flushedPositions {
		if err == nil && position > e.GetLogEnd() {
			err = fmt.Errorf("%w: it ends at position %#x, before the flushed batch at %#x", wal.ErrCorrupt, e.GetLogEnd(), position)
		}
	}
	if err == nil {
		isAttachment := func(record []byte) bool { return len(record) > 0 && record[0] == attachmentTag }
		if err := e.log.Prune(flushed.replayStart, isAttachment); err != nil {
			e.config.Logger.Warn("the unused segments of the log stay until its attachments are released", "error", err)
		}
	}
	return err
}

// readFlushedPositions decodes the value that key has in the tables. It changes nothing if key is absent there.
func (e *Engine) readFlushedPositions(key []byte, positions ...*wal.Position) error {
	iterator, err := e.db.NewIter(&pebble.IterOptions{LowerBound: key, UpperBound: append(key[:len(key):len(key)], 0), OnlyReadGuaranteedDurable: true})
	if err != nil {
		return err
	}
	if iterator.First() {
		value := iterator.Value()
		if len(value) != 8*len(positions) {
			return errors.Join(fmt.Errorf("engine record %x has %d bytes, expected %d", key, len(value), 8*len(positions)), iterator.Close())
		}
		for index, position := range positions {
			*position = wal.Position(binary.BigEndian.Uint64(value[8*index:]))
		}
	}
	return iterator.Close()
}
