package kvserver_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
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
		_, err := log.reader.FenceLog(t.Context(), log.descriptor, 1)
		require.ErrorIs(t, err, kvclient.ErrLogTruncated)
		log.requireFence(2, 5)
		log.requireFence(4, 5)
		require.ErrorIs(t, log.sendRecords(10), kvclient.ErrLogFenced)
		require.NoError(t, log.writer.Wait(t.Context(), 5))

		require.NoError(t, log.reader.CloseLog(t.Context(), log.descriptor))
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
		require.ErrorIs(t, log.sendRecords(10), kvclient.ErrLogFenced)
	})
}
