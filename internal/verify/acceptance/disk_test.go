package acceptance

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/verify/clusterdriver"
)

// fillDisks creates files of fileSize bytes in several directories until each gets ENOSPC, and returns the directories.
func (c *cluster) fillDisks(fileSize int) (directories []string) {
	var workers sync.WaitGroup
	for workerIndex := range 8 {
		directory := c.getMountPath(workerIndex%2, strconv.Itoa(workerIndex))
		require.NoError(c.t, os.Mkdir(directory, 0o755))
		directories = append(directories, directory)
	}
	for _, directory := range directories {
		workers.Go(func() {
			var err error
			for fileIndex := 0; err == nil; fileIndex++ {
				err = os.WriteFile(filepath.Join(directory, strconv.Itoa(fileIndex)), generateBytes(fileSize), 0o644)
			}
			assert.ErrorIs(c.t, err, syscall.ENOSPC)
		})
	}
	workers.Wait()
	return directories
}

// assertRecoveryFromFullDisks expects that deletion makes room for a new file, and that no node has stopped.
func (c *cluster) assertRecoveryFromFullDisks(fileSize int) {
	t := c.t
	for _, directory := range c.fillDisks(fileSize) {
		require.NoError(t, os.RemoveAll(directory))
	}
	content := generateBytes(16 * mebibyte)
	// The failed attempts must not take the space that the deletion frees.
	waitUntil(t, "a repeated write succeeds", func() bool {
		err := os.WriteFile(c.getMountPath(0, "file"), content, 0o644)
		if err != nil {
			require.ErrorIs(t, err, syscall.ENOSPC)
		}
		return err == nil
	})
	require.NoError(t, os.Remove(c.getMountPath(0, "file")))
	waitUntil(t, "every node has space", func() bool {
		return !slices.ContainsFunc(c.getStatus().Nodes, func(node clusterdriver.NodeStatus) bool { return node.AvailableBytes < 2*int64(len(content)) })
	})
	writeFile(t, c.getMountPath(0, "file"), content)
	assertContent(t, content, c.getMountPath(1, "file"))
	c.waitForLiveNodes(3)
	assert.Contains(t, c.runClient("fsck"), ": 0 problems")
}

func TestClusterRecoversFromReachingItsCapacity(t *testing.T) {
	for name, fileSize := range map[string]int{"payloads": 2 * mebibyte, "inline": 30_000} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t)
			c.control("start", "--node-flag=--capacity=64MiB")
			c.assertRecoveryFromFullDisks(fileSize)
		})
	}
}

// mountSmallFilesystem covers directory with an empty filesystem of 192 MiB.
func mountSmallFilesystem(t *testing.T, directory string) {
	if err := syscall.Mount("tmpfs", directory, "tmpfs", 0, "size=192m"); err != nil {
		t.Skipf("cannot mount a small filesystem: %v", err)
	}
	t.Cleanup(func() { assert.NoError(t, syscall.Unmount(directory, syscall.MNT_DETACH)) })
}

func TestNodeSurvivesInlineWritesThatFillOnlyItsFilesystem(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2)
	c.control("kill-node", "0")
	mountSmallFilesystem(t, c.getPath("node", "0"))
	c.control("start-node", "0")
	c.waitUntilHealthy()
	c.assertRecoveryFromFullDisks(30_000)
}

func TestStreamsOfSmallWritesStopAtTheReserve(t *testing.T) {
	const writerCount, blockLength = 12, 64 << 10
	t.Parallel()
	c := startClusterOnSmallFilesystem(t)
	block := generateBytes(blockLength)
	blockCounts := make([]int, writerCount)
	var files []*os.File
	for index := range writerCount {
		file, err := os.Create(c.getMountPath(index%2, strconv.Itoa(index)))
		require.NoError(t, err)
		defer file.Close()
		files = append(files, file)
	}
	var writers sync.WaitGroup
	for index, file := range files {
		writers.Go(func() {
			for {
				if _, err := file.Write(block); err != nil {
					assert.ErrorIs(t, err, syscall.ENOSPC)
					assert.NoError(t, file.Close())
					return
				}
				blockCounts[index]++
			}
		})
	}
	writers.Wait()
	for index, count := range blockCounts {
		path := c.getMountPath(1-index%2, strconv.Itoa(index))
		assertContent(t, bytes.Repeat(block, count), path)
		require.NoError(t, os.Remove(path))
	}
}

func TestNodeRecoversFromFillingItsEngineDevice(t *testing.T) {
	t.Parallel()
	engineDirectory := t.TempDir()
	mountSmallFilesystem(t, engineDirectory)
	c := newCluster(t)
	c.control("start", "--node-flag=--engine-directory="+engineDirectory)
	writeFile(t, c.getMountPath(0, "file"), nil)

	foreignPath := filepath.Join(engineDirectory, "foreign")
	require.ErrorIs(t, os.WriteFile(foreignPath, make([]byte, 192*mebibyte), 0o644), syscall.ENOSPC)
	require.ErrorIs(t, os.WriteFile(c.getMountPath(0, "file"), generateBytes(mebibyte), 0o644), syscall.ENOSPC)
	require.ErrorIs(t, os.Mkdir(c.getMountPath(0, "directory"), 0o755), syscall.ENOSPC)
	waitUntil(t, "no node reports available bytes", func() bool {
		return !slices.ContainsFunc(c.getStatus().Nodes, func(node clusterdriver.NodeStatus) bool { return node.AvailableBytes > 0 })
	})
	waitUntil(t, "the status reports the device", func() bool { return strings.Contains(c.runClient("status"), "3 nodes with a full engine device") })
	require.NoError(t, os.Remove(foreignPath))
	c.assertHandoff(0, 1) // Gossip still reports the nodes as full.

	for _, directory := range c.fillDisks(30_000) {
		require.NoError(t, os.RemoveAll(directory))
	}
	var device syscall.Statfs_t
	waitUntil(t, "the engines free half of the device", func() bool {
		require.NoError(t, syscall.Statfs(engineDirectory, &device))
		return device.Bavail > device.Blocks/2
	})
	c.waitUntilHealthy()
	c.assertHandoff(0, 1)
	c.waitForLiveNodes(3)
}

// startClusterOnSmallFilesystem starts three nodes that share one.
func startClusterOnSmallFilesystem(t *testing.T) *cluster {
	c := newCluster(t)
	c.control("start")
	c.control("stop")
	require.NoError(t, os.Rename(c.getPath("node"), c.getPath("original")))
	require.NoError(t, os.Mkdir(c.getPath("node"), 0o755))
	mountSmallFilesystem(t, c.getPath("node"))
	require.NoError(t, os.CopyFS(c.getPath("node"), os.DirFS(c.getPath("original"))))
	c.control("start")
	c.waitForLiveNodes(3)
	return c
}

func TestClusterSurvivesAnotherProgramFillingItsSharedDisk(t *testing.T) {
	t.Parallel()
	c := startClusterOnSmallFilesystem(t)
	assert.EqualValues(t, 192*mebibyte, c.getStatus().CapacityBytes)
	for fileIndex := range 500 {
		writeFile(t, c.getMountPath(0, strconv.Itoa(fileIndex)), nil)
	}

	require.ErrorIs(t, os.WriteFile(c.getPath("node", "foreign"), make([]byte, 192*mebibyte), 0o644), syscall.ENOSPC)
	assert.ErrorIs(t, os.WriteFile(c.getMountPath(0, "0"), generateBytes(mebibyte), 0o644), syscall.ENOSPC)
	assert.ErrorIs(t, os.Mkdir(c.getMountPath(0, "directory"), 0o755), syscall.ENOSPC)
	for fileIndex := range 500 {
		require.NoError(t, os.Remove(c.getMountPath(1, strconv.Itoa(fileIndex))))
	}

	require.NoError(t, os.Remove(c.getPath("node", "foreign")))
	waitUntil(t, "every node has space", func() bool {
		return !slices.ContainsFunc(c.getStatus().Nodes, func(node clusterdriver.NodeStatus) bool { return node.AvailableBytes == 0 })
	})
	c.assertHandoff(0, 1)
	c.waitForLiveNodes(3)
}

func (c *cluster) waitUntilHealthy() {
	c.t.Helper()
	waitUntil(c.t, "every replica is on a live node", func() bool { return strings.Contains(c.runClient("status"), "healthy") })
}

func (c *cluster) waitForLogMessage(nodeIndex int, message string) {
	c.t.Helper()
	waitUntil(c.t, fmt.Sprintf("node %d logs %q", nodeIndex, message), func() bool {
		return bytes.Contains(readFile(c.t, c.getPath("log", fmt.Sprintf("node-%d.log", nodeIndex))), []byte(message))
	})
}

// corruptFiles overwrites byteCount bytes in every 32 KiB of the files of a node's store that match pattern.
func (c *cluster) corruptFiles(nodeIndex int, pattern string, byteCount int) {
	c.t.Helper()
	paths, err := filepath.Glob(c.getPath("node", strconv.Itoa(nodeIndex), "store", pattern))
	require.NoError(c.t, err)
	require.NotEmpty(c.t, paths)
	for _, path := range paths {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(c.t, err)
		info, err := file.Stat()
		require.NoError(c.t, err)
		for offset := int64(100); offset < min(info.Size(), 32*mebibyte); offset += 32 << 10 {
			_, err = file.WriteAt(generateBytes(byteCount), offset)
			require.NoError(c.t, err)
		}
		require.NoError(c.t, file.Close())
	}
}

func TestScrubRepairsPayloadsOfRunningNode(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.control("start", "--node-flag=--scrub-interval=1s")
	content := generateBytes(mebibyte)
	requireSuccess(t, c.newClientCommand(bytes.NewReader(content), "write", "/file"))
	// All three copies are damaged in turn, so the final read depends on the repairs.
	for nodeIndex := range 3 {
		c.waitForLogMessage(nodeIndex, "payload_count=1 corrupt_count=0")
	}
	for nodeIndex := range 3 {
		c.control("pause-node", strconv.Itoa(nodeIndex))
		c.corruptFiles(nodeIndex, "payload/*", 8)
		c.control("resume-node", strconv.Itoa(nodeIndex))
		waitUntil(t, "the payload is repaired", func() bool {
			nodeLog := string(readFile(t, c.getPath("log", fmt.Sprintf("node-%d.log", nodeIndex))))
			_, tail, isDetected := strings.Cut(nodeLog, "corrupt payload")
			return isDetected && strings.Contains(tail, "corrupt_count=0")
		})
	}
	assertContent(t, content, c.getMountPath(0, "file"))
}

// lengthenLog writes small files until the newest used segment of a node's log is so long that corruptFiles must hit a record.
func (c *cluster) lengthenLog(nodeIndex int) {
	waitUntil(c.t, "the log has 128 KiB", func() bool {
		writeFile(c.t, c.getMountPath(0, "small"), generateBytes(30<<10))
		paths, err := filepath.Glob(c.getPath("node", strconv.Itoa(nodeIndex), "store", "engine/*.wal"))
		require.NoError(c.t, err)
		usedByteCount := 0
		for _, path := range paths {
			content, _ := os.ReadFile(path) // The node may have removed it.
			usedByteCount = cmp.Or(len(bytes.TrimRight(content, "\x00")), usedByteCount)
		}
		return usedByteCount >= 128<<10
	})
}

func TestNodeWithCorruptEngineRejoins(t *testing.T) {
	for name, pattern := range map[string]string{"tables and parity": "engine/*.sst*", "logs": "engine/*.wal", "manifest": "engine/MANIFEST-*"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t)
			c.control("start", "--node-flag=--scrub-interval=2s")
			// A restart moves the log into a table.
			c.control("kill-node", "0")
			c.control("start-node", "0")
			content := generateBytes(5 * mebibyte)
			writeFile(t, c.getMountPath(0, "file"), content)
			c.lengthenLog(0)
			c.control("kill-node", "0")
			c.corruptFiles(0, pattern, 512)
			c.control("start-node", "0")

			assertContent(t, content, c.getMountPath(1, "file"))
			c.waitForLogMessage(0, "deleting a stale store")
			c.waitUntilHealthy()
			c.control("kill-node", "1")
			assert.True(t, string(content) == c.runClient("cp", "nereid:/file", "/dev/stdout"), "content without node 1")
		})
	}
}
