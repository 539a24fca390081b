package acceptance

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
)

// startHandoffLoad hands a file from mount 0 to mount 1 repeatedly, until the result is called. Any failed call fails the test.
func (c *cluster) startHandoffLoad() (stop func()) {
	var load sync.WaitGroup
	var isStopped atomic.Bool
	load.Go(func() {
		for !c.t.Failed() && !isStopped.Load() {
			expected, err := publishFile(c.getMountPath(0, "hot"), 10_000)
			assert.NoError(c.t, err)
			actual, err := os.ReadFile(c.getMountPath(1, "hot"))
			assert.NoError(c.t, err)
			assert.Equal(c.t, expected, actual)
		}
	})
	return func() { isStopped.Store(true); load.Wait() }
}

func TestRestartDrainAndDecommissionUnderLoad(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4, 2)
	content := generateBytes(20 * mebibyte)
	writeFile(t, c.getMountPath(0, "cold"), content)
	defer c.startHandoffLoad()()

	assert.Contains(t, c.runClient("node", "restart", "--all"), "[4/4]")
	for index := range 4 {
		assert.Equal(t, 2, strings.Count(string(readFile(t, c.getPath("log", fmt.Sprintf("node-%d.log", index)))), "msg=ready"))
	}

	nodes := c.getStatus().Nodes
	c.runClient("node", "drain", nodes[0].Address)
	assertFailure(t, c.newClientCommand(nil, "node", "drain", nodes[1].Address), "first start or resume "+nodes[0].Address)
	assertFailure(t, c.newClientCommand(nil, "node", "drain", "127.0.0.1"), "names 4 nodes")
	c.runClient("node", "resume", nodes[0].Address)

	c.runClient("node", "decommission", nodes[0].Address)
	assert.Zero(t, c.getStatus().Nodes[0].RangeBytes)
	assertFailure(t, c.newClientCommand(nil, "node", "decommission", nodes[1].Address), "2 serving nodes would remain")
	assertContent(t, content, c.getMountPath(1, "cold"))
	c.runClient("fsck")
}
