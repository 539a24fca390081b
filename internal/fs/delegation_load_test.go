package fs_test

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/logclient"
	"github.com/nereidfs/nereid/internal/net/payloadclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// The tests of this file check that slowness delays a stream, and never ends its delegation (G7).

// delayCalls delays the calls of client with one of methods. A nil client selects every process.
func (c *testCluster) delayCalls(client *testClient, delay time.Duration, methods ...rpc.Method) {
	c.Network.SetMessageFaults(memnet.MessageFaults{DelayProbability: 1, MinDelay: delay, MaxDelay: delay + time.Millisecond, Matches: func(source, _ string, method rpc.Method) bool {
		return (client == nil || source == client.process.Name) && slices.Contains(methods, method)
	}})
}

func requireOneDelegation(t *testing.T, client *testClient) {
	t.Helper()
	counts := client.GetDelegationCounts()
	require.Equal(t, [3]uint64{1, 0, 0}, [3]uint64{counts.Grants, counts.Returns, counts.Revocations}, "grants, returns and revocations")
}

func TestStreamWithSlowWritesGetsItsDelegationWithTheSecond(t *testing.T) {
	for _, delay := range []time.Duration{0, 1500 * time.Millisecond, 7 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testCluster) {
				writer := cluster.openClient()
				stream := &testStream{client: writer, file: writer.openFile("/file")}
				cluster.delayCalls(writer, delay, kvclient.MethodExecute)
				for range 10 {
					stream.extend(128 << 10)
				}
				requireOneDelegation(t, writer)
				assert.EqualValues(t, 8, writer.GetDelegationCounts().Records)
			})
		})
	}
}

func TestFilesWithTwoWritesWasteOneLog(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		writer := cluster.openClient()
		for index := range 10 {
			stream := &testStream{client: writer, file: writer.openFile(fmt.Sprint("/file", index))}
			stream.extend(64 << 10)
			stream.extend(64 << 10)
			require.NoError(t, stream.file.Close(t.Context()))
			cluster.WaitUntil("no delegation remains", func() bool { return writer.GetDelegationCounts().Returns == writer.GetDelegationCounts().Grants })
		}
		assert.EqualValues(t, 1, writer.GetDelegationCounts().Grants)
	})
}

func TestDelegationSurvivesSlowRecords(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		writer := cluster.openClient()
		stream := writer.startStream("/file")
		cluster.delayCalls(writer, 3*time.Second, logclient.MethodAppendLogs)
		for range 10 {
			stream.extend(1000)
		}
		requireOneDelegation(t, writer)
		assert.Zero(t, writer.GetDelegationCounts().LogChanges)
		stream.requireContent(cluster.openClient(), "/file")
	})
}

// Each checkpoint outlasts the timeouts for an idle log and for a delegation without checkpoints.
func TestDelegationSurvivesSlowCheckpoints(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		writer := cluster.openClient()
		stream := writer.startStream("/file")
		cluster.delayCalls(writer, 9*time.Second, kvclient.MethodExecute)
		for len(stream.expected) < wire.MaxHolderBytes+5<<20 {
			stream.extend(256 << 10)
		}
		requireOneDelegation(t, writer)
		stream.requireContent(cluster.openClient(), "/file")
	})
}

// The checkpoint of the last stream waits behind the others for longer than a call's timeout and wire.OutcomeRetention together.
func TestRevocationEndsAHolderWhoseCheckpointIsQueued(t *testing.T) {
	for _, writeDelay := range []time.Duration{0, wire.OutcomeRetention + 20*time.Second} {
		t.Run(writeDelay.String(), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testCluster) {
				const streamCount, path = 40, "/file"
				writer, reader := cluster.openClient(), cluster.openClient()
				cluster.delayCalls(writer, 15*time.Second, payloadclient.MethodStore)
				writeStream := func(path string, length int) *testStream {
					stream := writer.startStream(path)
					for len(stream.expected) < length {
						stream.extend(256 << 10)
					}
					return stream
				}
				for index := range streamCount {
					writeStream(fmt.Sprint("/other", index), 1<<20)
				}
				time.Sleep(5 * time.Second) // The idle streams begin to return their delegations.
				stream := writeStream(path, schema.ChunkSize)
				stream.requireContent(reader, path)

				time.Sleep(writeDelay)
				stream.extend(1000)
				counts := writer.GetDelegationCounts()
				assert.EqualValues(t, 1, counts.Revocations)
				assert.Less(t, counts.Returns, uint64(streamCount), "the queue must still exist")
				stream.requireContent(reader, path)
			})
		})
	}
}

func TestSlowStatRevokesNothing(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		writer, other := cluster.openClient(), cluster.openClient()
		stream := writer.startStream("/file")
		minSize := int64(len(stream.expected))
		cluster.delayCalls(nil, 2*time.Second, logclient.MethodReadLogTails)
		var stat sync.WaitGroup
		stat.Go(func() { assert.GreaterOrEqual(t, other.statPath("/file").Size, minSize) })
		for range 30 {
			stream.extend(1000)
			time.Sleep(100 * time.Millisecond)
		}
		stat.Wait()
		requireOneDelegation(t, writer)
	})
}

// A restarted node refuses the records of its old logs.
func TestAppendsApplyOnceAcrossLogChanges(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		writer, other := cluster.openClient(), cluster.openClient()
		stream := writer.startStream("/file")
		initialRecordCount, appendCount := writer.GetDelegationCounts().Records, uint64(0)
		previous := other.statPath("/file")
		for changeCount := range uint64(2) {
			followerIndex := (cluster.WaitForLeader(stream.file.GetInode()) + 1) % cluster.CountNodes()
			cluster.CrashNode(followerIndex)
			cluster.RestartNode(followerIndex)
			for startTime := time.Now(); time.Since(startTime) < 4*time.Second; time.Sleep(50 * time.Millisecond) {
				const appenderCount, length = 4, 100
				stream.expected = append(stream.expected, make([]byte, appenderCount*length)...)
				runConcurrently(appenderCount, func(index int) {
					record := makeRandomBytes(byte(appendCount)+byte(index), length)
					offset, err := stream.file.Append(t.Context(), superuser, bytes.NewReader(record), length)
					assert.NoError(t, err)
					copy(stream.expected[offset:], record)
				})
				appendCount += appenderCount
				current := other.statPath("/file")
				require.EqualValues(t, len(stream.expected), current.Size)
				require.Greater(t, current.Version, previous.Version)
				previous = current
			}
			require.Greater(t, writer.GetDelegationCounts().LogChanges, changeCount)
		}
		stream.requireContent(writer, "/file")
		requireOneDelegation(t, writer)
		assert.Equal(t, appendCount, writer.GetDelegationCounts().Records-initialRecordCount)
		writer.process.Crash()
		stream.requireContent(other, "/file")
	})
}
