package namedsnapshot_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/knownbug"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

const (
	mebibyte = 1 << 20
	// A node with smallDiskBytes has 112 MiB beside its reserve. It keeps 16 MiB from every rewrite, and 22 MiB from a duplicate.
	smallDiskBytes = 128 * mebibyte
)

// runOnSmallDisks starts three nodes with one data range, which is never split, so three nodes store all copies.
func runOnSmallDisks(t *testing.T, test func(*testing.T, *fixture)) {
	runWithFixture(t, testcluster.Config{
		MetadataRangeCount: 1, DataRangeCount: 1, CodedRangeCount: 1, RunsPlacement: true, UsesRealDirectories: true,
		ConfigureNode: func(_ int, config *node.Config) { config.CapacityBytes, config.SplitBytes = smallDiskBytes, 1<<30 },
	}, test)
}

// requireSpace requires that no rewrite has used the last 12 MiB of a node.
func (f *fixture) requireSpace() {
	f.t.Helper()
	for _, status := range f.GetStatus().Nodes {
		require.GreaterOrEqual(f.t, status.AvailableBytes, uint64(12*mebibyte), status.Address)
	}
}

func (f *fixture) countChunkBytes(space wire.Space) (byteCount int) {
	for _, row := range f.listChunks() {
		if wire.GetSpace(row.Group) == space {
			byteCount += int(row.Value.Payload.Length)
		}
	}
	return byteCount
}

func TestCodingUnderAScheduleLeavesSpaceAndFinishes(t *testing.T) {
	runOnSmallDisks(t, func(t *testing.T, f *fixture) {
		const largeBytes, smallBytes = 78 * mebibyte, 4 * mebibyte
		large, small := f.createFile("large", largeBytes), f.createFile("small", smallBytes)
		require.NoError(t, f.catalog.SetSchedule(t.Context(), &wire.SnapshotSchedule{HourlyCount: 1}))
		f.waitForSnapshots("hourly-2000-01-01T00")
		for range 3 {
			f.AddNode()
		}
		f.waitForChunks("the coding has begun", func() bool { return f.countChunkBytes(wire.SpaceCoded) > 0 })
		time.Sleep(12 * time.Second)
		f.requireSpace()
		require.Less(t, f.countChunkBytes(wire.SpaceCoded), largeBytes+smallBytes, "the duplicates of all chunks would not fit")
		f.requireContent(f.readCatalog().Snapshots[0], small.GetInode(), small.expected)

		f.advanceClocks(time.Hour)
		f.waitForSnapshots("hourly-2000-01-01T01")
		f.waitForChunks("the rotation has freed the space for the rest", func() bool { return f.countChunkBytes(wire.SpaceCoded) >= largeBytes+smallBytes })
		f.requireSpace()
		f.requireContent(f.readCatalog().Snapshots[0], large.GetInode(), large.expected)
	})
}

func TestSnapshotKeepsNoSecondCopyOfCodedBytes(t *testing.T) {
	runWithFixture(t, testcluster.Config{NodeCount: 5, CodedRangeCount: 1, RunsPlacement: true}, func(t *testing.T, f *fixture) {
		file := f.createFile("file", mebibyte)
		snapshot := f.createSnapshot("snapshot")
		f.AddNode()
		f.WaitUntil("the file is coded", func() bool {
			time.Sleep(time.Second)
			return f.countChunkBytes(wire.SpaceCoded) >= mebibyte
		})
		time.Sleep(time.Minute)
		f.requireContent(snapshot, file.GetInode(), file.expected)
		copiedBytes := f.countChunkBytes(wire.SpaceReplicated)
		knownbug.ExpectFailure(t, "U23", func() error {
			if copiedBytes > 0 {
				return fmt.Errorf("the snapshot retains the copies of %d unchanged bytes", copiedBytes)
			}
			return nil
		})
	})
}

func TestMergeOfRetainedChunksWaitsForTheDeletionOfTheirSnapshot(t *testing.T) {
	runOnSmallDisks(t, func(t *testing.T, f *fixture) {
		// Each node then has between 16 and 22 MiB, so only the snapshot prevents the merges.
		const unchangedBytes, truncatedCount, truncatedLength = 84 * mebibyte, 8, 480 << 10
		f.createFile("unchanged", unchangedBytes)
		var files []*testFile
		for index := range truncatedCount {
			files = append(files, f.createFile(fmt.Sprint(index), mebibyte))
		}
		snapshot := f.createSnapshot("snapshot")
		for _, file := range files {
			file.truncateTo(truncatedLength)
		}
		time.Sleep(10 * time.Second)
		require.Equal(t, unchangedBytes+truncatedCount*mebibyte, f.countChunkBytes(wire.SpaceReplicated))
		f.requireContent(snapshot, files[0].GetInode(), files[0].expected)

		f.deleteSnapshot("snapshot")
		f.waitForChunkBytes(unchangedBytes + truncatedCount*truncatedLength)
	})
}

func TestFilesThatAreTruncatedOnFullDisksAreMergedLater(t *testing.T) {
	runWithFreeBytes(t, func(_ *testing.T, f *fixture, freeBytes *atomic.Uint64) {
		const reserveBytes, truncatedLength = 1 << 30, 100
		truncated, deleted := f.createFile("truncated", mebibyte), f.createFile("deleted", mebibyte)
		freeBytes.Store(reserveBytes * 9 / 10)
		truncated.truncateTo(truncatedLength)
		deleted.closeAndUnlink()
		time.Sleep(30 * time.Second)
		f.waitForChunkBytes(mebibyte)
		freeBytes.Store(reserveBytes + 8*mebibyte)
		f.waitForChunkBytes(truncatedLength)
		f.waitUntilSpaceReturns(1)
	})
}

func (file *testFile) truncateTo(length int64) {
	f := file.fixture
	_, err := f.fileSystem.SetAttributes(f.t.Context(), superuser, file.GetInode(), fs.AttributeChanges{Size: &length})
	require.NoError(f.t, err)
}

func (f *fixture) waitForChunks(description string, condition func() bool) {
	f.t.Helper()
	f.WaitUntil(description, func() bool {
		time.Sleep(2 * time.Second)
		return condition()
	})
}

func (f *fixture) waitForChunkBytes(expected int) {
	f.t.Helper()
	f.waitForChunks(fmt.Sprintf("the chunks have %d bytes", expected), func() bool { return f.countChunkBytes(wire.SpaceReplicated) == expected })
}
