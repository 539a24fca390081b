package testcluster

import (
	"cmp"
	"errors"
	"net"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/kv/kvserver"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

const (
	segmentBytes  = 256 << 10
	capacityBytes = 16 << 30
)

// machine is what outlasts the restarts of a node. Cluster.mutex guards its fields.
type machine struct {
	clock   *Clock
	disk    *Disk
	address string
	// node and endpoint are nil while the node is down.
	node     *node.Node
	endpoint *memnet.Endpoint
}

func (c *Cluster) addMachine() int {
	disk := c.newDisk()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := len(c.machines)
	c.machines = append(c.machines, &machine{clock: newClock(), disk: disk, address: c.GetNodeName(index)})
	return index
}

// getMachine returns a copy of the state of a machine.
func (c *Cluster) getMachine(index int) machine {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return *c.machines[index]
}

func (c *Cluster) updateMachine(index int, update func(*machine)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update(c.machines[index])
}

// GetNode returns nil while the node is down.
func (c *Cluster) GetNode(index int) *node.Node { return c.getMachine(index).node }

// GetStore returns nil while the node is down or waits for a cluster.
func (c *Cluster) GetStore(index int) *kvserver.Store {
	if running := c.GetNode(index); running != nil {
		return running.GetStore()
	}
	return nil
}

// GetClock returns the clock of a node, which keeps its skew across restarts.
func (c *Cluster) GetClock(index int) *Clock { return c.getMachine(index).clock }

func (c *Cluster) listRunningNodes() []*node.Node {
	var nodes []*node.Node
	for index := range c.CountNodes() {
		if running := c.GetNode(index); running != nil {
			nodes = append(nodes, running)
		}
	}
	return nodes
}

// AddNode starts a node with an empty disk, waits until every running node knows it, and returns its index.
func (c *Cluster) AddNode() int {
	c.t.Helper()
	index := c.addMachine()
	c.RestartNode(index)
	nodeID := c.GetNode(index).GetID()
	for _, running := range c.listRunningNodes() {
		c.WaitUntil("the new node is known", func() bool {
			if running.GetGossipCache() == nil {
				return false
			}
			_, isKnown := running.GetGossipCache().FindNode(nodeID)
			return isKnown
		})
	}
	return index
}

// RestartNode starts a node that is down, with the other nodes as its join addresses. It does not wait for the node to catch up.
func (c *Cluster) RestartNode(index int) {
	c.t.Helper()
	c.startNode(index, c.ListAddresses())
}

func (c *Cluster) startNode(index int, joinAddresses []string) {
	c.t.Helper()
	m, name := c.getMachine(index), c.GetNodeName(index)
	require.Nil(c.t, m.node, "%s is already running", name)
	endpoint := c.Network.NewEndpoint(name)
	config := node.Config{
		DataDirectory:       m.disk.Directory,
		ListenAddress:       name,
		JoinAddresses:       joinAddresses,
		CacheBytes:          engine.MinCacheBytes,
		CapacityBytes:       capacityBytes,
		SegmentBytes:        segmentBytes,
		DisablesPlacement:   !c.config.RunsPlacement,
		DisablesMaintenance: !c.config.RunsMaintenance,
		DisablesRelays:      !c.config.UsesRelays,
		Network:             endpoint,
		FS:                  m.disk.FS,
		Clock:               m.clock,
		Logger:              c.logger.With("process", name),
	}
	if c.config.ConfigureNode != nil {
		c.config.ConfigureNode(index, &config)
	}
	started, err := node.Start(config)
	require.NoError(c.t, err, "start %s", name)
	c.updateMachine(index, func(m *machine) {
		m.node, m.endpoint, m.address = started, endpoint, cmp.Or(config.AdvertiseAddress, config.ListenAddress)
	})
}

// StopNode shuts a running node down cleanly. The test fails if the node had stopped by itself.
func (c *Cluster) StopNode(index int) {
	c.t.Helper()
	assert.NoError(c.t, c.closeNode(index), "stop %s", c.GetNodeName(index))
}

func (c *Cluster) closeNode(index int) error {
	c.t.Helper()
	running := c.GetNode(index)
	require.NotNil(c.t, running, "%s is not running", c.GetNodeName(index))
	c.updateMachine(index, func(m *machine) { m.node, m.endpoint = nil, nil })
	return running.Close()
}

// CrashNode cuts the power of the given running nodes at one instant. Each disk
// keeps its synced writes, and either none or a random half of the others.
func (c *Cluster) CrashNode(indexes ...int) {
	c.t.Helper()
	// A node must be unable to acknowledge anything that the image of its disk lacks.
	for _, index := range indexes {
		endpoint := c.getMachine(index).endpoint
		require.NotNil(c.t, endpoint, "%s is not running", c.GetNodeName(index))
		endpoint.Crash()
	}
	for _, index := range indexes {
		c.updateMachine(index, func(m *machine) { m.disk = m.disk.cloneAfterCrash(c.random) })
	}
	for _, index := range indexes {
		// A node that is repairing its store may try to listen after the crash.
		if err := c.closeNode(index); !errors.Is(err, net.ErrClosed) {
			assert.NoError(c.t, err, "crash %s", c.GetNodeName(index))
		}
	}
}
