package fs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestFileTimesAreCorrectOnceTheClocksAre(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		writer, other := cluster.openClient(), cluster.openClient()
		for _, step := range []time.Duration{9 * time.Hour, -9 * time.Hour} {
			for index := range cluster.CountNodes() {
				cluster.GetClock(index).StepWall(step)
			}
			time.Sleep(time.Second)
			writer.writeFile("/first", []byte("data"))
		}
		stream := writer.startStream("/file")
		delegated := writer.statPath("/file")
		assert.WithinDuration(t, time.Now(), delegated.ModifyTime, time.Second)
		assert.WithinDuration(t, time.Now(), delegated.BirthTime, time.Second)
		assert.Equal(t, delegated.ModifyTime, other.statPath("/file").ModifyTime)
		require.NoError(t, stream.file.Close(t.Context()))
		assert.Equal(t, delegated.ModifyTime, other.statPath("/file").ModifyTime)

		time.Sleep(3 * time.Second)
		other.writeFile("/file", []byte("data"))
		assert.WithinDuration(t, time.Now(), writer.statPath("/file").ModifyTime, time.Second)
	})
}
