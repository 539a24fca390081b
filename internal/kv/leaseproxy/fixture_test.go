package leaseproxy_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

const (
	hotGroup = wire.FirstMetadataGroup + 1<<wire.LocalityBits
	latency  = time.Millisecond
	// maxStall is the promised limit of the delay that one failure causes.
	maxStall = 2 * time.Second
)

var hotKey = []byte("k")

// fixture is a cluster in virtual time.
type fixture struct {
	*testcluster.Cluster
	t *testing.T
}

func runFixture(t *testing.T, nodeCount, hotHolderCount int, test func(*testing.T, fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{
			NodeCount: nodeCount, MetadataRangeCount: max(2, nodeCount/2),
			ConfigureNode: func(_ int, config *node.Config) { config.HotHolderCount = hotHolderCount },
		})
		cluster.Network.SetLatency(latency, 0)
		test(t, fixture{cluster, t})
	})
}

// findProxy returns the index of the proxy of client, or -1.
func (f fixture) findProxy(client *testcluster.Client) int {
	router := kvclient.NewRouter(client.KV)
	address, _ := router.GetAddress(router.GetProxyNodeID())
	return slices.Index(f.ListAddresses(), address)
}

// separateLeader makes another node than the one at proxyIndex lead the range of group.
func (f fixture) separateLeader(group uint64, proxyIndex int) (leaderIndex int) {
	leaderIndex = (proxyIndex + 1) % f.CountNodes()
	f.TransferLeadership(group, leaderIndex)
	return leaderIndex
}

func (f fixture) incrementCounter(client *kvclient.Client) (duration time.Duration) {
	startTime := time.Now()
	_, err := client.Commit(f.t.Context(), &wire.Transaction{AnchorGroup: hotGroup, Operations: []*wire.Operation{kvclient.Update(hotGroup, hotKey, kvclient.AddToField(0, 1))}})
	require.NoError(f.t, err)
	return time.Since(startTime)
}

func (f fixture) readCounter(client *testcluster.Client) int64 {
	results, err := client.KV.ReadCached(f.t.Context(), kvclient.ReadKey(hotGroup, hotKey))
	require.NoError(f.t, err)
	return results[0].Value.GetField(0)
}

// startProxiedReader returns a client whose only lease on the counter is from a node that does not lead its range.
func (f fixture) startProxiedReader() (reader *testcluster.Client, proxyIndex, leaderIndex int) {
	reader = f.StartClient()
	f.WaitUntil("the reader has a proxy", func() bool {
		f.readCounter(reader)
		return f.findProxy(reader) >= 0
	})
	proxyIndex = f.findProxy(reader)
	leaderIndex = f.separateLeader(hotGroup, proxyIndex)
	for range 3 {
		time.Sleep(time.Second)
		f.readCounter(reader)
	}
	require.True(f.t, reader.KV.GetLeased(hotGroup, make([]*wire.Value, 1), hotKey))
	return reader, proxyIndex, leaderIndex
}

// faults holds each way in which one link or process between a client and the leader can fail.
var faults = map[string]func(f fixture, client *testcluster.Client, proxyIndex, leaderIndex int){
	"isolated proxy": func(f fixture, _ *testcluster.Client, proxyIndex, _ int) { f.IsolateNode(proxyIndex) },
	"stopped proxy":  func(f fixture, _ *testcluster.Client, proxyIndex, _ int) { f.StopNode(proxyIndex) },
	"restarted proxy": func(f fixture, _ *testcluster.Client, proxyIndex, _ int) {
		f.CrashNode(proxyIndex)
		f.RestartNode(proxyIndex)
	},
	"isolated leader": func(f fixture, _ *testcluster.Client, _, leaderIndex int) { f.IsolateNode(leaderIndex) },
	"proxy without peers": func(f fixture, _ *testcluster.Client, proxyIndex, _ int) {
		f.Network.Partition([]string{f.GetNodeName(proxyIndex)}, slices.Delete(f.ListAddresses(), proxyIndex, proxyIndex+1))
	},
	"client without proxy": func(f fixture, client *testcluster.Client, proxyIndex, _ int) {
		f.Network.Partition([]string{f.GetNodeName(proxyIndex)}, []string{client.Name})
	},
}
