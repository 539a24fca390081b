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
			if descriptor = s.config.Routes.FindRoute(group).GetRange(); descriptor == nil {
				return false, fmt.Errorf("group %016x has no known range", group)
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
	return failure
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
	if isStaged, err := s.stageRetiredPart(ctx, retired, part); !isStaged || part.hasDirectSource() {
		return err
	}
	// This node serves the staged part like any other, so the voters' own parts can be decoded from it.
	peerSources := part.sources
	part.sources = append(slices.Clip(peerSources), payloadclient.Source{Address: ownAddress, Index: part.index})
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
		if err != nil {
			return err
		}
	}
	return fmt.Errorf("%w: key %x, until a survey shows otherwise", errTooFewSources, part.holder)
}

// stageRetiredPart copies what retired has of the payload to the current store, and sets part.index. It reports false if that is nothing intact.
func (s *Server) stageRetiredPart(ctx context.Context, retired RetiredStore, part *missingPart) (bool, error) {
	for slot := range uint32(max(part.reference.Code.GetFragmentCount(), 1)) {
		stored := part.reference.GetStoredPart(slot)
		data, err := retired.Store.Read(ctx, stored, 0, int(stored.Length))
		if errors.Is(err, payload.ErrNotFound) || errors.Is(err, payload.ErrCorrupt) {
			continue
		}
		if err == nil {
			part.index, err = part.reference.GetFragmentIndex(slot), s.store.Stage(ctx, stored, data)
			data.Release()
		}
		return err == nil, err
	}
	return false, nil
}
