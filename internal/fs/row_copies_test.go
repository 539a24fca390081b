package fs_test

import (
	"bytes"
	"errors"
	"math"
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
	"github.com/nereidfs/nereid/internal/fs/fsck"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/verify/knownbug"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

const scaledReserveBytes, inlineFileBytes = scaledDiskBytes / 8, 30_000

// inlineFiles is a cluster on scaledDisk with files of one inline extent each.
type inlineFiles struct {
	*testcluster.Cluster
	t          *testing.T
	fileSystem *fs.FileSystem
	inodes     []uint64
	usedBytes  atomic.Uint64
}

func runWithInlineFiles(t *testing.T, fileCount int, test func(*testing.T, *inlineFiles)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &inlineFiles{t: t}
		f.Cluster = testcluster.Start(t, testcluster.Config{RunsMaintenance: true, ConfigureNode: func(_ int, config *node.Config) {
			config.FS = scaledDisk{config.FS, &f.usedBytes}
		}})
		var err error
		f.fileSystem, err = fs.Open(t.Context(), fs.Config{KV: f.NewClient()})
		require.NoError(t, err)
		defer f.fileSystem.Close()
		for index := range fileCount {
			file, _, err := f.fileSystem.Create(t.Context(), fs.Credentials{}, fs.RootInode, strconv.Itoa(index), syscall.O_WRONLY, 0o644)
			require.NoError(t, err)
			require.NoError(t, file.Write(t.Context(), fs.Credentials{}, bytes.NewReader(bytes.Repeat([]byte{1}, inlineFileBytes)), 0, inlineFileBytes))
			require.NoError(t, file.Close(t.Context()))
			f.inodes = append(f.inodes, file.GetInode())
		}
		test(t, f)
	})
}

func (f *inlineFiles) setFreeBytes(freeBytes uint64) {
	f.usedBytes.Store(scaledDiskBytes - freeBytes)
	time.Sleep(5 * time.Second) // Gossip spreads the usage.
}

func (f *inlineFiles) truncateFile(index int, size int64) error {
	_, err := f.fileSystem.SetAttributes(f.t.Context(), fs.Credentials{}, f.inodes[index], fs.AttributeChanges{Size: &size})
	return err
}

// deleteFile returns once the inode is reclaimed.
func (f *inlineFiles) deleteFile(client *kvclient.Client, index int) {
	require.NoError(f.t, f.fileSystem.Unlink(f.t.Context(), fs.Credentials{}, fs.RootInode, strconv.Itoa(index)))
	f.WaitUntil("the inode is reclaimed", func() bool {
		time.Sleep(time.Second)
		value, err := client.Get(f.t.Context(), f.inodes[index], schema.StatKey())
		return err == nil && value == nil
	})
}

// Each truncation counts as copyBytes on every disk, until a compaction frees them.
func TestMassTruncationStaysWithinTheReserve(t *testing.T) {
	const workerCount, fileCount, copyBytes, compactionDelay = 8, 64, 4 << 20, 2 * time.Second
	runWithInlineFiles(t, fileCount, func(t *testing.T, f *inlineFiles) {
		f.setFreeBytes(scaledReserveBytes)
		var workers sync.WaitGroup
		var isOverrun atomic.Bool
		var successCount atomic.Int64
		for workerIndex := range workerCount {
			workers.Go(func() {
				for index := workerIndex; index < fileCount && !isOverrun.Load(); index += workerCount {
					if err := f.truncateFile(index, inlineFileBytes-100); errors.Is(err, kvclient.ErrNoSpace) || !assert.NoError(t, err) {
						continue
					}
					if successCount.Add(1); f.usedBytes.Add(copyBytes) >= scaledDiskBytes-workerCount*copyBytes {
						isOverrun.Store(true)
					}
					time.AfterFunc(compactionDelay, func() { f.usedBytes.Add(^uint64(copyBytes - 1)) })
				}
			})
		}
		workers.Wait()
		require.False(t, isOverrun.Load(), "the truncations have used the whole reserve")
		require.Greater(t, successCount.Load(), int64(2*workerCount), "the truncations must continue after a compaction")
	})
}

func TestTruncationWithoutSpaceFailsOnlyIfItSplitsAnExtent(t *testing.T) {
	runWithInlineFiles(t, 1, func(t *testing.T, f *inlineFiles) {
		f.setFreeBytes(scaledReserveBytes / 4)
		require.ErrorIs(t, f.truncateFile(0, inlineFileBytes-100), kvclient.ErrNoSpace)
		attributes, err := f.fileSystem.GetAttributes(t.Context(), f.inodes[0])
		require.NoError(t, err)
		require.EqualValues(t, inlineFileBytes, attributes.Size)
		require.NoError(t, f.truncateFile(0, 2*inlineFileBytes))
		require.NoError(t, f.truncateFile(0, inlineFileBytes))
		require.NoError(t, f.truncateFile(0, 0))
	})
}

func TestDeletionEndsASnapshotOnlyIfItsHistoryDoesNotFit(t *testing.T) {
	runWithInlineFiles(t, 2, func(t *testing.T, f *inlineFiles) {
		client := f.NewClient()
		snapshot, err := client.Hold(t.Context(), 0, math.MaxUint64)
		require.NoError(t, err)
		defer snapshot.Release()
		listing, err := client.HoldShared(t.Context(), fs.RootInode)
		require.NoError(t, err)
		defer listing.Release()

		f.setFreeBytes(scaledReserveBytes)
		f.deleteFile(client, 0)
		results, err := snapshot.Read(t.Context(), kvclient.ReadKey(f.inodes[0], schema.StatKey()))
		require.NoError(t, err)
		require.NotNil(t, results[0].Value)

		f.setFreeBytes(scaledReserveBytes * 3 / 4)
		f.deleteFile(client, 1)
		_, err = snapshot.Read(t.Context(), kvclient.ReadKey(f.inodes[1], schema.StatKey()))
		require.ErrorIs(t, err, kvclient.ErrSnapshotExpired)
		_, err = listing.Read(t.Context(), kvclient.ReadKey(fs.RootInode, schema.StatKey()))
		require.NoError(t, err)
	})
}

func TestCheckOutlastsADeletionOnFullDisks(t *testing.T) {
	const fileCount = 640 // Their check takes 40 round trips.
	runWithInlineFiles(t, fileCount, func(t *testing.T, f *inlineFiles) {
		checker, result := f.StartClient(), make(chan error, 1)
		f.setFreeBytes(scaledReserveBytes * 3 / 4)
		f.Network.SetLatency(10*time.Millisecond, 0)
		var report *fsck.Report
		go func() {
			var err error
			report, err = fsck.Check(t.Context(), fsck.Config{KV: checker.KV})
			result <- err
		}()
		for f.CountHolds(f.inodes[0]) == 0 {
			require.Empty(t, result)
			time.Sleep(time.Millisecond)
		}
		time.Sleep(600 * time.Millisecond) // The acquisition ends, so that no retry takes the hold again.
		require.Empty(t, result)
		f.Network.Isolate(checker.Name)
		f.deleteFile(f.NewClient(), 0)
		require.Zero(t, f.CountHolds(f.inodes[0]))
		f.Network.Heal()
		require.NoError(t, <-result)
		assert.Empty(t, report.Problems)
		assert.EqualValues(t, fileCount, report.InodeCount)
	})
}

// A backfill may leave three quarters of the reserve.
func TestTruncationSplitsAnExtentOnFullDisks(t *testing.T) {
	const fileCount = 200 // They exceed the bytes that a leader admits in 7 s.
	runWithInlineFiles(t, fileCount, func(t *testing.T, f *inlineFiles) {
		f.setFreeBytes(scaledReserveBytes * 3 / 4)
		startTime := time.Now()
		for index := range fileCount {
			require.NoError(t, f.truncateFile(index, inlineFileBytes-100))
		}
		require.Greater(t, time.Since(startTime), 14*time.Second, "virtual time")
	})
}

func TestSplitThatAHoldWouldKeepStopsAtAnEighthOfTheReserve(t *testing.T) {
	runWithInlineFiles(t, 1, func(t *testing.T, f *inlineFiles) {
		snapshot, err := f.NewClient().Hold(t.Context(), 0, math.MaxUint64)
		require.NoError(t, err)
		defer snapshot.Release()
		f.setFreeBytes(scaledReserveBytes * 3 / 4)
		require.ErrorIs(t, f.truncateFile(0, inlineFileBytes-100), kvclient.ErrNoSpace)
	})
}

func TestTruncationSplitsAnExtentWithHalfOfTheReserve(t *testing.T) {
	var err error
	runWithInlineFiles(t, 1, func(_ *testing.T, f *inlineFiles) {
		f.setFreeBytes(scaledReserveBytes / 2)
		err = f.truncateFile(0, inlineFileBytes-100)
	})
	knownbug.ExpectFailure(t, "T102", func() error { return err })
}

func TestChangeOnExhaustedDisksEndsASnapshotButNoListing(t *testing.T) {
	runWithInlineFiles(t, 1, func(t *testing.T, f *inlineFiles) {
		client := f.NewClient()
		snapshot, err := client.Hold(t.Context(), 0, math.MaxUint64)
		require.NoError(t, err)
		defer snapshot.Release()
		listing, err := client.HoldShared(t.Context(), fs.RootInode)
		require.NoError(t, err)
		defer listing.Release()

		f.setFreeBytes(scaledReserveBytes / 4)
		require.Equal(t, 2, f.CountHolds(fs.RootInode))
		require.NoError(t, f.fileSystem.Unlink(t.Context(), fs.Credentials{}, fs.RootInode, "0"))
		require.Equal(t, 1, f.CountHolds(fs.RootInode))
		_, err = listing.Read(t.Context(), kvclient.ReadKey(fs.RootInode, schema.StatKey()))
		require.NoError(t, err)
	})
}
