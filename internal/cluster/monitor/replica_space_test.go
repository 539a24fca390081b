package monitor_test

import (
	"crypto/rand"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/monitor"
	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/vfs"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// fillableDisk reports almost no free space while isFull is set.
type fillableDisk struct {
	vfs.FS
	isFull *atomic.Bool
}

func (d fillableDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.isFull.Load() {
		return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 64 << 10}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30}, nil
}

func TestVoterWithoutSpaceToCatchUpCountsAsMissing(t *testing.T) {
	for name, downtime := range map[string]time.Duration{"log entry": 0, "snapshot": 3 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			var isFull atomic.Bool
			config := testcluster.Config{ConfigureNode: func(index int, config *node.Config) {
				if index == 2 {
					config.FS = fillableDisk{config.FS, &isFull}
				}
			}}
			runWithCluster(t, config, func(t *testing.T, cluster *testcluster.Cluster) {
				waitForStatus := func(description string, health func(*monitor.Status) bool) {
					cluster.WaitUntil(description, func() bool {
						time.Sleep(time.Second)
						return health(getStatus(t, cluster))
					})
				}
				client, value := cluster.NewClient(), &wire.Value{Data: make([]byte, 100_000)}
				_, _ = rand.Read(value.Data)
				cluster.StopNode(2)
				_, err := client.CommitIdempotent(t.Context(), kvclient.Put(wire.FirstMetadataGroup, []byte("key"), value))
				require.NoError(t, err)
				time.Sleep(downtime)
				isFull.Store(true)
				cluster.RestartNode(2)
				waitForStatus("the node is reported", func(status *monitor.Status) bool {
					return len(findProblem(status, "replicas_lack_space").Addresses) == 1 && status.UnderReplicatedRangeCount == 1
				})
				cluster.StopNode(1)
				time.Sleep(10 * time.Second)
				waitForStatus("its range is unavailable", func(status *monitor.Status) bool { return status.UnavailableRangeCount == 1 })
				isFull.Store(false)
				waitForStatus("it has caught up", func(status *monitor.Status) bool {
					return status.Health == monitor.Degraded && findProblem(status, "replicas_lack_space").Kind == ""
				})
			})
		})
	}
}
