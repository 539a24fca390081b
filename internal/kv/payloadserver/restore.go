package payloadserver

import (
	"cmp"
	"context"
	"errors"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/kv/mvcc"
	"github.com/nereidfs/nereid/internal/net/payloadclient"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/payload"
)

const (
	applyPollInterval = 10 * time.Millisecond
	// maxRestoreCount limits the parts of one range that have a credit or wait for one.
	maxRestoreCount = 8
	// minRestoreBytes is the least credit of a part, and accounts for its calls and its sync.
	minRestoreBytes = 512 << 10
)

var errTooFewSources = errors.New("too few members have the payload")

// missingPart is a copy or a fragment that this member lacks.
type missingPart struct {
	holder []byte
	// reference is that of the key. index is the fragment of this member.
	reference *wire.PayloadReference
	index     int
	sources   []payloadclient.Source
	// wasMarked reports that the key was marked before the inventory query, so its write may have been in progress.
	wasMarked bool
}

// getSpareCount returns how many of the sources may fail before the payload is lost. It is negative if there are too few.
func (p *missingPart) getSpareCount() int {
	if p.reference.Code == nil {
		return len(p.sources) - 1
	}
	var indexMask uint
	for _, source := range p.sources {
		indexMask |= 1 << source.Index
	}
	return bits.OnesCount(indexMask) - p.reference.GetRequiredCount()
}

func (p *missingPart) hasDirectSource() bool {
	return slices.ContainsFunc(p.sources, func(source payloadclient.Source) bool { return source.Index == p.index })
}

// getFetchBytes returns how many bytes the node receives to restore the part.
func (p *missingPart) getFetchBytes() int64 {
	if p.hasDirectSource() {
		return int64(p.reference.GetStoredLength())
	}
	return int64(p.reference.GetStoredLength() * p.reference.GetRequiredCount())
}

// restoreParts adds the parts that remain missing to summary. It returns an error if one of them may be restorable.
func (s *Server) restoreParts(ctx context.Context, descriptor *wire.RangeDescriptor, parts []*missingPart, summary *passSummary) (err error) {
	for _, part := range parts {
		part.wasMarked = s.readHolder(part).GetIsMarked()
	}
	isConclusive, commitIndex := s.queryPeerInventories(ctx, descriptor, parts)
	// The peers free a part when they apply the deletion of its key.
	isCurrent := sync.OnceValue(func() bool { return s.waitUntilApplied(ctx, descriptor, commitIndex) })
	slices.SortStableFunc(parts, func(a, b *missingPart) int { return cmp.Compare(a.getSpareCount(), b.getSpareCount()) })
	failures := concurrent.Map(parts, maxRestoreCount, func(part *missingPart) error { return s.restorePart(ctx, descriptor, part) })
	for index, part := range parts {
		switch failure := failures[index]; {
		case failure == nil:
		case !isConclusive || !errors.Is(failure, errTooFewSources):
			if err = cmp.Or(err, failure); s.isUnacknowledged(descriptor, part.holder) {
				continue
			}
			summary.missingCount, summary.minSpareCount = summary.missingCount+1, min(summary.minSpareCount, max(part.getSpareCount(), 0))
		case part.wasMarked && !s.hasArrived(descriptor, part):
			summary.abandonedCount++
		case s.isStored(descriptor, part):
		case !isCurrent():
			summary.missingCount, summary.minSpareCount = summary.missingCount+1, min(summary.minSpareCount, 0)
		case s.readHolder(part) == nil:
			summary.abandonedCount++
		default:
			summary.missingCount, summary.lostCount, summary.minSpareCount = summary.missingCount+1, summary.lostCount+1, -1
		}
	}
	return err
}

func (s *Server) readHolder(part *missingPart) *wire.Value {
	return mvcc.NewReader(s.config.Engine, 0).Get(engine.DecodeKey(part.holder))
}

// hasArrived reports whether this member has ever stored part, which may since have become corrupt.
func (s *Server) hasArrived(descriptor *wire.RangeDescriptor, part *missingPart) bool {
	stored, _ := s.store.FindReference(s.getOwnPart(descriptor, part.reference).GetID()) // The engine reports its own errors.
	return stored != nil
}

func (s *Server) isStored(descriptor *wire.RangeDescriptor, part *missingPart) bool {
	isStored, _ := s.store.ConfirmStored(s.getOwnPart(descriptor, part.reference), part.holder) // The engine reports its own errors.
	return isStored
}

// waitUntilApplied reports whether the replica of descriptor applies index within inventoryTimeout.
func (s *Server) waitUntilApplied(ctx context.Context, descriptor *wire.RangeDescriptor, index uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, inventoryTimeout)
	defer cancel()
	replica, err := s.findReplica(descriptor)
	for err == nil && replica.GetStatus().AppliedIndex < index {
		if !clock.Sleep(ctx, applyPollInterval) {
			return false
		}
	}
	return err == nil
}

func (s *Server) restorePart(ctx context.Context, descriptor *wire.RangeDescriptor, part *missingPart) error {
	release, err := s.credits.AdmitBackfill(ctx, max(part.getFetchBytes(), minRestoreBytes), part.getSpareCount())
	if err != nil {
		return err
	}
	defer release()
	ctx, cancel := context.WithTimeout(ctx, restoreTimeout)
	defer cancel()
	own := s.getOwnPart(descriptor, part.reference)
	if isStored, err := s.store.ConfirmStored(own, part.holder); isStored || err != nil {
		return err // The writer's bytes have arrived.
	}
	data, err := s.fetchPart(ctx, own, part)
	if err != nil {
		return err
	}
	defer data.Release()
	if err := s.store.Backfill(ctx, own, data); err != nil {
		return err
	}
	if isStored, err := s.store.ConfirmStored(own, part.holder); !isStored {
		return cmp.Or(err, payload.ErrNotFound)
	}
	return nil
}

func (s *Server) fetchPart(ctx context.Context, own *wire.PayloadReference, part *missingPart) (*buffer.Buffer, error) {
	if part.getSpareCount() < 0 && !part.hasDirectSource() {
		// The read error that made the part count as corrupt may have been transient.
		if data, err := s.store.Read(ctx, own, 0, int(own.Length)); err == nil {
			return data, nil
		}
		return nil, errTooFewSources
	}
	// A node that cannot store the part does not fetch it. A repair overwrites the part in place.
	if s.store.Pin(own) {
		s.store.Unpin(own)
	} else if err := s.store.CheckBackfillSpace(int(own.Length)); err != nil {
		return nil, err
	}
	rand.Shuffle(len(part.sources), func(i, j int) { part.sources[i], part.sources[j] = part.sources[j], part.sources[i] })
	data, err := payloadclient.Restore(ctx, s.config.Client, part.reference, part.sources, payloadclient.Interval{Index: part.index, Length: int(own.Length)})
	if err != nil {
		return nil, err
	}
	s.backfillBytes.Add(part.getFetchBytes())
	s.pullCount.Add(1)
	s.pulledBytes.Add(uint64(own.Length))
	if !part.hasDirectSource() {
		s.reconstructionCount.Add(1)
	}
	return data, nil
}
