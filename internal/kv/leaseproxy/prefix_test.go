package leaseproxy_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// entryCount reads at intervals of entryReadInterval last much longer than a lease.
const (
	entryCount        = 40
	entryReadInterval = 100 * time.Millisecond
)

func getEntryKey(index int) []byte { return fmt.Append([]byte("d"), index) }

func (f fixture) incrementEntry(writer *kvclient.Client, index int) {
	_, err := writer.CommitIdempotent(f.t.Context(), kvclient.Update(hotGroup, getEntryKey(index), kvclient.AddToField(0, 1)))
	require.NoError(f.t, err)
}

// requireEntry returns the duration of the read.
func (f fixture) requireEntry(reader *testcluster.Client, index int, expected int64) time.Duration {
	startTime := time.Now()
	results, err := reader.KV.ReadCached(f.t.Context(), kvclient.ReadKey(hotGroup, getEntryKey(index)))
	require.NoError(f.t, err)
	require.Equal(f.t, expected, results[0].Value.GetField(0))
	return time.Since(startTime)
}

// startPrefixReader returns a client whose proxy keeps entryCount keys with the counter 1 under the lease on their prefix.
func (f fixture) startPrefixReader(writer *kvclient.Client) (reader *testcluster.Client, proxyIndex int) {
	for index := range entryCount + 1 {
		f.incrementEntry(writer, index)
	}
	reader, proxyIndex, _ = f.startProxiedReader()
	f.incrementEntry(writer, entryCount)
	f.requireEntry(reader, entryCount, 2)
	reader.KV.ProxyPrefix(hotGroup, getEntryKey(entryCount))
	for index := range entryCount {
		f.requireEntry(reader, index, 1)
		time.Sleep(entryReadInterval)
	}
	return reader, proxyIndex
}

func TestProxyAnswersRarelyReadKeysWithoutTheLeader(t *testing.T) {
	runFixture(t, 3, 1, func(t *testing.T, f fixture) {
		reader, _ := f.startPrefixReader(f.NewClient())
		for index := range entryCount {
			require.Equal(t, 2*latency, f.requireEntry(reader, index, 1), "expected one round trip")
			time.Sleep(entryReadInterval)
		}
	})
}

func TestRecallOfPrefixReachesTheHoldersOfItsKeys(t *testing.T) {
	runFixture(t, 3, 1, func(_ *testing.T, f fixture) {
		writer := f.NewClient()
		reader, _ := f.startPrefixReader(writer)
		f.requireEntry(reader, 0, 1)
		for index := range 2 {
			f.incrementEntry(writer, index)
			f.requireEntry(reader, index, 2)
		}
	})
}

func TestGapInPrefixLeaseDropsItsKeys(t *testing.T) {
	runFixture(t, 3, 1, func(_ *testing.T, f fixture) {
		writer := f.NewClient()
		reader, proxyIndex := f.startPrefixReader(writer)
		f.Network.SetMessageFaults(memnet.MessageFaults{
			DropRequestProbability: 1,
			Matches: func(source, _ string, method rpc.Method) bool {
				return source == f.GetNodeName(proxyIndex) && method == kvclient.MethodPollRecalls
			},
		})
		for index := 1; index < 2*entryCount; index++ {
			if index == entryCount {
				f.incrementEntry(writer, 0)
			} else {
				f.requireEntry(reader, index%entryCount, 1)
				time.Sleep(entryReadInterval)
			}
		}
		f.requireEntry(reader, 0, 2)
	})
}
