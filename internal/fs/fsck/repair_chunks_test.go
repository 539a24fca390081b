package fsck_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/fsck"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func TestRepairKeepsChunksThatCommitDuringItsScan(t *testing.T) {
	runWithFixture(t, testcluster.Config{RunsMaintenance: true, DataRangeCount: 16}, func(t *testing.T, f *fixture) {
		store := content.New(content.Config{KV: f.kv})
		defer store.Close()
		transactions := make([]*content.Transaction, 24)
		for index := range transactions {
			transactions[index] = store.Begin(f.large)
			// The second write stages the first.
			for _, offset := range []int64{0, 1 << 29} {
				require.NoError(t, transactions[index].WriteAt(t.Context(), make([]byte, 128<<10), int64(index+1)<<30+offset))
			}
		}
		// The scan of all ranges now outlasts several commits and the removal of their marks.
		f.cluster.Network.SetLatency(100*time.Millisecond, 0)
		var repairs sync.WaitGroup
		for _, transaction := range transactions {
			repairs.Go(func() {
				assert.NoError(t, fsck.Repair(t.Context(), f.kv, func(description string) { t.Error(description) }))
			})
			_, err := transaction.Commit(t.Context())
			assert.NoError(t, err)
			time.Sleep(300 * time.Millisecond)
		}
		repairs.Wait()
		f.cluster.Network.SetLatency(0, 0)
		require.Empty(t, f.runCheck().Problems)
	})
}
