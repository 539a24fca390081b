package fs_test

import (
	"flag"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func (c *testCluster) countPins(inode uint64) (count int) {
	for _, key := range c.listKeys(inode) {
		if key[0] == schema.PinPrefix()[0] {
			count++
		}
	}
	return count
}

func TestPinsOfOneFileDoNotWaitForEachOther(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		clients := c.openClients(100)
		inode := clients[0].writeFile("reference", nil)
		c.Network.SetLatency(5*time.Millisecond, 0)
		files := make([]*fs.File, len(clients))
		runConcurrently(len(clients), func(index int) { files[index] = clients[index].openFile("reference") })
		// A pin round starts within one heartbeat interval, and waits half a second.
		time.Sleep(2700 * time.Millisecond)
		assert.Equal(t, len(clients), c.countPins(inode))

		for _, file := range files {
			require.NoError(t, file.Close(t.Context()))
		}
		time.Sleep(2700 * time.Millisecond)
		assert.Zero(t, c.countPins(inode))
	})
}

var scaleSessionCount = flag.Int("scale-session-count", 600, "the number of sessions in TestIdleSessionsSpreadOverNodes")

func TestIdleSessionsSpreadOverNodes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{NodeCount: *scaleSessionCount / 50, RunsMaintenance: true, RunsPlacement: true})
		c := &testCluster{Cluster: cluster, t: t, kv: cluster.NewClient()}
		c.openClients(*scaleSessionCount)
		var mutex sync.Mutex
		requestCounts := map[string]int{}
		c.Network.SetMessageFaults(memnet.MessageFaults{Matches: func(source, destination string, _ rpc.Method) bool {
			mutex.Lock()
			defer mutex.Unlock()
			if strings.HasPrefix(source, "client") {
				requestCounts[destination]++
			}
			return false
		}})
		// The epoch is a single key, so its leader receives one of the two requests of each heartbeat.
		const window = 4 * time.Second
		c.WaitUntil("one node receives at most 60% of the requests, and each other at most 600 a second", func() bool {
			time.Sleep(window)
			mutex.Lock()
			defer mutex.Unlock()
			defer clear(requestCounts)
			counts := slices.Sorted(maps.Values(requestCounts))
			t.Logf("requests in %v, by node: %v", window, counts)
			return slices.Max(counts) <= *scaleSessionCount*int(window.Seconds())*6/10 && counts[len(counts)-2] <= 600*int(window.Seconds())
		})
		assert.Equal(t, *scaleSessionCount, c.countSessionKeys(), "no session has expired")
	})
}

func TestDirectoryOfManySubdirectoriesServesOneRequestPerLease(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		const subdirectoryCount = 50
		writer, reader := c.openClient(), c.openClient()
		top := writer.makeDirectory("top")
		inodes := make([]uint64, subdirectoryCount)
		for index := range inodes {
			inodes[index] = writer.makeDirectory("top/" + getFileName(index))
		}
		resolveAll := func() {
			for index, inode := range inodes {
				parent, _ := reader.resolveParent("top/" + getFileName(index) + "/name")
				require.Equal(t, inode, parent)
			}
		}
		requestCount := c.countRequests(reader)
		for range 3 {
			requestCount.Store(0)
			resolveAll()
			time.Sleep(1500 * time.Millisecond)
		}
		// Each subdirectory costs one read of its own keys. The rest includes the polls for recalls.
		assert.Less(t, requestCount.Load(), int64(subdirectoryCount*3/2))

		resolveAll()
		writer.renamePath("top/"+getFileName(7), "top/moved")
		_, err := reader.Lookup(t.Context(), superuser, top, getFileName(7))
		assertErrno(t, syscall.ENOENT, err)

		inodes[7] = writer.makeDirectory("top/" + getFileName(7))
		for range 3 {
			time.Sleep(3 * time.Second)
			resolveAll()
		}
		// This change finds no lease to recall, so only the version shows it.
		time.Sleep(2 * time.Second)
		writer.renamePath("top/"+getFileName(9), "top/moved")
		inodes[9] = writer.makeDirectory("top/" + getFileName(9))
		resolveAll()
	})
}

func TestMovesOutOfOneDirectoryOverlapUnderASnapshot(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		const moveCount = 40
		client := c.openClient()
		source := client.makeDirectory("source")
		c.SplitRange(source)
		c.SplitRange(source + 1)
		for index := range moveCount {
			client.makeDirectory(getFileName(index))
			client.writeFile("source/"+getFileName(index), nil)
		}
		snapshot, err := c.kv.Hold(t.Context(), 0, math.MaxUint64)
		require.NoError(t, err)
		defer snapshot.Release()
		c.Network.SetLatency(5*time.Millisecond, 5*time.Millisecond)

		startTime := time.Now()
		runConcurrently(moveCount, func(index int) { client.renamePath("source/"+getFileName(index), getFileName(index)+"/moved") })
		assert.Less(t, time.Since(startTime), 500*time.Millisecond)

		results, err := snapshot.Read(t.Context(), kvclient.ReadKey(source, schema.StatKey()))
		require.NoError(t, err)
		assert.EqualValues(t, moveCount, results[0].Value.GetField(schema.StatFieldEntryCount))
		assert.Empty(t, client.listNames(source))
	})
}
