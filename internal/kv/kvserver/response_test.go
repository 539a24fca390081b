package kvserver_test

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// Together these responses exceed the memory of their connection, so most are built twice.
func TestConcurrentLargeScansAreComplete(t *testing.T) {
	runCluster(t, testcluster.Config{}, 1, func(t *testing.T, cluster *testcluster.Cluster) {
		const rowCount, valueBytes, scanCount = 32, 32 << 10, 32
		client := cluster.NewClient()
		for index := range byte(rowCount) {
			requireCommit(t, client, kvclient.Put(getGroup(0), []byte{1, index}, &wire.Value{Data: bytes.Repeat([]byte{index}, valueBytes)}))
		}
		cluster.Network.SetLatency(time.Millisecond, time.Millisecond)
		var readers sync.WaitGroup
		for range scanCount {
			readers.Go(func() {
				results, err := client.Read(t.Context(), kvclient.ScanKeys(getGroup(0), []byte{1}, []byte{2}, 0))
				if assert.NoError(t, err) && assert.Len(t, results[0].Rows, rowCount) {
					assert.False(t, results[0].IsTruncated)
					for index, row := range results[0].Rows {
						assert.Equal(t, valueBytes, bytes.Count(row.Value.Data, []byte{byte(index)}))
					}
				}
			})
		}
		readers.Wait()
	})
}
