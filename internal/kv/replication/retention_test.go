package replication

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/storage/engine"
)

// A small suffix is kept for as long as a member is down, and must not keep the write-ahead log from being reused.
func TestRetainedEntryOutlivesItsLogSegment(t *testing.T) {
	runCluster(t, clusterOptions{rangeCount: 2}, func(t *testing.T, c *testCluster) {
		const valueCount, valueBytes = 400, 32 << 10
		c.requireConvergence()
		c.crashNode(2)
		retained := strings.Repeat("r", 2*engine.MinAttachmentBytes)
		c.writeValue(1, retained)
		for index := range valueCount {
			c.writeValue(groupsPerRange, strings.Repeat(fmt.Sprint(index%10), valueBytes))
			time.Sleep(retentionInterval / 4)
		}
		assert.Less(t, c.getProcess(0).config.Engine.Metrics().WAL.PhysicalSize, uint64(valueCount*valueBytes/2))
		for index := range 2 {
			c.crashNode(index)
			c.startNode(index)
		}
		leader := c.waitForLeader(0)
		require.Less(t, leader.GetStatus().FirstIndex, leader.GetStatus().AppliedIndex)
		c.startNode(2)
		c.requireConvergence()
		c.requireValue(1, retained)
	})
}

func TestCatchUpFromLogIsPaced(t *testing.T) {
	runCluster(t, clusterOptions{rangeCount: 6}, func(t *testing.T, c *testCluster) {
		const valueCount, valueBytes = 300, 32 << 10
		c.requireConvergence()
		c.crashNode(2)
		for index := range uint64(valueCount) {
			c.writeValue(index%6*groupsPerRange, strings.Repeat("v", valueBytes))
		}
		pageCount := c.countSnapshotPages()
		c.startNode(2)
		engine := c.getProcess(2).config.Engine
		c.waitUntil("node 2 appends", func() bool { return engine.Metrics().WAL.BytesIn > valueBytes })
		assert.Less(t, engine.Metrics().WAL.BytesIn, uint64(valueCount*valueBytes/2))
		c.requireConvergence()
		assert.Zero(t, pageCount.Load())
		assert.Zero(t, c.getProcess(2).gatedBytes.Load())
	})
}
