package fs_test

import (
	"fmt"
	"iter"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/vfs"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

const testDiskBytes, testReserveBytes = 16 << 30, 1 << 30

// minBufferBytes is the lowest buffer limit of a delegation.
const minBufferBytes = wire.MaxHolderBytes / 8

// meteredFS reports freeBytes, whatever it stores.
type meteredFS struct {
	vfs.FS
	freeBytes *atomic.Uint64
}

func (f meteredFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: testDiskBytes, AvailBytes: f.freeBytes.Load()}, nil
}

// runWithFreeBytes passes test a function that sets the free space of the given nodes, or else of all.
func runWithFreeBytes(t *testing.T, initialBytes uint64, test func(t *testing.T, cluster *testCluster, setFreeBytes func(uint64, ...int))) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var freeBytes [3]atomic.Uint64
		setFreeBytes := func(byteCount uint64, nodeIndexes ...int) {
			for index := range freeBytes {
				if len(nodeIndexes) == 0 || slices.Contains(nodeIndexes, index) {
					freeBytes[index].Store(byteCount)
				}
			}
		}
		setFreeBytes(initialBytes)
		cluster := testcluster.Start(t, testcluster.Config{RunsMaintenance: true, ConfigureNode: func(index int, config *node.Config) {
			config.FS = meteredFS{config.FS, &freeBytes[index]}
		}})
		cluster.Network.SetLatency(100*time.Microsecond, 200*time.Microsecond)
		test(t, &testCluster{Cluster: cluster, t: t, kv: cluster.NewClient()}, setFreeBytes)
	})
}

func TestDelegationsOfAllClientsFitOutsideTheReserve(t *testing.T) {
	const availableBytes, clientCount = 600 << 20, 24
	runWithFreeBytes(t, testReserveBytes+availableBytes, func(t *testing.T, cluster *testCluster, _ func(uint64, ...int)) {
		clients := cluster.openClients(clientCount)
		runConcurrently(clientCount, func(index int) {
			stream := &testStream{client: clients[index], file: clients[index].openFile(fmt.Sprint("/file", index))}
			for range 30 {
				stream.extend(1000)
				time.Sleep(100 * time.Millisecond)
			}
		})
		var delegationCount uint64
		for _, client := range clients {
			counts := client.GetDelegationCounts()
			delegationCount += counts.Grants - counts.Returns - counts.Revocations
		}
		require.NotZero(t, delegationCount)
		space, err := cluster.kv.GetSpace(t.Context())
		require.NoError(t, err)
		bufferLimits, requiredBytes := listBufferLimits(t, cluster), space.Files.AvailableBytes
		require.Len(t, bufferLimits, int(delegationCount))
		for _, bufferLimit := range bufferLimits {
			requiredBytes += 2 * uint64(bufferLimit)
		}
		assert.LessOrEqual(t, requiredBytes, uint64(availableBytes), "buffer limits %v", bufferLimits)
	})
}

// listBufferLimits returns the granted buffer limit of each delegation in the replicas of node 0.
func listBufferLimits(t *testing.T, cluster *testCluster) (bufferLimits []int64) {
	type delegationLister interface {
		ListDelegations() iter.Seq[*wire.LockRow]
	}
	for _, replica := range cluster.GetStore(0).GetHost().ListReplicas() {
		require.NoError(t, replica.View(func(*wire.RangeDescriptor) error {
			for row := range replica.GetStateMachine().(delegationLister).ListDelegations() {
				bufferLimits = append(bufferLimits, row.Delegation.GetBufferLimit())
			}
			return nil
		}))
	}
	return bufferLimits
}

// G8
func TestManyClientsGetDelegationsOnSmallDisks(t *testing.T) {
	const clientCount, streamsPerClient = 28, 5
	runWithFreeBytes(t, 8<<30, func(t *testing.T, cluster *testCluster, _ func(uint64, ...int)) {
		clients := cluster.openClients(clientCount)
		runConcurrently(clientCount*streamsPerClient, func(index int) {
			client := clients[index%clientCount]
			stream := &testStream{client: client, file: client.openFile(fmt.Sprint("/file", index))}
			// This includes a checkpoint, at which the leader tests the space again.
			for range 30 {
				stream.extend(1000)
				time.Sleep(300 * time.Millisecond)
			}
		})
		for _, client := range clients {
			counts := client.GetDelegationCounts()
			require.EqualValues(t, streamsPerClient, counts.Grants)
			require.EqualValues(t, streamsPerClient, counts.Checkpoints)
			require.Zero(t, counts.Returns+counts.Revocations)
		}
	})
}

// measureBufferLimit returns the bytes that stream gets acknowledged while no checkpoint reaches its leader.
func measureBufferLimit(cluster *testCluster, stream *testStream) (acknowledgedBytes int) {
	const delay, length = 3 * time.Second, 128 << 10
	cluster.delayCalls(stream.client, delay, kvclient.MethodExecute)
	defer time.AfterFunc(delay/2, func() { cluster.Network.SetMessageFaults(memnet.MessageFaults{}) }).Stop()
	for startTime := time.Now(); ; acknowledgedBytes += length {
		if stream.extend(length); time.Since(startTime) >= delay {
			return acknowledgedBytes
		}
	}
}

func TestBufferLimitFollowsTheWithheldSpace(t *testing.T) {
	runWithFreeBytes(t, testReserveBytes+60<<20, func(t *testing.T, cluster *testCluster, setFreeBytes func(uint64, ...int)) {
		writer := cluster.openClient()
		stream := writer.startStream("/file")
		assert.LessOrEqual(t, measureBufferLimit(cluster, stream), minBufferBytes)

		setFreeBytes(testDiskBytes)
		for range 20 {
			stream.extend(128 << 10)
			time.Sleep(200 * time.Millisecond)
		}
		acknowledgedBytes := measureBufferLimit(cluster, stream)
		assert.Greater(t, acknowledgedBytes, wire.MaxHolderBytes/2)
		assert.LessOrEqual(t, acknowledgedBytes, wire.MaxHolderBytes)
		assert.EqualValues(t, 1, writer.GetDelegationCounts().Grants)
		stream.requireContent(cluster.openClient(), "/file")
	})
}

func TestRefusedGrantsAreCountedByReason(t *testing.T) {
	runWithFreeBytes(t, testDiskBytes, func(t *testing.T, cluster *testCluster, setFreeBytes func(uint64, ...int)) {
		writer := cluster.openClient()
		requireRefusal := func(stream *testStream, refusal wire.GrantRefusal) {
			expected := writer.GetDelegationCounts().Refusals
			expected[refusal]++
			for range 20 {
				stream.extend(1000)
			}
			require.Equal(t, expected, writer.GetDelegationCounts().Refusals)
		}
		contended := writer.startStream("/contended")
		contended.requireContent(cluster.openClient(), "/contended")
		requireRefusal(contended, wire.GrantRefusal_REFUSED_FOR_CONTENTION)

		file, _, err := writer.OpenPath(t.Context(), superuser, "/setuid", syscall.O_RDWR|syscall.O_CREAT, 0o4777)
		require.NoError(t, err)
		requireRefusal(&testStream{client: writer, file: file}, wire.GrantRefusal_REFUSED_AT_APPLY)

		setFreeBytes(testReserveBytes + 15<<20)
		requireRefusal(&testStream{client: writer, file: writer.openFile("/last")}, wire.GrantRefusal_REFUSED_FOR_SPACE)
	})
}

func TestStreamsOfOneClientShareTheirWithheldSpace(t *testing.T) {
	const streamCount = 64
	runWithFreeBytes(t, testReserveBytes+2<<30, func(t *testing.T, cluster *testCluster, _ func(uint64, ...int)) {
		writer := cluster.openClient()
		runConcurrently(streamCount, func(index int) {
			stream := &testStream{client: writer, file: writer.openFile(fmt.Sprint("/file", index))}
			for range 20 {
				stream.extend(1000)
				time.Sleep(100 * time.Millisecond)
			}
		})
		assert.EqualValues(t, streamCount, writer.GetDelegationCounts().Grants)
	})
}

// Scattered records are never staged, so no refusal ends their delegation.
func TestDelegationEndsBeforeTheDisksAreFull(t *testing.T) {
	runWithFreeBytes(t, testDiskBytes, func(t *testing.T, cluster *testCluster, setFreeBytes func(uint64, ...int)) {
		writer := cluster.openClient()
		stream := writer.startStream("/file")
		writeRecords := func() {
			for index := range 70 {
				stream.writeAt(10_000+index*200, 100)
				time.Sleep(100 * time.Millisecond)
			}
		}
		setFreeBytes(testReserveBytes + 50<<20)
		writeRecords()
		assert.EqualValues(t, 1, writer.GetDelegationCounts().Returns, "returns of the delegation with the highest buffer limit")

		setFreeBytes(testReserveBytes + (50<<20)*minBufferBytes/wire.MaxHolderBytes)
		writeRecords()
		counts := writer.GetDelegationCounts()
		assert.Equal(t, counts.Grants, counts.Returns)
		stream.requireContent(cluster.openClient(), "/file")
	})
}

func TestDelegatedFileIsReadAndDeletedAtTheReserve(t *testing.T) {
	runWithFreeBytes(t, testDiskBytes, func(t *testing.T, cluster *testCluster, setFreeBytes func(uint64, ...int)) {
		writer, reader := cluster.openClient(), cluster.openClient()
		stream := writer.startStream("/file")
		stream.extend(200 << 10)
		setFreeBytes(testReserveBytes)
		stream.requireContent(reader, "/file")
		assertErrno(t, syscall.ENOSPC, writeAt(t, stream.file, []byte("refused"), 0))
		require.NoError(t, reader.Unlink(t.Context(), superuser, fs.RootInode, "file"))
	})
}

func TestCheckpointLeavesHalfOfTheReserveToDeletions(t *testing.T) {
	runWithFreeBytes(t, testDiskBytes, func(t *testing.T, cluster *testCluster, setFreeBytes func(uint64, ...int)) {
		writer, reader := cluster.openClient(), cluster.openClient()
		reader.openFile("/other")
		stream := writer.startStream("/file")
		stream.extend(200 << 10)
		setFreeBytes(testReserveBytes / 3)
		time.Sleep(10 * time.Second)
		counts := writer.GetDelegationCounts()
		require.Zero(t, counts.Returns+counts.Revocations)
		require.NoError(t, reader.Unlink(t.Context(), superuser, fs.RootInode, "other"))
		setFreeBytes(testReserveBytes)
		stream.requireContent(reader, "/file")
	})
}

func TestLeaderWithoutItsReserveBlocksNoDelegatedFile(t *testing.T) {
	runWithFreeBytes(t, testDiskBytes, func(t *testing.T, cluster *testCluster, setFreeBytes func(uint64, ...int)) {
		writer, reader := cluster.openClient(), cluster.openClient()
		stream := writer.startStream("/file")
		stream.extend(200 << 10)
		fullIndex := cluster.WaitForLeader(stream.file.GetInode())
		setFreeBytes(testReserveBytes/4, fullIndex)
		stream.requireContent(reader, "/file")
		require.NoError(t, reader.Unlink(t.Context(), superuser, fs.RootInode, "file"))
		assert.NotEqual(t, fullIndex, cluster.WaitForLeader(stream.file.GetInode()))
	})
}
