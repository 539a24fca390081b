package fs_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/delegation"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/logclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// testStream is a file with one writer, and the bytes that it must have.
type testStream struct {
	client   *testClient
	file     *fs.File
	expected []byte
	seed     byte
}

func (s *testStream) writeAt(offset, length int) {
	s.seed++
	data := makeRandomBytes(s.seed, length)
	require.NoError(s.client.t, writeAt(s.client.t, s.file, data, int64(offset)))
	s.expected = append(s.expected, make([]byte, max(offset+length-len(s.expected), 0))...)
	copy(s.expected[offset:], data)
}

func (s *testStream) extend(length int) { s.writeAt(len(s.expected), length) }

// extendTwiceAtOnce has two records in flight, which makes the client busy if they are long.
func (s *testStream) extendTwiceAtOnce(length int) {
	s.seed++
	offset := len(s.expected)
	s.expected = append(s.expected, makeRandomBytes(s.seed, 2*length)...)
	runConcurrently(2, func(index int) {
		assert.NoError(s.client.t, writeAt(s.client.t, s.file, s.expected[offset+index*length:][:length], int64(offset+index*length)))
	})
}

// extendUntilDelegated returns after several records.
func (s *testStream) extendUntilDelegated() {
	expectedCount := s.client.GetDelegationCounts().Records + 5
	for writeCount := 0; s.client.GetDelegationCounts().Records < expectedCount; writeCount++ {
		require.Less(s.client.t, writeCount, 100, "writes without a delegation")
		s.extend(1000)
	}
}

func (s *testStream) requireContent(reader *testClient, path string) {
	require.True(reader.t, bytes.Equal(s.expected, reader.readFile(path)), "content of %s", path)
}

func (c *testClient) startStream(path string) *testStream {
	stream := &testStream{client: c, file: c.openFile(path)}
	stream.extendUntilDelegated()
	return stream
}

func TestStreamIsCheckpointedAndReturned(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		writer, reader := cluster.openClient(), cluster.openClient()
		stream := writer.startStream("/file")
		for len(stream.expected) < 9<<20 {
			stream.extend(100_000)
		}
		before := writer.statPath("/file")
		require.NoError(t, stream.file.Close(t.Context()))

		stream.requireContent(reader, "/file")
		assert.Equal(t, before.ModifyTime, reader.statPath("/file").ModifyTime)
		counts := writer.GetDelegationCounts()
		assert.Equal(t, delegation.Counts{Grants: 1, Records: counts.Records, Checkpoints: 2, Returns: 1}, counts)
	})
}

func TestStatOfDelegatedFileIsCurrentAndRevokesNothing(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		writer, other := cluster.openClient(), cluster.openClient()
		stream := writer.startStream("/file")
		previous := other.statPath("/file")
		for range 60 {
			stream.extend(100_000)
			current := other.statPath("/file")
			require.EqualValues(t, len(stream.expected), current.Size)
			require.Equal(t, current.Size, current.AllocatedBytes)
			require.Greater(t, current.Version, previous.Version)
			require.True(t, current.ModifyTime.After(previous.ModifyTime))
			require.WithinDuration(t, time.Now(), current.ModifyTime, 20*time.Millisecond)
			require.Equal(t, current, writer.statPath("/file"))
			previous = current
			time.Sleep(700 * time.Millisecond)
		}
		counts := writer.GetDelegationCounts()
		assert.EqualValues(t, 1, counts.Grants)
		assert.Zero(t, counts.Revocations+counts.Returns)
	})
}

func TestHolderReadsItsOwnRecords(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		writer := cluster.openClient()
		stream := writer.startStream("/file")
		random := rand.New(rand.NewPCG(1, 2))
		for range 400 {
			stream.writeAt(random.IntN(20<<20), 1+random.IntN(1<<(8+random.IntN(12))))
			offset := random.IntN(len(stream.expected))
			expected := stream.expected[offset:min(offset+1<<20, len(stream.expected))]
			actual := make([]byte, 1<<20)
			count, err := stream.file.ReadAt(t.Context(), actual, int64(offset))
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, actual[:count]), "read at offset %d", offset)
		}
		counts := writer.GetDelegationCounts()
		assert.NotZero(t, counts.Checkpoints)
		assert.Zero(t, counts.Revocations+counts.Returns)
		stream.requireContent(cluster.openClient(), "/file")
	})
}

func TestReaderRecoversTheWritesOfCrashedHolder(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		writer, reader := cluster.openClient(), cluster.openClient()
		stream := writer.startStream("/file")
		// These scattered records need more than one commit.
		for index := range 400 {
			stream.writeAt(index*10_000, 9000)
		}
		modifyTime := writer.statPath("/file").ModifyTime
		writer.process.Crash()

		startTime := time.Now()
		stream.requireContent(reader, "/file")
		assert.Less(t, time.Since(startTime), time.Second, "virtual time")
		assert.Equal(t, modifyTime, reader.statPath("/file").ModifyTime)
	})
}

func TestAppendsApplyOnceAcrossRevocation(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		writer, other := cluster.openClient(), cluster.openClient()
		stream := writer.startStream("/file")
		var recordsByOffset sync.Map
		runConcurrently(5, func(index int) {
			file := stream.file
			if index == 0 {
				time.Sleep(3 * time.Millisecond)
				file = other.openFile("/file")
			}
			for seed := range 50 {
				record := makeRandomBytes(byte(index*50+seed), 100)
				offset, err := file.Append(t.Context(), superuser, bytes.NewReader(record), 100)
				assert.NoError(t, err)
				recordsByOffset.Store(offset, record)
			}
		})
		stream.expected = append(stream.expected, make([]byte, 5*50*100)...)
		for offset, record := range recordsByOffset.Range {
			copy(stream.expected[offset.(int64):], record.([]byte))
		}
		stream.requireContent(other, "/file")
		stream.requireContent(writer, "/file")
		assert.EqualValues(t, 1, writer.GetDelegationCounts().Revocations)
		assert.EqualValues(t, 1, writer.GetDelegationCounts().Grants+other.GetDelegationCounts().Grants)
	})
}

func TestOwnChangeOrIdlenessReturnsTheDelegation(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		writer := cluster.openClient()
		stream := writer.startStream("/file")
		writer.renamePath("/file", "/renamed")
		assert.EqualValues(t, 1, writer.GetDelegationCounts().Returns)

		stream.extendUntilDelegated()
		cluster.WaitUntil("the idle delegation is returned", func() bool { return writer.GetDelegationCounts().Returns == 2 })
		stream.requireContent(cluster.openClient(), "/renamed")
		assert.Zero(t, writer.GetDelegationCounts().Revocations)
	})
}

func TestFileWithPrivilegeBitsGetsNoDelegation(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		writer := cluster.openClient()
		file, _, err := writer.OpenPath(t.Context(), superuser, "/file", syscall.O_RDWR|syscall.O_CREAT, 0o4777)
		require.NoError(t, err)
		stream := &testStream{client: writer, file: file}
		for range 50 {
			stream.extend(1000)
		}
		assert.Zero(t, writer.GetDelegationCounts().Grants)
	})
}

func TestWritesAfterARevocationAreVisibleInOrder(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		writer, reader := cluster.openClient(), cluster.openClient()
		stream := writer.startStream("/file")
		stream.requireContent(reader, "/file")

		// The holder does not know yet that its log is fenced.
		for index := range 20 {
			stream.writeAt(index*500, 30_000-index*1000)
			stream.requireContent(writer, "/file")
		}
		writer.process.Crash()
		stream.requireContent(reader, "/file")
		assert.EqualValues(t, 1, writer.GetDelegationCounts().Revocations)
	})
}

func TestDelegatedWriteOfAnIsolatedClientFailsItself(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		writer := cluster.openClient()
		stream := writer.startStream("/file")
		cluster.Network.Isolate(writer.process.Name)
		require.ErrorIs(t, writeAt(t, stream.file, []byte("lost"), 0), kvclient.ErrUnavailable)
		time.Sleep(4 * wire.OutcomeRetention)
		cluster.Heal()

		writer.renamePath("/file", "/renamed")
		stream.extend(1000)
		require.NoError(t, stream.file.Close(t.Context()))
		stream.requireContent(cluster.openClient(), "/renamed")
	})
}

func TestBusyStreamOutlastsTheLossOfAnyNode(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		writer := cluster.openClient()
		for index := range cluster.CountNodes() {
			path := fmt.Sprint("/file", index)
			stream := writer.startStream(path)
			var appendCount atomic.Int64
			cluster.Network.SetMessageFaults(memnet.MessageFaults{Matches: func(_, _ string, method rpc.Method) bool {
				if method == logclient.MethodAppendLogs {
					appendCount.Add(1)
				}
				return false
			}})
			// This outlasts the time after which a node ends a log without appends.
			const writeCount = 70
			for range writeCount / 2 {
				stream.extendTwiceAtOnce(256 << 10)
				time.Sleep(180 * time.Millisecond)
			}
			assert.Less(t, appendCount.Load(), int64(writeCount*5/2), "a busy client sends two copies")

			cluster.Network.Block(writer.process.Name, cluster.GetNodeName(index))
			startTime := time.Now()
			stream.extend(256 << 10)
			assert.Less(t, time.Since(startTime), 50*time.Millisecond, "virtual time")
			cluster.Heal()
			require.NoError(t, stream.file.Close(t.Context()))
			stream.requireContent(cluster.openClient(), path)
		}
		assert.Zero(t, writer.GetDelegationCounts().Revocations)
	})
}
