package kvserver

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// busyStreamCount streams load one leader enough that further files should pay for a two-phase create instead.
const busyStreamCount = 16

// busyLocalities holds the localities with many streams. No split divides a locality, so only its clients can relieve it.
// A stream is a group that has a write delegation, or has committed a large write since the last count.
type busyLocalities struct {
	// streamCounts is keyed by a group without its wire.LocalityBits. Each map is immutable.
	streamCounts atomic.Pointer[map[uint64]int]
	// streamGroups is the set of groups that the next count includes.
	streamGroups sync.Map
}

// observeCommit ignores the first chunk of a file, which may be its last.
func (b *busyLocalities) observeCommit(transaction *wire.Transaction) {
	if slices.ContainsFunc(transaction.Operations, func(operation *wire.Operation) bool {
		write := operation.GetWriteExtent()
		return write.GetExtent().GetOffset() >= wire.MaxPayloadSize && write.Mode == wire.WriteExtent_AT_OFFSET && !write.Extent.IsInline()
	}) {
		b.streamGroups.Store(transaction.AnchorGroup, nil)
	}
}

func (b *busyLocalities) countStreams(delegations []*wire.Delegation) {
	for _, delegation := range delegations {
		b.streamGroups.Store(delegation.GetGroup(), nil)
	}
	counts := map[uint64]int{}
	for group := range b.streamGroups.Range {
		b.streamGroups.Delete(group)
		counts[group.(uint64)>>wire.LocalityBits]++
	}
	b.streamCounts.Store(&counts)
}

func (b *busyLocalities) containsGroup(group uint64) bool {
	counts := b.streamCounts.Load()
	return counts != nil && (*counts)[group>>wire.LocalityBits] >= busyStreamCount
}
