package acceptance

import (
	"fmt"
	"math"
	"os"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestMountFailsWithoutMajorityAndRecovers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2)
	c.setClientTimeout("3s")
	c.control("kill-mount", "0")
	c.control("start-mount", "0")
	writeFile(t, c.getMountPath(0, "file"), []byte("old"))
	c.control("pause-node", "0")
	c.control("kill-node", "1")

	assert.ErrorIs(t, os.Mkdir(c.getMountPath(0, "directory"), 0o755), syscall.EIO)
	_, err := os.ReadFile(c.getMountPath(0, "file"))
	assert.ErrorIs(t, err, syscall.EIO)

	c.control("resume-node", "0")
	writeFile(t, c.getMountPath(1, "file"), []byte("new"))
	waitUntil(t, "the mount answers", func() bool {
		content, err := os.ReadFile(c.getMountPath(0, "file"))
		require.True(t, err != nil || string(content) == "new", "stale content %q", content)
		return err == nil
	})
}

// isBalanced reports whether nodeCount nodes each have a leader count and range bytes within 15% of the mean.
func (c *cluster) isBalanced(nodeCount int) bool {
	status := c.getStatus()
	var meanLeaderCount, meanBytes float64
	for _, node := range status.Nodes {
		meanLeaderCount += float64(node.LeaderCount) / float64(nodeCount)
		meanBytes += float64(node.RangeBytes) / float64(nodeCount)
	}
	for _, node := range status.Nodes {
		if math.Abs(float64(node.LeaderCount)/meanLeaderCount-1) > 0.15 || math.Abs(float64(node.RangeBytes)/meanBytes-1) > 0.15 {
			return false
		}
	}
	return len(status.Nodes) == nodeCount
}

func TestClusterGrowsAndReplacesLostNodeUnderLoad(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.control("start", "--node-flag=--repair-delay=5s")
	content := generateBytes(2 * mebibyte)
	for fileIndex := range 128 {
		writeFile(t, c.getMountPath(0, fmt.Sprint("cold-", fileIndex)), content)
	}
	defer c.startHandoffLoad()()

	c.control("add-node")
	waitUntil(t, "four nodes are balanced", func() bool { return c.isBalanced(4) })
	c.control("kill-node", "0")
	c.waitForLiveNodes(3)
	c.waitUntilHealthy()
	assert.Contains(t, c.runClient("fsck"), ": 0 problems")
}

func TestHundredsOfCallersCauseNoError(t *testing.T) {
	c := startCluster(t, 3, 2)
	var workers sync.WaitGroup
	for workerIndex := range 300 {
		workers.Go(func() {
			name := fmt.Sprint("file-", workerIndex)
			expected, err := publishFile(c.getMountPath(workerIndex%2, name), []int{100, 16 << 10, 2 * mebibyte}[workerIndex%3])
			if assert.NoError(t, err) {
				actual, err := os.ReadFile(c.getMountPath(1-workerIndex%2, name))
				assert.NoError(t, err)
				assert.True(t, string(expected) == string(actual), "content of %s", name)
			}
		})
	}
	workers.Wait()
}
