package payloadserver_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/payloadclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/net/wire"
)

func (f *fixture) getBacklog(index int) *wire.PayloadBacklog {
	return f.getServer(index).GetBacklog()[f.getReplica(0).GetDescriptor().RangeId]
}

// catchUpDuringWrite makes node 2 query the inventories for a key whose bytes arrive 0.5 s later. Each of its fetches takes 1 s.
func (f *fixture) catchUpDuringWrite(isMarked bool) {
	f.Network.SetMessageFaults(memnet.MessageFaults{DelayProbability: 1, MinDelay: time.Second, MaxDelay: time.Second, Matches: func(_, _ string, method rpc.Method) bool {
		return method == payloadclient.MethodStore || method == payloadclient.MethodFetch
	}})
	data := buffer.Allocate(5000)
	defer data.Release()
	var writer errgroup.Group
	writer.Go(func() error {
		return f.client.Chunks.CommitPayload(f.t.Context(), kvclient.Put(f.group, []byte("key"), &wire.Value{IsMarked: isMarked}), data)
	})
	time.Sleep(500 * time.Millisecond)
	require.NoError(f.t, f.getServer(0).WaitForMember(f.t.Context(), f.getReplica(0).GetDescriptor(), f.GetNode(2).GetID()))
	require.NoError(f.t, writer.Wait())
}

func TestPartThatArrivesDuringAPassIsNotReportedAsLost(t *testing.T) {
	runFixture(t, nil, func(t *testing.T, f *fixture) {
		f.dropCalls("node2", payloadclient.MethodStore)
		f.writePayloads(5000)
		f.catchUpDuringWrite(true)
		require.Nil(t, f.getBacklog(2))
	})
}

func TestBacklogOfACatchUpEndsWhenTheBytesArrive(t *testing.T) {
	runFixture(t, nil, func(_ *testing.T, f *fixture) {
		f.catchUpDuringWrite(false)
		f.WaitUntil("the backlog has ended", func() bool { return f.getBacklog(2) == nil })
	})
}

func TestLaggingMemberReportsNoDeletedPayloadAsLost(t *testing.T) {
	runFixture(t, nil, func(t *testing.T, f *fixture) {
		f.dropCalls("node2", payloadclient.MethodStore)
		f.writePayloads(5000)
		time.Sleep(500 * time.Millisecond)
		f.Network.SetMessageFaults(memnet.MessageFaults{DropRequestProbability: 1, Matches: func(_, address string, method rpc.Method) bool {
			return method == payloadclient.MethodFetch || address == "node2" && method.Class != rpc.ClassControl
		}})
		require.NoError(t, f.client.KV.CommitByGroup(t.Context(), []*wire.Operation{kvclient.Delete(f.group, f.payloads[0].getKey())}))
		f.waitForParts(0, 0)
		f.waitForParts(1, 0)
		time.Sleep(time.Minute)
		require.EqualValues(t, 1, f.getBacklog(2).GetMissingCount())
		require.Zero(t, f.getBacklog(2).GetLostCount())

		f.dropCalls("")
		f.WaitUntil("the backlog has ended", func() bool { return f.getBacklog(2) == nil })
	})
}

func TestFailedCodedWriteIsNotReportedAsDegraded(t *testing.T) {
	runCoded(t, func(t *testing.T, f *fixture) {
		reference, code := wire.NewPayloadReference([]byte("never sent")), f.getReplica(0).GetDescriptor().Code
		reference.Code, reference.BlockChecksums = code, make([]uint32, code.GetFragmentCount())
		f.CrashNode(5)
		f.dropCalls("", payloadclient.MethodInventory)
		require.NoError(t, f.client.KV.CommitByGroup(t.Context(), []*wire.Operation{kvclient.Put(f.group, nil, &wire.Value{Payload: reference}).WithMark()}))
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			require.Nil(t, f.getBacklog(1))
		}
		require.True(t, f.getServer(1).HasBacklog(f.getReplica(0).GetDescriptor()), "no pass has been conclusive")

		require.NoError(t, f.client.KV.CommitByGroup(t.Context(), []*wire.Operation{kvclient.Update(f.group, nil).WithoutMark()}))
		f.WaitUntil("the key counts once a file depends on it", func() bool { return f.getBacklog(1) != nil })
	})
}
