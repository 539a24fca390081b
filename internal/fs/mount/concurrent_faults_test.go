package mount_test

import (
	"context"
	"math/rand/v2"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

const (
	// faultSeedVariable adds faults to TestConcurrentCallsLoseNoBytes.
	faultSeedVariable = "NEREID_TEST_FAULT_SEED"
	// maxFaultDuration outlasts a subscription, and not a session.
	maxFaultDuration = 4 * time.Second
)

// newRandomFaults returns a function that isolates mounts, and isolates and crashes nodes, one at a time.
func newRandomFaults(t *testing.T) faultFunction {
	return func(ctx context.Context, cluster *testcluster.Cluster, clientNames []string) {
		if os.Getenv(faultSeedVariable) == "" {
			return
		}
		seed, err := strconv.ParseUint(os.Getenv(faultSeedVariable), 10, 64)
		require.NoError(t, err)
		random := rand.New(rand.NewPCG(seed, 0))
		drawDuration := func() time.Duration { return time.Duration(random.Int64N(int64(maxFaultDuration))) }
		for clock.Sleep(ctx, 2*time.Second+drawDuration()) {
			nodeIndex, duration := random.IntN(cluster.CountNodes()), drawDuration()
			if choice := random.IntN(4); choice == 0 {
				cluster.GetLogger().Warn("fault: crash", "node", nodeIndex, "duration", duration)
				cluster.CrashNode(nodeIndex)
				clock.Sleep(ctx, duration)
				cluster.RestartNode(nodeIndex)
			} else {
				name := append([]string{cluster.GetNodeName(nodeIndex)}, clientNames...)[choice-1]
				cluster.GetLogger().Warn("fault: isolation", "name", name, "duration", duration)
				cluster.Network.Isolate(name)
				clock.Sleep(ctx, duration)
				cluster.Heal()
			}
		}
	}
}
