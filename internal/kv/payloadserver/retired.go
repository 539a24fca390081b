package payloadserver

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/kv/replication/raftlog"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/payloadclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/payload"
)

// methodStoreRetired is payloadclient.MethodStore with payload.Store.StageRetired.
var methodStoreRetired = rpc.Method{ID: 36, Name: "StoreRetiredPayload", Class: rpc.ClassBulk, MinimumRole: certificate.RoleNode}

// RetiredStore is the store that this node had under an earlier node ID.
type RetiredStore struct {
	Engine *engine.Engine
	Store  *payload.Store
	// GetValue reads a key of the cluster, and returns nil if it is absent.
	GetValue func(ctx context.Context, group uint64, key []byte) (*wire.Value, error)
	// FreesParts removes each part as soon as the cluster does not need it. It suits a disk that cannot hold both stores.
	FreesParts bool
	// trustsInventory spares the voters the reading of their parts, in a pass that can free nothing.
	trustsInventory bool
}

// freePart removes the key of part and what it holds, if r.FreesParts is set.
func (r RetiredStore) freePart(part *missingPart) error {
	if !r.FreesParts {
		return nil
	}
	return r.Engine.WriteBatch(engine.NoSync, func(batch *engine.Batch) error {
		err := batch.Delete(part.holder)
		for slot := range uint32(max(part.reference.Code.GetFragmentCount(), 1)) {
			err = errors.Join(err, r.Store.RemoveHolder(batch, part.reference.GetStoredPart(slot).GetID(), part.holder))
		}
		return err
	})
}

// freeRetention is freePart for a part without a key.
func (r RetiredStore) freeRetention(retention payload.Retention) error {
	if !r.FreesParts {
		return nil
	}
	return r.Engine.WriteBatch(engine.NoSync, func(batch *engine.Batch) error { return r.Store.EndRetention(batch, retention) })
}

// OfferRetiredParts gives the current voters the parts of retired whose payloads they cannot restore.
// It returns nil once no key of the cluster needs retired. The caller repeats it until then.
func (s *Server) OfferRetiredParts(ctx context.Context, retired RetiredStore) error {
	if retired.trustsInventory = !retired.FreesParts; retired.trustsInventory {
		if err := s.offerAllParts(ctx, retired); err != nil {
			return err
		}
		retired.trustsInventory = false
	}
	return s.offerAllParts(ctx, retired)
}

func (s *Server) offerAllParts(ctx context.Context, retired RetiredStore) error {
	var descriptor *wire.RangeDescriptor
	var parts []*missingPart
	var failure error
	offerBatch := func() {
		if len(parts) > 0 {
			s.queryPeerInventories(ctx, descriptor, parts)
			failure = cmp.Or(failure, cmp.Or(concurrent.Map(parts, maxRestoreCount, func(part *missingPart) error { return s.offerPart(ctx, retired, descriptor, part) })...))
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
		if isNeeded {
			if err := s.adoptRetention(ctx, retired, retention); err != nil {
				return err
			}
		}
		return retired.freeRetention(retention)
	})
}

func (s *Server) adoptRetention(ctx context.Context, retired RetiredStore, retention payload.Retention) error {
	stored, err := retired.Store.FindReference(retention.ID)
	if stored == nil {
		return err
	}
	data, err := retired.readPart(ctx, stored)
	if data == nil {
		return err
	}
	defer data.Release()
	if err := s.store.StageRetired(ctx, stored, data); err != nil {
		return err
	}
	if !s.store.Pin(stored) {
		return fmt.Errorf("%w: the staging of %x has expired", payload.ErrNotFound, retention.ID)
	}
	defer s.store.Unpin(stored)
	return s.config.Engine.WriteBatch(engine.Sync, func(batch *engine.Batch) error {
		return s.retainPart(batch, engine.EncodeKey(engine.TableReference, retention.Group, nil), retention.ID, 0)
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
	held := s.findVoterSources(ctx, retired, descriptor, part)
	if retired.isRedundant(held) {
		return retired.freePart(part)
	}
	group, key := engine.DecodeKey(part.holder)
	if value, err := retired.GetValue(ctx, group, key); err != nil {
		return err
	} else if value == nil {
		return retired.freePart(part)
	}
	failure := fmt.Errorf("%w: key %x, until an inventory query shows otherwise", errTooFewSources, part.holder)
	retiredData, err := readRetiredPart(ctx, retired, part)
	if retiredData == nil && err == nil {
		// What the other sources have may be only staged, or corrupt.
		retiredData, err = readRetiredPart(ctx, retired, held)
		part.index = held.index
	}
	if retiredData == nil {
		return err
	}
	defer retiredData.Release()
	// The voters' own parts are decoded from memory. A staged copy would take the space that they need.
	localParts := map[int]*buffer.Buffer{part.index: retiredData}
	peerSources := part.sources
	var storedSources []payloadclient.Source
	part.sources = append(slices.Clip(peerSources), payloadclient.Source{Address: ownAddress, Index: part.index})
	for _, member := range descriptor.Replicas {
		target := s.getSource(member, part)
		if slices.Contains(peerSources, target) || target.Index != part.index && part.getSpareCount() < 0 {
			continue
		}
		data, err := payloadclient.RestoreWithLocalParts(ctx, s.config.Client, part.reference, peerSources, target.Index, localParts)
		if err == nil {
			// A member's other parts can wait for its backfill, and must leave it the space for the parts of its own retired store.
			// So must the parts of a learner, which let no retired store free anything.
			method := payloadclient.MethodStore
			if member.Role != wire.ReplicaDescriptor_LEARNER && (member.NodeId == s.config.NodeID || target.Index == part.index) {
				method = methodStoreRetired
			}
			_, err = s.config.Client.Call(ctx, target.Address, method, newStoreRequest(descriptor, member, part), &wire.StorePayloadResponse{}, data)
			data.Release()
		}
		// A member that is down or has a corrupt part must not keep the others from getting theirs.
		if failure = errors.Join(failure, err); err == nil {
			storedSources = append(storedSources, target)
		}
	}
	// On a full disk the next part needs the space of this one.
	if part.sources = slices.Concat(peerSources, storedSources); retired.FreesParts && len(storedSources) > 0 &&
		retired.isRedundant(s.findVoterSources(ctx, retired, descriptor, part)) {
		return retired.freePart(part)
	}
	return failure
}

// findVoterSources returns part with only those sources that are voters and confirm their part, until these make retired redundant.
// An inventory query also reports a part that is only staged, or whose corruption no read has found yet.
func (s *Server) findVoterSources(ctx context.Context, retired RetiredStore, descriptor *wire.RangeDescriptor, part *missingPart) *missingPart {
	held := &missingPart{reference: part.reference}
	for _, member := range descriptor.Replicas {
		source := s.getSource(member, part)
		if member.Role != wire.ReplicaDescriptor_LEARNER && slices.Contains(part.sources, source) &&
			(retired.trustsInventory || !retired.isRedundant(held) && s.confirmPart(ctx, newStoreRequest(descriptor, member, part))) {
			held.sources = append(held.sources, source)
		}
	}
	return held
}

func newStoreRequest(descriptor *wire.RangeDescriptor, member *wire.ReplicaDescriptor, part *missingPart) *wire.StorePayloadRequest {
	group, key := engine.DecodeKey(part.holder)
	return &wire.StorePayloadRequest{NodeId: member.NodeId, Group: group, Key: key, Part: part.reference.GetStoredPart(member.Slot), Generation: descriptor.Generation}
}

// confirmPart reports whether the node of request has synced the part under its key, and can read it.
func (s *Server) confirmPart(ctx context.Context, request *wire.StorePayloadRequest) bool {
	address, _ := s.config.ResolveAddress(request.NodeId)
	response := &wire.StorePayloadResponse{}
	_, err := s.config.Client.Call(ctx, address, payloadclient.MethodStore, request, response, nil)
	return err == nil && response.Status == wire.StorePayloadResponse_DURABLE && s.canFetchPart(ctx, request.NodeId, request.Part)
}

// isRedundant reports whether the sources of held can restore its payload, or store all that r has of it.
func (r RetiredStore) isRedundant(held *missingPart) bool {
	if held.getSpareCount() >= 0 {
		return true
	}
	for slot := range uint32(max(held.reference.Code.GetFragmentCount(), 1)) {
		held.index = held.reference.GetFragmentIndex(slot)
		if stored, err := r.Store.FindReference(held.reference.GetStoredPart(slot).GetID()); err != nil || stored != nil && !held.hasDirectSource() {
			return false
		}
	}
	return true
}

func (s *Server) getSource(member *wire.ReplicaDescriptor, part *missingPart) payloadclient.Source {
	address, _ := s.config.ResolveAddress(member.NodeId)
	return payloadclient.Source{Address: address, Index: part.reference.GetFragmentIndex(member.Slot)}
}

// readRetiredPart returns a part of the payload that retired has and no source has, and sets part.index.
// The data is nil if there is none. A node that has been a member in several slots may have several.
func readRetiredPart(ctx context.Context, retired RetiredStore, part *missingPart) (*buffer.Buffer, error) {
	for slot := range uint32(max(part.reference.Code.GetFragmentCount(), 1)) {
		if part.index = part.reference.GetFragmentIndex(slot); part.hasDirectSource() {
			continue
		}
		stored := part.reference.GetStoredPart(slot)
		if data, err := retired.readPart(ctx, stored); data != nil || err != nil {
			return data, err
		}
	}
	return nil, nil
}

// readPart returns nil if stored is absent or corrupt.
func (r RetiredStore) readPart(ctx context.Context, stored *wire.PayloadReference) (*buffer.Buffer, error) {
	data, err := r.Store.Read(ctx, stored, 0, int(stored.Length))
	if errors.Is(err, payload.ErrNotFound) || errors.Is(err, payload.ErrCorrupt) {
		return nil, nil
	}
	return data, err
}
