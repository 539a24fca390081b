package routing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/net/wire"
)

func newRoute(firstGroup, lastGroup, generation, term, leaderNodeID uint64) *wire.Route {
	descriptor := &wire.RangeDescriptor{FirstGroup: firstGroup, LastGroup: lastGroup, Generation: generation}
	return &wire.Route{Range: descriptor, Term: term, LeaderNodeId: leaderNodeID}
}

func TestSplitReplacesItsParentForGood(t *testing.T) {
	table := NewTable()
	parent, left, right := newRoute(0, 99, 1, 9, 1), newRoute(0, 49, 2, 1, 1), newRoute(50, 99, 2, 1, 1)
	require.True(t, table.Insert(parent))
	require.True(t, table.Insert(right))
	require.Nil(t, table.Find(49))
	require.False(t, table.Insert(parent))
	require.True(t, table.Insert(left))
	require.Same(t, left, table.Find(49))
	require.Same(t, right, table.Find(50))
	require.Nil(t, table.Find(100))
}

func TestLeaderHintsAreOrderedByTerm(t *testing.T) {
	table := NewTable()
	require.True(t, table.Insert(newRoute(0, 9, 1, 2, 0)))
	require.True(t, table.Insert(newRoute(0, 9, 1, 2, 7)))
	require.False(t, table.Insert(newRoute(0, 9, 1, 2, 0)))
	require.False(t, table.Insert(newRoute(0, 9, 1, 1, 8)))
	require.False(t, table.Insert(nil))
	require.EqualValues(t, 7, table.Find(0).LeaderNodeId)
}

func TestFailedCandidateDoesNotHideLeader(t *testing.T) {
	leader, candidate := newRoute(0, 9, 1, 3, 7), newRoute(0, 9, 1, 4, 0)
	for _, routes := range [][]*wire.Route{{leader, candidate}, {candidate, leader}} {
		table := NewTable()
		table.Insert(routes[0])
		table.Insert(routes[1])
		require.Same(t, leader, table.Find(0))
	}
}
