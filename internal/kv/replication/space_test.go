package replication

import (
	"strings"
	"testing"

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
