package placement

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/payload"
)

var (
	scaleNodeCount  = flag.Int("scale-node-count", 20, "the number of nodes in TestClusterConvergesAtScale")
	scaleRangeCount = flag.Int("scale-range-count", 400, "the number of ranges in TestClusterConvergesAtScale")
)

const (
	scaleLossTimeout = 10 * time.Second
	// The stores are models, in which a copy and an election take these times.
	scaleCopyDuration     = 2 * time.Second
	scaleElectionDuration = time.Second
)

// scaleCluster runs the production directory, coordinator and RPC layer on each node.
type scaleCluster struct {
	t       *testing.T
	network *memnet.Network
	nodes   []*scaleNode
	// usedBytes is the usage of every node.
	usedBytes atomic.Uint64

	// mutex guards the fields below. The routes of truth are the ranges' real state.
	mutex          sync.Mutex
	truth          *simulation
	changedRoutes  map[uint64]*wire.Route
	lastActionTime time.Time
}

type scaleNode struct {
	id       uint64
	gossip   *gossip.Cache
	endpoint *memnet.Endpoint
	stop     func()
}

// startNode starts the node of record. Nodes that begin with the same routes share their memory.
func (c *scaleCluster) startNode(record *wire.NodeRecord, peers []*wire.NodeRecord, routes []*wire.Route) *scaleNode {
	logger := slog.New(slog.DiscardHandler)
	node := &scaleNode{id: record.NodeId, endpoint: c.network.NewEndpoint(record.Address)}
	server, err := rpc.NewServer(rpc.ServerConfig{Network: node.endpoint, Address: record.Address, Logger: logger})
	require.NoError(c.t, err)
	client := rpc.NewClient(rpc.ClientConfig{Network: node.endpoint, Logger: logger})
	node.gossip = gossip.New(gossip.Config{
		Self: record, Peers: peers, LossTimeout: scaleLossTimeout, Client: client, Server: server, Logger: logger,
		SavePeers: func([]*wire.NodeRecord) error { return nil },
		GetUsage: func() payload.Usage {
			return payload.Usage{CapacityBytes: 1 << 44, UsedBytes: c.usedBytes.Load(), AvailableBytes: 1<<44 - c.usedBytes.Load()}
		},
	})
	for _, route := range routes {
		node.gossip.InsertRoute(route)
	}
	rpc.Handle(server, methodExecuteAction, func(ctx context.Context, action *wire.PlacementAction, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
		route, err := c.executeAction(ctx, node, action)
		return route, nil, err
	})
	rpc.Handle(server, methodGetRangeSizes, func(context.Context, *wire.RangeSizesRequest, *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
		return &wire.RangeSizesResponse{SizeBytes: c.listLeaderSizes(node.id)}, nil, nil
	})
	server.Start()
	ctx, cancel := context.WithCancel(context.Background())
	var tasks sync.WaitGroup
	tasks.Go(func() { node.gossip.Run(ctx) })
	tasks.Go(func() {
		RunCoordinator(ctx, CoordinatorConfig{NodeID: node.id, Gossip: node.gossip, Client: client, Logger: logger})
	})
	node.stop = sync.OnceFunc(func() {
		cancel()
		tasks.Wait()
		server.Close()
		client.Close()
	})
	c.t.Cleanup(node.stop)
	return node
}

// addNodes starts nodes that know peers and routes.
func (c *scaleCluster) addNodes(records, peers []*wire.NodeRecord, routes []*wire.Route) []*scaleNode {
	for _, record := range records {
		record.Address = fmt.Sprintf("%016x", record.NodeId)
	}
	added := make([]*scaleNode, len(records))
	var starts sync.WaitGroup
	for index, record := range records {
		starts.Go(func() { added[index] = c.startNode(record, peers, routes) })
	}
	starts.Wait()
	c.nodes = append(c.nodes, added...)
	return added
}

func (c *scaleCluster) listLeaderSizes(nodeID uint64) map[uint64]int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	sizeBytes := map[uint64]int64{}
	for _, route := range c.truth.Routes {
		if route.LeaderNodeId == nodeID {
			sizeBytes[route.Range.RangeId] = c.truth.SizeBytes[route.Range.RangeId]
		}
	}
	return sizeBytes
}

func (c *scaleCluster) executeAction(ctx context.Context, leader *scaleNode, action *wire.PlacementAction) (*wire.Route, error) {
	if action.Kind != wire.PlacementAction_TRANSFER_LEADERSHIP && !clock.Sleep(ctx, scaleCopyDuration) {
		return nil, ctx.Err()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	route := c.truth.routesByID[action.Range.RangeId]
	if route.LeaderNodeId != leader.id || route.Range.Generation != action.Range.Generation || !c.truth.isLive(action.TargetNodeId) {
		return nil, errors.New("the action is outdated")
	}
	c.truth.completeAction(route, action)
	if c.lastActionTime = time.Now(); action.Kind != wire.PlacementAction_TRANSFER_LEADERSHIP {
		route.Range.Generation++
	}
	return c.publishRouteLocked(leader, route), nil
}

func (c *scaleCluster) publishRouteLocked(reporter *scaleNode, route *wire.Route) *wire.Route {
	route.Term++
	published := route.CloneVT()
	c.changedRoutes[route.Range.RangeId] = published
	reporter.gossip.InsertRoute(published)
	return published
}

// failNode silences the node index, and returns once its ranges have new leaders.
func (c *scaleCluster) failNode(index int) (leaderCount int) {
	failed := c.nodes[index]
	c.network.Isolate(fmt.Sprintf("%016x", failed.id))
	failed.stop()
	c.nodes = slices.Delete(c.nodes, index, index+1)
	time.Sleep(scaleElectionDuration)

	c.mutex.Lock()
	defer c.mutex.Unlock()
	ledRoutes := slices.DeleteFunc(slices.Clone(c.truth.Routes), func(route *wire.Route) bool { return route.LeaderNodeId != failed.id })
	c.truth.setLiveness(c.truth.memberIndexes[failed.id], gossip.Lost)
	for _, route := range ledRoutes {
		c.publishRouteLocked(c.nodes[slices.IndexFunc(c.nodes, func(node *scaleNode) bool { return node.id == route.LeaderNodeId })], route)
	}
	return len(ledRoutes)
}

// waitUntil returns the virtual time until condition holds. It runs under the mutex.
func (c *scaleCluster) waitUntil(description string, pollInterval time.Duration, condition func() bool) time.Duration {
	for startTime := time.Now(); ; time.Sleep(pollInterval) {
		c.mutex.Lock()
		isTrue := condition()
		if c.mutex.Unlock(); isTrue {
			return time.Since(startTime)
		}
		require.Less(c.t, time.Since(startTime), time.Hour, "timeout while waiting until %s", description)
	}
}

// waitForNodes returns the virtual time until condition has held on each of nodes.
func (c *scaleCluster) waitForNodes(description string, nodes []*scaleNode, condition func(*gossip.Cache) bool) (elapsed time.Duration) {
	for _, node := range nodes {
		elapsed += c.waitUntil(description, 10*time.Millisecond, func() bool { return condition(node.gossip) })
	}
	return elapsed
}

func isSameRoute(a, b *wire.Route) bool {
	return a.Range.RangeId == b.Range.RangeId && a.Range.Generation == b.Range.Generation && a.Term == b.Term && a.LeaderNodeId == b.LeaderNodeId
}

func (c *scaleCluster) hasChangedRoutes(view *gossip.Cache) bool {
	for _, route := range c.changedRoutes {
		if !isSameRoute(view.FindRoute(route.Range.FirstGroup), route) {
			return false
		}
	}
	return true
}

func (c *scaleCluster) hasAllLiveNodes(view *gossip.Cache) bool {
	return len(slices.DeleteFunc(view.ListNodes(), func(clusterNode gossip.Node) bool { return clusterNode.Liveness != gossip.Live })) == len(c.nodes)
}

// waitForBalance returns the time until the last action, once the coordinator has planned none for three intervals.
func (c *scaleCluster) waitForBalance() time.Duration {
	startTime, quietDuration := time.Now(), 3*(baseInterval+time.Duration(*scaleRangeCount)*intervalPerRange)+scaleCopyDuration
	c.waitUntil("placement is idle", time.Second, func() bool { return min(time.Since(startTime), time.Since(c.lastActionTime)) > quietDuration })
	return max(0, c.lastActionTime.Sub(startTime))
}

// measureTraffic logs the bytes that each node sends while action runs, and returns the median rate.
func (c *scaleCluster) measureTraffic(phase string, action func()) (medianBytesPerSecond float64) {
	startTime, startBytes := time.Now(), map[*scaleNode]int64{}
	for _, node := range c.nodes {
		startBytes[node] = node.endpoint.GetSentBytes()
	}
	action()
	var rates []float64
	for _, node := range c.nodes {
		rates = append(rates, float64(node.endpoint.GetSentBytes()-startBytes[node])/time.Since(startTime).Seconds())
	}
	slices.Sort(rates)
	c.t.Logf("%s, %v: a node sends %.0f B/s (median), and the busiest %.0f B/s", phase, time.Since(startTime), rates[len(rates)/2], rates[len(rates)-1])
	return rates[len(rates)/2]
}

func getHeapBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// TestClusterConvergesAtScale loses a node and then grows by 1%. docs/scaling.md gives its figures for 1,000 nodes.
func TestClusterConvergesAtScale(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dataRangeCount := min(*scaleRangeCount*4/5, MaxInitialRangeCount)
		truth := newSimulation(t, makeDefaultDomains(*scaleNodeCount), *scaleRangeCount-dataRangeCount-1, dataRangeCount)
		truth.fillDataRanges(16 << 30)
		truth.runUntilStable()
		c := &scaleCluster{t: t, network: memnet.New(1), truth: truth, changedRoutes: map[uint64]*wire.Route{}}
		c.network.SetLatency(time.Millisecond, 0)
		var records []*wire.NodeRecord
		for _, clusterNode := range truth.Nodes {
			records = append(records, clusterNode.Record)
		}
		initialHeapBytes := getHeapBytes()
		var routes []*wire.Route
		for _, route := range truth.Routes {
			routes = append(routes, route.CloneVT())
		}
		sharedHeapBytes := getHeapBytes()
		c.addNodes(records, records, routes)
		t.Logf("every node sees all nodes live after %v", c.waitForNodes("all nodes are live", c.nodes, c.hasAllLiveNodes))
		time.Sleep(5 * time.Second)

		assert.Less(t, c.measureTraffic("idle", func() { time.Sleep(20 * time.Second) }), 2000.0)
		t.Logf("a node needs %d kB of heap for the routes, and %d kB for their indexes, the members and the connections",
			(sharedHeapBytes-initialHeapBytes)/1000, (getHeapBytes()-sharedHeapBytes)/int64(len(records))/1000)
		assert.Less(t, c.measureTraffic("each node writes 100 MB/s", func() {
			for range 100 {
				c.usedBytes.Add(10e6)
				time.Sleep(100 * time.Millisecond)
			}
		}), 60e3)

		// The coordinator is the node whose failure delays repair the most.
		coordinatorID := c.nodes[0].gossip.ListNodes()[0].Record.NodeId
		lostIndex := truth.memberIndexes[coordinatorID]
		replicaCount := truth.measureLoad().replicaCounts[lostIndex]
		c.measureTraffic("failure and repair", func() {
			failureTime, leaderCount := time.Now(), c.failNode(lostIndex)
			routeDelay := c.waitForNodes("the new leaders are known", c.nodes, c.hasChangedRoutes)
			c.waitForNodes("the failure is known", c.nodes, c.hasAllLiveNodes)
			t.Logf("every node knows %d new leaders %v after their election, and the failure after %v", leaderCount, routeDelay, time.Since(failureTime))
			assert.Less(t, routeDelay, time.Second)
			assert.Less(t, time.Since(failureTime), 6*time.Second)
			c.waitUntil("the lost replicas are replaced", time.Second, func() bool { return truth.measureLoad().replicaCounts[lostIndex] == 0 })
			t.Logf("%.0f replicas are replaced %v after the failure", replicaCount, time.Since(failureTime))
		})

		c.measureTraffic("growth", func() {
			c.mutex.Lock()
			newRecords := truth.addNodes(makeDefaultDomains(max(1, *scaleNodeCount/100)))
			truth.moveCount, truth.transferCount = 0, 0
			c.mutex.Unlock()
			added := c.addNodes(newRecords, c.nodes[0].gossip.ListPeers(), nil)
			fillDelay := c.waitForNodes("the new nodes know all routes", added, func(view *gossip.Cache) bool { return len(view.ListRoutes()) == len(routes) })
			t.Logf("%d new nodes know all routes after %v", len(added), fillDelay)
			balanceDelay := c.waitForBalance()
			t.Logf("placement ends after %v, %d moves and %d transfers", balanceDelay, truth.moveCount, truth.transferCount)
		})

		for _, node := range c.nodes {
			require.True(t, c.hasAllLiveNodes(node.gossip))
			require.True(t, slices.EqualFunc(node.gossip.ListRoutes(), truth.Routes, isSameRoute), "node %016x has a stale route", node.id)
		}
		l := truth.measureLoad()
		byteDeviation := getMaxDeviation(slices.Delete(l.bytes, lostIndex, lostIndex+1))
		leaderDeviation := getMaxDeviation(slices.Delete(l.leaderCounts, lostIndex, lostIndex+1))
		t.Logf("every node has every route; the worst node is %.1f%% from the mean in bytes, and %.1f%% in leaders", 100*byteDeviation, 100*leaderDeviation)
		assert.Less(t, max(byteDeviation, leaderDeviation), 0.15)
	})
}
