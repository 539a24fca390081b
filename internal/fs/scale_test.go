package fs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/schema"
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
