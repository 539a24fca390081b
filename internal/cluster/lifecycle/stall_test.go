package lifecycle_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/cluster/lifecycle"
	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// fillRange stores up to chunkCount chunks of 1 MiB in group, and stops when a replica is full.
func (f *fixture) fillRange(group uint64, chunkCount int) {
	const chunkLength = 1 << 20
	client, data := f.StartClient().Chunks, buffer.Allocate(chunkLength)
	defer data.Release()
	for index := range chunkCount {
		put := kvclient.Put(group, wire.AppendOffset(fmt.Append(nil, "chunk", index), chunkLength), &wire.Value{}).WithGuards(kvclient.IsAbsent())
		if err := client.CommitPayload(f.t.Context(), put, data); err != nil {
			require.ErrorIs(f.t, err, kvclient.ErrNoSpace)
			return
		}
	}
}

func (f *fixture) decommissionWithin(index int, timeout time.Duration) error {
	return f.prepareOperation(func(operator *lifecycle.Operator, _ context.Context, subject *wire.NodeRecord) error {
		ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
		defer cancel()
		return operator.Decommission(ctx, subject)
	}, index)()
}

func TestDecommissionMovesReplicasOffANodeThatFills(t *testing.T) {
	config := testcluster.Config{NodeCount: 6, DataRangeCount: 54, CodedRangeCount: 1, RunsPlacement: true, RunsMaintenance: true}
	config.ConfigureNode = func(_ int, config *node.Config) { config.CapacityBytes = 96 << 20 }
	runWithConfig(t, config, func(t *testing.T, f *fixture) {
		// Node 0 is within the tolerance of the weights, and has no space for its copies of the files.
		files, nodeID := f.createChunkFiles(32), node.ID(f.GetNode(0).GetID())
		for _, r := range f.GetStatus().Ranges {
			if r.Space == "data" && slices.Contains(r.Voters, nodeID) {
				f.fillRange(uint64(r.FirstGroup), 3)
			}
		}
		require.NoError(t, f.decommissionWithin(5, 5*time.Minute))
		f.verifyChunkFiles(files)
	})
}

func TestDecommissionWithoutSpaceForAReplicaEndsWithTheCause(t *testing.T) {
	config := testcluster.Config{NodeCount: 4, DataRangeCount: 1, RunsPlacement: true}
	config.ConfigureNode = func(index int, config *node.Config) {
		if index < 4 {
			config.CapacityBytes = 32 << 20
		}
	}
	runWithConfig(t, config, func(t *testing.T, f *fixture) {
		// The range fits on the fourth node, but not with the margin that a move needs.
		f.fillRange(wire.FirstDataGroup, 16)
		subjectIndex := f.ListReplicaNodes(wire.FirstDataGroup)[0]
		require.ErrorContains(t, f.decommissionWithin(subjectIndex, 3*time.Minute), "which lets the decommission continue")
		f.AddNode()
		require.NoError(t, f.decommission(subjectIndex))
	})
}
