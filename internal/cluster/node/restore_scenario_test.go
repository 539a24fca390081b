package node_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/identity"
	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/replication/raftlog"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// imageKind says what a rollback puts back.
type imageKind int

const (
	// machineSnapshot includes both markers, so only a peer can detect it.
	machineSnapshot imageKind = iota
	// filesOnNewMachine is a copy without its marker directory.
	filesOnNewMachine
	// filesOnSameMachine is a copy whose marker directory is ahead.
	filesOnSameMachine
)

// laterNodes says which nodes join after the backup of nodes 0 to 2, the founders.
type laterNodes int

const (
	noLaterNode laterNodes = iota
	// spareNode is node 3, without a replica.
	spareNode
	// replacementNode is node 3, which takes the replicas of node 2.
	replacementNode
	// successorNodes are nodes 3 to 5, which take all replicas, and the spare node 6. The founders are decommissioned.
	successorNodes
)

// The keys of restoreRun. Each is also its own value.
const (
	backupKey = "written before the backup"
	laterKey  = "written after the backup"
)

var (
	founders   = []int{0, 1, 2}
	successors = []int{3, 4, 5, 6}
)

type restoreScenario struct {
	image      imageKind
	rolledBack []int
	later      laterNodes
	// clockOffset is the error of the founders' clocks between the backup and the rollback.
	clockOffset time.Duration
	// running nodes never stop. If servesThroughout, they must answer an old client after each start.
	running          []int
	servesThroughout bool
	// restored nodes get 'nereid node restore'.
	restored []int
	// trustsCopies sets --trust-copied-directory.
	trustsCopies bool
	// resetsLaterNodes runs 'nereid node reset' on the successors.
	resetsLaterNodes bool
	// changeDisks, if not nil, precedes the starts.
	changeDisks func(*testing.T, *testcluster.Cluster)
	// Each element of starts is started at once. A running node is restarted.
	starts [][]int
	// expectedStates has one letter for each node: Active, Unverified, Fenced, or active with a New node ID.
	expectedStates string
	// expectsLaterKey says that the active nodes serve the history after the backup.
	expectsLaterKey bool
}

var restoreScenarios = map[string]restoreScenario{
	"command on files":                  {image: filesOnSameMachine, rolledBack: founders, restored: founders, starts: [][]int{{0}, {1}, {2}}, expectedStates: "AAA"},
	"command on snapshots":              {rolledBack: founders, restored: founders, later: spareNode, starts: [][]int{founders, {3}}, expectedStates: "AAAF"},
	"command, later node last":          {image: filesOnNewMachine, rolledBack: founders, restored: founders, later: replacementNode, starts: [][]int{founders, {3}}, expectedStates: "AAAF"},
	"command, later node first":         {rolledBack: founders, restored: founders, later: replacementNode, starts: [][]int{{3}, founders}, expectedStates: "AAAF"},
	"command, later node in between":    {rolledBack: founders, restored: founders, later: replacementNode, starts: [][]int{{2}, {3}, {0}, {1}}, expectedStates: "AAAF"},
	"command, later node keeps running": {rolledBack: founders, restored: founders, later: replacementNode, running: []int{3}, starts: [][]int{{0}, {1, 2}}, expectedStates: "AAAF"},
	"command, clock was ahead, T106": {
		image: filesOnNewMachine, rolledBack: founders, restored: founders, later: replacementNode, clockOffset: 40 * time.Second,
		starts: [][]int{founders, {}, {}, {}, founders, {3}}, expectedStates: "AAAF",
	},
	"command, later majority keeps running, T31": {
		rolledBack: founders, restored: founders, later: successorNodes, running: successors, starts: [][]int{{0}, {1, 2}, successors}, expectedStates: "AAAFFFF",
	},
	"command, emptied later node": {
		rolledBack: founders, restored: founders, later: successorNodes, starts: [][]int{founders, {6}, {3, 4, 5}}, expectedStates: "AAAFFFN",
		changeDisks: wipeSpareDisk,
	},
	"command, emptied node joins the later nodes": {
		rolledBack: founders, restored: founders, later: successorNodes, starts: [][]int{successors, founders}, expectedStates: "AAAFFFF",
		changeDisks: wipeSpareDisk,
	},
	"command, later node without its engine": {
		rolledBack: founders, restored: founders, later: successorNodes, starts: [][]int{{0, 1, 2, 6, 3, 4, 5}}, expectedStates: "AAAFFFF",
		changeDisks: removeSpareEngine,
	},
	"command, later node without its engine, in turn": {
		image: filesOnNewMachine, rolledBack: founders, restored: founders, later: successorNodes, starts: [][]int{founders, {6}, {3, 4, 5}}, expectedStates: "AAAFFFF",
		changeDisks: removeSpareEngine,
	},
	"command, moved later node, all at once": {
		image: filesOnNewMachine, rolledBack: founders, restored: founders, later: successorNodes, starts: [][]int{{0, 1, 2, 6, 3, 4, 5}}, expectedStates: "AAAFFFF",
		changeDisks: moveSpareDisk,
	},
	"command, moved later node, in turn": {
		image: filesOnNewMachine, rolledBack: founders, restored: founders, later: successorNodes, starts: [][]int{founders, {6}, {3, 4, 5}}, expectedStates: "AAAFFFF",
		changeDisks: moveSpareDisk,
	},
	"command, reset later nodes": {
		rolledBack: founders, restored: founders, later: successorNodes, starts: [][]int{successors, founders}, expectedStates: "AAANNNN",
		resetsLaterNodes: true,
	},
	"command also on a later node that starts last": {
		rolledBack: founders, restored: []int{0, 1, 2, 3}, later: replacementNode, starts: [][]int{founders, {3}}, expectedStates: "AAAF",
	},
	"command also on a later node that starts first": {
		rolledBack: founders, restored: []int{0, 1, 2, 3}, later: replacementNode, starts: [][]int{{3}, founders}, expectedStates: "AAAF",
	},
	"command also on a later majority": {
		rolledBack: founders, restored: []int{0, 1, 2, 3, 4, 5, 6}, later: successorNodes, starts: [][]int{founders, successors}, expectedStates: "AAAFFFF",
	},
	"command on a late founder without its backup": {
		rolledBack: []int{0, 1}, restored: founders, trustsCopies: true, starts: [][]int{{0, 1}, {2}}, expectedStates: "AAF",
	},
	"command omitted on one node": {image: filesOnNewMachine, rolledBack: founders, restored: []int{0, 1}, starts: [][]int{founders}, expectedStates: "UUU"},
	"mistaken command on one node": {
		restored: []int{0}, running: []int{1, 2}, servesThroughout: true, starts: [][]int{{0}, {0}}, expectedStates: "UAA", expectsLaterKey: true,
	},
	"mistaken command on a spare node": {
		later: spareNode, restored: []int{3}, running: founders, servesThroughout: true, starts: [][]int{{3}}, expectedStates: "AAAA", expectsLaterKey: true,
	},
	"mistaken command on one trusted node": {
		restored: []int{0}, trustsCopies: true, running: []int{1, 2}, servesThroughout: true, starts: [][]int{{0}, {0}}, expectedStates: "AAA", expectsLaterKey: true,
	},
	"abandoned restore beside successors": {
		rolledBack: founders, restored: []int{0}, later: successorNodes, running: successors, servesThroughout: true,
		starts: [][]int{{0}, {1}, {2}}, expectedStates: "UFFAAAA", expectsLaterKey: true,
	},

	"no command, one snapshot":          {rolledBack: []int{0}, running: []int{1, 2}, servesThroughout: true, starts: [][]int{{0}}, expectedStates: "NAA", expectsLaterKey: true},
	"no command, one copy starts first": {image: filesOnSameMachine, rolledBack: []int{0}, starts: [][]int{{0}, {1}, {2}}, expectedStates: "NAA", expectsLaterKey: true},
	"no command, two snapshots":         {rolledBack: []int{0, 1}, running: []int{2}, starts: [][]int{{0}, {1}}, expectedStates: "FFA"},
	"no command, same machines":         {image: filesOnSameMachine, rolledBack: founders, starts: [][]int{founders, founders}, expectedStates: "FFF"},
	"no command, new machines":          {image: filesOnNewMachine, rolledBack: founders, starts: [][]int{founders}, expectedStates: "AAA"},
	"no command, later node last, T107": {rolledBack: founders, later: spareNode, starts: [][]int{founders, {3}}, expectedStates: "FFFA"},
	"no command, later node first":      {image: filesOnNewMachine, rolledBack: founders, later: replacementNode, starts: [][]int{{3}, {0}, {1}, {2}}, expectedStates: "FFFA"},
	"no command, copies beside successors": {
		image: filesOnNewMachine, rolledBack: founders, later: successorNodes, running: successors, servesThroughout: true,
		starts: [][]int{founders}, expectedStates: "FFFAAAA", expectsLaterKey: true,
	},
	"no command, snapshots beside successors": {
		rolledBack: founders, later: successorNodes, running: successors, servesThroughout: true, starts: [][]int{founders}, expectedStates: "FFFAAAA", expectsLaterKey: true,
	},
	"no command, successors start in turn": {
		rolledBack: founders, later: successorNodes, starts: [][]int{founders, {3}, {4}, {5, 6}}, expectedStates: "FFFAAAA", expectsLaterKey: true,
	},
	"no command, snapshots restart before their successors": {
		rolledBack: founders, later: successorNodes, starts: [][]int{founders, {0, 1, 2, 3, 4, 5, 6}}, expectedStates: "FFFAAAA", expectsLaterKey: true,
	},
}

func wipeSpareDisk(_ *testing.T, cluster *testcluster.Cluster) { cluster.WipeDisk(6) }

func moveSpareDisk(_ *testing.T, cluster *testcluster.Cluster) {
	cluster.RestoreDisk(6, cluster.CopyDisk(6))
}

func removeSpareEngine(t *testing.T, cluster *testcluster.Cluster) {
	disk := cluster.GetDisk(6)
	require.NoError(t, disk.FS.RemoveAll(disk.FS.PathJoin(disk.Directory, "store", "engine")))
}

// The oracle of every scenario is that no acknowledged write is destroyed without
// an operator's command, and that no copy stops a running cluster.
func TestRestoreScenarios(t *testing.T) {
	for name, scenario := range restoreScenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			markerDirectory := t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				run := startRestoreRun(t, scenario, markerDirectory)
				run.rollBackNodes()
				run.startNodes()
				time.Sleep(30 * time.Second) // Longer than the intervals after which replicas and stale stores are deleted.
				require.Equal(t, scenario.expectedStates, run.formatStates())
				run.checkStoredKeys()
				run.checkServedHistory()
			})
		})
	}
}

type restoreRun struct {
	restoreScenario
	t       *testing.T
	cluster *testcluster.Cluster
	// oldClient has written laterKey.
	oldClient *kvclient.Client
	// nodeIDs are those before the rollback.
	nodeIDs          []uint64
	acknowledgedKeys []string
	// storedKeys has, by node ID, those of acknowledgedKeys that a store has had since the rollback.
	storedKeys map[uint64][]string
	// rolledBackKeys are those of acknowledgedKeys that a history without laterKey has acknowledged.
	rolledBackKeys []string
}

func startRestoreRun(t *testing.T, scenario restoreScenario, markerDirectory string) *restoreRun {
	cluster := testcluster.Start(t, testcluster.Config{UsesRealDirectories: scenario.image != machineSnapshot, ConfigureNode: func(_ int, config *node.Config) {
		config.TrustsCopiedDirectory = scenario.trustsCopies
		if scenario.image == filesOnSameMachine {
			config.MarkerDirectory = markerDirectory
		}
	}})
	return &restoreRun{restoreScenario: scenario, t: t, cluster: cluster, storedKeys: map[uint64][]string{}}
}

// startClientOf returns a new client that knows only the node index.
func startClientOf(t *testing.T, cluster *testcluster.Cluster, index int) *kvclient.Client {
	client := cluster.StartClient()
	client.Close()
	connections := rpc.NewClient(rpc.ClientConfig{Network: cluster.Network.NewEndpoint(client.Name), AdoptsClusterID: true})
	store := kvclient.New(kvclient.Config{RPC: connections, SeedAddresses: []string{cluster.GetNodeName(index)}, DetectsRestore: true})
	t.Cleanup(func() {
		store.Close()
		connections.Close()
	})
	return store
}

func (r *restoreRun) writeKey(ctx context.Context, client *kvclient.Client, key string) error {
	_, err := client.CommitIdempotent(ctx, kvclient.Put(testGroup, []byte(key), &wire.Value{Data: []byte(key)}))
	if err == nil {
		r.acknowledgedKeys = append(r.acknowledgedKeys, key)
	}
	return err
}

func (r *restoreRun) hasKey(client *kvclient.Client, key string) bool {
	r.t.Helper()
	value, err := client.Get(r.t.Context(), testGroup, []byte(key))
	require.NoError(r.t, err)
	return string(value.GetData()) == key
}

func (r *restoreRun) rollBackNodes() {
	cluster := r.cluster
	require.NoError(r.t, r.writeKey(r.t.Context(), cluster.NewClient(), backupKey))
	visitIndexes(cluster.StopNode, founders...)
	backups := []*testcluster.Disk{cluster.CopyDisk(0), cluster.CopyDisk(1), cluster.CopyDisk(2)}
	visitIndexes(func(index int) { cluster.GetClock(index).StepWall(r.clockOffset) }, founders...)
	visitIndexes(cluster.RestartNode, founders...)
	r.addLaterNodes()
	r.oldClient = cluster.NewClient()
	require.NoError(r.t, r.writeKey(r.t.Context(), r.oldClient, laterKey))
	time.Sleep(2 * time.Second)

	for index := range cluster.CountNodes() {
		if r.nodeIDs = append(r.nodeIDs, cluster.GetNode(index).GetID()); !slices.Contains(r.running, index) {
			cluster.StopNode(index)
		}
	}
	visitIndexes(func(index int) { cluster.GetClock(index).StepWall(-r.clockOffset) }, founders...)
	visitIndexes(func(index int) { cluster.RestoreDisk(index, backups[index]) }, r.rolledBack...)
	cluster.RunRestore(node.RestoreOptions{}, r.restored...)
	if r.resetsLaterNodes {
		visitIndexes(cluster.RunReset, successors...)
	}
	if r.changeDisks != nil {
		r.changeDisks(r.t, cluster)
	}
}

func (r *restoreRun) addLaterNodes() {
	switch cluster := r.cluster; r.later {
	case noLaterNode:
	case spareNode:
		cluster.AddNode()
	case replacementNode:
		replaceReplicas(cluster, 2)
	case successorNodes:
		for _, index := range founders {
			successor := cluster.GetNode(replaceReplicas(cluster, index))
			successor.GetGossipCache().MergeMode(cluster.GetNode(index).GetID(), &wire.NodeMode{Value: wire.NodeMode_DECOMMISSIONED, Version: 1})
		}
		cluster.AddNode()
	}
}

// startNodes attempts a write through the first node of each start.
func (r *restoreRun) startNodes() {
	for step, indexes := range r.starts {
		for _, index := range indexes {
			if r.cluster.GetNode(index) != nil {
				r.cluster.StopNode(index)
			}
		}
		visitIndexes(r.cluster.RestartNode, indexes...)
		ctx, cancel := context.WithTimeout(r.t.Context(), 10*time.Second)
		if r.servesThroughout {
			require.NoError(r.t, r.writeKey(ctx, r.oldClient, fmt.Sprint("written by the old client at start ", step)))
		}
		if len(indexes) > 0 {
			client, key := startClientOf(r.t, r.cluster, indexes[0]), fmt.Sprint("written at start ", step)
			if later, err := client.Get(ctx, testGroup, []byte(laterKey)); err == nil && r.writeKey(ctx, client, key) == nil && later == nil {
				r.rolledBackKeys = append(r.rolledBackKeys, key)
			}
		}
		<-ctx.Done()
		cancel()
		r.checkStoredKeys()
	}
}

func (r *restoreRun) formatStates() string {
	var letters []byte
	for index, nodeID := range r.nodeIDs {
		running := r.cluster.GetNode(index)
		require.NoError(r.t, running.GetFailure())
		letter := map[wire.StoreState]byte{identity.Active: 'A', identity.Unverified: 'U', identity.Fenced: 'F'}[getStoreState(r.t, running)]
		if letter == 'A' && running.GetID() != nodeID && running.GetStore() != nil {
			letter = 'N'
		}
		letters = append(letters, letter)
	}
	return string(letters)
}

// checkStoredKeys requires that no running store has lost a key, and that each key is in a store which is not retired.
// Only the rollback itself, or a command, may have destroyed laterKey.
func (r *restoreRun) checkStoredKeys() {
	var remainingKeys []string
	areAllRunning := true
	for index := range r.nodeIDs {
		running := r.cluster.GetNode(index)
		if running == nil {
			areAllRunning = false
			continue
		}
		keys := r.listStoredKeys(running.GetEngine())
		assert.Subset(r.t, keys, r.storedKeys[running.GetID()], "keys of node %d", index)
		r.storedKeys[running.GetID()], remainingKeys = keys, append(remainingKeys, keys...)
	}
	hasLaterReplica := len(r.rolledBack) < len(founders) || r.later >= replacementNode && !r.resetsLaterNodes
	for _, key := range r.acknowledgedKeys {
		if areAllRunning && (key != laterKey || hasLaterReplica) {
			assert.Contains(r.t, remainingKeys, key)
		}
	}
}

func (r *restoreRun) listStoredKeys(db *engine.Engine) (keys []string) {
	for _, table := range engine.GroupTables {
		start, end := engine.GetGroupSpan(table, testGroup, testGroup)
		require.NoError(r.t, raftlog.ScanRows(db, start, end, func(rowKey, _ []byte) (bool, error) {
			for _, key := range r.acknowledgedKeys {
				if bytes.Contains(rowKey, []byte(key)) {
					keys = append(keys, key)
				}
			}
			return true, nil
		}))
	}
	return keys
}

// checkServedHistory reads through the first active node. If all founders are fenced, it then follows the advice of the status.
func (r *restoreRun) checkServedHistory() {
	states := r.formatStates()
	if r.expectsLaterKey {
		// A new client must find the running cluster even if it first meets the nodes of an incomplete restore.
		client := r.cluster.StartClient()
		for _, index := range r.restored {
			require.NoError(r.t, client.RPC.GreetServer(r.t.Context(), r.cluster.GetNodeName(index)))
		}
		assert.True(r.t, r.hasKey(client.KV, laterKey))
	}
	if states[:3] == "FFF" {
		problems := formatProblems(r.t, r.cluster)
		for _, expected := range []string{"store_fenced", "disk is older than writes", "nereid node restore", "nereid node reset"} {
			assert.Contains(r.t, problems, expected)
		}
		visitIndexes(r.cluster.StopNode, founders...)
		r.cluster.RunRestore(node.RestoreOptions{}, founders...)
		visitIndexes(r.cluster.RestartNode, founders...)
		waitUntilFenced(r.t, r.cluster, successors[:len(states)-len(founders)]...)
	} else if states[:3] != "AAA" || len(r.rolledBack) == 0 {
		return
	}
	client := startClientOf(r.t, r.cluster, 0)
	for _, key := range append(r.rolledBackKeys, backupKey) {
		assert.True(r.t, r.hasKey(client, key), key)
	}
	assert.False(r.t, r.hasKey(client, laterKey))
	_, err := r.oldClient.Get(r.t.Context(), testGroup, []byte(laterKey))
	assert.ErrorIs(r.t, err, kvclient.ErrStateLost)
}
