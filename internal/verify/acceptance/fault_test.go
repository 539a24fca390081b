package acceptance

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEachNodeFaultIsToleratedAndReversible(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2)
	assertFailure(t, c.newControlCommand("kill-node", "3"), "node index 3 is out of range")

	// Each step needs the node that the previous step restored for its majority.
	c.control("kill-node", "0")
	assert.Equal(t, "Z", getProcessState(c.getPID("node-0")))
	c.assertHandoff(0, 1)
	c.control("start-node", "0")

	c.control("pause-node", "1")
	assert.Equal(t, "T", getProcessState(c.getPID("node-1")))
	c.assertHandoff(1, 0)
	c.control("resume-node", "1")

	c.control("isolate-node", "2")
	c.waitForLiveNodes(2)
	assert.NotContains(t, "TZ", getProcessState(c.getPID("node-2")))
	c.assertHandoff(0, 1)
	c.control("heal")
	c.waitForLiveNodes(3)

	c.control("add-node")
	assert.DirExists(t, c.getPath("node", "3"))
	c.waitForLiveNodes(4)
	c.assertHandoff(1, 0)
}

func TestNodeWithEmptyDiskRejoins(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	content := generateBytes(9 * mebibyte)
	writeFile(t, c.getMountPath(0, "file"), content)
	c.control("kill-node", "0")
	require.NoError(t, os.RemoveAll(c.getPath("node", "0")))
	c.control("start-node", "0")
	c.waitForLiveNodes(3)
	assertContent(t, content, c.getMountPath(0, "file"))
}

func TestNodeWithRestoredDiskNeverServesOldContent(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	writeContent := func(content string) {
		requireSuccess(t, c.newClientCommand(strings.NewReader(content), "write", "/file"))
	}
	readArguments := []string{"cp", "nereid:/file", "/proc/self/fd/1"}
	writeContent("old")
	backupDirectory := filepath.Join(t.TempDir(), "backup")
	c.control("kill-node", "0")
	requireSuccess(t, exec.Command("cp", "-a", c.getPath("node", "0"), backupDirectory))
	c.control("start")
	c.control("kill-node", "2")
	writeContent("new")

	// Nodes 0 and 2 are now a majority on which the second write does not exist.
	c.control("kill-node", "0")
	c.control("kill-node", "1")
	require.NoError(t, os.RemoveAll(c.getPath("node", "0")))
	require.NoError(t, os.Rename(backupDirectory, c.getPath("node", "0")))
	c.control("start-node", "0")
	c.control("start-node", "2")
	defaultConfig := c.setClientTimeout("5s")
	assertFailure(t, c.newClientCommand(nil, readArguments...), "unavailable")
	writeFile(t, c.getPath("client.toml"), defaultConfig)

	c.control("start-node", "1")
	assert.Equal(t, "new", c.runClient(readArguments...))
	waitUntil(t, "node 0 is rebuilt", func() bool { return strings.Contains(c.runClient("status"), "healthy") })
	c.control("kill-node", "1")
	assert.Equal(t, "new", c.runClient(readArguments...))
}

// setClientTimeout applies to the clients and mounts that start later. It returns the previous client.toml.
func (c *cluster) setClientTimeout(timeout string) []byte {
	previous := readFile(c.t, c.getPath("client.toml"))
	writeFile(c.t, c.getPath("client.toml"), fmt.Appendf(nil, "%stimeout = %q\n", previous, timeout))
	return previous
}

func TestIsolatedOrKilledMountFailsAndRecovers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2)
	c.setClientTimeout("3s")
	c.control("kill-mount", "0")
	assert.ErrorIs(t, os.Mkdir(c.getMountPath(0, "directory"), 0o755), syscall.ENOTCONN)
	c.control("start-mount", "0")
	c.assertHandoff(0, 1)

	c.control("isolate-mount", "0")
	assert.ErrorIs(t, os.Mkdir(c.getMountPath(0, "directory"), 0o755), syscall.EIO)
	c.assertHandoff(1, 1)
	c.control("heal")
	waitUntil(t, "the mount answers", func() bool { return os.WriteFile(c.getMountPath(0, "file"), nil, 0o644) == nil })
	c.assertHandoff(0, 1)
}

// fileSizes covers the inline and the payload paths.
var fileSizes = []int{1, 4096, 100_000, mebibyte + 1, 9 * mebibyte}

// publishFile writes, rewrites, truncates and renames a file, and returns its final content.
func publishFile(path string, size int) ([]byte, error) {
	file, err := os.Create(path + ".partial")
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content := generateBytes(size + 1)
	if _, err := file.Write(content); err != nil {
		return nil, err
	}
	middle := content[size/3 : size/2]
	copy(middle, generateBytes(len(middle)))
	if _, err := file.WriteAt(middle, int64(size/3)); err != nil {
		return nil, err
	}
	if err := file.Truncate(int64(size)); err != nil {
		return nil, err
	}
	return content[:size], os.Rename(path+".partial", path)
}

func TestKillingEveryProcessKeepsAcknowledgedCalls(t *testing.T) {
	t.Parallel()
	const workerCount = 4
	c := startCluster(t, 4, 2)
	var acknowledgedFiles sync.Map
	var acknowledgedCount atomic.Int64
	for round := range 2 {
		// Workers run until the kill fails one of their calls.
		var workers sync.WaitGroup
		var isKilled atomic.Bool
		for workerIndex := range workerCount {
			workers.Go(func() {
				for fileIndex := 0; ; fileIndex++ {
					name := fmt.Sprintf("%d-%d-%d", round, workerIndex, fileIndex)
					content, err := publishFile(c.getMountPath(workerIndex%2, name), fileSizes[fileIndex%len(fileSizes)])
					if err != nil {
						assert.True(t, isKilled.Load(), "error before the kill: %v", err)
						return
					}
					acknowledgedFiles.Store(name, content)
					acknowledgedCount.Add(1)
				}
			})
		}
		targetCount := acknowledgedCount.Load() + 30
		waitUntil(t, "files are acknowledged", func() bool { return t.Failed() || acknowledgedCount.Load() >= targetCount })
		isKilled.Store(true)
		for _, pid := range c.listPIDs() {
			assert.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
		}
		for mountIndex := range 2 {
			c.control("kill-mount", strconv.Itoa(mountIndex))
		}
		workers.Wait()

		c.control("start")
		for name, content := range acknowledgedFiles.Range {
			assertContent(t, content.([]byte), c.getMountPath(round, name.(string)))
			assert.NoFileExists(t, c.getMountPath(round, name.(string)+".partial"))
		}
		assert.Contains(t, c.runClient("fsck"), ": 0 problems")
	}
}
