package kvserver_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/logclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

const (
	streamRoundTrip = 4 * time.Millisecond
	// The first records of a log can wait for a connection, a credit or the apply of its key.
	warmUpRecordCount = 10
)

// openLogsForShortRecords returns logCount further logs of the holder of first.
func openLogsForShortRecords(first *testLog, logCount int) (logs []*testLog) {
	t, holder := first.t, first.holder
	for range logCount {
		id, err := holder.KV.NewRequestID(t.Context())
		require.NoError(t, err)
		descriptor, err := holder.logs.OpenLogForShortRecords(t.Context(), getGroup(0), id)
		require.NoError(t, err)
		logs = append(logs, &testLog{t: t, logReader: first.logReader, descriptor: descriptor, writer: holder.logs.NewWriter(descriptor)})
	}
	return logs
}

// countAppendCalls also gives the network streamRoundTrip.
func countAppendCalls(cluster *testcluster.Cluster) *atomic.Int64 {
	var callCount atomic.Int64
	cluster.Network.SetLatency(streamRoundTrip/2, 0)
	cluster.Network.SetMessageFaults(memnet.MessageFaults{DropRequestProbability: 1, Matches: func(_, _ string, method rpc.Method) bool {
		if method == logclient.MethodAppendLogs {
			callCount.Add(1)
		}
		return false
	}})
	return &callCount
}

// writeStreams writes getRecordCount(index) records to each log, with a different pause between
// the records of each, and verifies them. It returns the longest duration of a write after the warm-up.
func writeStreams(logs []*testLog, getRecordCount func(index int) int) (maxDuration time.Duration) {
	var mutex sync.Mutex
	var streams sync.WaitGroup
	for index, log := range logs {
		streams.Go(func() {
			for recordIndex := range getRecordCount(index) {
				time.Sleep(time.Duration(index) * 50 * time.Microsecond)
				startTime := time.Now()
				assert.NoError(log.t, log.sendRecords(1000))
				mutex.Lock()
				if recordIndex >= warmUpRecordCount {
					maxDuration = max(maxDuration, time.Since(startTime))
				}
				mutex.Unlock()
			}
		})
	}
	streams.Wait()
	for _, log := range logs {
		log.requireFence(0, len(log.records))
	}
	return maxDuration
}

func TestSequentialWritersOfShortRecordsShareTheirCalls(t *testing.T) {
	for name, config := range map[string]testcluster.Config{"3 nodes": {}, "18 nodes": {NodeCount: 18, DataRangeCount: 18}} {
		t.Run(name, func(t *testing.T) {
			runLogTest(t, config, func(t *testing.T, first *testLog) {
				const logCount, recordCount = 12, 60
				logs := openLogsForShortRecords(first, logCount)
				callCount := countAppendCalls(first.cluster)
				writeStreams(logs, func(int) int { return recordCount })
				require.Positive(t, callCount.Load())
				require.Less(t, callCount.Load(), int64(logCount*recordCount*3/2), "separate calls would be at least two for each record")
			})
		})
	}
}

func TestWriterThatStopsDelaysOthersByAFractionOfARoundTrip(t *testing.T) {
	runLogTest(t, testcluster.Config{}, func(t *testing.T, first *testLog) {
		logs := openLogsForShortRecords(first, 12)
		countAppendCalls(first.cluster)
		maxDuration := writeStreams(logs, func(index int) int { return 20 + index })
		require.Less(t, maxDuration, 2*streamRoundTrip)
	})
}

func TestLogsOfShortRecordsShareAGroupInALargeCluster(t *testing.T) {
	runLogTest(t, testcluster.Config{NodeCount: 18, DataRangeCount: 18}, func(t *testing.T, first *testLog) {
		logCounts := map[uint64]int{}
		for _, log := range openLogsForShortRecords(first, 12) {
			logCounts[log.descriptor.Group]++
		}
		require.Len(t, logCounts, 3)
		require.NotContains(t, logCounts, first.descriptor.Group)
	})
}
