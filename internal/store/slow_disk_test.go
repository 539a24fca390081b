package store_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/buffer"
	"github.com/nereidfs/nereid/internal/kv"
	"github.com/nereidfs/nereid/internal/node"
	"github.com/nereidfs/nereid/internal/testcluster"
	"github.com/nereidfs/nereid/internal/wire"
)

func TestBulkCallsLeaveNodeWhosePayloadDiskIsStalled(t *testing.T) {
	var stallEnd atomic.Pointer[chan struct{}]
	stall := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if end := stallEnd.Load(); end != nil && strings.Contains(operation.Path, "/payload/") {
			<-*end
		}
		return nil
	})
	config := testcluster.Config{ConfigureNode: func(index int, config *node.Config) {
		if index == 0 {
			config.FS = errorfs.Wrap(config.FS, stall)
		}
	}}
	runCluster(t, config, 1, func(t *testing.T, cluster *testcluster.Cluster) {
		client, group, data := cluster.NewClient(), getGroup(0), buffer.Allocate(8192)
		commitPayload := func(prefix string) error {
			return client.CommitPayload(t.Context(), kv.Put(group, wire.AppendOffset([]byte(prefix), 8192), &wire.Value{}), data)
		}
		cluster.TransferLeadership(group, 0)
		require.NoError(t, commitPayload("a"))
		time.Sleep(time.Second)
		stallEnd.Store(new(make(chan struct{})))
		defer close(*stallEnd.Load())

		result := make(chan error, 1)
		go func() { result <- commitPayload("b") }()
		time.Sleep(2 * time.Second)
		require.Empty(t, result, "a call to the leader is not abandoned")
		cluster.TransferLeadership(group, 1)
		require.NoError(t, <-result)

		reader := cluster.NewClient()
		for range 50 {
			actual, err := reader.ReadBytes(t.Context(), group, []byte("a"), 0, 8192)
			require.NoError(t, err)
			require.Equal(t, data.Bytes(), actual.Bytes())
		}
	})
}
