package fs_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nereidfs/nereid/internal/kv/kvserver"
)

// countCommits returns the number of commit requests that the nodes have served.
func (c *testCluster) countCommits() (count uint64) {
	for index := range c.CountNodes() {
		durations := c.GetStore(index).GetRequestMetrics().Operations[kvserver.KindCommit].Durations.GetDistribution()
		count += durations.GetCount()
	}
	return count
}

func TestSmallConcurrentWriteChangesShareCommits(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		// The last call is beyond the end of the file, which fails the commit that it shares.
		const callCount = 128
		client, expected := cluster.openClient(), make([]byte, 3*(callCount-1))
		client.writeFile("file", expected)
		file := client.openFile("file")
		initialCommitCount := cluster.countCommits()
		runConcurrently(callCount, func(index int) {
			data := []byte{0, byte(index + 1), 0}
			copy(expected[3*index:], data)
			assert.NoError(t, file.WriteChanges(t.Context(), superuser, data, make([]byte, 3), int64(3*index)))
		})
		commitCount := cluster.countCommits() - initialCommitCount
		assert.Positive(t, commitCount)
		assert.Less(t, commitCount, uint64(callCount/2))
		assert.Equal(t, expected, client.readFile("file"))
	})
}
