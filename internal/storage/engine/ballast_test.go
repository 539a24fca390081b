package engine

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var fullDiskErrnos = []syscall.Errno{syscall.ENOSPC, syscall.EDQUOT}

func TestFlushUsesTheSpaceOfTheBallast(t *testing.T) {
	for _, errno := range fullDiskErrnos {
		t.Run(errno.Error(), func(t *testing.T) { testFlushOnFullDisk(t, errno) })
	}
}

func testFlushOnFullDisk(t *testing.T, errno syscall.Errno) {
	const maxFailureCount = 10
	disk := vfs.NewMem()
	disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30})
	var failureCount atomic.Int64
	engine := openEngine(t, newTestConfig(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, tableSuffix) {
			if _, err := disk.Stat(disk.PathJoin(testDirectory, ballastFileName)); err == nil && failureCount.Add(1) < maxFailureCount {
				return errno
			}
		}
		return nil
	}))))
	require.NoError(t, engine.Flush())
	require.EqualValues(t, 1, failureCount.Load())
	require.NoError(t, engine.Close())
}

func TestUpgradeUsesTheSpaceOfTheBallast(t *testing.T) {
	for _, errno := range fullDiskErrnos {
		t.Run(errno.Error(), func(t *testing.T) { testUpgradeOnFullDisk(t, errno) })
	}
}

func testUpgradeOnFullDisk(t *testing.T, errno syscall.Errno) {
	disk := vfs.NewMem()
	disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30})
	require.NoError(t, openEngine(t, newTestConfig(disk)).Close())
	require.NoError(t, writeFormatVersion(disk, testDirectory, FormatVersion-1))

	disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30})
	require.NoError(t, openEngine(t, newTestConfig(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if _, err := disk.Stat(disk.PathJoin(testDirectory, ballastFileName)); err == nil && operation.Kind == errorfs.OpCreate {
			return errno
		}
		return nil
	})))).Close())
	version, err := readFormatVersion(disk, testDirectory)
	require.NoError(t, err)
	require.EqualValues(t, FormatVersion, version)
}

func TestBallastShrinksOnASmallerDisk(t *testing.T) {
	disk := vfs.NewMem()
	config := newTestConfig(disk)
	config.CacheBytes = 64 << 20
	for _, diskBytes := range []uint64{1 << 30, 128 << 20} {
		disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: diskBytes, AvailBytes: diskBytes})
		require.NoError(t, openEngine(t, config).Close())
		info, err := disk.Stat(disk.PathJoin(testDirectory, ballastFileName))
		require.NoError(t, err)
		require.EqualValues(t, diskBytes/64, info.Size())
	}
}

func TestCompactionLeavesTheLastSpaceToTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 100 << 10})
		engine := openEngine(t, newTestConfig(disk))
		defer engine.Close()
		for range 4 {
			require.NoError(t, engine.Set(EncodeKey(TableLatest, 1, nil), []byte("value"), Sync))
			require.NoError(t, engine.Flush())
		}
		time.Sleep(5 * compactionBackoff)
		require.InDelta(t, 5, engine.Metrics().Compact.FailedCount, 3, "one attempt for each backoff")
		tableCount := engine.Metrics().Levels[0].TablesCount
		disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 20})
		time.Sleep(5 * compactionBackoff)
		require.Less(t, engine.Metrics().Levels[0].TablesCount, tableCount)
	})
}

func TestRefusedCompactionDoesNotSpinDuringClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 100 << 10})
		engine := openEngine(t, newTestConfig(disk))
		for range 4 {
			require.NoError(t, engine.Set(EncodeKey(TableLatest, 1, nil), []byte("value"), Sync))
			require.NoError(t, engine.Flush())
		}
		// Virtual time passes only while the compaction is blocked.
		engine.workers.Go(func() {
			<-engine.closing
			time.Sleep(time.Second)
			assert.Less(t, engine.Metrics().Compact.FailedCount, int64(20))
		})
		require.NoError(t, engine.Close())
	})
}
