package node_test

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/storage/vfs/errorfs"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// repairLog counts the lines about a failed repair.
type repairLog struct {
	retryCount, finalCount atomic.Int64
}

func (l *repairLog) Write(line []byte) (int, error) {
	l.retryCount.Add(int64(strings.Count(string(line), "the repair of the store will be retried")))
	l.finalCount.Add(int64(strings.Count(string(line), "the store cannot be repaired")))
	return len(line), nil
}

func TestRetriedRepairIsNotLoggedAsFinal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isUnreadable atomic.Bool
		log := &repairLog{}
		cluster := testcluster.Start(t, testcluster.Config{ConfigureNode: func(index int, config *node.Config) {
			config.Logger = slog.New(slog.NewTextHandler(log, nil))
			config.FS = errorfs.Wrap(config.FS, func(operation errorfs.Op) error {
				if index == 0 && operation.Kind == errorfs.OpFileReadAt && strings.Contains(operation.Path, ".sst") && isUnreadable.Load() {
					return syscall.EIO
				}
				return nil
			})
		}})
		nodeID := cluster.GetNode(0).GetID()
		require.NoError(t, cluster.GetNode(0).GetEngine().Flush())
		cluster.StopNode(0)
		isUnreadable.Store(true)
		cluster.RestartNode(0)
		time.Sleep(3 * time.Second)
		isUnreadable.Store(false)
		cluster.WaitUntil("the node runs", func() bool { return cluster.GetNode(0).GetFailure() == nil })
		require.Equal(t, nodeID, cluster.GetNode(0).GetID())
		require.Zero(t, log.finalCount.Load())
		require.Positive(t, log.retryCount.Load())
	})
}
