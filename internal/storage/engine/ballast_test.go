package engine

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestFlushUsesTheSpaceOfTheBallast(t *testing.T) {
	const maxFailureCount = 10
	disk := vfs.NewMem()
	disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30})
	var failureCount atomic.Int64
	engine := openEngine(t, newTestConfig(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, tableSuffix) {
			if _, err := disk.Stat(disk.PathJoin(testDirectory, ballastFileName)); err == nil && failureCount.Add(1) < maxFailureCount {
				return syscall.ENOSPC
			}
		}
		return nil
	}))))
	require.NoError(t, engine.Flush())
	require.EqualValues(t, 1, failureCount.Load())
	require.NoError(t, engine.Close())
}
