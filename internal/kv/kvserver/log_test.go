package kvserver_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/placement"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/logclient"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func TestFenceReturnsTheRecordsAndStopsTheHolder(t *testing.T) {
	runLogTest(t, testcluster.Config{}, func(t *testing.T, log *testLog) {
		require.Zero(t, log.readTail().Sequence)
		log.writeRecords(1, 4096, wire.MaxLogRecordBytes, 100)
		log.writer.Truncate(2)
		log.writeRecords(16 << 10)
		require.Equal(t, log.records[4].MapLength, log.readTail().MapLength)
		_, err := log.logReader.FenceLog(t.Context(), log.descriptor, 1)
		require.ErrorIs(t, err, logclient.ErrLogTruncated)
		log.requireFence(2, 5)
		log.requireFence(4, 5)
		require.ErrorIs(t, log.sendRecords(10), logclient.ErrLogFenced)
		require.NoError(t, log.writer.Wait(t.Context(), 5))

		require.NoError(t, log.logReader.CloseLog(t.Context(), log.descriptor))
		log.waitForNoLogs()
		log.requireFence(2, 2)
		require.Nil(t, log.readTail())
	})
}

func TestFenceOfAnyTwoNodesFindsEveryAcknowledgedRecord(t *testing.T) {
	runLogTest(t, testcluster.Config{}, func(t *testing.T, log *testLog) {
		log.writeRecords(4096)
		log.blockHolder(log.nodeIndexes[0])
		log.writeRecords(4096, 10)
		log.cluster.IsolateNode(log.nodeIndexes[1])
		log.requireFence(0, 3)
		log.cluster.Heal()
		require.ErrorIs(t, log.sendRecords(10), logclient.ErrLogFenced)
	})
}

func TestNodeAcknowledgesOnlyUpToTheFirstGap(t *testing.T) {
	runLogTest(t, testcluster.Config{}, func(t *testing.T, log *testLog) {
		for _, step := range []struct{ sequence, expectedTail uint64 }{{3, 0}, {1, 1}, {1, 1}, {5, 1}, {2, 3}, {3, 3}} {
			require.Equal(t, step.expectedTail, log.appendToNode(log.nodeIndexes[0], newLogRecord(step.sequence, 4096)).Tail.Sequence)
		}
		log.cluster.IsolateNode(log.nodeIndexes[1])
		require.Nil(t, log.readTail(), "the unresponsive node may have the records too")
		records, err := log.logReader.FenceLog(t.Context(), log.descriptor, 0)
		require.NoError(t, err)
		require.Len(t, records, 3)
		log.cluster.Heal()
		require.Zero(t, log.readTail().Sequence, "only one node has the records")
	})
}

func TestMalformedRecordsAreRefused(t *testing.T) {
	runLogTest(t, testcluster.Config{}, func(t *testing.T, log *testLog) {
		damaged := newLogRecord(1, 4096)
		damaged.Data[100]++
		for expectedText, record := range map[string]*wire.LogRecord{
			"differs from its checksum": damaged,
			"needs a sequence":          newLogRecord(0, 10),
			"the limit is":              newLogRecord(1, wire.MaxLogRecordBytes+1),
		} {
			_, err := log.callAppend(log.nodeIndexes[0], record)
			require.ErrorContains(t, err, expectedText)
		}
		require.Zero(t, log.appendToNode(log.nodeIndexes[0]).Tail.Sequence)
		log.descriptor = nil
		require.Equal(t, wire.LogReply_UNKNOWN, log.appendToNode(0, newLogRecord(1, 10)).Status)
	})
}

func TestTimestampFarAheadIsRefused(t *testing.T) {
	runLogTest(t, testcluster.Config{}, func(t *testing.T, log *testLog) {
		record := newLogRecord(1, 10)
		record.Timestamp += int64(time.Minute)
		log.writer.Append(record)
		require.ErrorIs(t, log.writer.Wait(t.Context(), 1), logclient.ErrLogFenced)
		log.requireFence(0, 0)
	})
}

func TestLateOpeningDoesNotReviveAClosedLog(t *testing.T) {
	runLogTest(t, testcluster.Config{}, func(t *testing.T, log *testLog) {
		require.NoError(t, log.logReader.CloseLog(t.Context(), log.descriptor))
		opening := &wire.LogKeyRequest{Action: wire.LogKeyRequest_OPEN, DelegationId: log.descriptor.DelegationId, AnchorGroup: log.descriptor.AnchorGroup}
		for _, delay := range []time.Duration{0, 3 * wire.OutcomeRetention} {
			time.Sleep(delay)
			request, response := &wire.RangeRequest{Group: log.descriptor.Group, Body: &wire.RangeRequest_LogKey{LogKey: opening}}, &wire.RangeResponse{}
			_, err := log.cluster.Admin.Call(t.Context(), log.cluster.GetNodeName(log.nodeIndexes[0]), kvclient.MethodExecute, request, response, nil)
			require.NoError(t, err)
			require.Nil(t, response.Error)
			require.Nil(t, response.Log)
			require.Equal(t, wire.LogReply_CLOSED, log.appendToNode(log.nodeIndexes[0], newLogRecord(1, 10)).Status)
		}
	})
}

func TestMoveRequestsAReturnAndWaitsForTheEndOfTheLog(t *testing.T) {
	runLogTest(t, testcluster.Config{NodeCount: 4, DataRangeCount: 1}, func(t *testing.T, log *testLog) {
		log.writeRecords(10)
		require.Equal(t, logclient.Healthy, log.writer.GetHealth())
		leader, _ := log.cluster.FindLeader(log.descriptor.Group)
		targetID := log.getNodeID(slices.IndexFunc([]int{0, 1, 2, 3}, func(index int) bool { return !slices.Contains(log.nodeIndexes, index) }))
		action := &wire.PlacementAction{
			Kind: wire.PlacementAction_MOVE_REPLICA, Range: leader.GetDescriptor(), SourceNodeId: log.getNodeID(log.nodeIndexes[1]), TargetNodeId: targetID,
		}
		moved := make(chan error, 1)
		go func() {
			_, err := placement.SendAction(t.Context(), log.cluster.Admin, log.cluster.GetNodeName(log.nodeIndexes[0]), action)
			moved <- err
		}()
		time.Sleep(900 * time.Millisecond)
		require.Empty(t, moved)
		log.writeRecords(10)
		require.Equal(t, logclient.Impaired, log.writer.GetHealth())
		id, err := log.holder.KV.NewRequestID(t.Context())
		require.NoError(t, err)
		_, err = log.holder.logs.OpenLog(t.Context(), getGroup(0), id)
		require.ErrorIs(t, err, logclient.ErrNoLogRange)

		for startTime := time.Now(); log.sendRecords(10) == nil; time.Sleep(100 * time.Millisecond) {
			require.Less(t, time.Since(startTime), 2*time.Second, "a holder that ignores the request is revoked")
		}
		require.NoError(t, <-moved)
		log.waitForNoLogs()
	})
}
