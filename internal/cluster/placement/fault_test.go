package placement_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nereidfs/nereid/internal/cluster/monitor"
	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

var faultSeedCount = flag.Uint64("fault-seed-count", 3, "the number of seeds in TestPlacementUnderRandomFaults")

// With a short repair delay, nodes are declared lost and return while their replicas move.
func TestPlacementUnderRandomFaults(t *testing.T) {
	for seed := range *faultSeedCount {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runRandomFaults(t, seed) })
		})
	}
}

func runRandomFaults(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	cluster := testcluster.Start(t, testcluster.Config{NodeCount: 4, DataRangeCount: 8, Seed: seed, RunsPlacement: true,
		ConfigureNode: func(_ int, config *node.Config) { config.RepairDelay = 2 * time.Second }})
	cluster.Network.SetLatency(time.Millisecond, 4*time.Millisecond)
	cluster.Network.SetMessageFaults(memnet.MessageFaults{DelayProbability: 0.01, DuplicateProbability: 0.01, MaxDelay: 500 * time.Millisecond})
	load := startWorkload(t, cluster)
	sleepRandomly := func() { time.Sleep(time.Duration(random.Int64N(int64(6 * time.Second)))) }
	waitUntilRepaired := func() {
		cluster.WaitUntil("every range has only live voters", func() bool {
			status := cluster.GetStatus()
			return status.UnavailableRangeCount+status.UnderReplicatedRangeCount == 0 && len(status.Nodes) == cluster.CountNodes() &&
				!slices.ContainsFunc(status.Ranges, func(r monitor.RangeStatus) bool { return len(r.Learners) > 0 })
		})
	}

	for range 10 {
		switch index := random.IntN(cluster.CountNodes()); random.IntN(6) {
		case 0:
			cluster.CrashNode(index)
			sleepRandomly()
			cluster.RestartNode(index)
		case 1:
			cluster.IsolateNode(index)
			sleepRandomly()
			cluster.Heal()
		case 2:
			cluster.BlockLink(index, (index+1)%cluster.CountNodes())
			sleepRandomly()
			cluster.Heal()
		case 3:
			cluster.SplitRange(wire.FirstDataGroup | random.Uint64())
		case 4:
			cluster.AddNode()
		case 5:
			// A second empty disk before the repair would destroy a majority.
			oldID := node.ID(cluster.GetNode(index).GetID())
			cluster.CrashNode(index)
			cluster.WipeDisk(index)
			cluster.RestartNode(index)
			waitUntilReplaced(cluster, oldID)
		}
		sleepRandomly()
	}
	waitUntilRepaired()
	load.stopAndVerify()
}
