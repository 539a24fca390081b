package payloadserver_test

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/payloadclient"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

const (
	// responseMemoryBytes is what a node admits to its outbound link. Further reads wait in its queue.
	responseMemoryBytes = 128 << 20
	// slowLinkBytesPerSecond makes that wait longer than kvclient.DefaultTimeout.
	slowLinkBytesPerSecond = 4 << 20
	hotReadLength          = 1 << 20
)

// readHotBytes reads and verifies the first fragment of the first payload.
func (f *fixture) readHotBytes(client *testcluster.Client) error {
	hot := f.payloads[0]
	data, err := client.Chunks.ReadBytes(f.t.Context(), hot.group, hot.prefix, 0, hotReadLength)
	defer data.Release()
	assert.True(f.t, err != nil || bytes.Equal(hot.data[:hotReadLength], data.Bytes()))
	return err
}

// startHotReaders writes one payload, and returns clients that know its route.
func (f *fixture) startHotReaders(clientCount int) (clients []*testcluster.Client) {
	f.writePayloads(wire.MaxPayloadSize)
	for index := range f.voterCount {
		f.waitForParts(index, 1)
	}
	for range clientCount {
		client := f.StartClient()
		f.WaitUntil("the client knows the code", func() bool { return f.group != codedGroup || client.Chunks.CanCode(f.t.Context(), f.group) })
		clients = append(clients, client)
	}
	return clients
}

// fillResponseMemory limits the outbound link of each node that has the hot bytes, and fetches responseMemoryBytes from it.
func (f *fixture) fillResponseMemory(fetches *sync.WaitGroup) {
	reference := f.payloads[0].reference
	for index := range f.voterCount {
		if reference.GetFragmentIndex(f.getSlot(index)) != 0 {
			continue
		}
		f.Network.LimitOutboundBandwidth(f.GetNodeName(index), slowLinkBytesPerSecond)
		const clientCount = 4
		part := reference.GetStoredPart(f.getSlot(index))
		for range clientCount {
			client := f.StartClient()
			for range responseMemoryBytes / clientCount / part.Length {
				fetches.Go(func() {
					data, _ := client.RPC.Call(f.t.Context(), f.GetNodeName(index), payloadclient.MethodFetch, &wire.FetchPayloadRequest{Part: part, Length: part.Length}, nil, nil)
					data.Release()
				})
			}
		}
	}
	time.Sleep(100 * time.Millisecond)
}

func TestReadsOfAHotPayloadCauseNoError(t *testing.T) {
	runCoded(t, func(t *testing.T, f *fixture) {
		const clientCount, readCount = 48, 4
		clients := f.startHotReaders(clientCount)
		for index := range f.voterCount {
			f.Network.LimitOutboundBandwidth(f.GetNodeName(index), slowLinkBytesPerSecond)
		}
		fetchCount, startTime := f.countCalls(payloadclient.MethodFetch), time.Now()
		var reads sync.WaitGroup
		for _, client := range clients {
			for range readCount {
				reads.Go(func() { assert.NoError(t, f.readHotBytes(client)) })
			}
		}
		reads.Wait()
		t.Logf("%d fetches in %v", fetchCount.Load(), time.Since(startTime))
	})
}

func TestQueuedReadIsNotRepeated(t *testing.T) {
	runInBothSpaces(t, func(t *testing.T, f *fixture) {
		clients := f.startHotReaders(8)
		var calls sync.WaitGroup
		f.fillResponseMemory(&calls)
		fetchCount, startTime := f.countCalls(payloadclient.MethodFetch, kvclient.MethodExecuteBulk), time.Now()
		for _, client := range clients {
			calls.Go(func() {
				assert.NoError(t, f.readHotBytes(client))
				assert.Greater(t, time.Since(startTime), 3*time.Second, "the read must outlast the delays of all hedges")
			})
		}
		calls.Wait()
		assert.EqualValues(t, len(clients), fetchCount.Load())
	})
}

// With a member down, the first read fetches the fragments of all.
func TestReadsOfOneBatchShareItsProgress(t *testing.T) {
	runCoded(t, func(t *testing.T, f *fixture) {
		client, hot := f.startHotReaders(1)[0], f.payloads[0]
		readFragment := func(index int) error {
			data, err := client.Chunks.ReadBytes(t.Context(), hot.group, hot.prefix, int64(index*hotReadLength), hotReadLength)
			data.Release()
			return err
		}
		for index := range f.voterCount {
			if hot.reference.GetFragmentIndex(f.getSlot(index)) == 1 {
				f.IsolateNode(index)
			}
		}
		assert.NoError(t, readFragment(1))
		time.Sleep(10 * time.Second)
		f.Network.SetLatency(time.Millisecond, 0)
		var calls sync.WaitGroup
		defer calls.Wait()
		f.Network.LimitBandwidth(client.Name, 25<<10)
		startTime := time.Now()
		for index := range 2 {
			calls.Go(func() {
				assert.NoError(t, readFragment(index))
				assert.Greater(t, time.Since(startTime), kvclient.DefaultTimeout)
			})
		}
	})
}

func TestQueuedReadEndsAfterFailures(t *testing.T) {
	for name, testCase := range map[string]struct {
		isolatedFragmentCount int
		expectedErr           error
		maxDuration           time.Duration
	}{
		"its node":  {1, nil, 4 * time.Second},
		"its range": {3, kvclient.ErrUnavailable, kvclient.DefaultTimeout + time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runCoded(t, func(t *testing.T, f *fixture) {
				client := f.startHotReaders(1)[0]
				var fetches sync.WaitGroup
				defer fetches.Wait()
				f.fillResponseMemory(&fetches)
				result := make(chan error, 1)
				go func() { result <- f.readHotBytes(client) }()
				time.Sleep(2 * time.Second)
				assert.Empty(t, result)
				for index := range f.voterCount {
					if f.payloads[0].reference.GetFragmentIndex(f.getSlot(index)) < testCase.isolatedFragmentCount {
						f.IsolateNode(index)
					}
				}
				startTime := time.Now()
				assert.ErrorIs(t, <-result, testCase.expectedErr)
				assert.Less(t, time.Since(startTime), testCase.maxDuration, "virtual time")
			})
		})
	}
}

// No queue is reported, because the responses fit in the nodes' memory. The interruption stands for lost packets, and causes suspicions.
func TestReadsOverSaturatedLinksAreNotDecoded(t *testing.T) {
	runCoded(t, func(t *testing.T, f *fixture) {
		clients, hot := f.startHotReaders(6), f.payloads[0]
		var ownerName string
		for index := range f.voterCount {
			f.Network.LimitOutboundBandwidth(f.GetNodeName(index), 1<<20)
			if hot.reference.GetFragmentIndex(f.getSlot(index)) == 0 {
				ownerName = f.GetNodeName(index)
			}
		}
		fetchCount := f.countCalls(payloadclient.MethodFetch)
		var reads sync.WaitGroup
		for _, client := range clients {
			reads.Go(func() {
				data, err := client.Chunks.ReadBytes(t.Context(), hot.group, hot.prefix, 0, len(hot.data))
				defer data.Release()
				assert.NoError(t, err)
				assert.True(t, bytes.Equal(hot.data, data.Bytes()))
			})
		}
		time.Sleep(2 * time.Second)
		for _, client := range clients {
			f.Network.Block(ownerName, client.Name)
		}
		time.Sleep(1500 * time.Millisecond)
		f.Network.Heal()
		reads.Wait()
		assert.Zero(t, fetchCount.Load())
	})
}
