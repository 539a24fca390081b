package node_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/storage/vfs/errorfs"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// The log reuses its files, so its syncs stay fast while the memtables fill up. The test
// runs in real time, because a stalled write holds a mutex, which stops a virtual clock.
func TestLeaderThatCannotFlushFailsNoClient(t *testing.T) {
	t.Parallel()
	var isFull atomic.Bool
	cluster := testcluster.Start(t, testcluster.Config{ConfigureNode: func(index int, config *node.Config) {
		config.FS = errorfs.Wrap(config.FS, func(operation errorfs.Op) error {
			if index == 0 && isFull.Load() && operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".sst") {
				return syscall.ENOSPC
			}
			return nil
		})
	}})
	defer isFull.Store(false)
	client := cluster.NewClient()
	cluster.TransferLeadership(testGroup, 0)
	isFull.Store(true)
	var value string
	for index := range 1000 {
		value = fmt.Sprintf("%01500d", index)
		putValue(t, client, value)
	}
	assert.True(t, cluster.GetNode(0).GetEngine().IsBlockedBySpace())

	isFull.Store(false)
	cluster.TransferLeadership(testGroup, 0)
	assert.Equal(t, value, getValue(t, client))
}
