package kvserver_test

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/logclient"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/vfs"
	"github.com/nereidfs/nereid/internal/storage/vfs/errorfs"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// fillableFS reports a disk on which other programs have left only a part of the reserve.
type fillableFS struct {
	vfs.FS
	isFull *atomic.Bool
}

func (f fillableFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if f.isFull.Load() {
		return vfs.DiskUsage{TotalBytes: 16 << 30, AvailBytes: 900 << 20}, nil
	}
	return f.FS.GetDiskUsage(path)
}

func TestFullDisksRefuseRecordsButStillFenceAndClose(t *testing.T) {
	var isFull atomic.Bool
	config := testcluster.Config{ConfigureNode: func(_ int, config *node.Config) { config.FS = fillableFS{config.FS, &isFull} }}
	runLogTest(t, config, func(t *testing.T, log *testLog) {
		log.writeRecords(4096)
		isFull.Store(true)
		time.Sleep(time.Second)
		require.ErrorContains(t, log.sendRecords(4096), "are full")
		log.requireFence(0, 1)
		require.NoError(t, log.logReader.CloseLog(t.Context(), log.descriptor))
		log.waitForNoLogs()
	})
}

func TestLogWithoutCheckpointsIsBounded(t *testing.T) {
	runLogTest(t, testcluster.Config{}, func(t *testing.T, log *testLog) {
		const recordCount = wire.MaxLogBytes / (wire.MaxLogRecordBytes + wire.LogRecordOverheadBytes)
		log.writeRecords(slices.Repeat([]int{wire.MaxLogRecordBytes}, recordCount)...)
		log.writer.Truncate(1)
		log.writeRecords(wire.MaxLogRecordBytes)
		require.ErrorIs(t, log.sendRecords(wire.MaxLogRecordBytes), logclient.ErrLogUnavailable)
		log.requireFence(1, recordCount+1)
	})
}

func TestOldRecordsDoNotPinTheWriteAheadLog(t *testing.T) {
	runLogTest(t, testcluster.Config{}, func(t *testing.T, old *testLog) {
		old.writeRecords(8192, 10, 100<<10)
		old.waitForAllNodes()
		oldSegments := old.cluster.ListStoreFiles(0, "engine/*.wal")
		busy := openLog(t, old.cluster, old.holder)
		for count := 0; slices.Contains(oldSegments, old.cluster.ListStoreFiles(0, "engine/*.wal")[0]); count++ {
			require.Less(t, count, 1000, "the segments of the old records remain")
			busy.writeRecords(64 << 10)
			busy.writer.Truncate(uint64(len(busy.records)))
			old.writeRecords(4096)
			time.Sleep(10 * time.Millisecond)
		}
		old.restartNodes(0, 1, 2)
		old.requireFence(0, len(old.records))
	})
}

func TestIdleLogIsSettledAndClosed(t *testing.T) {
	runLogTest(t, testcluster.Config{}, func(t *testing.T, log *testLog) {
		for range 5 {
			time.Sleep(3 * time.Second)
			log.writeRecords(10)
		}
		startTime := time.Now()
		log.waitForNoLogs()
		require.Less(t, time.Since(startTime), 8*time.Second)
		require.ErrorIs(t, log.reader.Heartbeat(t.Context(), log.descriptor.AnchorGroup, log.descriptor.DelegationId), kvclient.ErrAborted)
		require.ErrorIs(t, log.sendRecords(10), logclient.ErrLogFenced)
	})
}

func TestPausedNodeDelaysNothingAndLaterSkipsToTheCheckpoint(t *testing.T) {
	runLogTest(t, testcluster.Config{}, func(t *testing.T, log *testLog) {
		log.writeRecords(10)
		log.waitForAllNodes()
		require.NotNil(t, log.readTail())
		log.cluster.IsolateNode(log.nodeIndexes[1])
		for range 30 {
			startTime := time.Now()
			log.writeRecords(256 << 10)
			require.Equal(t, len(log.records), int(log.readTail().GetSequence()))
			require.Zero(t, time.Since(startTime))
			time.Sleep(100 * time.Millisecond)
		}
		require.Equal(t, logclient.Healthy, log.writer.GetHealth(), "no better range exists")
		log.writer.Truncate(29)
		log.cluster.Heal()
		log.writeRecords(10)
		log.waitForAllNodes()
		require.NotNil(t, log.readTail())
		time.Sleep(time.Second)
		log.cluster.IsolateNode(log.nodeIndexes[0])
		startTime := time.Now()
		log.writeRecords(10)
		log.requireFence(29, 33)
		require.Zero(t, time.Since(startTime))
	})
}

func TestLogsSpreadEvenlyOverTheNodes(t *testing.T) {
	runLogTest(t, testcluster.Config{NodeCount: 6, DataRangeCount: 24}, func(t *testing.T, log *testLog) {
		for range 47 {
			openLog(t, log.cluster, log.holder)
		}
		time.Sleep(time.Second)
		for index := range 6 {
			require.InDelta(t, 24, log.cluster.GetStore(index).CountLogs(), 1)
		}
	})
}

func TestLogsLeaveANodeWithASlowDisk(t *testing.T) {
	var slowIndex atomic.Int64
	slowIndex.Store(-1)
	config := testcluster.Config{NodeCount: 5, DataRangeCount: 10, ConfigureNode: func(index int, config *node.Config) {
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if int(slowIndex.Load()) == index && strings.HasSuffix(operation.Path, ".wal") {
				time.Sleep(40 * time.Millisecond)
			}
			return nil
		}))
	}}
	runLogTest(t, config, func(t *testing.T, log *testLog) {
		log.cluster.Network.SetLatency(time.Millisecond, 0)
		slowIndex.Store(int64(log.nodeIndexes[1]))
		defer slowIndex.Store(-1)
		for startTime := time.Now(); log.writer.GetHealth() != logclient.Slow; log.writeRecords(10) {
			require.Less(t, time.Since(startTime), 3*time.Second)
		}
		for range 10 {
			require.NotContains(t, openLog(t, log.cluster, log.holder).nodeIndexes, log.nodeIndexes[1])
		}
	})
}
