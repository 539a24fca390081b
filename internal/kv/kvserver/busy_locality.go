package kvserver

import (
	"sync/atomic"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// busyDelegationCount streams load one leader enough that further files should pay for a two-phase create instead.
const busyDelegationCount = 16

// busyLocalities holds the localities with many delegations. No split divides a locality, so only its clients can relieve it.
type busyLocalities struct {
	// delegationCounts is keyed by a group without its wire.LocalityBits. Each map is immutable.
	delegationCounts atomic.Pointer[map[uint64]int]
}

func (b *busyLocalities) countDelegations(delegations []*wire.Delegation) {
	counts := map[uint64]int{}
	for _, delegation := range delegations {
		counts[delegation.GetGroup()>>wire.LocalityBits]++
	}
	b.delegationCounts.Store(&counts)
}

func (b *busyLocalities) containsGroup(group uint64) bool {
	counts := b.delegationCounts.Load()
	return counts != nil && (*counts)[group>>wire.LocalityBits] >= busyDelegationCount
}
