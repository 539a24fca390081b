package payloadserver_test

import (
	"crypto/rand"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/kv/chunkclient"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// maxFailureStall is the promised limit on the stall of a call by a node's failure. The tests measure it in virtual time.
const maxFailureStall = 2 * time.Second

// attemptChunk writes 1 MiB as a caller that could store it elsewhere.
func (f *fixture) attemptChunk(client *testcluster.Client) error {
	data := buffer.Allocate(1 << 20)
	defer data.Release()
	put := kvclient.Put(f.group, wire.AppendOffset([]byte(rand.Text()), 1<<20), &wire.Value{}).WithGuards(kvclient.IsAbsent())
	return client.Chunks.AttemptCodedPayload(f.t.Context(), put, data)
}

// Two members are saturated, so the overload is general. A hedge then needs a budget, and a refused connection does not.
func TestFailureOfASaturatedMemberStallsNoWrite(t *testing.T) {
	const budgetChunkCount = 51
	for name, isKilled := range map[string]bool{"isolated": false, "killed": true} {
		t.Run(name, func(t *testing.T) {
			runCoded(t, func(t *testing.T, f *fixture) {
				client, failedIndex := f.client, (f.WaitForLeader(f.group)+1)%f.voterCount
				for index := 0; index < budgetChunkCount && !isKilled; index++ {
					require.NoError(t, f.attemptChunk(client))
				}
				f.Network.LimitInboundBandwidth(f.GetNodeName(failedIndex), 2<<20)
				f.Network.LimitInboundBandwidth(f.GetNodeName((failedIndex+1)%f.voterCount), 2<<20)
				var load sync.WaitGroup
				for range 24 {
					other := f.StartClient()
					for range 8 {
						load.Go(func() { _ = f.writeChunk(other, 1<<20) })
					}
				}
				time.Sleep(8 * time.Second)
				result := make(chan error)
				go func() { result <- f.attemptChunk(client) }()
				time.Sleep(1500 * time.Millisecond)
				assert.True(t, kvclient.NewRouter(client.KV).Pressures.IsSaturationWidespread())

				startTime := time.Now()
				if isKilled {
					f.CrashNode(failedIndex)
				} else {
					f.IsolateNode(failedIndex)
				}
				assert.ErrorIs(t, <-result, chunkclient.ErrNotCoded)
				assert.Less(t, time.Since(startTime), maxFailureStall)
				load.Wait()
			})
		})
	}
}

// delayMember returns the index of a follower, once the fixture's client has measured its round trip of 1.2 s.
func (f *fixture) delayMember() (slowIndex int) {
	slowIndex = (f.WaitForLeader(f.group) + 1) % f.voterCount
	require.NoError(f.t, f.attemptChunk(f.client))
	f.Network.SetAddedLatency(f.GetNodeName(slowIndex), 600*time.Millisecond)
	f.WaitUntil("the client has measured the delay", func() bool {
		return f.writeChunk(f.client, 1<<20) == nil && kvclient.NewRouter(f.client.KV).RPC.GetDelay(f.GetNodeName(slowIndex)) > time.Second
	})
	return slowIndex
}

func TestSlowMemberIsGivenUpOnlyAsAnOutlier(t *testing.T) {
	runCoded(t, func(t *testing.T, f *fixture) {
		f.delayMember()
		if err := f.attemptChunk(f.client); err != nil {
			require.ErrorContains(t, err, "is far slower than the other members")
		}
	})
}

func TestFailureOfASlowMemberStallsNoWrite(t *testing.T) {
	runCoded(t, func(t *testing.T, f *fixture) {
		client, slowIndex := f.client, f.delayMember()
		f.IsolateNode(slowIndex)
		startTime := time.Now()
		require.ErrorIs(t, f.attemptChunk(client), chunkclient.ErrNotCoded)
		assert.Less(t, time.Since(startTime), maxFailureStall)
		assert.False(t, client.Chunks.RateRange(f.group).IsComplete, "the next attempt must avoid the member")
	})
}

// The member's first round trip exceeds the suspicion timeout, and the client has no budget for a hedge.
func TestSlowMemberIsAwaitedUnderGeneralOverload(t *testing.T) {
	runCoded(t, func(t *testing.T, f *fixture) {
		leaderIndex := f.WaitForLeader(f.group)
		f.Network.LimitInboundBandwidth(f.GetNodeName((leaderIndex+1)%f.voterCount), 2<<20)
		f.Network.LimitInboundBandwidth(f.GetNodeName((leaderIndex+2)%f.voterCount), 2<<20)
		runningCount := f.startWriters(24, 8, 1<<20)
		f.WaitUntil("a new client knows of the general overload", func() bool {
			f.client = f.StartClient()
			defer time.Sleep(time.Second)
			return f.client.Chunks.CanCode(t.Context(), f.group) && kvclient.NewRouter(f.client.KV).Pressures.IsSaturationWidespread()
		})

		slowName := f.GetNodeName((leaderIndex + 3) % f.voterCount)
		f.Network.SetAddedLatency(slowName, 700*time.Millisecond)
		result := make(chan error, 1)
		go func() { result <- f.attemptChunk(f.client) }()
		f.WaitUntil("the client suspects the member", func() bool { return kvclient.NewRouter(f.client.KV).RPC.IsSuspected(slowName) })
		assert.True(t, f.client.Chunks.RateRange(f.group).HasSuspectedMember, "the next attempt must prefer another range")
		assert.NoError(t, f.attemptChunk(f.client), "an attempt that begins in the suspicion")
		assert.NoError(t, <-result, "an attempt that began before the suspicion")
		f.WaitUntil("all writes end", func() bool { return runningCount.Load() == 0 })
	})
}
