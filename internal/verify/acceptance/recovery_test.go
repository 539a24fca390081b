package acceptance

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRecoverAfterLossOfTwoDisks(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2)
	// The survivor is then in the majority of every write.
	c.control("kill-node", "2")
	content := generateBytes(20 * mebibyte)
	writeFile(t, c.getMountPath(0, "file"), content)
	c.control("kill-node", "1")
	for _, index := range []string{"1", "2"} {
		require.NoError(t, os.RemoveAll(c.getPath("node", index)))
		c.control("start-node", index)
	}
	arguments := []string{"node", "recover"}
	waitUntil(t, "both disks are replaced", func() bool {
		arguments = arguments[:2]
		for _, node := range c.getStatus().Nodes {
			if node.Liveness == "lost" {
				arguments = append(arguments, node.Address)
			}
		}
		return len(arguments) == 4
	})
	assert.Contains(t, c.runClient("status"), "nereid node recover")
	assertFailure(t, c.newClientCommand(nil, arguments[:3]...), "name them if they are lost too: "+arguments[3])
	assert.Contains(t, c.runClient(arguments...), "Nothing was changed")
	assert.Positive(t, c.getStatus().UnavailableRangeCount)

	arguments = append(arguments, "--accept-data-loss")
	assert.Contains(t, c.runClient(arguments...), "Ranges without one: 0.")
	assert.Contains(t, c.runClient(arguments...), "nothing to recover")
	assertContent(t, content, c.getMountPath(1, "file"))
	waitUntil(t, "the cluster is healthy", func() bool { return strings.Contains(c.runClient("status"), " healthy\n") })
	for _, r := range c.getStatus().Ranges {
		assert.Len(t, r.Voters, 3)
	}
	c.assertHandoff(0, 1)
	c.runClient("fsck", "--repair")
}
