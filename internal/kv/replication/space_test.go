package replication

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/storage/vfs"
)

func TestEntryThatFullFollowersRefuseIsDropped(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.writeValue(1, "old")
		for _, node := range c.nodes[1:] {
			node.disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30})
		}
		large := strings.Repeat("v", 2*maxReserveWriteBytes)
		_, err := swapValue(c.findReplica(0, 1), 1, large)
		require.ErrorIs(t, err, ErrUnknownOutcome)
		c.writeValue(2, "small")
		c.requireValue(1, "old")

		// A full leader proposes only what frees space, which must commit.
		c.writeValue(1, large)
	})
}

func TestFullFollowerCatchesUpWhenTheMajorityNeedsIt(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.writeValue(1, "old")
		c.nodes[2].disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 60 << 20})
		c.writeValue(1, strings.Repeat("v", 2*maxReserveWriteBytes))
		time.Sleep(15 * time.Second)
		require.Less(t, c.findReplica(2, 1).GetStatus().AppliedIndex, c.findReplica(0, 1).GetStatus().AppliedIndex)
		c.crashNode(1)
		c.writeValue(1, "new")
		c.requireValue(1, "new")
	})
}

func TestSnapshotNeedsTheSpaceForItsInstallation(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.requireConvergence()
		c.crashNode(2)
		c.writePages()
		c.nodes[2].disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 64<<20 + writtenPageCount*snapshotPageBytes/2})
		c.startNode(2)
		time.Sleep(5 * time.Second)
		require.Less(t, c.findReplica(2, 1).GetStatus().AppliedIndex, c.findReplica(0, 1).GetStatus().AppliedIndex)
		c.nodes[2].disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30})
		c.requireConvergence()
	})
}

func TestSnapshotsThatFitOnlyAloneAllComplete(t *testing.T) {
	runCluster(t, clusterOptions{rangeCount: maxSnapshotCount}, func(t *testing.T, c *testCluster) {
		c.requireConvergence()
		c.crashNode(2)
		for rangeIndex := range uint64(maxSnapshotCount) {
			for group := range uint64(10*writtenPageCount - 5) {
				c.writeValue(rangeIndex*groupsPerRange+group, strings.Repeat("v", snapshotPageBytes/10))
			}
		}
		for rangeIndex := range uint64(maxSnapshotCount) {
			c.waitForEmptyLog(c.waitForLeader(rangeIndex * groupsPerRange))
		}
		c.nodes[2].disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 64<<20 + writtenPageCount*snapshotPageBytes})
		c.startNode(2)
		c.requireConvergence()
	})
}
