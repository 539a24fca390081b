package payload

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/net/payloadclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// testNode is a store that serves its exchange on an in-memory network.
type testNode struct {
	*fixture
	exchange *Exchange
	address  string
}

// testCluster has a local node, two peers and a writer.
type testCluster struct {
	network       *memnet.Network
	local         *testNode
	peers         [2]*testNode
	peerAddresses []string
	writer        *rpc.Client
}

func startTestNode(t *testing.T, network *memnet.Network, name string) *testNode {
	f, endpoint := newFixture(t, 16<<20), network.NewEndpoint(name)
	client := rpc.NewClient(rpc.ClientConfig{Network: endpoint})
	t.Cleanup(client.Close)
	server, err := rpc.NewServer(rpc.ServerConfig{Network: endpoint, Address: name + ":1"})
	require.NoError(t, err)
	t.Cleanup(server.Close)
	node := &testNode{fixture: f, exchange: NewExchange(f.Store, client, server), address: server.Address()}
	server.Start()
	return node
}

func runExchangeTest(t *testing.T, test func(t *testing.T, c *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{network: memnet.New(1)}
		c.network.SetLatency(time.Millisecond, 0)
		c.local = startTestNode(t, c.network, "local")
		for index := range c.peers {
			c.peers[index] = startTestNode(t, c.network, fmt.Sprint("peer", index))
			c.peerAddresses = append(c.peerAddresses, c.peers[index].address)
		}
		c.writer = rpc.NewClient(rpc.ClientConfig{Network: c.network.NewEndpoint("writer")})
		t.Cleanup(c.writer.Close)
		test(t, c)
	})
}

func (c *testCluster) sendPayload(ctx context.Context, payload testPayload) error {
	return payloadclient.Send(ctx, c.writer, c.local.address, payload.PayloadReference, payload.data)
}

// measureAcquire returns the virtual duration of Acquire or Pull.
func (c *testCluster) measureAcquire(acquire func(context.Context, *wire.PayloadReference, []string) error, payload testPayload) time.Duration {
	start := time.Now()
	require.NoError(c.local.t, acquire(c.local.t.Context(), payload.PayloadReference, c.peerAddresses))
	duration := time.Since(start)
	c.local.requireContent(payload)
	c.local.Unpin(payload.PayloadReference)
	return duration
}

func TestAcquireWakesWhenCopyIsDurable(t *testing.T) {
	runExchangeTest(t, func(t *testing.T, c *testCluster) {
		payload := generatePayload(1, 1<<20)
		c.peers[0].holdPayload(payload, "a")
		var syncEndTime time.Time
		c.local.setFileHook(segmentSuffix, errorfs.OpFileSyncData, func() error {
			time.Sleep(3 * arrivalTimeout)
			syncEndTime = time.Now()
			return nil
		})
		var writer sync.WaitGroup
		writer.Go(func() { assert.NoError(t, c.sendPayload(t.Context(), payload)) })
		c.measureAcquire(c.local.exchange.Acquire, payload)
		require.Equal(t, syncEndTime, time.Now())
		writer.Wait()
		require.Zero(t, c.local.exchange.GetStatistics().PullCount)
	})
}

func TestQueuedCopyIsNotPulled(t *testing.T) {
	runExchangeTest(t, func(t *testing.T, c *testCluster) {
		// The stalled writes exhaust the server's budget for bulk requests, so
		// the last copy stays in the network.
		const queueDuration, payloadCount = 2 * time.Second, 128
		c.local.config.CapacityBytes = 0
		resumeTime := time.Now().Add(queueDuration)
		blocker := generatePayload(0, wire.MaxPayloadSize)
		c.local.setFileHook(segmentSuffix, errorfs.OpFileWriteAt, func() error {
			time.Sleep(time.Until(resumeTime))
			return nil
		})
		var group sync.WaitGroup
		for range payloadCount {
			group.Go(func() { assert.NoError(t, c.sendPayload(t.Context(), blocker)) })
		}
		advanceTime(arrivalTimeout)

		payload := generatePayload(1, 1<<20)
		c.peers[0].holdPayload(payload, "a")
		group.Go(func() { assert.NoError(t, c.sendPayload(t.Context(), payload)) })
		group.Go(func() { c.measureAcquire(c.local.exchange.Acquire, payload) })
		advanceTime(2 * arrivalTimeout)
		c.local.mutex.Lock()
		isQueued := c.local.entries[payload.GetID()].writeDone == nil
		c.local.mutex.Unlock()
		c.measureAcquire(c.local.exchange.Pull, payload)
		group.Wait()
		require.True(t, isQueued)
		require.Zero(t, c.local.exchange.GetStatistics().PullCount)
	})
}

func TestLostCopyIsPulledOnce(t *testing.T) {
	runExchangeTest(t, func(t *testing.T, c *testCluster) {
		payload := generatePayload(1, 1<<20)
		c.peers[1].holdPayload(payload, "a")
		var group sync.WaitGroup
		for range 8 {
			group.Go(func() {
				assert.InDelta(t, arrivalTimeout, c.measureAcquire(c.local.exchange.Acquire, payload), float64(arrivalTimeout/4))
			})
		}
		group.Wait()
		require.Equal(t, Statistics{PullCount: 1, PulledBytes: 1 << 20}, c.local.exchange.GetStatistics())
		c.local.requireEmpty()
	})
}

func TestAnnouncedCopyIsPulledAfterWriterFails(t *testing.T) {
	for name, test := range map[string]struct{ announcingDuration, expectedWait time.Duration }{
		"writer stops":         {time.Second, time.Second + arrivalTimeout},
		"transfer is too slow": {2 * maxArrivalWait, maxArrivalWait},
	} {
		t.Run(name, func(t *testing.T) {
			runExchangeTest(t, func(t *testing.T, c *testCluster) {
				payload := generatePayload(1, 5000)
				c.peers[0].holdPayload(payload, "a")
				time.AfterFunc(test.announcingDuration, payloadclient.StartAnnouncements(c.writer, c.local.address, payload.PayloadReference))
				require.InDelta(t, test.expectedWait, c.measureAcquire(c.local.exchange.Acquire, payload), float64(payloadclient.AnnouncementInterval))
				advanceTime(test.announcingDuration)
			})
		})
	}
}

func TestPullSkipsFailedPeers(t *testing.T) {
	runExchangeTest(t, func(t *testing.T, c *testCluster) {
		first, second, missing := generatePayload(1, 5000), generatePayload(2, 5000), generatePayload(3, 5000)
		for _, peer := range c.peers {
			peer.holdPayload(first, "a")
			peer.holdPayload(second, "a")
		}
		c.peers[0].corruptPayload(first, 0)
		require.Less(t, c.measureAcquire(c.local.exchange.Pull, first), arrivalTimeout)
		c.network.Isolate("peer0")
		c.measureAcquire(c.local.exchange.Pull, second)

		require.ErrorIs(t, c.local.exchange.Pull(t.Context(), missing.PayloadReference, c.peerAddresses), ErrNotFound)
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		require.ErrorIs(t, c.local.exchange.Acquire(ctx, missing.PayloadReference, c.peerAddresses), context.DeadlineExceeded)
		c.local.requireEmpty()
	})
}

func TestPullUsesHalfOfReserve(t *testing.T) {
	runExchangeTest(t, func(t *testing.T, c *testCluster) {
		const length = 256 << 10
		c.local.fillStore(100, length)
		var err error
		pullCount := 0
		for ; err == nil; pullCount++ {
			payload := generatePayload(uint64(pullCount), length)
			require.ErrorIs(t, c.sendPayload(t.Context(), payload), payloadclient.ErrNoSpace)
			c.peers[0].holdPayload(payload, "a")
			err = c.local.exchange.Pull(t.Context(), payload.PayloadReference, c.peerAddresses)
		}
		require.ErrorIs(t, err, ErrNoSpace)
		require.Equal(t, 16<<20/16/length, pullCount-1)
	})
}

func TestReadRepairsCorruption(t *testing.T) {
	runExchangeTest(t, func(t *testing.T, c *testCluster) {
		const offset, length = 70_000, 1000
		payload := generatePayload(1, 300_000)
		c.local.holdPayload(payload, "a")
		c.local.corruptPayload(payload, offset)
		_, err := c.local.exchange.Read(t.Context(), payload.PayloadReference, offset, length, c.peerAddresses)
		require.ErrorIs(t, err, ErrCorrupt)
		require.NotErrorIs(t, err, ErrNotFound)

		c.peers[1].holdPayload(payload, "a")
		var readers sync.WaitGroup
		for range 4 {
			readers.Go(func() {
				data, err := c.local.exchange.Read(t.Context(), payload.PayloadReference, offset, length, c.peerAddresses)
				assert.NoError(t, err)
				assert.Equal(t, payload.data.Bytes()[offset:offset+length], data.Bytes())
			})
		}
		readers.Wait()
		require.EqualValues(t, 1, c.local.exchange.GetStatistics().RepairCount)
		c.local.crashStore(vfs.CrashCloneCfg{})
		c.local.requireContent(payload)
	})
}

func TestScrubRepairsColdPayloads(t *testing.T) {
	runExchangeTest(t, func(t *testing.T, c *testCluster) {
		payloads := make([]testPayload, 3*scrubBatchSize)
		for index := range payloads {
			payloads[index] = generatePayload(uint64(index), 5000)
			c.local.holdPayload(payloads[index], "replicated")
			c.peers[1].holdPayload(payloads[index], "replicated")
			if index%10 == 0 {
				c.local.corruptPayload(payloads[index], index)
			}
		}
		unreplicated := generatePayload(9999, 5000)
		c.local.holdPayload(unreplicated, "unreplicated")
		c.local.corruptPayload(unreplicated, 0)
		require.NoError(t, c.local.files.removeFile(c.local.findLocation(payloads[0]).SegmentId))
		resolvePeers := func(holder []byte) []string {
			return map[string][]string{"replicated": c.peerAddresses}[string(holder)]
		}

		ctx, cancel := context.WithTimeout(t.Context(), firstScrubDelay+time.Minute)
		defer cancel()
		c.local.exchange.RunScrub(ctx, 24*time.Hour, resolvePeers)
		start := time.Now()
		result, err := c.local.exchange.scrubPayloads(t.Context(), resolvePeers)
		require.NoError(t, err)
		require.Equal(t, scrubResult{payloadCount: len(payloads) + 1, corruptCount: 1, unrepairedCount: 1}, result)
		require.GreaterOrEqual(t, time.Since(start), time.Duration(len(payloads))*minScrubCost*time.Second/scrubBytesPerSecond)
		c.local.crashStore(vfs.CrashCloneCfg{})
		for _, payload := range payloads {
			c.local.requireContent(payload)
		}
	})
}
