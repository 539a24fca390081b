package fs_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestSmallConcurrentWriteChangesShareCommits(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		const callCount = 128
		client, expected := cluster.openClient(), make([]byte, 3*(callCount-1))
		client.writeFile("file", expected)
		file := client.openFile("file")
		writeConcurrently := func(count, firstValue int) {
			runConcurrently(count, func(index int) {
				data := []byte{0, byte(index + firstValue), 0}
				copy(expected[3*index:], data)
				assert.NoError(t, file.WriteChanges(t.Context(), superuser, data, make([]byte, 3), int64(3*index)))
			})
			assert.Equal(t, expected, client.readFile("file"))
		}
		requestCount := cluster.countRequests(client)
		writeConcurrently(callCount-1, 1)
		assert.Less(t, requestCount.Load(), int64(callCount/2))
		// The last call is beyond the end of the file, which fails the commit that it shares.
		// Each call of that commit then reads the size, so requestCount no longer counts only commits.
		writeConcurrently(callCount, 2)
	})
}
