package node_test

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/vfs/errorfs"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// unflushedKey is the key, and the value, of a write that is only in the logs.
const unflushedKey = "unflushed"

// invertBytes returns an edit of length bytes, from the first non-zero byte after a third of the non-zero length.
func invertBytes(length int) func([]byte) []byte {
	return func(content []byte) []byte {
		damage := bytes.TrimLeft(content[len(bytes.TrimRight(content, "\x00"))/3:], "\x00")
		for index := range min(length, len(damage)) {
			damage[index] ^= 0xff
		}
		return content
	}
}

func truncateFile(content []byte) []byte { return content[:len(content)/4] }

func removeFile([]byte) []byte { return nil }

// corruptibleCluster has an incompressible value in the tables of each node, and later writes in the logs.
// Its nodes have no join addresses, like those that 'nereid init' has made members.
type corruptibleCluster struct {
	*testcluster.Cluster
	t       *testing.T
	value   string
	nodeIDs [3]uint64
	// isUnreadable makes each read of a node's tables fail with EIO.
	isUnreadable [3]atomic.Bool
}

func runCorruptibleCluster(t *testing.T, test func(*testing.T, *corruptibleCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		value := make([]byte, 30_000)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value)
		c := &corruptibleCluster{t: t, value: string(value)}
		c.Cluster = testcluster.Start(t, testcluster.Config{RunsPlacement: true, RunsMaintenance: true, ConfigureNode: func(index int, config *node.Config) {
			config.JoinAddresses, config.ScrubInterval = nil, 20*time.Second
			config.FS = errorfs.Wrap(config.FS, func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileReadAt && strings.Contains(operation.Path, ".sst") && c.isUnreadable[index].Load() {
					return syscall.EIO
				}
				return nil
			})
		}})
		putValue(t, c.NewClient(), c.value)
		for index := range c.nodeIDs {
			c.TransferLeadership(testGroup, index)
			require.NoError(t, c.GetNode(index).GetEngine().Flush())
			c.nodeIDs[index] = c.GetNode(index).GetID()
		}
		c.TransferLeadership(testGroup, 0)
		_, err := c.NewClient().CommitIdempotent(t.Context(), kvclient.Put(testGroup, []byte(unflushedKey), &wire.Value{Data: []byte(unflushedKey)}))
		require.NoError(t, err)
		test(t, c)
	})
}

func (c *corruptibleCluster) editFiles(index int, pattern string, edit func([]byte) []byte) {
	paths := c.ListStoreFiles(index, pattern)
	require.NotEmpty(c.t, paths, pattern)
	for _, path := range paths {
		c.EditFile(index, path, edit)
	}
}

// restartWithDamage edits the files of the first nodeCount nodes while all of them are stopped.
func (c *corruptibleCluster) restartWithDamage(nodeCount int, pattern string, edit func([]byte) []byte) {
	for index := range nodeCount {
		c.StopNode(index)
		c.editFiles(index, pattern, edit)
	}
	for index := range nodeCount {
		c.RestartNode(index)
	}
}

func (c *corruptibleCluster) assertValue() {
	c.t.Helper()
	assert.True(c.t, getValue(c.t, c.NewClient()) == c.value, "the value differs")
	unflushed, err := c.NewClient().Get(c.t.Context(), testGroup, []byte(unflushedKey))
	require.NoError(c.t, err)
	assert.Equal(c.t, unflushedKey, string(unflushed.GetData()))
}

// checkRepair expects that every node keeps its ID through a scrub, and then serves the value.
func (c *corruptibleCluster) checkRepair() {
	c.assertValue()
	time.Sleep(time.Minute)
	for index, nodeID := range c.nodeIDs {
		require.Equal(c.t, nodeID, c.GetNode(index).GetID())
		c.TransferLeadership(testGroup, index)
		c.assertValue()
		require.NoError(c.t, c.GetNode(index).GetEngine().VerifyTables(func(int64) error { return nil }))
	}
}

func (c *corruptibleCluster) checkReplacement() {
	c.assertValue()
	c.WaitUntil("the corrupt store is replaced and deleted", func() bool {
		return c.GetNode(0).GetID() != c.nodeIDs[0] && !hasStaleStore(c.t, c.Cluster, c.nodeIDs[0])
	})
	c.CrashNode(1)
	c.TransferLeadership(testGroup, 0)
	c.assertValue()
}

func TestNodesRepairTheirStoresTogether(t *testing.T) {
	for name, test := range map[string]struct {
		nodeCount int
		pattern   string
		edit      func([]byte) []byte
	}{
		"bytes of tables":    {3, "engine/*.sst", invertBytes(16)},
		"bytes of logs":      {3, "engine/*.wal", invertBytes(16)},
		"bytes of manifests": {3, "engine/MANIFEST-??????", invertBytes(16)},
		"removed manifests":  {3, "engine/MANIFEST-??????", removeFile},
		"bytes of options":   {3, "engine/OPTIONS-*", invertBytes(500)},
		"membership file":    {1, "membership", invertBytes(16)},
		"truncated tables":   {2, "engine/*.sst", truncateFile},
		"removed tables":     {2, "engine/*.sst", removeFile},
	} {
		t.Run(name, func(t *testing.T) {
			runCorruptibleCluster(t, func(_ *testing.T, c *corruptibleCluster) {
				c.restartWithDamage(test.nodeCount, test.pattern, test.edit)
				c.checkRepair()
			})
		})
	}
}

func TestScrubRepairsColdTables(t *testing.T) {
	runCorruptibleCluster(t, func(_ *testing.T, c *corruptibleCluster) {
		synctest.Wait()
		c.editFiles(0, "engine/*.sst", invertBytes(16))
		c.editFiles(1, "engine/*.sst", removeFile)
		c.checkRepair()
	})
}

func TestNodeThatHasLostItsVotesRejoins(t *testing.T) {
	for _, pattern := range []string{"*.sst*", "*.wal", "MANIFEST-*"} {
		t.Run(pattern, func(t *testing.T) {
			runCorruptibleCluster(t, func(_ *testing.T, c *corruptibleCluster) {
				c.restartWithDamage(1, "engine/"+pattern, invertBytes(1000))
				c.checkReplacement()
			})
		})
	}
}

func TestRangeWithoutCompleteReplicaIsReported(t *testing.T) {
	runCorruptibleCluster(t, func(t *testing.T, c *corruptibleCluster) {
		c.restartWithDamage(3, "engine/*.sst", removeFile)
		time.Sleep(10 * time.Second)
		for _, clusterNode := range c.GetStatus().Nodes {
			assert.Positive(t, clusterNode.IncompleteReplicaCount)
		}
	})
}

func TestLeaderWithReadErrorsFailsNoClient(t *testing.T) {
	runCorruptibleCluster(t, func(t *testing.T, c *corruptibleCluster) {
		// A background scan may have loaded the value into the block cache. A new table has no cached data block.
		putValue(t, c.NewClient(), c.value)
		c.TransferLeadership(testGroup, 0)
		synctest.Wait()
		require.NoError(t, c.GetNode(0).GetEngine().Flush())
		synctest.Wait()
		c.isUnreadable[0].Store(true)
		start := time.Now()
		c.assertValue()
		assert.Less(t, time.Since(start), 2*time.Second, "simulated time")
		require.Error(t, c.GetNode(0).GetFailure())
		c.WaitUntil("the node has a new store", func() bool { return c.GetNode(0).GetID() != c.nodeIDs[0] })
		c.isUnreadable[0].Store(false)
		c.checkReplacement()
	})
}

func TestUnreadableStoresAreKeptWhileAMajorityNeedsThem(t *testing.T) {
	runCorruptibleCluster(t, func(t *testing.T, c *corruptibleCluster) {
		for index := range 2 {
			synctest.Wait()
			c.isUnreadable[index].Store(true)
			// The node closes its engine after the first failure, and waits only for its own scrub.
			running := c.GetNode(index)
			require.Error(t, running.GetEngine().VerifyTables(func(int64) error {
				synctest.Wait()
				return running.GetFailure()
			}))
		}
		time.Sleep(2 * time.Minute)
		for index := range 2 {
			c.isUnreadable[index].Store(false)
		}
		c.WaitUntilUsable()
		c.checkRepair()
	})
}

// After its restart node 0 caches no entry, so it reads the damaged one when node 2 returns.
func TestLeaderWithCorruptLogEntry(t *testing.T) {
	for name, repeatCount := range map[string]int{"within the parity": 1, "beyond the parity": 100} {
		t.Run(name, func(t *testing.T) {
			runCorruptibleCluster(t, func(t *testing.T, c *corruptibleCluster) {
				c.CrashNode(2)
				client := c.NewClient()
				putValue(t, client, strings.Repeat("damaged ", 1000))
				c.value = "new"
				putValue(t, client, c.value)
				time.Sleep(time.Second)
				c.StopNode(0)
				c.RestartNode(0)
				c.TransferLeadership(testGroup, 0)
				synctest.Wait()
				c.editFiles(0, "engine/*.wal", func(content []byte) []byte {
					return bytes.Replace(content, []byte("damaged"), []byte("DAMAGED"), repeatCount)
				})
				c.RestartNode(2)
				if repeatCount == 1 {
					c.checkRepair()
				} else {
					c.checkReplacement()
				}
			})
		})
	}
}
