package lifecycle_test

import (
	"bytes"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/vfs"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// payloadDisk counts only the payload files of the stores in directory, at payloadScale times their size.
type payloadDisk struct {
	vfs.FS
	directory   string
	usableBytes *atomic.Int64
}

const payloadDiskBytes, payloadScale = 512 << 20, 64

func (d payloadDisk) measurePayloads() (byteCount int64) {
	storeNames, _ := d.List(d.directory)
	for _, storeName := range storeNames {
		directory := d.PathJoin(d.directory, storeName, "payload")
		names, _ := d.List(directory)
		for _, name := range names {
			if info, err := d.Stat(d.PathJoin(directory, name)); err == nil {
				byteCount += payloadScale * info.Size()
			}
		}
	}
	return byteCount
}

func (d payloadDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: payloadDiskBytes, AvailBytes: uint64(max(d.usableBytes.Load()-d.measurePayloads(), 0))}, nil
}

func TestFullNodesThatReturnAfterARecoveryRestoreChunks(t *testing.T) {
	checkReturnOfFullNodes(t, payloadScale*chunkFileBytes) // Four fragments fit outside the reserve.
}

func TestNodesThatReturnWithOnlyTheirReserveRestoreChunks(t *testing.T) {
	checkReturnOfFullNodes(t, 0)
}

func checkReturnOfFullNodes(t *testing.T, availableBytes int64) {
	var disks [6]payloadDisk
	var usableBytes [len(disks)]atomic.Int64
	config := testcluster.Config{NodeCount: len(disks), CodedRangeCount: 1, RunsPlacement: true, RunsMaintenance: true, ConfigureNode: func(index int, config *node.Config) {
		usableBytes[index].CompareAndSwap(0, payloadDiskBytes)
		disks[index] = payloadDisk{config.FS, config.DataDirectory, &usableBytes[index]}
		// A disk in memory has no holes, so each fragment gets its own file.
		config.FS, config.SegmentBytes = disks[index], chunkFileBytes/4
	}}
	runWithConfig(t, config, func(t *testing.T, f *fixture) {
		checkReturnOfLostNodes(t, f, f.createChunkFiles(32), func(index int) {
			usableBytes[index].Store(disks[index].measurePayloads() + payloadDiskBytes/8 + availableBytes)
		})
	})
}

// checkReturnOfLostNodes is checkReturnOfNodes for three nodes that all return.
func checkReturnOfLostNodes(t *testing.T, f *fixture, files []*chunkFile, prepareRestart func(index int)) {
	time.Sleep(10 * time.Second)
	lostIndexes := slices.DeleteFunc(f.ListReplicaNodes(wire.FirstCodedGroup), func(index int) bool { return index == f.ListReplicaNodes(fs.RootInode)[0] })[:3]
	checkReturnOfNodes(t, f, files, lostIndexes, lostIndexes, prepareRestart)
}

// checkReturnOfNodes declares lostIndexes lost, restarts returningIndexes, and waits until files are readable.
func checkReturnOfNodes(t *testing.T, f *fixture, files []*chunkFile, lostIndexes, returningIndexes []int, prepareRestart func(index int)) {
	f.CrashNode(lostIndexes...)
	f.recoverInSteps(lostIndexes...)
	f.WaitUntil("every chunk is unreadable", func() bool { return int(f.GetStatus().Chunks.UnreadableCount) == len(files) })
	for _, index := range returningIndexes {
		prepareRestart(index)
		f.RestartNode(index)
	}
	f.WaitUntil("no chunk is unreadable", func() bool {
		time.Sleep(time.Second)
		return f.GetStatus().Chunks.UnreadableCount == 0 &&
			!slices.ContainsFunc(files, func(file *chunkFile) bool { return file.verifyContent(t.Context()) != nil })
	})
}

// emptyDisk reports totalBytes as its size and as its free space.
type emptyDisk struct {
	vfs.FS
	totalBytes *atomic.Uint64
}

func (d emptyDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	totalBytes := d.totalBytes.Load()
	return vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: totalBytes}, nil
}

// The only node that returns was a voter of a metadata range that is too large for a new replica.
func TestReturningNodesRestoreChunksWhileTheirFormerIDsAreVoters(t *testing.T) {
	runOnSmallDisks(t, 170, func(f *fixture, files []*chunkFile) {
		time.Sleep(10 * time.Second)
		voterIndexes := f.ListReplicaNodes(fs.RootInode)
		otherIndexes := slices.DeleteFunc(f.ListReplicaNodes(wire.FirstCodedGroup), func(index int) bool { return slices.Contains(voterIndexes, index) })
		checkReturnOfNodes(f.t, f, files, slices.Concat(voterIndexes[:1], otherIndexes[:2]), voterIndexes[:1], func(int) {})
	})
}

func TestNearlyFullNodesRegainTheirMetadataReplicas(t *testing.T) {
	runOnSmallDisks(t, 0, func(f *fixture, files []*chunkFile) {
		checkReturnOfLostNodes(f.t, f, files, func(int) {})
		f.waitUntilReplicated()
	})
}

// runOnSmallDisks calls test with coded files. Two stores fit on each disk, but no node has 16 MiB available.
func runOnSmallDisks(t *testing.T, inlineFileCount int, test func(*fixture, []*chunkFile)) {
	const inlineFileBytes = 30_000
	var totalBytes atomic.Uint64
	totalBytes.Store(payloadDiskBytes)
	config := testcluster.Config{NodeCount: 6, CodedRangeCount: 1, RunsPlacement: true, RunsMaintenance: true, ConfigureNode: func(_ int, config *node.Config) {
		config.FS = emptyDisk{config.FS, &totalBytes}
	}}
	runWithConfig(t, config, func(t *testing.T, f *fixture) {
		files := f.createChunkFiles(4)
		fileSystem, err := fs.Open(t.Context(), fs.Config{KV: f.NewClient()})
		require.NoError(t, err)
		defer fileSystem.Close()
		for index := range inlineFileCount {
			file, _, err := fileSystem.Create(t.Context(), superuser, fs.RootInode, strconv.Itoa(index), syscall.O_WRONLY, 0o644)
			require.NoError(t, err)
			require.NoError(t, file.Write(t.Context(), superuser, bytes.NewReader(bytes.Repeat([]byte{1}, inlineFileBytes)), 0, inlineFileBytes))
			require.NoError(t, file.Close(t.Context()))
		}
		totalBytes.Store(16 << 20)
		test(f, files)
	})
}
