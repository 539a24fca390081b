package payloadserver_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/replication/truncation"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

func TestSnapshotFreesDeletedPayloadAndPullsOnlyMissingOne(t *testing.T) {
	runInBothSpaces(t, func(t *testing.T, f *fixture) {
		f.writePayloads(5000, 6000)
		f.waitForParts(2, 2)
		time.Sleep(time.Second)
		f.StopNode(2)
		require.NoError(t, f.client.KV.CommitByGroup(t.Context(), []*wire.Operation{kvclient.Delete(f.group, f.payloads[0].getKey())}))
		if f.group == replicatedGroup { // A coded write needs every member.
			f.writePayloads(7000)
		}
		// The log is then too long to be kept for the stopped node.
		padding := kvclient.Put(f.group, []byte("padding"), &wire.Value{Data: make([]byte, truncation.SmallSuffixBytes)})
		require.NoError(t, f.client.KV.CommitByGroup(t.Context(), []*wire.Operation{padding}))
		time.Sleep(2 * truncation.StallTimeout)
		f.RestartNode(2)

		deleted, live := f.payloads[:1], f.payloads[1:]
		f.payloads = live
		f.waitForParts(2, len(live))
		f.payloads = deleted
		f.waitForParts(2, 0)
		statistics := f.getServer(2).GetStatistics()
		require.EqualValues(t, len(live)-1, statistics.PullCount+statistics.ReconstructionCount)
	})
}

func TestSnapshotRowWithInvalidReferenceIsRefused(t *testing.T) {
	runFixture(t, nil, func(t *testing.T, f *fixture) {
		key := engine.EncodeKey(engine.TableReference, f.group, []byte("key"))
		require.ErrorContains(t, f.getServer(0).ObserveInstalledRow(nil, f.getReplica(0).GetDescriptor(), key, nil), "payload length 0")
	})
}
