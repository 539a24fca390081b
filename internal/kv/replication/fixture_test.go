package replication

import (
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/vfs"
	"github.com/nereidfs/nereid/internal/storage/vfs/errorfs"
)

// testClock runs at a fixed rate, and can jump.
type testClock struct {
	origin          time.Time
	rate            float64
	monotonicOffset atomic.Int64
	wallOffset      atomic.Int64
}

func (c *testClock) ReadWall() int64 { return time.Now().UnixNano() + c.wallOffset.Load() }

func (c *testClock) ReadMonotonic() time.Duration {
	return time.Duration(float64(time.Since(c.origin))*c.rate) + time.Duration(c.monotonicOffset.Load())
}

// testProcess is one incarnation of a node.
type testProcess struct {
	*Host
	endpoint  *memnet.Endpoint
	clock     *testClock
	failure   atomic.Pointer[error]
	isDrained atomic.Bool
}

// testNode has the node ID index+1.
type testNode struct {
	name             string
	disk             *vfs.MemFS
	clockRate        float64
	requiresAllPeers bool
	// stallEnd, if set, blocks each sync until it is closed.
	stallEnd atomic.Pointer[chan struct{}]
	// syncDuration delays each sync.
	syncDuration atomic.Int64
	// process is nil while the node is down.
	process atomic.Pointer[testProcess]
}

type testCluster struct {
	t       *testing.T
	network *memnet.Network
	random  *rand.Rand
	nodes   []*testNode
	// expectsFailure allows a host to stop itself.
	expectsFailure atomic.Bool
	backgroundWork sync.WaitGroup
}

type clusterOptions struct {
	// nodeCount defaults to 3. The first three nodes hold the initial ranges.
	nodeCount int
	// rangeCount defaults to 1. Range i begins at group i*groupsPerRange, and node i%3 leads it.
	rangeCount int
	seed       uint64
	// clockDrift is the largest deviation of a clock's rate from 1.
	clockDrift float64
}

const groupsPerRange = 1000

func getNodeID(index int) uint64 { return uint64(index + 1) }

func buildDescriptors(rangeCount int) []*wire.RangeDescriptor {
	descriptors := make([]*wire.RangeDescriptor, rangeCount)
	for i := range descriptors {
		descriptors[i] = &wire.RangeDescriptor{RangeId: uint64(i + 1), FirstGroup: uint64(i) * groupsPerRange, LastGroup: uint64(i+1)*groupsPerRange - 1, NextReplicaId: 4}
		for j := range 3 {
			descriptors[i].Replicas = append(descriptors[i].Replicas, &wire.ReplicaDescriptor{ReplicaId: uint64(j + 1), NodeId: getNodeID((i + j) % 3)})
		}
	}
	descriptors[rangeCount-1].LastGroup = math.MaxUint64
	return descriptors
}

// runCluster runs test in a bubble, once every range has a leader.
func runCluster(t *testing.T, options clusterOptions, test func(*testing.T, *testCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{t: t, network: memnet.New(options.seed), random: rand.New(rand.NewPCG(options.seed, 1))}
		c.network.SetLatency(200*time.Microsecond, 100*time.Microsecond)
		for index := range max(options.nodeCount, 3) {
			clockRate := 1 + options.clockDrift*(2*c.random.Float64()-1)
			c.nodes = append(c.nodes, &testNode{name: fmt.Sprint("node", index), disk: vfs.NewCrashableMem(), clockRate: clockRate})
		}
		defer func() {
			for index := range c.nodes {
				c.crashNode(index)
			}
			c.backgroundWork.Wait()
		}()
		descriptors := buildDescriptors(max(options.rangeCount, 1))
		for index := range c.nodes {
			c.startNode(index, descriptors...)
		}
		c.waitUntil("the first three nodes exchange heartbeats", func() bool {
			return !slices.ContainsFunc(c.nodes[:3], func(node *testNode) bool {
				return slices.ContainsFunc(node.process.Load().listPeers(), func(p *peer) bool { return !p.state.Load().IsLive() })
			})
		})
		start := time.Now()
		for _, descriptor := range descriptors {
			c.waitForLeader(descriptor.FirstGroup)
		}
		require.Less(t, time.Since(start), 20*time.Millisecond, "new ranges wait for no timeout")
		test(t, c)
	})
}

func newTestLogger(t *testing.T, name string) *slog.Logger {
	if os.Getenv("NEREID_TEST_LOG") == "" {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelDebug})).With("node", name)
}

// startProcess opens the stores and a host. config needs NodeID, Client, Server, Clock, Logger and ResolveAddress.
func startProcess(tb testing.TB, engineConfig engine.Config, config Config, descriptors []*wire.RangeDescriptor) *Host {
	var err error
	engineConfig.Logger = slog.New(slog.DiscardHandler)
	config.Engine, err = engine.Open(engineConfig)
	require.NoError(tb, err)
	require.NoError(tb, Bootstrap(config.Engine, config.NodeID, descriptors))
	config.RowObserver = rowMirror{config.Engine}
	config.CheckSpace = func(length int) error {
		if usage, err := engineConfig.FS.GetDiskUsage(engineConfig.Directory); err == nil && usage.AvailBytes < usage.TotalBytes/16+uint64(length) {
			return syscall.ENOSPC
		}
		return nil
	}
	config.IsFull = func() bool { return config.CheckSpace(0) != nil }
	config.NewStateMachine = func(*Replica) StateMachine { return &registerMachine{} }
	host, err := Open(config)
	require.NoError(tb, err)
	config.Server.Start()
	return host
}

func stopServing(host *Host) {
	host.Close()
	host.config.Server.Close()
	host.config.Client.Close()
}

func closeStores(tb testing.TB, host *Host) {
	assert.NoError(tb, host.config.Engine.Close())
}

func (c *testCluster) startNode(index int, descriptors ...*wire.RangeDescriptor) {
	node := c.nodes[index]
	logger := newTestLogger(c.t, node.name)
	process := &testProcess{endpoint: c.network.NewEndpoint(node.name), clock: &testClock{origin: time.Now(), rate: node.clockRate}}
	server, err := rpc.NewServer(rpc.ServerConfig{Network: process.endpoint, Address: node.name})
	require.NoError(c.t, err)
	disk := errorfs.Wrap(node.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpFileSync && operation.Kind != errorfs.OpFileSyncData {
			return nil
		}
		if stallEnd := node.stallEnd.Load(); stallEnd != nil {
			<-*stallEnd
		}
		time.Sleep(time.Duration(node.syncDuration.Load()))
		return nil
	}))
	process.Host = startProcess(c.t, engine.Config{FS: disk, Directory: "/engine", CacheBytes: engine.MinCacheBytes}, Config{
		NodeID:           getNodeID(index),
		Client:           rpc.NewClient(rpc.ClientConfig{Network: process.endpoint}),
		Server:           server,
		Clock:            process.clock,
		Logger:           logger,
		RequiresAllPeers: node.requiresAllPeers,
		IsDrained:        process.isDrained.Load,
		ResolveAddress:   func(nodeID uint64) (string, bool) { return fmt.Sprint("node", nodeID-1), nodeID != 0 },
		OnRouteChange:    func(route *wire.Route) { logger.Debug("route changed", "route", route) },
		OnFailure: func(err error) {
			process.failure.Store(&err)
			if !c.expectsFailure.Load() {
				c.t.Errorf("%s stopped: %v", node.name, err)
			}
		},
	}, descriptors)
	node.process.Store(process)
}

// crashNode cuts the power of a node: its disk keeps the synced data and, at random, some of the rest.
func (c *testCluster) crashNode(index int) {
	node := c.nodes[index]
	process := node.process.Swap(nil)
	if process == nil {
		return
	}
	process.endpoint.Crash()
	node.disk = node.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * c.random.IntN(3), RNG: c.random})
	stopServing(process.Host)
	// Requests that were running may still use the stores until their timeouts.
	c.backgroundWork.Go(func() {
		time.Sleep(2 * requestTimeout)
		closeStores(c.t, process.Host)
	})
}

func (c *testCluster) getProcess(index int) *testProcess {
	return c.nodes[index].process.Load()
}

// findReplica returns nil if the node is down or has no replica of group.
func (c *testCluster) findReplica(index int, group uint64) *Replica {
	if process := c.getProcess(index); process != nil {
		return process.FindReplica(group)
	}
	return nil
}

func (c *testCluster) isolateNode(index int) {
	c.network.Isolate(c.nodes[index].name)
}

// dropMessages drops the messages for which matches is true.
func (c *testCluster) dropMessages(matches func(source, destination string, method rpc.Method) bool) {
	c.network.SetMessageFaults(memnet.MessageFaults{DropRequestProbability: 1, Matches: matches})
}

func (c *testCluster) healNetwork() {
	c.network.Heal()
	c.network.SetMessageFaults(memnet.MessageFaults{})
}

// waitUntil returns the simulated time that passed.
func (c *testCluster) waitUntil(description string, isDone func() bool) time.Duration {
	c.t.Helper()
	start := time.Now()
	for !isDone() {
		if time.Since(start) > time.Minute {
			require.FailNow(c.t, "timeout waiting until "+description, c.describeReplicas())
		}
		time.Sleep(5 * time.Millisecond)
	}
	return time.Since(start)
}

func (c *testCluster) describeReplicas() (description string) {
	for index, node := range c.nodes {
		if process := c.getProcess(index); process != nil {
			for _, replica := range process.replicas.listAll() {
				description += fmt.Sprintf("%s replica %d of range %x: %+v\n", node.name, replica.replicaID, replica.rangeID, replica.GetStatus())
			}
		}
	}
	return description
}

// freezeReplica stops the rounds of a replica, as a pause of its process would, until the result is called.
func freezeReplica(replica *Replica) (resume func()) {
	synctest.Wait()
	replica.mailbox.mutex.Lock()
	defer replica.mailbox.mutex.Unlock()
	replica.mailbox.isScheduled = true
	return func() { replica.host.scheduler.enqueue(replica) }
}
