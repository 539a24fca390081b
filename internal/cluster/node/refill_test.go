package node_test

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/storage/vfs"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// fullWithStaleStoreFS has no free space while its data directory has a stale store.
type fullWithStaleStoreFS struct {
	vfs.FS
	directory string
}

func (f fullWithStaleStoreFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	usage := vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30}
	names, _ := f.List(f.directory)
	if slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "stale-") }) {
		usage.AvailBytes = 0
	}
	return usage, nil
}

func TestStaleStoreThatBlocksTheRefillIsDeletedOnceThePeersAreComplete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, client, oldNodeID := loseWriteOnNodeZero(t, testcluster.Config{ConfigureNode: func(_ int, config *node.Config) {
			config.FS = fullWithStaleStoreFS{config.FS, config.DataDirectory}
		}})
		cluster.RunReset(0) // The majority rule would keep the store in place.
		cluster.RestartNode(0)
		cluster.WaitUntil("node 0 has a new ID", func() bool { return cluster.GetNode(0).GetID() != oldNodeID })
		time.Sleep(2 * node.DefaultRepairDelay)
		require.True(t, hasStaleStore(t, cluster, oldNodeID), "only one other replica runs")

		cluster.RestartNode(2)
		cluster.WaitUntil("the stale store is deleted", func() bool { return !hasStaleStore(t, cluster, oldNodeID) })
		cluster.WaitUntil("node 0 is refilled", func() bool { return cluster.GetStatus().UnderReplicatedRangeCount == 0 })
		cluster.CrashNode(1)
		assert.Equal(t, "new", getValue(t, client))
	})
}
