package monitor_test

import (
	"bytes"
	"crypto/rand"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/monitor"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func writeStream(t *testing.T, fileSystem *fs.FileSystem, writeCount, writeBytes int) {
	file, _, err := fileSystem.Create(t.Context(), fs.Credentials{}, fs.RootInode, rand.Text(), syscall.O_WRONLY, 0o644)
	require.NoError(t, err)
	for index := range writeCount {
		require.NoError(t, file.Write(t.Context(), fs.Credentials{}, bytes.NewReader(make([]byte, writeBytes)), int64(index*writeBytes), int64(writeBytes)))
	}
	require.NoError(t, file.Close(t.Context()))
}

func TestActivityCountsEachDelegatedWriteOnce(t *testing.T) {
	const writeBytes, interval = 4 << 10, 30 * time.Second
	// The second stream has one staged checkpoint, and both end with an inline one.
	for _, writeCount := range []int{30, 1050} {
		synctest.Test(t, func(t *testing.T) {
			cluster := testcluster.Start(t, testcluster.Config{})
			cluster.Network.SetLatency(time.Millisecond, time.Millisecond)
			var activity *monitor.Activity
			var err error
			var measurement sync.WaitGroup
			measurement.Go(func() {
				activity, err = monitor.MeasureActivity(t.Context(), cluster.Admin, cluster.ListAddresses(), interval, 10)
			})
			time.Sleep(time.Second)
			writeStream(t, openFileSystem(t, cluster), writeCount, writeBytes)
			measurement.Wait()
			require.NoError(t, err)

			requestCounts := map[string]float64{}
			for _, operation := range activity.Operations {
				requestCounts[operation.Name] = operation.RequestsPerSecond * interval.Seconds()
			}
			const maxUndelegatedCount = 10
			assert.InDelta(t, writeCount-maxUndelegatedCount/2, requestCounts["write_record"], maxUndelegatedCount/2)
			assert.Greater(t, activity.RequestsPerSecond*interval.Seconds(), float64(writeCount))
			assert.InDelta(t, writeCount*writeBytes, activity.WrittenBytesPerSecond*interval.Seconds(), 1)
		})
	}
}

func TestSessionCountIsCorrectOrUnknown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{RunsMaintenance: true})
		openFileSystem(t, cluster)
		hasOneSession := func() bool {
			count := getStatus(t, cluster).SessionCount
			return count != nil && *count == 1
		}
		cluster.WaitUntil("the session is counted", hasOneSession)

		leaderIndex := (cluster.WaitForLeader(schema.EpochGroup) + 1) % cluster.CountNodes()
		cluster.TransferLeadership(schema.EpochGroup, leaderIndex)
		for range 100 {
			if count := getStatus(t, cluster).SessionCount; count != nil {
				require.EqualValues(t, 1, *count, "after a change of the counting node")
			}
			time.Sleep(30 * time.Millisecond)
		}
		require.True(t, hasOneSession())

		cluster.Network.Partition([]string{"admin"}, []string{cluster.GetNodeName(leaderIndex)})
		assert.Nil(t, getStatus(t, cluster).SessionCount, "the counting node does not answer")
	})
}

func TestRebalancingOntoNewNodesLeavesStatusHealthy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{NodeCount: 6, MetadataRangeCount: 12, DataRangeCount: 12, CodedRangeCount: 6, RunsPlacement: true, RunsMaintenance: true})
		cluster.Network.SetLatency(5*time.Millisecond, 20*time.Millisecond)
		fileSystem := openFileSystem(t, cluster)
		for range 12 {
			writeStream(t, fileSystem, 1, 4<<20)
			writeStream(t, fileSystem, 1, 256<<10)
		}
		startTime := time.Now()
		for range 4 {
			cluster.Network.LimitBandwidth(cluster.GetNodeName(cluster.AddNode()), 1<<20)
		}
		for copyingCount := 0; copyingCount < 30; time.Sleep(20 * time.Millisecond) {
			status := getStatus(t, cluster)
			require.Empty(t, status.Problems)
			require.Zero(t, status.Chunks.DegradedCount)
			require.Less(t, time.Since(startTime), 5*time.Minute, "only %d reports have shown a copy in progress", copyingCount)
			if status.Repair.CopyCount > 0 {
				copyingCount++
			}
		}
	})
}
