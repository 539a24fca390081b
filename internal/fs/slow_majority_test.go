package fs_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/replication/truncation"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// limitBandwidth limits each connection of a node until the result is called.
func (c *testCluster) limitBandwidth(index, bytesPerSecond int) (repairLink func()) {
	c.Network.LimitBandwidth(c.GetNodeName(index), bytesPerSecond)
	return func() { c.Network.LimitBandwidth(c.GetNodeName(index), 0) }
}

func TestWriteWaitsBehindOtherClientsForASlowMajority(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		const clientCount, writeBytes = 24, 32 << 10
		var files []*fs.File
		for _, client := range cluster.openClients(clientCount) {
			files = append(files, client.openFile(fmt.Sprint("file", len(files))))
		}
		leaderIndex := cluster.WaitForLeader(files[0].GetInode())
		cluster.IsolateNode((leaderIndex + 1) % 3)
		defer cluster.Heal()
		// The link needs 39 s for the writes.
		defer cluster.limitBandwidth((leaderIndex+2)%3, 20_000)()
		runConcurrently(clientCount, func(index int) { assert.NoError(t, writeAt(t, files[index], makeRandomBytes(1, writeBytes), 0)) })
	})
}

// startAbandonedStream leaves 3.5 MB of records in the log of an isolated holder.
func (c *testCluster) startAbandonedStream(path string) *testStream {
	writer := c.openClient()
	stream := writer.startStream(path)
	for range 35 {
		stream.extend(100_000)
	}
	require.Zero(c.t, writer.GetDelegationCounts().Checkpoints)
	c.Network.Isolate(writer.process.Name)
	return stream
}

func TestReaderWaitsForARevocationOverSlowLinks(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		reader, stream := cluster.openClient(), cluster.startAbandonedStream("/file")
		defer cluster.Heal()
		// The fence and the checkpoint each need 35 s.
		for index := range cluster.CountNodes() {
			defer cluster.limitBandwidth(index, 100_000)()
		}
		stream.requireContent(reader, "/file")
	})
}

func TestReaderLeavesTheRevocationOfADeposedLeader(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		inode := cluster.startAbandonedStream("/file").file.GetInode()
		defer cluster.Heal()
		// No other request of this client corrects the route that it caches here.
		cluster.getValue(inode, schema.StatKey())
		leaderIndex := cluster.WaitForLeader(inode)
		defer cluster.limitBandwidth(leaderIndex, 100_000)()
		cluster.Network.SetAddedLatency(cluster.GetNodeName(leaderIndex), 50*time.Millisecond)
		scan := startCall(func() error {
			_, err := cluster.kv.Read(t.Context(), kvclient.ScanKeys(inode, nil, nil, 0))
			return err
		})
		cluster.WaitUntil("the leadership has moved", func() bool { return cluster.WaitForLeader(inode) != leaderIndex })
		transferTime := time.Now()
		require.NoError(t, <-scan)
		assert.Less(t, time.Since(transferTime), time.Second)
	})
}

func (c *testCluster) putRootValue(key string, length int) {
	_, err := c.kv.CommitIdempotent(c.t.Context(), kvclient.Put(fs.RootInode, []byte(key), &wire.Value{Data: make([]byte, length)}))
	require.NoError(c.t, err)
}

func TestCallWaitsWhileASlowFollowerCatchesUp(t *testing.T) {
	t.Run("the other follower fails", func(t *testing.T) { runSlowCatchUp(t, 2) })
	t.Run("the leader fails", func(t *testing.T) { runSlowCatchUp(t, 0) })
}

// runSlowCatchUp crashes the node whose index is failedOffset above the leader's.
func runSlowCatchUp(t *testing.T, failedOffset int) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		leaderIndex := cluster.WaitForLeader(fs.RootInode)
		defer cluster.limitBandwidth((leaderIndex+1)%3, 100_000)()
		// The other follower commits these entries. The slow one needs 40 s for them.
		for index := range 80 {
			cluster.putRootValue(fmt.Sprint("key", index), 50_000)
		}
		cluster.CrashNode((leaderIndex + failedOffset) % 3)
		if failedOffset == 0 { // A late election makes the call wait for a prober.
			cluster.Network.Partition([]string{cluster.GetNodeName((leaderIndex + 1) % 3)}, []string{cluster.GetNodeName((leaderIndex + 2) % 3)})
			time.AfterFunc(5*time.Second, cluster.Heal)
		}
		cluster.putRootValue("key", 1)
	})
}

func TestCallWaitsForTheSnapshotOfASlowFollower(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		leaderIndex := cluster.WaitForLeader(fs.RootInode)
		cluster.IsolateNode((leaderIndex + 1) % 3)
		// A snapshot of these rows needs 40 s.
		for index := range 80 {
			cluster.putRootValue(fmt.Sprint("key", index), 50_000)
		}
		time.Sleep(2 * truncation.StallTimeout)
		defer cluster.limitBandwidth((leaderIndex+1)%3, 100_000)()
		cluster.Heal()
		cluster.IsolateNode((leaderIndex + 2) % 3)
		defer cluster.Heal()
		cluster.putRootValue("key", 1)
	})
}

func TestSoleUploadOutlastsTheTimeoutOnASlowLink(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		file := cluster.openClient().openFile("file")
		cluster.IsolateNode(1)
		defer cluster.Heal()
		defer cluster.limitBandwidth(2, 20_000)()
		assert.NoError(t, writeAt(t, file, makeRandomBytes(1, 4<<20), 0))
	})
}
