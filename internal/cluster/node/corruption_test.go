package node_test

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/storage/vfs"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// corruptFiles inverts 16 bytes, from the first non-zero byte after a third of the non-zero length, of each file of node 0 whose name contains pattern.
func corruptFiles(t *testing.T, cluster *testcluster.Cluster, directory, pattern string) {
	disk := cluster.GetDisk(0)
	directory = disk.FS.PathJoin(disk.Directory, directory)
	names, err := disk.FS.List(directory)
	require.NoError(t, err)
	corruptCount := 0
	for _, name := range names {
		if !strings.Contains(name, pattern) {
			continue
		}
		file, err := disk.FS.OpenReadWrite(disk.FS.PathJoin(directory, name), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		content, err := io.ReadAll(file)
		require.NoError(t, err)
		offset := len(strings.TrimRight(string(content), "\x00")) / 3
		offset = len(content) - len(strings.TrimLeft(string(content[offset:]), "\x00"))
		damage := content[offset:min(offset+16, len(content))]
		for index := range damage {
			damage[index] ^= 0xff
			corruptCount++
		}
		_, err = file.WriteAt(damage, int64(offset))
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	require.Positive(t, corruptCount, "%s has no file that matches %q", directory, pattern)
}

// startWithEngineFiles returns a cluster whose node 0 has "old" in a table and "new" in its log.
// Its nodes have no join addresses, like those that 'nereid init' has made members.
func startWithEngineFiles(t *testing.T) (cluster *testcluster.Cluster, oldNodeID uint64) {
	cluster = testcluster.Start(t, testcluster.Config{RunsPlacement: true, RunsMaintenance: true, ConfigureNode: func(_ int, config *node.Config) {
		config.JoinAddresses, config.ScrubInterval = nil, time.Minute
	}})
	client := cluster.NewClient()
	cluster.TransferLeadership(testGroup, 0)
	putValue(t, client, "old")
	require.NoError(t, cluster.GetNode(0).GetEngine().Flush())
	putValue(t, client, "new")
	time.Sleep(time.Second)
	return cluster, cluster.GetNode(0).GetID()
}

func checkReplacement(t *testing.T, cluster *testcluster.Cluster, oldNodeID uint64) {
	client := cluster.NewClient()
	assert.Equal(t, "new", getValue(t, client))
	cluster.WaitUntil("the corrupt store is replaced and deleted", func() bool {
		return cluster.GetNode(0).GetID() != oldNodeID && !hasStaleStore(t, cluster, oldNodeID)
	})
	cluster.CrashNode(1)
	cluster.TransferLeadership(testGroup, 0)
	assert.Equal(t, "new", getValue(t, client))
}

func TestNodeThatStartsOnCorruptEngineRejoins(t *testing.T) {
	for _, pattern := range []string{".sst", ".wal", "MANIFEST-"} {
		t.Run(pattern, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster, oldNodeID := startWithEngineFiles(t)
				cluster.StopNode(0)
				corruptFiles(t, cluster, "store/engine", pattern)
				cluster.RestartNode(0)
				checkReplacement(t, cluster, oldNodeID)
			})
		})
	}
}

func TestScrubReplacesNodeWithCorruptColdTable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, oldNodeID := startWithEngineFiles(t)
		corruptFiles(t, cluster, "store/engine", ".sst")
		checkReplacement(t, cluster, oldNodeID)
	})
}

func TestNodeKeepsItsIDDespiteScrubsAndCorruptMembershipFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, nodeID := startWithEngineFiles(t)
		cluster.StopNode(0)
		corruptFiles(t, cluster, "store", "membership")
		cluster.RestartNode(0)
		time.Sleep(3 * time.Minute)
		cluster.TransferLeadership(testGroup, 0)
		assert.Equal(t, nodeID, cluster.GetNode(0).GetID())
	})
}

// After its restart node 0 caches no entry, so it reads the damaged one when node 2 returns.
func TestLeaderWithCorruptLogEntryRejoins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, oldNodeID := startWithEngineFiles(t)
		cluster.CrashNode(2)
		client := cluster.NewClient()
		putValue(t, client, strings.Repeat("damaged ", 1000))
		putValue(t, client, "new")
		time.Sleep(time.Second)
		cluster.StopNode(0)
		cluster.RestartNode(0)
		cluster.TransferLeadership(testGroup, 0)

		disk := cluster.GetDisk(0)
		directory := disk.FS.PathJoin(disk.Directory, "store/engine")
		names, err := disk.FS.List(directory)
		require.NoError(t, err)
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".wal") }) {
			file, err := disk.FS.OpenReadWrite(disk.FS.PathJoin(directory, name), vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			content, err := io.ReadAll(file)
			require.NoError(t, err)
			if offset := strings.Index(string(content), "damaged"); offset >= 0 {
				_, err = file.WriteAt([]byte("DAMAGED"), int64(offset))
			}
			require.NoError(t, errors.Join(err, file.Close()))
		}
		cluster.RestartNode(2)
		checkReplacement(t, cluster, oldNodeID)
	})
}
