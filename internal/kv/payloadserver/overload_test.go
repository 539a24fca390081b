package payloadserver_test

import (
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/kv/chunkclient"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/credit"
	"github.com/nereidfs/nereid/internal/net/flowcontrol"
	"github.com/nereidfs/nereid/internal/net/payloadclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// writeChunk writes a payload of length bytes, which the fixture does not remember.
func (f *fixture) writeChunk(client *testcluster.Client, length int) error {
	data := buffer.Allocate(length)
	defer data.Release()
	put := kvclient.Put(f.group, wire.AppendOffset([]byte(rand.Text()), int64(length)), &wire.Value{}).WithGuards(kvclient.IsAbsent())
	if f.group == codedGroup {
		return client.Chunks.CommitCodedPayload(f.t.Context(), put, data)
	}
	return client.Chunks.CommitPayload(f.t.Context(), put, data)
}

// startWriters starts clientCount clients that each write chunkCount chunks at once. The result counts the unfinished writes.
func (f *fixture) startWriters(clientCount, chunkCount, length int) *atomic.Int64 {
	var runningCount atomic.Int64
	runningCount.Store(int64(clientCount * chunkCount))
	clients := make([]*testcluster.Client, clientCount)
	for index := range clients {
		clients[index] = f.StartClient()
		// The node that a client asks for the route may not have heard of the code yet.
		f.WaitUntil("the client knows the code", func() bool { return f.group != codedGroup || clients[index].Chunks.CanCode(f.t.Context(), f.group) })
	}
	for _, client := range clients {
		for range chunkCount {
			go func() {
				defer runningCount.Add(-1)
				assert.NoError(f.t, f.writeChunk(client, length))
			}()
		}
	}
	return &runningCount
}

func (f *fixture) countCalls(countedMethods ...rpc.Method) *atomic.Int64 {
	var callCount atomic.Int64
	f.Network.SetMessageFaults(memnet.MessageFaults{Matches: func(_, _ string, method rpc.Method) bool {
		if slices.ContainsFunc(countedMethods, func(counted rpc.Method) bool { return counted.ID == method.ID }) {
			callCount.Add(1)
		}
		return false
	}})
	return &callCount
}

// With 36 clients, the queue outlasts the clients' timeout and the timeout of staged parts.
func TestOverloadCausesNoErrorAndAddsNoBytes(t *testing.T) {
	const chunkCount, length, fragmentLength = 8, 1 << 20, 1 << 18
	for _, clientCount := range []int{12, 36} {
		t.Run(fmt.Sprint(clientCount, " clients"), func(t *testing.T) {
			runCoded(t, func(t *testing.T, f *fixture) {
				f.Network.SetLatency(100*time.Microsecond, 0)
				f.Network.LimitInboundBandwidth(f.GetNodeName(1), 1<<20)
				f.Network.LimitInboundBandwidth(f.GetNodeName(2), 4<<20)
				receiver, resources := f.getServer(1).GetReceiver(), map[wire.Pressure_Resource]bool{}
				var maxUnstoredBytes int64
				for runningCount := f.startWriters(clientCount, chunkCount, length); runningCount.Load() > 0; time.Sleep(100 * time.Millisecond) {
					writes, _ := receiver.GetStatistics()
					maxUnstoredBytes, resources[receiver.GetPressure().GetResource()] = max(maxUnstoredBytes, writes.GrantedBytes+writes.ExpiredBytes), true
				}
				t.Logf("at most %d bytes were granted and not stored", maxUnstoredBytes)
				assert.LessOrEqual(t, maxUnstoredBytes, int64(6*credit.MinWindowBytes))
				assert.True(t, resources[wire.Pressure_NETWORK])
				for index := range f.voterCount {
					assert.EqualValues(t, clientCount*chunkCount*fragmentLength, f.getServer(index).GetReceivedBytes(), "node %d", index)
				}
				f.WaitUntil("the pressure ends", func() bool { return receiver.GetPressure() == nil })
			})
		})
	}
}

func TestKeyWaitsForTheCreditOfASaturatedMember(t *testing.T) {
	runCoded(t, func(t *testing.T, f *fixture) {
		const clientCount, chunkCount, length = 80, 4, 1 << 20
		f.Network.LimitInboundBandwidth(f.GetNodeName(1), 1<<20)
		runningCount := f.startWriters(clientCount, chunkCount, length)
		f.WaitUntil("a new client knows the pressure", func() bool {
			f.client = f.StartClient()
			defer time.Sleep(time.Second)
			return f.client.Chunks.CanCode(t.Context(), f.group) && f.client.Chunks.RateRange(f.group).IsUnderPressure
		})
		startTime, result := time.Now(), make(chan error, 1)
		go func() { result <- f.writeChunk(f.client, wire.MaxPayloadSize) }()
		time.Sleep(10 * time.Second)
		keyCount, err := f.getServer(0).CountPayloads(f.getReplica(0).GetDescriptor())
		assert.NoError(t, err)
		assert.EqualValues(t, clientCount*chunkCount, keyCount)
		assert.NoError(t, <-result)
		assert.Greater(t, time.Since(startTime), time.Minute, "the parts must outlast payload.StagingTimeout")
		f.WaitUntil("all writes end", func() bool { return runningCount.Load() == 0 })
		assert.EqualValues(t, (clientCount*chunkCount*length+wire.MaxPayloadSize)/4, f.getServer(0).GetReceivedBytes())
	})
}

func TestCreditsAddNoRoundTripToAnIdleCluster(t *testing.T) {
	runInBothSpaces(t, func(t *testing.T, f *fixture) {
		const latency = 10 * time.Millisecond
		measureWrite := func() time.Duration {
			startTime := time.Now()
			require.NoError(t, f.writeChunk(f.client, 1<<20))
			return time.Since(startTime)
		}
		measureWrite() // This opens the connections.
		synctest.Wait()
		f.Network.SetLatency(latency, 0)
		requestCount := f.countCalls(flowcontrol.MethodRequestCredit)
		for range 10 {
			measureWrite()
		}
		require.Zero(t, requestCount.Load(), "each response renews the allowance")

		time.Sleep(credit.AllowanceLifetime)
		startTime := time.Now()
		require.NoError(t, f.writeChunk(f.client, 5000))
		assert.EqualValues(t, f.voterCount, requestCount.Load())
		// The key goes to the leader, to the followers and back. Its commit goes to the followers, which then respond.
		assert.Less(t, time.Since(startTime), 6*latency, "virtual time")
	})
}

func TestLateMemberIsHedgedWithinTheBudget(t *testing.T) {
	runCoded(t, func(t *testing.T, f *fixture) {
		const writeCount = 110
		f.Network.SetMessageFaults(memnet.MessageFaults{
			DelayProbability: 1, MinDelay: 1500 * time.Millisecond, MaxDelay: 1600 * time.Millisecond,
			Matches: func(_, address string, method rpc.Method) bool {
				return address == "node1" && method == payloadclient.MethodStore
			},
		})
		hedgeCount := 0
		for range writeCount {
			if err := f.writeChunk(f.client, 5000); err != nil {
				require.ErrorIs(t, err, chunkclient.ErrNotCoded)
				hedgeCount++
			}
		}
		assert.Positive(t, hedgeCount)
		assert.LessOrEqual(t, 2*hedgeCount, writeCount*5/100, "three copies cost twice the bytes of the fragments")
	})
}

func TestStalledDiskEndsAWriteWithoutAHedgeBudget(t *testing.T) {
	runCoded(t, func(t *testing.T, f *fixture) {
		f.stallEnd.Store(new(make(chan struct{})))
		var writes sync.WaitGroup
		startTime := time.Now()
		for range 12 { // The last ones wait for a credit.
			writes.Go(func() { assert.ErrorIs(t, f.writeChunk(f.client, wire.MaxPayloadSize), chunkclient.ErrNotCoded) })
		}
		writes.Wait()
		assert.Less(t, time.Since(startTime), 2*time.Second, "virtual time")
		assert.False(t, f.client.Chunks.CanCode(t.Context(), f.group))
		close(*f.stallEnd.Load())
		f.WaitUntil("the client codes again", func() bool { return f.writeChunk(f.client, 5000) == nil })
	})
}

func TestFailureOfASaturatedMemberEndsItsQueue(t *testing.T) {
	runCoded(t, func(t *testing.T, f *fixture) {
		f.Network.LimitInboundBandwidth(f.GetNodeName(1), 2<<20)
		var writes sync.WaitGroup
		for range 8 {
			client := f.StartClient()
			for range 16 {
				writes.Go(func() {
					if err := f.writeChunk(client, 1<<20); err != nil {
						assert.ErrorIs(t, err, chunkclient.ErrNotCoded)
					}
				})
			}
		}
		time.Sleep(8 * time.Second)
		assert.True(t, f.getServer(1).GetReceiver().GetPressure().IsSaturated())
		f.IsolateNode(1)
		startTime := time.Now()
		writes.Wait()
		assert.Less(t, time.Since(startTime), 10*time.Second, "virtual time")
	})
}
