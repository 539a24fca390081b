package kvserver_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/logclient"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// testHolder is a client that writes logs.
type testHolder struct {
	*testcluster.Client
	logs *logclient.Client
}

func startHolder(cluster *testcluster.Cluster) *testHolder {
	client := cluster.StartClient()
	return &testHolder{client, logclient.New(client.KV)}
}

// testLog is a log without a delegation, and the records that its holder has sent.
type testLog struct {
	t          *testing.T
	cluster    *testcluster.Cluster
	holder     *testHolder
	logReader  *logclient.Client
	reader     *kvclient.Client
	descriptor *wire.LogDescriptor
	writer     *logclient.Writer
	// nodeIndexes begins with the leader of the log's range.
	nodeIndexes []int
	records     []*wire.LogRecord
}

func runLogTest(t *testing.T, config testcluster.Config, test func(*testing.T, *testLog), preparations ...func(*testcluster.Cluster)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, config)
		waitForCatchUp(cluster)
		for _, prepare := range preparations {
			prepare(cluster)
		}
		test(t, openLog(t, cluster, startHolder(cluster)))
	})
}

// waitForCatchUp returns once every running node accepts records of new logs.
func waitForCatchUp(cluster *testcluster.Cluster) {
	for index := range cluster.CountNodes() {
		if store := cluster.GetStore(index); store != nil {
			<-store.GetHost().DiskConfirmed()
			<-store.GetHost().LogsCaughtUp()
		}
	}
	synctest.Wait()
}

func openLog(t *testing.T, cluster *testcluster.Cluster, holder *testHolder) *testLog {
	id, err := holder.KV.NewRequestID(t.Context())
	require.NoError(t, err)
	descriptor, err := holder.logs.OpenLog(t.Context(), getGroup(0), id)
	require.NoError(t, err)
	leaderIndex := cluster.WaitForLeader(descriptor.Group)
	followerIndexes := slices.DeleteFunc(cluster.ListReplicaNodes(descriptor.Group), func(index int) bool { return index == leaderIndex })
	reader := cluster.NewClient()
	return &testLog{
		t: t, cluster: cluster, holder: holder, reader: reader, logReader: logclient.New(reader), descriptor: descriptor,
		writer: holder.logs.NewWriter(descriptor), nodeIndexes: append([]int{leaderIndex}, followerIndexes...),
	}
}

func newLogRecord(sequence uint64, length int) *wire.LogRecord {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(sequence), byte(sequence >> 8)}).Read(data)
	return &wire.LogRecord{
		Sequence: sequence, Timestamp: time.Now().UnixNano(), Offset: int64(sequence), MapLength: 2 * int64(sequence),
		CoveredBytes: 3 * int64(sequence), Data: data, Checksum: wire.ComputeChecksum(data),
	}
}

// sendRecords appends a record of each length, and waits for the last.
func (l *testLog) sendRecords(lengths ...int) error {
	for _, length := range lengths {
		l.records = append(l.records, newLogRecord(uint64(len(l.records)+1), length))
		l.writer.Append(l.records[len(l.records)-1])
	}
	return l.writer.Wait(l.t.Context(), uint64(len(l.records)))
}

func (l *testLog) writeRecords(lengths ...int) {
	l.t.Helper()
	require.NoError(l.t, l.sendRecords(lengths...))
}

// requireFence expects the records (afterSequence, lastSequence].
func (l *testLog) requireFence(afterSequence, lastSequence int) {
	l.t.Helper()
	records, err := l.logReader.FenceLog(l.t.Context(), l.descriptor, uint64(afterSequence))
	require.NoError(l.t, err)
	require.Equal(l.t, lastSequence, afterSequence+len(records))
	for index, record := range records {
		require.True(l.t, proto.Equal(l.records[afterSequence+index], record), "record %d differs", record.Sequence)
	}
}

func (l *testLog) readTail() *wire.LogRecord {
	ctx, cancel := context.WithTimeout(l.t.Context(), time.Second)
	defer cancel()
	return l.logReader.ReadLogTails(ctx, []*wire.LogDescriptor{l.descriptor})[0]
}

// blockHolder keeps the holder's records from the node nodeIndex.
func (l *testLog) blockHolder(nodeIndex int) {
	l.cluster.Network.Block(l.holder.Name, l.cluster.GetNodeName(nodeIndex))
}

func (l *testLog) waitForNoLogs() {
	l.cluster.WaitUntil("no node has a log", func() bool {
		for index := range l.cluster.CountNodes() {
			if store := l.cluster.GetStore(index); store != nil && store.CountLogs() > 0 {
				return false
			}
		}
		return true
	})
}

func (l *testLog) getNodeID(nodeIndex int) uint64 {
	return l.cluster.GetNode(nodeIndex).GetID()
}

// callAppend sends records to one node, without the holder.
func (l *testLog) callAppend(nodeIndex int, records ...*wire.LogRecord) (*wire.AppendLogsResponse, error) {
	logAppend := &wire.LogAppend{Log: l.descriptor}
	var data []byte
	for _, record := range records {
		header := record.CloneVT()
		header.Data, data = nil, append(data, record.Data...)
		logAppend.Headers, logAppend.DataLengths = append(logAppend.Headers, header), append(logAppend.DataLengths, uint32(len(record.Data)))
	}
	attachment := buffer.Allocate(len(data))
	defer attachment.Release()
	copy(attachment.Bytes(), data)
	request, response := &wire.AppendLogsRequest{NodeId: l.getNodeID(nodeIndex), Appends: []*wire.LogAppend{logAppend}}, &wire.AppendLogsResponse{}
	_, err := l.cluster.Admin.Call(l.t.Context(), l.cluster.GetNodeName(nodeIndex), logclient.MethodAppendLogs, request, response, attachment)
	return response, err
}

func (l *testLog) appendToNode(nodeIndex int, records ...*wire.LogRecord) *wire.LogReply {
	l.t.Helper()
	response, err := l.callAppend(nodeIndex, records...)
	require.NoError(l.t, err)
	return response.Replies[0]
}

func (l *testLog) waitForAllNodes() {
	for _, index := range l.nodeIndexes {
		l.cluster.WaitUntil("the node has every record", func() bool { return int(l.appendToNode(index).Tail.GetSequence()) == len(l.records) })
	}
}

// withoutLeadershipOf moves the leadership of every range from the node nodeIndex to the next one.
func withoutLeadershipOf(nodeIndex int) func(*testcluster.Cluster) {
	return func(cluster *testcluster.Cluster) {
		for _, replica := range cluster.GetStore(nodeIndex).GetHost().ListReplicas() {
			cluster.TransferLeadership(replica.GetDescriptor().FirstGroup, nodeIndex+1)
		}
	}
}
