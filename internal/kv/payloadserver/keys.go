package payloadserver

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"sort"
	"time"

	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/kv/replication/raftlog"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/payload"
)

// GetStore returns the node's copies and fragments.
func (s *Server) GetStore() *payload.Store { return s.store }

// AddKey records in batch that holder, a row of engine.TableReference in the range of
// descriptor, names reference. age is about the time since the proposal of that row.
func (s *Server) AddKey(batch *engine.Batch, descriptor *wire.RangeDescriptor, holder []byte, reference *wire.PayloadReference, age time.Duration) error {
	part := s.getOwnPart(descriptor, reference)
	s.arrivals.observeKey(part.GetID(), arrivalTimeout-max(age, 0))
	if age >= arrivalTimeout {
		s.needsBackfill.Store(true)
	}
	return s.store.AddReference(batch, part, holder)
}

// RemoveKey undoes AddKey in batch, which frees the bytes unless another key names them.
func (s *Server) RemoveKey(batch *engine.Batch, descriptor *wire.RangeDescriptor, holder []byte, reference *wire.PayloadReference) error {
	return s.store.RemoveReference(batch, s.getOwnPart(descriptor, reference), holder)
}

// ObserveInstalledRow implements replication.RowObserver.
func (s *Server) ObserveInstalledRow(batch *engine.Batch, descriptor *wire.RangeDescriptor, key, value []byte) error {
	if engine.Table(key[0]) != engine.TableReference {
		return nil
	}
	reference, err := decodeReference(key, value)
	if err != nil {
		return err
	}
	return s.AddKey(batch, descriptor, key, reference, arrivalTimeout)
}

// ObserveDeletion implements replication.RowObserver. Even a removal frees nothing
// at once, because the replica may have missed a split, and still belong to the other half.
func (s *Server) ObserveDeletion(batch *engine.Batch, descriptor *wire.RangeDescriptor) error {
	span := getHolderSpan(descriptor)
	return raftlog.ScanRows(s.config.Engine, span.Start, span.End, func(holder, value []byte) (bool, error) {
		reference, err := decodeReference(holder, value)
		if err != nil {
			return false, err
		}
		return true, s.retainPart(batch, holder, s.getOwnPart(descriptor, reference).GetID(), descriptor.Generation)
	})
}

// ObserveLoss implements replication.RowObserver. The store's own index still has the lost rows as holders.
func (s *Server) ObserveLoss(lost engine.Span, descriptors []*wire.RangeDescriptor) error {
	lost, overlaps := lost.Intersect(getHolderSpan(&wire.RangeDescriptor{LastGroup: math.MaxUint64}))
	if !overlaps {
		return nil
	}
	return s.store.ScanAllHolders(func(holder []byte, id wire.PayloadID) error {
		if !lost.ContainsKey(holder) {
			return nil
		}
		group, _ := engine.DecodeKey(holder)
		var generation uint64
		if index := sort.Search(len(descriptors), func(index int) bool { return descriptors[index].LastGroup >= group }); index < len(descriptors) {
			generation = descriptors[index].Generation
		}
		return s.config.Engine.WriteBatch(engine.NoSync, func(batch *engine.Batch) error {
			return errors.Join(s.restoreReference(batch, holder, id), s.retainPart(batch, holder, id, generation))
		})
	})
}

// restoreReference writes the row of holder again, so that a recovery finds the chunk even if every replica
// has lost both of its rows. The index has the whole reference of a copy, but not the reference of a fragment.
func (s *Server) restoreReference(batch *engine.Batch, holder []byte, id wire.PayloadID) error {
	if group, _ := engine.DecodeKey(holder); wire.GetSpace(group) != wire.SpaceReplicated {
		return nil
	}
	reference, err := s.store.FindReference(id)
	if reference == nil {
		return err
	}
	return raftlog.WriteMessage(batch, holder, reference)
}

// CountPayloads scans the keys with a payload that the local replica of descriptor has.
func (s *Server) CountPayloads(descriptor *wire.RangeDescriptor) (count int64, err error) {
	replica, err := s.findReplica(descriptor)
	if err != nil {
		return 0, err
	}
	var snapshot *engine.Snapshot
	if err := replica.View(func(*wire.RangeDescriptor) error { snapshot = s.config.Engine.NewSnapshot(); return nil }); err != nil {
		return 0, err
	}
	defer snapshot.Close()
	span := getHolderSpan(descriptor)
	err = raftlog.ScanRows(snapshot, span.Start, span.End, func(_, _ []byte) (bool, error) {
		count++
		return true, nil
	})
	return count, err
}

// findReplica returns the local replica of the range of descriptor.
func (s *Server) findReplica(descriptor *wire.RangeDescriptor) (*replication.Replica, error) {
	replica := s.host.FindReplica(descriptor.GetFirstGroup())
	if replica == nil || replica.GetDescriptor().RangeId != descriptor.GetRangeId() {
		return nil, fmt.Errorf("node %016x has no replica of range %016x", s.config.NodeID, descriptor.GetRangeId())
	}
	return replica, nil
}

func getHolderSpan(descriptor *wire.RangeDescriptor) (span engine.Span) {
	span.Start, span.End = engine.GetGroupSpan(engine.TableReference, descriptor.FirstGroup, descriptor.LastGroup)
	return span
}

// readReference returns nil if the row is absent.
func (s *Server) readReference(holder []byte) (*wire.PayloadReference, error) {
	value, closer, err := s.config.Engine.Get(holder)
	if errors.Is(err, engine.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer closer.Close()
	return decodeReference(holder, value)
}

func decodeReference(holder, value []byte) (*wire.PayloadReference, error) {
	reference := &wire.PayloadReference{}
	if err := cmp.Or(reference.UnmarshalVT(value), reference.Validate()); err != nil {
		return nil, fmt.Errorf("decode the payload reference at key %x: %w", holder, err)
	}
	return reference, nil
}
