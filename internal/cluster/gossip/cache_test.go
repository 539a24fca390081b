package gossip

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/payload"
)

const (
	testClusterID   = 7
	testLossTimeout = time.Minute
)

// testNode is a directory on its own endpoint. savedPeers and usedBytes survive a restart.
type testNode struct {
	*Cache
	id             uint64
	clusterID      uint64
	address        string
	usedBytes      atomic.Uint64
	availableBytes atomic.Uint64
	savedPeers     atomic.Pointer[[]*wire.NodeRecord]
	endpoint       *memnet.Endpoint
	stop           func()
}

type testNetwork struct {
	*memnet.Network
	t      *testing.T
	random *rand.Rand
	nodes  []*testNode
}

// startNetwork starts nodes that know only the address of the first, and waits until all know each other.
func startNetwork(t *testing.T, nodeCount int) *testNetwork {
	n := &testNetwork{Network: memnet.New(1), t: t, random: rand.New(rand.NewPCG(1, 1))}
	n.SetLatency(time.Millisecond, 0)
	for index := range nodeCount {
		n.nodes = append(n.nodes, &testNode{id: n.random.Uint64(), clusterID: testClusterID, address: fmt.Sprint("node", index)})
		n.startNode(n.nodes[index], "node0")
	}
	n.waitForAll(n.nodes, func(node *testNode) bool { return node.countNodes(Live) == nodeCount })
	return n
}

func (n *testNetwork) startNode(node *testNode, seedAddresses ...string) {
	logger, endpoint := slog.New(slog.DiscardHandler), n.NewEndpoint(node.address)
	server, err := rpc.NewServer(rpc.ServerConfig{Network: endpoint, Address: node.address, Logger: logger})
	require.NoError(n.t, err)
	client := rpc.NewClient(rpc.ClientConfig{Network: endpoint, Logger: logger})
	config := Config{
		ClusterID:     node.clusterID,
		Self:          &wire.NodeRecord{NodeId: node.id, Address: node.address},
		SeedAddresses: seedAddresses,
		LossTimeout:   testLossTimeout,
		GetUsage: func() payload.Usage {
			return payload.Usage{CapacityBytes: 1 << 30, UsedBytes: node.usedBytes.Load(), AvailableBytes: node.availableBytes.Load()}
		},
		SavePeers: func(peers []*wire.NodeRecord) error { node.savedPeers.Store(&peers); return nil },
		Client:    client,
		Server:    server,
		Logger:    logger,
	}
	if peers := node.savedPeers.Load(); peers != nil {
		config.Peers = *peers
	}
	started := New(config)
	node.endpoint = endpoint
	server.Start()
	ctx, cancel := context.WithCancel(context.Background())
	var task sync.WaitGroup
	task.Go(func() { started.Run(ctx) })
	node.Cache, node.stop = started, sync.OnceFunc(func() {
		cancel()
		task.Wait()
		server.Close()
		client.Close()
	})
	n.t.Cleanup(node.stop)
}

// waitForAll returns the virtual time until condition has held for each of nodes.
func (n *testNetwork) waitForAll(nodes []*testNode, condition func(*testNode) bool) time.Duration {
	n.t.Helper()
	startTime := time.Now()
	for _, node := range nodes {
		for !condition(node) {
			require.Less(n.t, time.Since(startTime), 2*testLossTimeout, "condition is false on %s", node.address)
			time.Sleep(10 * time.Millisecond)
		}
	}
	return time.Since(startTime)
}

func (node *testNode) countNodes(liveness Liveness) (nodeCount int) {
	for _, peer := range node.listUnorderedNodes() {
		if peer.Liveness == liveness {
			nodeCount++
		}
	}
	return nodeCount
}

// insertRoutes divides all groups into routeCount ranges, and reports each on the node that holds it.
func (n *testNetwork) insertRoutes(routeCount int) []*wire.Route {
	routes, width := make([]*wire.Route, routeCount), math.MaxUint64/uint64(routeCount)
	for index := range routes {
		node, firstGroup := n.nodes[index%len(n.nodes)], uint64(index)*width
		descriptor := &wire.RangeDescriptor{RangeId: n.random.Uint64(), FirstGroup: firstGroup, LastGroup: firstGroup + width - 1, Generation: 1}
		descriptor.Replicas = []*wire.ReplicaDescriptor{{ReplicaId: 1, NodeId: node.id}}
		routes[index] = &wire.Route{Range: descriptor, LeaderNodeId: node.id, Term: 1}
		node.InsertRoute(routes[index])
	}
	return routes
}

func hasRouteCount(routeCount int) func(*testNode) bool {
	return func(node *testNode) bool { return len(node.ListRoutes()) == routeCount }
}

func TestRoutesOfSeveralPagesReachEveryNodeAndARestartedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startNetwork(t, 6)
		const routeCount = 2*pageEntryLimit + 1
		n.insertRoutes(routeCount)
		n.waitForAll(n.nodes, hasRouteCount(routeCount))

		n.nodes[0].stop()
		n.startNode(n.nodes[0])
		n.waitForAll(n.nodes, hasRouteCount(routeCount))
	})
}

func TestSplitSupersedesItsParentInAnyOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startNetwork(t, 5)
		parent := &wire.Route{Range: &wire.RangeDescriptor{RangeId: 1, LastGroup: 99, Generation: 1}, Term: 9}
		left := &wire.Route{Range: &wire.RangeDescriptor{RangeId: 1, LastGroup: 49, Generation: 2}, Term: 8}
		right := &wire.Route{Range: &wire.RangeDescriptor{RangeId: 2, FirstGroup: 50, LastGroup: 99, Generation: 2}, Term: 1}
		n.nodes[0].InsertRoute(right)
		n.nodes[1].InsertRoute(parent)
		n.nodes[2].InsertRoute(left)
		n.waitForAll(n.nodes, hasRouteCount(2))
		n.nodes[3].InsertRoute(parent)
		time.Sleep(5 * time.Second)
		for _, node := range n.nodes {
			routes := node.ListRoutes()
			require.Len(t, routes, 2)
			assert.Equal(t, uint64(49), routes[0].Range.LastGroup)
		}
	})
}

func TestLocateReturnsRoutesWithTheirAddresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startNetwork(t, 4)
		routes := n.insertRoutes(8)
		n.waitForAll(n.nodes, hasRouteCount(8))

		response := &wire.LocateResponse{}
		request := &wire.LocateRequest{FirstGroup: routes[2].Range.LastGroup, RouteLimit: 2}
		_, err := n.nodes[0].config.Client.Call(t.Context(), "node1", kvclient.MethodLocate, request, response, nil)
		require.NoError(t, err)
		require.Len(t, response.Routes, 2)
		require.Len(t, response.Addresses, 2)
		assert.Equal(t, routes[2].Range.RangeId, response.Routes[0].Range.RangeId)
		assert.Equal(t, []string{"node2", "node3"}, []string{response.Addresses[0].Address, response.Addresses[1].Address})
	})
}

func TestSpaceIsFreshAndOmitsDeadNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startNetwork(t, 9)
		n.nodes[8].usedBytes.Store(5 << 20)
		assert.Less(t, n.waitForAll(n.nodes, func(node *testNode) bool { return node.GetSpace().UsedBytes == 5<<20 }), time.Second)

		n.Isolate("node8")
		n.waitForAll(n.nodes[:8], func(node *testNode) bool { return node.countNodes(Unreachable) == 1 })
		space := n.nodes[0].GetSpace()
		assert.Equal(t, []uint64{8 << 30, 0}, []uint64{space.CapacityBytes, space.UsedBytes})
	})
}

func TestNodeIsLostAfterTheTimeoutAndLiveWhenItReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startNetwork(t, 5)
		n.nodes[4].stop()
		assert.GreaterOrEqual(t, n.waitForAll(n.nodes[:4], func(node *testNode) bool { return node.countNodes(Lost) == 1 }), testLossTimeout)

		n.nodes[4].address = "moved"
		n.startNode(n.nodes[4])
		n.waitForAll(n.nodes, func(node *testNode) bool { return node.countNodes(Live) == 5 })
		address, _ := n.nodes[0].ResolveAddress(n.nodes[4].id)
		assert.Equal(t, "moved", address)
	})
}

func TestNodeIsLostAtOnceWhenAnotherTakesItsAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startNetwork(t, 5)
		replaced := n.nodes[4]
		replaced.stop()
		n.nodes[4] = &testNode{id: n.random.Uint64(), clusterID: testClusterID, address: replaced.address}
		n.startNode(n.nodes[4], "node0")
		assert.Less(t, n.waitForAll(n.nodes, func(node *testNode) bool {
			peer, isKnown := node.FindNode(replaced.id)
			return isKnown && peer.Liveness == Lost && node.GetSpace().CapacityBytes == 5<<30
		}), 3*time.Second)
	})
}

func TestNodeSupersedesItsRecordFromAStartWithALaterClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startNetwork(t, 4)
		old := &wire.NodeRecord{NodeId: n.nodes[3].id, Version: math.MaxInt64, Address: "previous"}
		n.nodes[0].mergeChanges(&wire.GossipChanges{Nodes: []*wire.NodeRecord{old}}, 0)
		n.waitForAll(n.nodes, func(node *testNode) bool {
			peer, _ := node.FindNode(old.NodeId)
			return peer.Record.Version > old.Version && peer.Record.Address == "node3"
		})
	})
}

func TestPartitionHealsWithoutSeeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startNetwork(t, 12)
		var addresses []string
		for _, node := range n.nodes {
			addresses = append(addresses, node.address)
			node.stop()
		}
		for _, node := range n.nodes {
			n.startNode(node)
		}
		n.Partition(addresses[:5], addresses[5:])
		n.insertRoutes(12)
		n.waitForAll(n.nodes[:5], func(node *testNode) bool { return node.countNodes(Lost) == 7 && hasRouteCount(5)(node) })
		n.waitForAll(n.nodes[5:], func(node *testNode) bool { return node.countNodes(Lost) == 5 && hasRouteCount(7)(node) })

		n.Heal()
		n.waitForAll(n.nodes, func(node *testNode) bool { return node.countNodes(Live) == 12 && hasRouteCount(12)(node) })
	})
}

func TestOneBrokenLinkMakesNoNodeUnreachableForTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startNetwork(t, 4)
		n.Block("node0", "node1")
		for range 600 {
			time.Sleep(100 * time.Millisecond)
			require.Equal(t, 4, n.nodes[2].countNodes(Live))
		}
	})
}

func TestNodeOfAnotherClusterIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startNetwork(t, 3)
		foreign := &testNode{id: 1, clusterID: testClusterID + 1, address: "foreign"}
		n.startNode(foreign, "node0")
		_, err := foreign.callGossip(t.Context(), &wire.NodeRecord{Address: "node0"}, &wire.GossipRequest{})
		require.ErrorContains(t, err, "belongs to cluster 0000000000000007")
		time.Sleep(5 * time.Second)
		assert.Len(t, n.nodes[0].ListNodes(), 3)
		assert.Len(t, foreign.ListNodes(), 1)
	})
}

var (
	scaleNodeCount  = flag.Int("scale-node-count", 60, "the number of nodes in TestCostAtScale")
	scaleRouteCount = flag.Int("scale-route-count", 1000, "the number of routes in TestCostAtScale")
)

func TestCostAtScale(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodeCount := *scaleNodeCount
		n := startNetwork(t, nodeCount)
		countSentBytes := func() (sentBytes int64) {
			for _, node := range n.nodes {
				sentBytes += node.endpoint.GetSentBytes()
			}
			return sentBytes
		}
		measureBytesPerNode := func(action func()) int64 {
			startBytes := countSentBytes()
			action()
			return (countSentBytes() - startBytes) / int64(nodeCount)
		}
		var routes []*wire.Route
		fillBytes := measureBytesPerNode(func() {
			routes = n.insertRoutes(*scaleRouteCount)
			n.waitForAll(n.nodes, hasRouteCount(len(routes)))
			time.Sleep(5 * time.Second)
		})
		idleBytes := measureBytesPerNode(func() { time.Sleep(10 * time.Second) }) / 10

		elected := routes[0].CloneVT()
		elected.Term++
		n.nodes[0].InsertRoute(elected)
		routeDelay := n.waitForAll(n.nodes, func(node *testNode) bool { return node.FindRoute(0).Term == elected.Term })

		n.Isolate(n.nodes[1].address)
		survivors := slices.Delete(slices.Clone(n.nodes), 1, 2)
		failureDelay := n.waitForAll(survivors, func(node *testNode) bool {
			peer, _ := node.FindNode(n.nodes[1].id)
			return peer.Liveness == Unreachable
		})

		t.Logf("%d nodes: %d B per node and route to fill, %d B/s per idle node, %v for a route change, %v for a failure",
			nodeCount, fillBytes/int64(len(routes)), idleBytes, routeDelay, failureDelay)
		assert.Less(t, idleBytes, int64(1000))
		assert.Less(t, routeDelay, 500*time.Millisecond)
		assert.Less(t, failureDelay, 5*time.Second)
		assert.Equal(t, nodeCount-1, survivors[0].countNodes(Live))
	})
}

func TestFreedNodeIsNotFullBeforeItsRecordSpreads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startNetwork(t, 3)
		leader, follower := n.nodes[0], n.nodes[1]
		usage, isKnown := leader.FindUsage(t.Context(), follower.id, 0)
		require.True(t, isKnown)
		require.Zero(t, usage.AvailableBytes)

		follower.availableBytes.Store(1 << 20)
		usage, _ = leader.FindUsage(t.Context(), follower.id, 0)
		assert.EqualValues(t, 1<<20, usage.AvailableBytes)
		node, _ := leader.FindNode(follower.id)
		assert.Zero(t, node.Record.AvailableBytes, "available bytes in the cached record")
	})
}
