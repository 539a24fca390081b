package payloadserver_test

import (
	"bytes"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/chunkclient"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/payloadclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/net/wire"
)

var testLengths = []int{1, 4097, 300_000, 1 << 20}

func TestWriteSurvivesPowerLossAndAnyMinority(t *testing.T) {
	test := func(_ *testing.T, f *fixture) {
		f.writePayloads(append(testLengths, wire.MaxPayloadSize)...)
		all := f.ListReplicaNodes(f.group)
		f.CrashNode(all...)
		for _, index := range all {
			f.RestartNode(index)
		}
		for firstIndex := range f.voterCount {
			for _, index := range f.listMinority(firstIndex) {
				f.IsolateNode(index)
			}
			f.requireContent()
			f.Heal()
		}
	}
	runInBothSpaces(t, test)
	t.Run("5+3", func(t *testing.T) {
		runFixture(t, &wire.ErasureCode{DataFragmentCount: 5, ParityFragmentCount: 3}, test)
	})
}

func TestHealthyWriteSendsEachPartOnce(t *testing.T) {
	runInBothSpaces(t, func(t *testing.T, f *fixture) {
		f.writePayloads(testLengths...)
		time.Sleep(time.Minute)
		for index := range f.voterCount {
			require.Equal(t, len(testLengths), f.countStoredParts(index))
			require.Zero(t, f.getServer(index).GetStatistics())
		}
		for _, written := range f.payloads {
			require.NoError(t, f.client.KV.CommitByGroup(t.Context(), []*wire.Operation{kvclient.Delete(f.group, written.getKey())}))
		}
		for index := range f.voterCount {
			f.waitForParts(index, 0)
		}
	})
}

func TestWriteFailsWithoutItsQuorum(t *testing.T) {
	runInBothSpaces(t, func(t *testing.T, f *fixture) {
		expectedError, blockedNames := kvclient.ErrUnavailable, []string{"node1", "node2"}
		if f.group == codedGroup {
			expectedError, blockedNames = chunkclient.ErrNotCoded, blockedNames[:1]
		}
		f.Network.Partition([]string{f.client.Name}, blockedNames)
		_, err := f.tryWrite(f.group, 5000)
		require.ErrorIs(t, err, expectedError)
	})
}

func TestBytesWithoutKeyAreNotAcknowledgedAndAreFreed(t *testing.T) {
	runInBothSpaces(t, func(t *testing.T, f *fixture) {
		f.dropCalls("", kvclient.MethodExecute)
		written, err := f.tryWrite(f.group, 5000)
		require.Error(t, err)
		f.payloads = append(f.payloads, written)
		require.Equal(t, 1, f.countStoredParts(0))
		f.waitForParts(0, 0)
	})
}

func TestStalledDiskDelaysNoCallForTwoSeconds(t *testing.T) {
	runInBothSpaces(t, func(t *testing.T, f *fixture) {
		f.writePayloads(wire.MaxPayloadSize, wire.MaxPayloadSize)
		f.stallEnd.Store(new(make(chan struct{})))
		defer close(*f.stallEnd.Load())
		startTime := time.Now()
		if _, err := f.tryWrite(f.group, 5000); f.group == codedGroup {
			require.ErrorIs(t, err, chunkclient.ErrNotCoded)
			require.True(t, f.client.Chunks.CanCode(t.Context(), f.group), "one delay may be a pause")
			_, err = f.tryWrite(f.group, 5000)
			require.ErrorIs(t, err, chunkclient.ErrNotCoded)
			require.False(t, f.client.Chunks.CanCode(t.Context(), f.group))
		} else {
			require.NoError(t, err)
		}
		for _, written := range f.payloads {
			require.Less(t, time.Since(startTime), 2*time.Second, "virtual time")
			startTime = time.Now()
			data, err := f.StartClient().Chunks.ReadBytes(t.Context(), f.group, written.prefix, 0, len(written.data))
			require.NoError(t, err)
			require.True(t, bytes.Equal(written.data, data.Bytes()))
		}
	})
}

func TestSealedRangeRefusesPayloadsAndLosesItsCodeOnlyWhenEmpty(t *testing.T) {
	runCoded(t, func(t *testing.T, f *fixture) {
		f.writePayloads(5000)
		leader := f.getReplica(0)
		setCode := func(code *wire.ErasureCode, isSealed bool) error {
			return leader.SetCode(t.Context(), leader.GetDescriptor().Generation, code, isSealed)
		}
		require.ErrorContains(t, setCode(nil, false), "must be sealed")
		require.ErrorContains(t, leader.RemoveReplica(t.Context(), leader.GetDescriptor().Generation, f.GetNode(1).GetID()), "can only be replaced")
		require.NoError(t, setCode(leader.GetDescriptor().Code, true))
		_, err := f.tryWrite(f.group, 5000)
		require.ErrorIs(t, err, chunkclient.ErrNotCoded)
		count, err := f.getServer(0).CountPayloads(leader.GetDescriptor())
		require.NoError(t, err)
		require.EqualValues(t, 1, count)
		require.ErrorContains(t, setCode(nil, false), "not empty")
		f.requireContent()
		require.NoError(t, f.client.KV.CommitByGroup(t.Context(), []*wire.Operation{kvclient.Delete(f.group, f.payloads[0].getKey())}))
		require.NoError(t, setCode(nil, false))
	})
}

func TestSmallReadTakesOneCallOnceThePayloadIsKnown(t *testing.T) {
	runCoded(t, func(t *testing.T, f *fixture) {
		const readLength = 4096
		f.writePayloads(300_000)
		f.requireContent()
		f.writePayloads(wire.MaxPayloadSize)
		var callCount atomic.Int64
		f.Network.SetMessageFaults(memnet.MessageFaults{Matches: func(source, _ string, method rpc.Method) bool {
			if source == f.client.Name && method.Class == rpc.ClassBulk {
				callCount.Add(1)
			}
			return false
		}})
		for _, written := range f.payloads {
			for offset := 0; offset+readLength <= len(written.data); offset += 7 * readLength {
				data, err := f.client.Chunks.ReadBytes(t.Context(), f.group, written.prefix, int64(offset), readLength)
				require.NoError(t, err)
				require.Equal(t, written.data[offset:][:readLength], data.Bytes())
				require.EqualValues(t, 1, callCount.Swap(0))
			}
		}
	})
}

func TestConcurrentDegradedReadsShareTheirFetches(t *testing.T) {
	runCoded(t, func(t *testing.T, f *fixture) {
		const pieceLength = 1 << 20
		f.writePayloads(wire.MaxPayloadSize, wire.MaxPayloadSize, wire.MaxPayloadSize, 3*pieceLength)
		f.Network.SetLatency(time.Millisecond, 0)
		f.CrashNode(2, 4)
		f.requireContent()
		var fetchCount atomic.Int64
		f.Network.SetMessageFaults(memnet.MessageFaults{Matches: func(_, _ string, method rpc.Method) bool {
			if method == payloadclient.MethodFetch {
				fetchCount.Add(1)
			}
			return false
		}})
		for _, written := range f.payloads {
			var reads sync.WaitGroup
			for offset := 0; offset < len(written.data); offset += pieceLength {
				reads.Go(func() {
					data, err := f.client.Chunks.ReadBytes(t.Context(), f.group, written.prefix, int64(offset), pieceLength)
					assert.NoError(t, err)
					assert.True(t, bytes.Equal(written.data[offset:][:pieceLength], data.Bytes()))
				})
			}
			if reads.Wait(); len(written.data) == wire.MaxPayloadSize {
				require.LessOrEqual(t, fetchCount.Swap(0), int64(5), "four fragments, and one call that finds a node down")
			}
		}
	})
}
