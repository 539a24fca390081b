package fs_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// runWhileStopped calls action for each node while all are down.
func (c *testCluster) runWhileStopped(action func(index int)) {
	for _, step := range []func(int){c.StopNode, action, c.RestartNode} {
		for index := range c.CountNodes() {
			step(index)
		}
	}
	c.WaitUntilUsable()
}

func TestCreateSkipsInodeNumbersInUse(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		first := c.openClient()
		inode := first.writeFile("/first", []byte("first"))
		for name, create := range map[string]func(*testClient) (*fs.Attributes, error){
			"file": func(client *testClient) (*fs.Attributes, error) {
				_, attributes, err := client.Create(t.Context(), superuser, fs.RootInode, "file", syscall.O_RDWR, 0o666)
				return attributes, err
			},
			"unnamed file": func(client *testClient) (*fs.Attributes, error) {
				_, attributes, err := client.CreateUnnamed(t.Context(), superuser, fs.RootInode, syscall.O_RDWR, 0o666)
				return attributes, err
			},
			"symbolic link": func(client *testClient) (*fs.Attributes, error) {
				return client.MakeSymlink(t.Context(), superuser, fs.RootInode, "link", "target")
			},
		} {
			_, err := c.kv.CommitIdempotent(t.Context(), kvclient.Delete(schema.CounterGroup, schema.InodeCounterKey()))
			require.NoError(t, err)
			attributes, err := create(c.openClient())
			require.NoError(t, err, name)
			assert.NotEqual(t, inode, attributes.Inode, name)
			assert.Equal(t, "first", string(first.readFile("/first")), name)
		}
	})
}

func TestClientThatHasSeenALostStateFailsUntilItIsReplaced(t *testing.T) {
	for _, restartCount := range []int{0, 20} {
		t.Run(fmt.Sprint(restartCount, " restarts"), func(t *testing.T) { checkClientAfterRestore(t, restartCount) })
	}
}

func checkClientAfterRestore(t *testing.T, restartCount int) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		client := c.openClient()
		client.writeFile("/earlier", []byte("earlier"))
		backups := map[int]*testcluster.Disk{}
		c.runWhileStopped(func(index int) { backups[index] = c.CopyDisk(index) })
		later := client.openFile("/later")
		c.SplitRange(later.GetInode())

		// The restored cluster passes the client's terms, indexes and timestamps before they meet.
		c.Network.Isolate(client.process.Name)
		c.runWhileStopped(func(index int) { c.RestoreDisk(index, backups[index]) })
		replacement := c.openClient()
		for index := range 50 {
			replacement.writeFile(fmt.Sprintf("/new-%d", index), []byte("new"))
		}
		time.Sleep(time.Minute)
		for range restartCount {
			c.runWhileStopped(func(int) {})
			replacement.writeFile("/new-0", []byte("new"))
			time.Sleep(3 * time.Second)
		}
		c.Heal()

		for _, err := range []error{
			writeAt(t, later, []byte("lost"), 0),
			getOpenError(client.OpenPath(t.Context(), superuser, "/created", syscall.O_RDWR|syscall.O_CREAT, 0o666)),
			getOpenError(client.OpenPath(t.Context(), superuser, "/earlier", syscall.O_RDONLY, 0)),
		} {
			assertErrno(t, syscall.EIO, err)
			assert.ErrorIs(t, err, kvclient.ErrStateLost)
		}
		assert.Equal(t, "earlier", string(replacement.readFile("/earlier")))
		assert.Equal(t, "new", string(replacement.readFile("/new-0")))
	})
}

func TestIdleClientOutlastsManyRestartsAndSplits(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		idle, active := c.openClient(), c.openClient()
		inode := idle.writeFile("/file", []byte("old"))
		c.SplitRange(inode)
		for range 10 {
			c.runWhileStopped(func(int) {})
			active.writeFile("/file", []byte("new"))
		}
		assert.Equal(t, "new", string(idle.readFile("/file")))
	})
}

func TestIdleClientOutlastsASplitAfterManyRestarts(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		idle, active := c.openClient(), c.openClient()
		inode := idle.writeFile("/file", []byte("old"))
		for range 12 {
			c.runWhileStopped(func(int) {})
			active.writeFile("/file", []byte("new"))
		}
		c.SplitRange(inode)
		assert.Equal(t, "new", string(idle.readFile("/file")))
	})
}
