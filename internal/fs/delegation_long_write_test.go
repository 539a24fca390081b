package fs_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLongWritesBypassTheLogsOnlyWhileTheyAreConcurrent(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		const length, writeCount, streamCount = 600_000, 4, 3
		cluster.Network.SetLatency(400*time.Microsecond, 600*time.Microsecond)
		writer := cluster.openClient()
		var streams []*testStream
		for index := range streamCount {
			streams = append(streams, writer.startStream(fmt.Sprint("/file", index)))
		}
		countNewRecords := func(activeCount int) uint64 {
			initialCount := writer.GetDelegationCounts().Records
			runConcurrently(activeCount, func(index int) {
				for range writeCount {
					streams[index].extend(length)
				}
			})
			return writer.GetDelegationCounts().Records - initialCount
		}
		require.EqualValues(t, writeCount, countNewRecords(1))
		countNewRecords(streamCount)
		require.Zero(t, countNewRecords(streamCount))
		time.Sleep(3 * time.Second)
		require.NotZero(t, countNewRecords(1))

		require.Zero(t, writer.GetDelegationCounts().Revocations)
		reader := cluster.openClient()
		for index, stream := range streams {
			stream.requireContent(reader, fmt.Sprint("/file", index))
		}
	})
}
