package payloadserver_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/storage/payload"
)

func (f *fixture) crashAndRestartVoters() {
	all := f.ListReplicaNodes(f.group)
	f.CrashNode(all...)
	for _, index := range all {
		f.RestartNode(index)
	}
}

func TestPartOutlastsCrashThatUndoesApplicationOfItsKey(t *testing.T) {
	runInBothSpaces(t, func(_ *testing.T, f *fixture) {
		f.Network.SetLatency(time.Millisecond, 0) // Each part then precedes the entry of its key.
		f.writePayloads(5000, 5000, 5000)
		// Without an election, no replica learns that the last key is committed.
		f.Network.SetMessageFaults(memnet.MessageFaults{DropRequestProbability: 1, Matches: func(_, _ string, method rpc.Method) bool {
			return method.Name == "replication.ControlMessage"
		}})
		f.crashAndRestartVoters()
		time.Sleep(2 * payload.StagingTimeout)
		f.dropCalls("")
		f.WaitForLeader(f.group)
		f.requireContent()
	})
}

func TestPartWithoutKeyIsFreedAfterCrash(t *testing.T) {
	runInBothSpaces(t, func(t *testing.T, f *fixture) {
		f.dropCalls("", kvclient.MethodExecute)
		written, err := f.tryWrite(f.group, 5000)
		require.Error(t, err)
		f.payloads = append(f.payloads, written)
		require.Equal(t, 1, f.countStoredParts(0))
		f.dropCalls("")
		f.crashAndRestartVoters()
		f.waitForParts(0, 0)
	})
}

func TestSyncOfKeyCoversIndexOfEarlierPart(t *testing.T) {
	runCoded(t, func(t *testing.T, f *fixture) {
		f.Network.SetLatency(time.Millisecond, 0)
		var syncCounts []int64
		for range 21 {
			f.writePayloads(5000)
			syncCounts = append(syncCounts, f.dataSyncCount.Swap(0))
		}
		slices.Sort(syncCounts)
		require.EqualValues(t, 2, syncCounts[len(syncCounts)/2], "one sync of the fragment, and one of the log")
	})
}
