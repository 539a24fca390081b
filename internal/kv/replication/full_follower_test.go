package replication

import (
	"strings"
	"testing"
	"time"

	"github.com/nereidfs/nereid/internal/storage/vfs"
	"github.com/nereidfs/nereid/internal/verify/knownbug"
)

func TestFollowerWithoutSpaceForItsBacklogCompletesAMajority(t *testing.T) {
	var writeErr error
	runCluster(t, clusterOptions{}, func(_ *testing.T, c *testCluster) {
		c.writeValue(1, "old")
		c.nodes[2].disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30})
		c.writeValue(1, strings.Repeat("v", 2*maxReserveWriteBytes))
		time.Sleep(15 * time.Second)
		c.crashNode(1)
		_, writeErr = swapValue(c.findReplica(0, 1), 2, "")
	})
	knownbug.ExpectFailure(t, "T13", func() error { return writeErr })
}
