package payloadserver

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/nereidfs/nereid/internal/kv/replication/raftlog"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// PrepareRecovery implements replication.RowObserver. It makes each chunk that the replica knows of outlast the recovery.
//
// A chunk is named by its value, its reference row and its holder. A lost table may have taken either
// row, and ObserveLoss the holder, so each is restored from what remains. Every write is idempotent.
func (s *Server) PrepareRecovery(descriptor *wire.RangeDescriptor, lacksRows bool) error {
	if lacksRows {
		if err := s.editRows(engine.TableReference, descriptor, s.restoreValue); err != nil {
			return err
		}
	} else if !wire.GetSpace(descriptor.LastGroup).HoldsPayloads() {
		return nil
	}
	return s.editRows(engine.TableLatest, descriptor, func(batch *engine.Batch, descriptor *wire.RangeDescriptor, engineKey, encoded []byte) error {
		value := &wire.Value{}
		if err := value.UnmarshalVT(encoded); err != nil {
			return fmt.Errorf("decode the value at key %x: %w", engineKey, err)
		}
		group, key := engine.DecodeKey(engineKey)
		markKey, holder := engine.EncodeKey(engine.TableMark, group, key), engine.EncodeKey(engine.TableReference, group, key)
		var err error
		switch {
		case value.IsMarked && value.Payload != nil:
			// The entry or the row that unmarked it may be lost. Maintenance would then delete it, because its
			// commit record is gone. The chunk of a write that was failing just then is never freed instead.
			value.IsMarked = false
			err = errors.Join(batch.Delete(markKey), raftlog.WriteMessage(batch, engineKey, value))
		case value.IsMarked:
			err = batch.Set(markKey, nil)
		case value.Retention != nil:
			err = raftlog.WriteMessage(batch, engine.EncodeKey(engine.TableRetained, group, key), &wire.Value{Retention: value.Retention})
		}
		if lacksRows && value.Payload != nil {
			err = errors.Join(err, raftlog.WriteMessage(batch, holder, value.Payload), s.AddKey(batch, descriptor, holder, value.Payload, arrivalTimeout))
		}
		return err
	})
}

// editRows commits what edit adds to a batch for each row of descriptor in table.
func (s *Server) editRows(table engine.Table, descriptor *wire.RangeDescriptor,
	edit func(batch *engine.Batch, descriptor *wire.RangeDescriptor, engineKey, encoded []byte) error,
) error {
	start, end := engine.GetGroupSpan(table, descriptor.FirstGroup, descriptor.LastGroup)
	return raftlog.ScanRows(s.config.Engine, start, end, func(engineKey, encoded []byte) (bool, error) {
		return true, s.config.Engine.WriteBatch(engine.NoSync, func(batch *engine.Batch) error { return edit(batch, descriptor, engineKey, encoded) })
	})
}

// restoreValue gives a reference row its value, unless the lost table held the deletion of that row.
func (s *Server) restoreValue(batch *engine.Batch, descriptor *wire.RangeDescriptor, holder, encoded []byte) error {
	group, key := engine.DecodeKey(holder)
	valueKey := engine.EncodeKey(engine.TableLatest, group, key)
	if _, closer, err := s.config.Engine.Get(valueKey); err == nil {
		return closer.Close()
	} else if !errors.Is(err, engine.ErrNotFound) {
		return err
	}
	reference, err := decodeReference(holder, encoded)
	if err != nil {
		return err
	}
	if isHeld, err := s.store.IsHeld(s.getOwnPart(descriptor, reference).GetID()); !isHeld {
		return cmp.Or(err, batch.Delete(holder))
	}
	// The lowest timestamp puts it in every snapshot.
	return raftlog.WriteMessage(batch, valueKey, &wire.Value{Timestamp: 1, Payload: reference})
}
