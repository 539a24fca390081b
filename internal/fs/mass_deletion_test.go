package fs_test

import (
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// Each deletion counts as deletionBytes on every disk, until a compaction frees them.
func TestMassDeletionStaysWithinTheReserve(t *testing.T) {
	const (
		capacityBytes, reserveBytes    = 8 << 20, 1 << 20
		workerCount, filesPerWorker    = 16, 80
		deletionBytes, compactionDelay = 1 << 10, 2 * time.Second
	)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var usedBytes atomic.Uint64
		cluster := testcluster.Start(t, testcluster.Config{ConfigureNode: func(_ int, config *node.Config) {
			config.FS, config.CapacityBytes = scaledDisk{config.FS, &usedBytes}, capacityBytes
		}})
		fileSystem, err := fs.Open(t.Context(), fs.Config{KV: cluster.NewClient()})
		require.NoError(t, err)
		defer fileSystem.Close()
		visitNames := func(visit func(name string)) {
			var workers sync.WaitGroup
			for workerIndex := range workerCount {
				workers.Go(func() {
					for index := range filesPerWorker {
						visit(strconv.Itoa(workerIndex*filesPerWorker + index))
					}
				})
			}
			workers.Wait()
		}
		visitNames(func(name string) {
			_, err := fileSystem.MakeNode(t.Context(), fs.Credentials{}, fs.RootInode, name, syscall.S_IFREG|0o644, 0)
			assert.NoError(t, err)
		})
		usedBytes.Store(scaledDiskBytes - reserveBytes)
		cluster.WaitUntil("the disks are full", func() bool {
			space, err := fileSystem.GetSpace(t.Context())
			return err == nil && space.AvailableBytes == 0
		})
		var isOverrun atomic.Bool
		visitNames(func(name string) {
			if isOverrun.Load() {
				return
			}
			assert.NoError(t, fileSystem.Unlink(t.Context(), fs.Credentials{}, fs.RootInode, name))
			if usedBytes.Add(deletionBytes) >= scaledDiskBytes-workerCount*deletionBytes {
				isOverrun.Store(true)
			}
			time.AfterFunc(compactionDelay, func() { usedBytes.Add(^uint64(deletionBytes - 1)) })
		})
		require.False(t, isOverrun.Load(), "the deletions have used the whole reserve")
	})
}
