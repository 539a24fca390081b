package replication

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/confchange"
	"go.etcd.io/raft/v3/quorum"
	"go.etcd.io/raft/v3/tracker"
	"pgregory.net/rapid"

	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

func TestQuorumMatchesRaftLibrary(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		descriptor := &wire.RangeDescriptor{Replicas: []*wire.ReplicaDescriptor{{ReplicaId: 1}}}
		for i, role := range rapid.SliceOfN(rapid.Int32Range(0, 3), 0, 6).Draw(t, "roles") {
			descriptor.Replicas = append(descriptor.Replicas, &wire.ReplicaDescriptor{ReplicaId: uint64(i + 2), Role: wire.ReplicaDescriptor_Role(role)})
		}
		config, _, err := confchange.Restore(confchange.Changer{Tracker: tracker.MakeProgressTracker(1, 0)}, buildConfState(descriptor))
		require.NoError(t, err)
		votes := map[uint64]bool{}
		for _, member := range descriptor.Replicas {
			votes[member.ReplicaId] = rapid.Bool().Draw(t, "vote")
		}
		assert.Equal(t, config.Voters.VoteResult(votes) == quorum.VoteWon,
			descriptor.HasMajority(func(member *wire.ReplicaDescriptor) bool { return votes[member.ReplicaId] }))
	})
}

func TestInvalidDescriptorsAreRefused(t *testing.T) {
	edits := map[string]func(*wire.RangeDescriptor){
		"range_id":        func(d *wire.RangeDescriptor) { d.RangeId = 0 },
		"first_group":     func(d *wire.RangeDescriptor) { d.FirstGroup, d.LastGroup = 2, 1 },
		"next_replica_id": func(d *wire.RangeDescriptor) { d.NextReplicaId = 3 },
		"twice":           func(d *wire.RangeDescriptor) { d.Replicas[1].NodeId = d.Replicas[0].NodeId },
		"no voter":        func(d *wire.RangeDescriptor) { d.Replicas = nil },
	}
	for expectedText, edit := range edits {
		descriptor := buildDescriptors(1)[0]
		edit(descriptor)
		assert.ErrorContains(t, validateDescriptor(descriptor), expectedText)
	}
}

func TestGroupTablesAreInKeyOrder(t *testing.T) {
	assert.True(t, slices.IsSorted(engine.GroupTables), "snapshot pages resume by key")
}
