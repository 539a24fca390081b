package replication

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/replication/raftlog"
	"github.com/nereidfs/nereid/internal/kv/replication/truncation"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/vfs"
)

// countSnapshotPages replaces the message faults by a count of the pages that are requested.
func (c *testCluster) countSnapshotPages() *atomic.Int64 {
	var count atomic.Int64
	c.dropMessages(func(_, _ string, method rpc.Method) bool {
		if method == methodFetchSnapshotPage {
			count.Add(1)
		}
		return false
	})
	return &count
}

const writtenPageCount = 3

// writePages fills writtenPageCount snapshot pages, and waits until no log holds the entries.
func (c *testCluster) writePages() {
	for group := range uint64(10*writtenPageCount - 5) {
		c.writeValue(group, strings.Repeat("v", snapshotPageBytes/10))
	}
	c.waitForEmptyLog(c.waitForLeader(0))
}

func TestSnapshotReplacesState(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		deleted := c.writeMirroredRow(1)
		c.writeMirroredRow(2)
		c.requireConvergence()
		c.writeValue(1, "a later sync makes the applied payloads durable")
		c.requireConvergence()
		c.crashNode(2)
		c.deleteMirroredRow(1, deleted)
		c.writeMirroredRow(3)
		start := time.Now()
		c.writePages()
		assert.Less(t, time.Since(start), truncation.StallTimeout+time.Second)

		pageCount := c.countSnapshotPages()
		c.startNode(2)
		c.requireConvergence()
		assert.Equal(t, int64(writtenPageCount), pageCount.Load())
		c.waitUntil("the deleted row has left the mirror", func() bool { return !hasMirroredRow(c.getProcess(2).Host, deleted) })
	})
}

func TestElectionDuringOutageNeedsNoSnapshot(t *testing.T) {
	runCluster(t, clusterOptions{rangeCount: 6}, func(t *testing.T, c *testCluster) {
		pageCount := c.countSnapshotPages()
		c.crashNode(0)
		time.Sleep(10 * truncation.StallTimeout)
		c.startNode(0)
		c.requireConvergence()
		assert.Zero(t, pageCount.Load())
	})
}

func TestSlowSnapshotIsFollowedByLog(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.crashNode(2)
		deleted := c.writeMirroredRow(1)
		c.writePages()
		pageCount := c.countSnapshotPages()
		c.startNode(2)
		// The receiver is throttled for longer than the log waits for a stalled member.
		limiter := c.getProcess(2).raftSnapshotReceiver.limiter
		limiter.SetLimit(snapshotPageBytes / 10)
		limiter.ReserveN(time.Now(), limiter.Burst())
		c.waitUntil("the snapshot has begun", func() bool { return pageCount.Load() > 0 })
		c.deleteMirroredRow(1, deleted)
		c.writeMirroredRow(2)
		assert.Greater(t, c.waitForEmptyLog(c.waitForLeader(0)), truncation.StallTimeout)
		c.requireConvergence()
		assert.Equal(t, int64(writtenPageCount), pageCount.Load())
	})
}

// stageRowsWithoutInstalling leaves node 2 as if it had crashed after it staged a snapshot of one register and one mirrored row.
func stageRowsWithoutInstalling(t *testing.T, c *testCluster) ([]byte, *Replica) {
	c.writeValue(1, "old")
	c.requireConvergence()
	replica := c.findReplica(2, 0)
	// A partition would only delay the entries, which node 2 would then apply from its log.
	c.dropMessages(func(_, destination string, method rpc.Method) bool {
		return method.ID == methodLogMessage.ID && destination == c.nodes[2].name
	})
	key := c.writeMirroredRow(1)
	c.writeValue(1, "new")
	leader := c.waitForLeader(0)
	source, err := captureSnapshot(leader, leader.leader, replica.replicaID)
	require.NoError(t, err)
	defer source.rows.Close()
	page, err := source.readPage(nil)
	require.NoError(t, err)
	require.NoError(t, validatePage(page, source.offer.Message.Range))
	require.NoError(t, replica.host.raftSnapshotReceiver.stagePage(t.Context(), source.offer.Message, page))
	return key, replica
}

func TestRestartDiscardsStagedSnapshot(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		key, replica := stageRowsWithoutInstalling(t, c)
		require.NoError(t, replica.host.config.Engine.Sync())
		c.crashNode(2)
		c.isolateNode(2)
		c.startNode(2)
		value, err := readRegister(c.getProcess(2).config.Engine, 1)
		require.NoError(t, err)
		assert.Equal(t, "old", value)
		start := encodeRecordKey(recordStagedRow, replica.rangeID)
		assert.NoError(t, raftlog.ScanRows(c.getProcess(2).config.Engine, start, encodeRecordKey(recordStagedRow, replica.rangeID+1), func(_, _ []byte) (bool, error) {
			return false, errors.New("a staged row remains")
		}))
		c.waitUntil("the staged row has left the mirror", func() bool { return !hasMirroredRow(c.getProcess(2).Host, key) })
	})
}

func TestRestartCompletesInstallation(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		key, replica := stageRowsWithoutInstalling(t, c)
		status := c.waitForLeader(0).GetStatus()
		require.NoError(t, replica.host.config.Engine.WriteBatch(engine.Sync, func(batch *engine.Batch) error {
			return errors.Join(
				replica.host.deleteRows(batch, status.Route.Range),
				batch.Set(encodeRecordKey(recordInstalling, replica.rangeID), nil))
		}))
		c.crashNode(2)
		c.isolateNode(2)
		c.startNode(2)
		host := c.getProcess(2).Host
		value, err := readRegister(host.config.Engine, 1)
		require.NoError(t, err)
		assert.Equal(t, "new", value)
		time.Sleep(time.Minute)
		assert.True(t, hasMirroredRow(host, key))
		start, end := encodeRecordKey(recordInstalling, 0), encodeRecordKey(recordTombstone, 0)
		assert.NoError(t, raftlog.ScanRows(host.config.Engine, start, end, func(key, _ []byte) (bool, error) {
			return false, errors.New("a staged row or its marker remains")
		}))
	})
}

func TestFullFollowerSkipsItsBacklogAndReturnsWithSpace(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		const valueCount, valueBytes = 100, 32 << 10
		c.requireConvergence()
		c.crashNode(2)
		for group := range uint64(valueCount) {
			c.writeValue(group, strings.Repeat("v", valueBytes))
		}
		c.startNode(2)
		c.nodes[2].disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30})
		time.Sleep(2 * truncation.StallTimeout)
		assert.Less(t, c.getProcess(2).config.Engine.Metrics().WAL.BytesIn, uint64(valueBytes))
		c.nodes[2].disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30})
		c.requireConvergence()
	})
}
