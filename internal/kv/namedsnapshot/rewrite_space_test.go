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

// runOnSmallDisks passes fileCount files of 1 MiB.
func runOnSmallDisks(t *testing.T, nodeCount, fileCount int, test func(*testing.T, *fixture, []*testFile)) {
	config := testcluster.Config{
		NodeCount: nodeCount, DataRangeCount: 30, CodedRangeCount: 1, RunsPlacement: true, UsesRealDirectories: true,
		ConfigureNode: func(_ int, config *node.Config) { config.CapacityBytes = smallDiskBytes },
	}
	runWithFixture(t, config, func(t *testing.T, f *fixture) {
		var files []*testFile
		for index := range fileCount {
			files = append(files, f.createFile(fmt.Sprint(index), mebibyte))
		}
		time.Sleep(10 * time.Second)
		test(t, f, files)
	})
}

// requireSpaceAfter lets the background work run for duration.
func (f *fixture) requireSpaceAfter(duration time.Duration) {
	f.t.Helper()
	time.Sleep(duration)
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
	runOnSmallDisks(t, 5, 136, func(t *testing.T, f *fixture, files []*testFile) {
		require.NoError(t, f.catalog.SetSchedule(t.Context(), &wire.SnapshotSchedule{HourlyCount: 1}))
		f.waitForSnapshots("hourly-2000-01-01T00")
		f.AddNode()
		f.WaitUntil("the coding has begun", func() bool {
			time.Sleep(time.Second)
			return f.countChunkBytes(wire.SpaceCoded) > 0
		})
		f.requireSpaceAfter(40 * time.Second)
		require.Less(t, f.countChunkBytes(wire.SpaceCoded), len(files)*mebibyte, "the duplicates of all files would not fit")
		snapshot := f.readCatalog().Snapshots[0]
		for _, file := range files {
			f.requireContent(snapshot, file.GetInode(), file.expected)
		}

		for hour := 1; f.countChunkBytes(wire.SpaceReplicated) > 0; hour++ {
			require.Less(t, hour, 8, "each rotation frees the space for the next part")
			f.advanceClocks(time.Hour)
			f.waitForSnapshots(fmt.Sprintf("hourly-2000-01-01T%02d", hour))
			f.requireSpaceAfter(50 * time.Second)
		}
		snapshot = f.readCatalog().Snapshots[0]
		for _, file := range files {
			f.requireContent(snapshot, file.GetInode(), file.expected)
		}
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
	runOnSmallDisks(t, 3, 93, func(t *testing.T, f *fixture, files []*testFile) {
		const truncatedLength = 480 << 10
		snapshot := f.createSnapshot("snapshot")
		for _, file := range files {
			file.truncateTo(truncatedLength)
		}
		f.requireSpaceAfter(20 * time.Second)
		require.Equal(t, len(files)*mebibyte, f.countChunkBytes(wire.SpaceReplicated))
		f.requireContent(snapshot, files[0].GetInode(), files[0].expected)

		f.deleteSnapshot("snapshot")
		f.waitForChunkBytes(len(files) * truncatedLength)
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

func (f *fixture) waitForChunkBytes(expected int) {
	f.t.Helper()
	f.WaitUntil(fmt.Sprintf("the chunks have %d bytes", expected), func() bool {
		time.Sleep(time.Second)
		return f.countChunkBytes(wire.SpaceReplicated) == expected
	})
}
