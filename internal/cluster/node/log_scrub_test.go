package node_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/vfs"
)

// TestScrubFindsDamageOfTheLog damages the frames of a large Raft entry, and of the batch after it, on running nodes.
func TestScrubFindsDamageOfTheLog(t *testing.T) {
	for _, test := range []struct{ entryDamageBytes, nodeCount int }{{0, 3}, {1, 3}, {5000, 1}} {
		t.Run(fmt.Sprint(test.entryDamageBytes), func(t *testing.T) {
			runCorruptibleCluster(t, func(t *testing.T, c *corruptibleCluster) {
				time.Sleep(time.Second)
				for index := range test.nodeCount {
					c.invertLoggedBytes(index, []byte(c.value[:10_000]), test.entryDamageBytes)
					c.invertLoggedBytes(index, []byte(unflushedKey), 200)
				}
				time.Sleep(25 * time.Second)
				for index := range test.nodeCount {
					c.StopNode(index)
				}
				for index := range test.nodeCount {
					c.RestartNode(index)
				}
				c.WaitUntilUsable()
				if test.nodeCount == 1 {
					c.CrashNode(1)
					c.assertValue()
				} else {
					c.checkRepair()
				}
			})
		})
	}
}

// invertLoggedBytes changes length bytes from the first occurrence of pattern, in the file that the node has open.
func (c *corruptibleCluster) invertLoggedBytes(index int, pattern []byte, length int) {
	disk := c.GetDisk(index).BuildOfflineConfig().FS
	for _, path := range c.ListStoreFiles(index, "engine/*.wal") {
		content, err := engine.ReadFile(disk, path)
		require.NoError(c.t, err)
		if offset := bytes.Index(content, pattern); offset >= 0 {
			for damageIndex := range length {
				content[offset+damageIndex] ^= 0xff
			}
			file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			require.NoError(c.t, err)
			_, err = file.WriteAt(content[offset:offset+length], int64(offset))
			require.NoError(c.t, err)
			require.NoError(c.t, file.Close())
			return
		}
	}
	require.Fail(c.t, "no segment has the pattern")
}

// The log keeps a short suffix for a node that is down, and a restart removes its entries from the cache.
func TestScrubKeepsTheMajorityAfterDamageOfAnAppliedEntry(t *testing.T) {
	for name, leaderIndex := range map[string]int{"leader": 0, "follower": 1} {
		t.Run(name, func(t *testing.T) {
			runCorruptibleCluster(t, func(t *testing.T, c *corruptibleCluster) {
				c.StopNode(2)
				c.value = c.value[10_000:] + c.value[:10_000]
				putValue(t, c.NewClient(), c.value)
				c.StopNode(0)
				c.RestartNode(0)
				c.TransferLeadership(testGroup, leaderIndex)
				c.invertLoggedBytes(0, []byte(c.value[15_000:25_000]), 4096)
				time.Sleep(25 * time.Second)
				c.assertValue()

				c.CrashNode(0)
				c.RestartNode(0)
				c.RestartNode(2)
				c.TransferLeadership(testGroup, 2)
				c.checkRepair()
			})
		})
	}
}
