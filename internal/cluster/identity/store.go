package identity

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/nereidfs/nereid/internal/base/randomid"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/vfs"
)

// recordKey holds a wire.NodeIdentity.
const recordKey = string(engine.TableNode) + "identity"

// Store holds the durable identity and state of one store. The record is in the engine, so that no partial
// restore separates it from the logs. The fence is a file of its own, so that it needs no free space.
//
// Calls that change the record must not overlap. Fence and the getters are safe for concurrent use.
type Store struct {
	engine    *engine.Engine
	fenceFile fenceFile
	// record is immutable, and durable before it is stored here.
	record atomic.Pointer[wire.NodeIdentity]
	// fence is nil unless the state is Fenced. It is durable before it is stored here.
	fence atomic.Pointer[wire.Fence]
}

// OpenStore loads the identity of the store in directory, whose engine is db. It draws a node ID if db has none, and then sets isNew.
func OpenStore(db *engine.Engine, fileSystem vfs.FS, directory string) (_ *Store, isNew bool, _ error) {
	s := &Store{engine: db, fenceFile: fenceFile{fileSystem, directory}}
	value, closer, err := db.Get([]byte(recordKey))
	if errors.Is(err, engine.ErrNotFound) {
		return s, true, s.saveRecord(&wire.NodeIdentity{NodeId: randomid.Generate()})
	}
	record := &wire.NodeIdentity{}
	if err == nil {
		err = errors.Join(record.UnmarshalVT(value), closer.Close())
	}
	if err != nil {
		return nil, false, fmt.Errorf("load the node's identity: %w", err)
	}
	if record.IsUnverified {
		record.Suspicion = cmp.Or(record.Suspicion, "an earlier release has found it to be a copy")
	}
	fence, err := s.fenceFile.readFence(record)
	s.record.Store(record)
	s.fence.Store(fence)
	return s, false, err
}

// GetRecord returns the current record, which the caller must not modify.
func (s *Store) GetRecord() *wire.NodeIdentity { return s.record.Load() }

// GetClusterID returns 0 until the store belongs to a cluster.
func (s *Store) GetClusterID() uint64 { return s.GetRecord().Manifest.GetClusterId() }

// GetFence returns nil unless the state is Fenced.
func (s *Store) GetFence() *wire.Fence { return s.fence.Load() }

// GetState returns the durable state.
func (s *Store) GetState() wire.StoreState {
	switch {
	case s.GetFence() != nil:
		return Fenced
	case s.GetRecord().IsUnverified:
		return Unverified
	default:
		return Active
	}
}

// GetEvidence returns the cause of a state other than Active.
func (s *Store) GetEvidence() string {
	return cmp.Or(s.GetFence().GetEvidence(), s.GetRecord().Suspicion)
}

// CheckActive returns an error while the store must answer no client.
func (s *Store) CheckActive() error {
	if s.GetState() != Active {
		return fmt.Errorf("the node serves no request, because its store may be outdated: %s", s.GetEvidence())
	}
	return nil
}

// IsAdoptable reports whether a new client or an empty node may take the cluster ID of this store.
// A restore of a minority never serves, and must not divert them from the running cluster.
func (s *Store) IsAdoptable() bool {
	return s.GetState() == Active && !s.IsRestoring()
}

// IsRestoring reports whether the store was restored, and has yet to see its cluster serve.
func (s *Store) IsRestoring() bool {
	restore := s.GetRecord().Restore
	return restore != nil && !restore.HasServed
}

// UpdateRecord durably applies update to a copy of the record. update must change neither the state nor a cluster ID that is set.
func (s *Store) UpdateRecord(update func(*wire.NodeIdentity)) error {
	record := s.GetRecord().CloneVT()
	update(record)
	return s.saveRecord(record)
}

func (s *Store) saveRecord(record *wire.NodeIdentity) error {
	value, err := record.MarshalVT()
	if err == nil {
		err = s.engine.Set([]byte(recordKey), value, engine.Sync)
	}
	if err != nil {
		return fmt.Errorf("save the node's identity: %w", err)
	}
	s.record.Store(record)
	return nil
}

// applyEvent calls saveState if event changes the state, or the cluster ID.
func (s *Store) applyEvent(event Event, saveState func() error) error {
	if state := s.GetState(); ComputeNextState(state, event) == state && event != EventRestore {
		return nil
	}
	return saveState()
}

// Suspect applies EventSuspicion. members are the nodes as the copy has recorded them.
func (s *Store) Suspect(evidence string, nodes []*wire.NodeRecord) error {
	return s.applyEvent(EventSuspicion, func() error {
		return s.UpdateRecord(func(record *wire.NodeIdentity) { markUnverified(record, evidence, nodes) })
	})
}

// markUnverified keeps the replaced nodes of a store that is unverified already, because gossip may have updated members since its copy.
func markUnverified(record *wire.NodeIdentity, evidence string, nodes []*wire.NodeRecord) {
	for _, nodeRecord := range nodes {
		if nodeRecord.IsReplaced && !record.IsUnverified {
			record.ReplacedNodeIds = append(record.ReplacedNodeIds, nodeRecord.NodeId)
			record.Successors = append(record.Successors, slices.DeleteFunc(slices.Clone(nodes), func(other *wire.NodeRecord) bool {
				return other.IsReplaced || other.Address != nodeRecord.Address
			})...)
		}
	}
	record.IsUnverified, record.Suspicion = true, evidence
}

// Confirm applies EventConfirmation.
func (s *Store) Confirm() error {
	return s.applyEvent(EventConfirmation, func() error {
		return s.UpdateRecord(func(record *wire.NodeIdentity) {
			record.IsUnverified, record.Suspicion, record.ReplacedNodeIds, record.Successors = false, "", nil, nil
			if record.Restore != nil {
				record.Restore.IsPending = false
			}
		})
	})
}

// Fence applies EventProof. proof wraps ErrSuperseded or ErrDiscarded if a restore has discarded its history.
func (s *Store) Fence(proof error) error {
	return s.applyEvent(EventProof, func() error {
		fence := &wire.Fence{NodeId: s.GetRecord().NodeId, ClusterId: s.GetClusterID(), Evidence: fmt.Sprintf("%.*s", maxEvidenceLength, proof.Error())}
		if errors.Is(proof, ErrSuperseded) {
			fence.Kind = wire.Fence_SUPERSEDED
		} else if errors.Is(proof, ErrDiscarded) {
			fence.Kind = wire.Fence_DISCARDED
		}
		if err := s.fenceFile.writeFence(fence); err != nil {
			return err
		}
		s.fence.Store(fence)
		return nil
	})
}

// ReserveFence allocates the space in which Fence writes.
func (s *Store) ReserveFence() error { return s.fenceFile.reserveSpace() }
