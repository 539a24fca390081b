package lifecycle_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/cluster/monitor"
	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/vfs/errorfs"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

const chunkFileBytes = 512 << 10

// chunkFile is an open file of one chunk, which is long enough to be coded.
type chunkFile struct {
	*fs.File
	content []byte
}

func (c *chunkFile) overwriteContent(ctx context.Context) error {
	_, _ = rand.Read(c.content)
	return c.Write(ctx, superuser, bytes.NewReader(c.content), 0, chunkFileBytes)
}

func (c *chunkFile) verifyContent(ctx context.Context) error {
	content := make([]byte, chunkFileBytes)
	if _, err := c.ReadAt(ctx, content, 0); err != nil || bytes.Equal(content, c.content) {
		return err
	}
	return fmt.Errorf("inode %d has wrong bytes", c.GetInode())
}

func (f *fixture) createChunkFiles(count int) (files []*chunkFile) {
	fileSystem, err := fs.Open(f.t.Context(), fs.Config{KV: f.NewClient()})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { fileSystem.Close() })
	// Files that are created closed stay in the range of the root, of which the tests keep a replica.
	names := make([]string, count)
	for index := range names {
		names[index] = rand.Text()
		_, err := fileSystem.MakeNode(f.t.Context(), superuser, fs.RootInode, names[index], syscall.S_IFREG|0o644, 0)
		require.NoError(f.t, err)
	}
	for _, name := range names {
		file, _, err := fileSystem.OpenPath(f.t.Context(), superuser, "/"+name, syscall.O_RDWR, 0)
		require.NoError(f.t, err)
		files = append(files, &chunkFile{file, make([]byte, chunkFileBytes)})
		require.NoError(f.t, files[len(files)-1].overwriteContent(f.t.Context()))
	}
	return files
}

func (f *fixture) verifyChunkFiles(files []*chunkFile) {
	for _, file := range files {
		require.NoError(f.t, file.verifyContent(f.t.Context()))
	}
}

// waitForExpansion waits until the voters store expansion bytes for each byte of files.
func (f *fixture) waitForExpansion(files []*chunkFile, expansion float64) {
	f.WaitUntil(fmt.Sprintf("each byte is stored %v times", expansion), func() bool {
		time.Sleep(time.Second)
		var storedBytes int64
		for _, r := range f.GetStatus().Ranges {
			storedBytes += r.SizeBytes * int64(len(r.Voters))
		}
		ratio := float64(storedBytes) / float64(len(files)*chunkFileBytes) / expansion
		return 1 <= ratio && ratio < 1.03
	})
}

func (f *fixture) countCodedRanges() int {
	return len(slices.DeleteFunc(f.GetStatus().Ranges, func(r monitor.RangeStatus) bool { return r.DataFragmentCount == 0 }))
}

// runUnderLoad overwrites the first of files and reads all of them in turn, until change returns.
func (f *fixture) runUnderLoad(files []*chunkFile, change func()) {
	var task sync.WaitGroup
	defer task.Wait()
	ctx, cancel := context.WithCancel(f.t.Context())
	defer cancel()
	task.Go(func() {
		for index := 0; clock.Sleep(ctx, 100*time.Millisecond); index++ {
			if !assert.NoError(f.t, files[0].overwriteContent(f.t.Context())) || !assert.NoError(f.t, files[index%len(files)].verifyContent(f.t.Context())) {
				return
			}
		}
	})
	change()
}

func TestSpaceFollowsGrowthToNineNodesAndShrinkageToFour(t *testing.T) {
	runWithConfig(t, testcluster.Config{CodedRangeCount: 6, RunsPlacement: true, RunsMaintenance: true}, func(t *testing.T, f *fixture) {
		files := f.createChunkFiles(16)
		f.waitForExpansion(files, 3)
		nodeCapacity := float64(f.GetStatus().Nodes[0].CapacityBytes)

		f.runUnderLoad(files, func() {
			for range 6 {
				f.AddNode()
			}
			f.WaitUntil("the coded space has its ranges, on all nodes", func() bool {
				time.Sleep(time.Second)
				return f.countCodedRanges() == 6 && !slices.ContainsFunc(f.GetStatus().Nodes, func(m monitor.NodeStatus) bool { return m.ReplicaCount < 3 })
			})
		})
		f.waitForExpansion(files, 1.5)
		assert.InEpsilon(t, 9*nodeCapacity/1.5, f.GetStatus().FileSpace.CapacityBytes, 0.01)

		f.runUnderLoad(files, func() {
			for index := range 5 {
				require.NoError(t, f.decommission(2*index))
				f.StopNode(2 * index)
			}
		})
		f.waitForExpansion(files, 3)
		assert.Zero(t, f.countCodedRanges())
		assert.InEpsilon(t, 4*nodeCapacity/3, f.GetStatus().FileSpace.CapacityBytes, 0.01)
		f.verifyChunkFiles(files)
	})
}

func TestSixNodesReportALossAndRepairItWithCopies(t *testing.T) {
	runWithConfig(t, testcluster.Config{NodeCount: 6, CodedRangeCount: 2, RunsPlacement: true, RunsMaintenance: true}, func(t *testing.T, f *fixture) {
		files := f.createChunkFiles(5)
		assert.Zero(t, f.GetStatus().Chunks)
		f.CrashNode(5)
		time.Sleep(detectionDelay)
		assert.Equal(t, monitor.ChunkStatus{DegradedCount: 5, SpareCount: new(1)}, f.GetStatus().Chunks)
		assert.False(t, slices.ContainsFunc(f.GetStatus().Ranges, func(r monitor.RangeStatus) bool { return r.IsSealed }))

		f.waitForExpansion(files, 3)
		f.waitUntilReplicated()
		assert.Zero(t, f.GetStatus().Chunks)
		f.RestartNode(5)
		f.waitForExpansion(files, 1.5)
		f.verifyChunkFiles(files)
	})
}

func TestResumeAndDrainWaitForBytes(t *testing.T) {
	var isFailing atomic.Bool
	failPayloadWrites := func(index int, config *node.Config) {
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if index == 2 && isFailing.Load() && strings.HasSuffix(operation.Path, ".segment") {
				return syscall.ENOSPC
			}
			return nil
		}))
	}
	runWithConfig(t, testcluster.Config{ConfigureNode: failPayloadWrites}, func(t *testing.T, f *fixture) {
		require.NoError(t, f.drain(2))
		f.StopNode(2)
		f.createChunkFiles(4)
		time.Sleep(detectionDelay) // The bytes of a more recent key count as being on their way.
		isFailing.Store(true)
		f.RestartNode(2)
		require.ErrorIs(t, f.resume(2), context.DeadlineExceeded)
		require.ErrorIs(t, f.drain(1), context.DeadlineExceeded)
		assert.Equal(t, monitor.ChunkStatus{DegradedCount: 4, SpareCount: new(1)}, f.GetStatus().Chunks)

		isFailing.Store(false)
		require.NoError(t, f.resume(2))
		require.NoError(t, f.drain(1))
	})
}

func TestNodeThatReturnsAfterARecoveryRestoresChunks(t *testing.T) {
	for _, nodeCount := range []int{6, 9} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			runWithConfig(t, testcluster.Config{NodeCount: nodeCount, CodedRangeCount: 1, RunsPlacement: true, RunsMaintenance: true}, func(t *testing.T, f *fixture) {
				files := f.createChunkFiles(4)
				// Every other range keeps a replica.
				var lostIndexes []int
				for _, index := range f.ListReplicaNodes(wire.FirstCodedGroup) {
					if len(lostIndexes) < 3 && index != f.ListReplicaNodes(fs.RootInode)[0] && index != f.ListReplicaNodes(wire.FirstDataGroup - 1)[0] {
						lostIndexes = append(lostIndexes, index)
					}
				}
				time.Sleep(time.Second)
				f.CrashNode(lostIndexes...)
				f.recoverInSteps(lostIndexes...)
				time.Sleep(time.Minute)
				require.Equal(t, monitor.ChunkStatus{DegradedCount: 4, UnreadableCount: 4, SpareCount: new(-1)}, f.GetStatus().Chunks)

				f.RestartNode(lostIndexes[2])
				f.WaitUntil("every file is readable", func() bool {
					return !slices.ContainsFunc(files, func(file *chunkFile) bool { return file.verifyContent(t.Context()) != nil })
				})
			})
		})
	}
}

func TestOpenTransactionDoesNotBlockTheDecommissionOfOneOfSixNodes(t *testing.T) {
	runWithConfig(t, testcluster.Config{NodeCount: 6, CodedRangeCount: 1, RunsPlacement: true, RunsMaintenance: true}, func(t *testing.T, f *fixture) {
		file := f.createChunkFiles(1)[0]
		transaction, err := file.Begin(t.Context(), superuser)
		require.NoError(t, err)
		defer transaction.Abort()
		// The writes overlap, and cross the boundary of a chunk.
		const offset = schema.ChunkSize - 3*chunkFileBytes
		expected := make([]byte, 4*chunkFileBytes)
		for _, length := range []int{len(expected), chunkFileBytes} {
			_, _ = rand.Read(expected[:length])
			require.NoError(t, transaction.WriteAt(t.Context(), expected[:length], offset))
		}
		time.Sleep(time.Second)
		require.NoError(t, f.decommission(0))
		f.StopNode(0)
		require.NoError(t, transaction.Commit(t.Context()))
		f.WaitUntil("only the epoch key is marked", func() bool { return f.countMarks() == 1 })

		store := content.New(content.Config{KV: f.NewClient()})
		defer store.Close()
		view, err := store.NewReader(file.GetInode()).OpenView(t.Context(), offset, int64(len(expected)))
		require.NoError(t, err)
		defer view.Close()
		actual := make([]byte, len(expected))
		_, err = view.ReadAt(t.Context(), actual, offset)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual))
	})
}
