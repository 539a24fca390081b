package testcluster

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/cluster/monitor"
	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

const (
	// waitTimeout limits every wait of this package.
	waitTimeout  = 2 * time.Minute
	pollInterval = 10 * time.Millisecond
)

// Config configures a Cluster. The zero value is three nodes with five ranges.
type Config struct {
	NodeCount int
	// MetadataRangeCount and DataRangeCount default to 2.
	MetadataRangeCount int
	DataRangeCount     int
	// If CodedRangeCount or ErasureCode is set, the cluster codes once it has enough nodes. The other then defaults to 2 or 4+2.
	CodedRangeCount int
	ErasureCode     node.ErasureCode
	// Seed determines the faults of the network, and which unsynced writes survive a crash.
	Seed            uint64
	RunsPlacement   bool
	RunsMaintenance bool
	// UsesRelays lets nodes and clients bypass a blocked link through another node, as real ones do.
	UsesRelays bool
	// UsesRealDirectories stores the data in temporary directories. A crash then keeps unsynced writes.
	UsesRealDirectories bool
	// SkipsInitialization leaves the nodes waiting for node.Initialize.
	SkipsInitialization bool
	// ConfigureNode, if not nil, may change the configuration each time that a node starts.
	ConfigureNode func(index int, config *node.Config)
	// ConfigureClient, if not nil, may change the configuration of each new client.
	ConfigureClient func(config *kvclient.Config)
	// LogLevel is the lowest level that is kept for printing.
	LogLevel slog.Level
	// Logger, if not nil, receives the log instead.
	Logger *slog.Logger
}

// Cluster is a set of nodes and clients in this process.
type Cluster struct {
	// Network injects faults. Its endpoints have the names that GetNodeName and Client.Name give.
	Network *memnet.Network
	// Admin is a connection on the endpoint "admin", which the methods of Cluster use.
	Admin *rpc.Client

	t      testing.TB
	config Config
	logger *slog.Logger
	// temporaryDirectory holds the real directories. It is removed after the nodes have stopped.
	temporaryDirectory string

	mutex    sync.Mutex
	random   *rand.Rand
	machines []*machine
	clients  []*Client
}

// Start returns a usable cluster with a root directory. It stops when the test ends.
func Start(tb testing.TB, config Config) *Cluster {
	tb.Helper()
	c := &Cluster{
		Network: memnet.New(config.Seed),
		t:       tb,
		config:  config,
		logger:  config.Logger,
		random:  rand.New(rand.NewPCG(config.Seed, 0)),
	}
	if c.logger == nil {
		c.logger = newFailureLogger(tb, config.LogLevel)
	}
	c.Admin = rpc.NewClient(rpc.ClientConfig{Network: c.Network.NewEndpoint("admin"), Logger: c.logger})
	if config.UsesRealDirectories {
		c.temporaryDirectory = tb.TempDir()
	}
	tb.Cleanup(c.close)
	for range cmp.Or(config.NodeCount, 3) {
		c.startNode(c.addMachine(), nil)
	}
	if !config.SkipsInitialization {
		ctx, cancel := context.WithTimeout(context.Background(), waitTimeout)
		defer cancel()
		layout := node.Layout{MetadataRangeCount: cmp.Or(config.MetadataRangeCount, 2), DataRangeCount: cmp.Or(config.DataRangeCount, 2)}
		layout.CodedRangeCount, layout.ErasureCode = cmp.Or(config.CodedRangeCount, 2), cmp.Or(config.ErasureCode, node.DefaultErasureCode)
		if config.CodedRangeCount == 0 {
			layout.ErasureCode = cmp.Or(config.ErasureCode, node.NoErasureCode)
		}
		require.NoError(tb, node.InitializeWithLayout(ctx, c.Admin, c.ListAddresses(), layout))
	}
	return c
}

func (c *Cluster) close() {
	for _, client := range c.clients {
		client.Close()
	}
	c.Admin.Close()
	for index := range c.CountNodes() {
		if c.GetNode(index) != nil {
			c.StopNode(index)
		}
		// Frees the disk, because a parallel test references its cluster until all others have finished.
		if disk := c.GetDisk(index); !c.config.UsesRealDirectories {
			require.NoError(c.t, disk.FS.RemoveAll(disk.Directory))
			require.NoError(c.t, engine.SyncDirectory(disk.FS, "/"))
		}
	}
}

// GetLogger returns the logger whose output is printed if the test fails.
func (c *Cluster) GetLogger() *slog.Logger { return c.logger }

// CountNodes includes the nodes that are down.
func (c *Cluster) CountNodes() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.machines)
}

// GetNodeName returns the name of a node's endpoint in Network, which is also its default address.
func (c *Cluster) GetNodeName(index int) string { return fmt.Sprintf("node%d", index) }

// ListAddresses returns the address at which each node last started.
func (c *Cluster) ListAddresses() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var addresses []string
	for _, m := range c.machines {
		addresses = append(addresses, m.address)
	}
	return addresses
}

// IsolateNode silently drops all traffic of a node until Heal. To its peers it looks like a paused process.
func (c *Cluster) IsolateNode(index int) { c.Network.Isolate(c.GetNodeName(index)) }

// BlockLink silently drops what the node sourceIndex sends to the node destinationIndex, until Heal.
func (c *Cluster) BlockLink(sourceIndex, destinationIndex int) {
	c.Network.Block(c.GetNodeName(sourceIndex), c.GetNodeName(destinationIndex))
}

// Heal ends every isolation and partition.
func (c *Cluster) Heal() { c.Network.Heal() }

// GetStatus returns the status as the first node that answers sees it.
func (c *Cluster) GetStatus() *monitor.Observation {
	c.t.Helper()
	var status *monitor.Observation
	require.NoError(c.t, retryUntilTimeout(func(ctx context.Context) (err error) {
		status, err = monitor.Observe(ctx, c.Admin, c.ListAddresses())
		return err
	}))
	return status
}

// WaitUntilUsable waits until every running node knows a leader of every range, and every range answers.
func (c *Cluster) WaitUntilUsable() {
	c.t.Helper()
	var addresses []string
	for _, running := range c.listRunningNodes() {
		addresses = append(addresses, running.GetAddress())
	}
	require.NoError(c.t, retryUntilTimeout(func(ctx context.Context) error { return node.WaitUntilUsable(ctx, c.Admin, addresses) }))
}

// WaitUntil polls condition, and fails the test with description if it stays false for two minutes.
func (c *Cluster) WaitUntil(description string, condition func() bool) {
	c.t.Helper()
	for startTime := time.Now(); !condition(); time.Sleep(max(pollInterval, time.Since(startTime)/50)) {
		require.Less(c.t, time.Since(startTime), waitTimeout, "timeout while waiting until %s", description)
	}
}

func retryUntilTimeout(attempt func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), waitTimeout)
	defer cancel()
	for {
		if err := attempt(ctx); err == nil || !clock.Sleep(ctx, pollInterval) {
			return err
		}
	}
}
