package payloadserver

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/kv/replication/raftlog"
	"github.com/nereidfs/nereid/internal/net/payloadclient"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/payload"
)

// RetiredStore is the store that this node had under an earlier node ID.
type RetiredStore struct {
	Engine *engine.Engine
	Store  *payload.Store
	// GetValue reads a key of the cluster, and returns nil if it is absent.
	GetValue func(ctx context.Context, group uint64, key []byte) (*wire.Value, error)
}

// OfferRetiredParts gives the current voters the parts of retired whose payloads they cannot restore.
// It returns nil once no key of the cluster needs retired. The caller repeats it until then.
func (s *Server) OfferRetiredParts(ctx context.Context, retired RetiredStore) error {
	var descriptor *wire.RangeDescriptor
	var parts []*missingPart
	var failure error
	offerBatch := func() {
		if len(parts) > 0 {
			s.surveyPeers(ctx, descriptor, parts)
			failure = cmp.Or(failure, cmp.Or(concurrent.Map(parts, idleRestoreCount, func(part *missingPart) error { return s.offerPart(ctx, retired, descriptor, part) })...))
		}
		parts = nil
	}
	span := getHolderSpan(&wire.RangeDescriptor{LastGroup: math.MaxUint64})
	err := raftlog.ScanRows(retired.Engine, span.Start, span.End, func(holder, value []byte) (bool, error) {
		if group, _ := engine.DecodeKey(holder); descriptor == nil || !descriptor.ContainsGroup(group) || len(parts) == batchLength {
			offerBatch()
			var err error
			if descriptor, err = s.findRange(group); err != nil {
				return false, err
			}
		}
		reference, err := decodeReference(holder, value)
		parts = append(parts, &missingPart{holder: bytes.Clone(holder), reference: reference})
		return true, cmp.Or(err, ctx.Err())
	})
	if err != nil {
		return err
	}
	offerBatch()
	return errors.Join(failure, s.adoptRetentions(ctx, retired))
}

func (s *Server) findRange(group uint64) (*wire.RangeDescriptor, error) {
	if descriptor := s.config.Routes.FindRoute(group).GetRange(); descriptor != nil {
		return descriptor, nil
	}
	return nil, fmt.Errorf("group %016x has no known range", group)
}

// adoptRetentions makes the current store retain the parts that retired has retained and their ranges may need.
func (s *Server) adoptRetentions(ctx context.Context, retired RetiredStore) error {
	findRange := func(retention payload.Retention) (*wire.RangeDescriptor, error) { return s.findRange(retention.Group) }
	return s.offerRetentions(ctx, retired.Store, findRange, func(retention payload.Retention, isNeeded bool) error {
		stored, err := retired.Store.FindReference(retention.ID)
		if !isNeeded || stored == nil {
			return err
		}
		if isStaged, err := s.stageCopy(ctx, retired, stored); !isStaged {
			return err
		}
		if !s.store.Pin(stored) {
			return fmt.Errorf("%w: the staging of %x has expired", payload.ErrNotFound, retention.ID)
		}
		defer s.store.Unpin(stored)
		return s.config.Engine.WriteBatch(engine.Sync, func(batch *engine.Batch) error {
			return s.retainPart(batch, engine.EncodeKey(engine.TableReference, retention.Group, nil), retention.ID, 0)
		})
	})
}

// offerPart takes a part whose sources are the peers in descriptor.
func (s *Server) offerPart(ctx context.Context, retired RetiredStore, descriptor *wire.RangeDescriptor, part *missingPart) error {
	ctx, cancel := context.WithTimeout(ctx, restoreTimeout)
	defer cancel()
	ownAddress, _ := s.config.ResolveAddress(s.config.NodeID)
	if self := descriptor.FindReplica(s.config.NodeID); self != nil {
		if isStored, err := s.store.IsStored(part.reference.GetStoredPart(self.Slot)); err == nil && isStored {
			part.sources = append(part.sources, payloadclient.Source{Address: ownAddress, Index: part.reference.GetFragmentIndex(self.Slot)})
		}
	}
	if part.getSpareCount() >= 0 {
		return nil
	}
	group, key := engine.DecodeKey(part.holder)
	if value, err := retired.GetValue(ctx, group, key); err != nil || value == nil {
		return err
	}
	if isStaged, err := s.stageRetiredPart(ctx, retired, part); !isStaged {
		return err
	}
	// This node serves the staged part like any other, so the voters' own parts can be decoded from it.
	peerSources := part.sources
	part.sources = append(slices.Clip(peerSources), payloadclient.Source{Address: ownAddress, Index: part.index})
	failure := fmt.Errorf("%w: key %x, until a survey shows otherwise", errTooFewSources, part.holder)
	for _, member := range descriptor.Replicas {
		address, _ := s.config.ResolveAddress(member.NodeId)
		target := payloadclient.Source{Address: address, Index: part.reference.GetFragmentIndex(member.Slot)}
		if slices.Contains(peerSources, target) || target.Index != part.index && part.getSpareCount() < 0 {
			continue
		}
		request := &wire.StorePayloadRequest{NodeId: member.NodeId, Group: group, Key: key, Part: part.reference.GetStoredPart(member.Slot), Generation: descriptor.Generation}
		data, err := payloadclient.Restore(ctx, s.config.Client, part.reference, part.sources, payloadclient.Interval{Index: target.Index, Length: int(request.Part.Length)})
		if err == nil {
			_, err = s.config.Client.Call(ctx, address, payloadclient.MethodStore, request, &wire.StorePayloadResponse{}, data)
			data.Release()
		}
		// A member that is down or has a corrupt part must not keep the others from getting theirs.
		failure = errors.Join(failure, err)
	}
	return failure
}

// stageRetiredPart stages a part of the payload that retired has and no source has, and sets part.index.
// It reports false if there is none. A node that has been a member in several slots may have several.
func (s *Server) stageRetiredPart(ctx context.Context, retired RetiredStore, part *missingPart) (bool, error) {
	for slot := range uint32(max(part.reference.Code.GetFragmentCount(), 1)) {
		if part.index = part.reference.GetFragmentIndex(slot); part.hasDirectSource() {
			continue
		}
		if isStaged, err := s.stageCopy(ctx, retired, part.reference.GetStoredPart(slot)); isStaged || err != nil {
			return isStaged, err
		}
	}
	return false, nil
}

// stageCopy copies stored from retired to the current store. It reports false if that part is absent or corrupt.
func (s *Server) stageCopy(ctx context.Context, retired RetiredStore, stored *wire.PayloadReference) (bool, error) {
	data, err := retired.Store.Read(ctx, stored, 0, int(stored.Length))
	if errors.Is(err, payload.ErrNotFound) || errors.Is(err, payload.ErrCorrupt) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer data.Release()
	err = s.store.Stage(ctx, stored, data)
	return err == nil, err
}
