package payloadserver_test

import (
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/storage/engine"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/replication/truncation"
	"github.com/nereidfs/nereid/internal/net/payloadclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/net/wire"
)

func TestBacklogOfBytesDelaysNoCommit(t *testing.T) {
	runFixture(t, nil, func(t *testing.T, f *fixture) {
		f.CrashNode(2)
		f.writePayloads(testLengths...)
		time.Sleep(5 * time.Second)
		f.Network.SetMessageFaults(memnet.MessageFaults{DropRequestProbability: 1, Matches: func(source, _ string, method rpc.Method) bool {
			return source == "node2" && method == payloadclient.MethodFetch
		}})
		f.RestartNode(2)
		f.WaitUntil("the node reports its backlog", func() bool { return len(f.getServer(2).GetBacklog()) > 0 })
		require.True(t, f.getServer(2).HasBacklog(f.getReplica(0).GetDescriptor()))

		f.CrashNode(1)
		startTime := time.Now()
		f.writePayloads(5000)
		require.Less(t, time.Since(startTime), 2*time.Second, "virtual time")
		f.requireContent()

		f.dropCalls("")
		f.waitForParts(2, len(f.payloads))
		require.EqualValues(t, len(testLengths), f.getServer(2).GetStatistics().PullCount)
		require.False(t, f.getServer(2).HasBacklog(f.getReplica(0).GetDescriptor()))
	})
}

func TestLostCopyIsBackfilled(t *testing.T) {
	runFixture(t, nil, func(_ *testing.T, f *fixture) {
		f.dropCalls("node2", payloadclient.MethodStore)
		f.writePayloads(testLengths...)
		f.waitForParts(2, len(f.payloads))
	})
}

func TestCorruptPartIsNeverReturnedAndIsRepaired(t *testing.T) {
	runInBothSpaces(t, func(t *testing.T, f *fixture) {
		f.writePayloads(slices.Repeat([]int{300_000}, 20)...)
		for _, index := range f.listMinority(0) {
			f.waitForParts(index, len(f.payloads))
			f.corruptParts(index)
		}
		f.requireContent()
		require.Positive(t, f.getServer(0).GetStatistics().CorruptCount)
		f.WaitUntil("the corrupt parts are repaired", func() bool {
			statistics := f.getServer(0).GetStatistics()
			return statistics.RepairCount == statistics.CorruptCount
		})
		f.requireContent()
	})
}

func TestLostMinorityIsReplaced(t *testing.T) {
	runInBothSpaces(t, func(t *testing.T, f *fixture) {
		f.writePayloads(slices.Repeat(testLengths[:2], 70)...)
		targetIndexes := map[uint64]int{}
		for _, index := range f.listMinority(1) {
			targetIndexes[f.GetNode(index).GetID()] = f.AddNode()
		}
		f.CrashNode(f.listMinority(1)...)
		for lostNodeID, targetIndex := range targetIndexes {
			require.NoError(t, f.sendAction(wire.PlacementAction_MOVE_REPLICA, lostNodeID, targetIndex))
			if f.group == codedGroup {
				require.EqualValues(t, len(f.payloads), f.getServer(targetIndex).GetStatistics().ReconstructionCount)
			}
			f.dropCalls("", payloadclient.MethodFetch)
			f.CrashNode(targetIndex)
			f.RestartNode(targetIndex)
			time.Sleep(10 * time.Second)
			require.Equal(t, len(f.payloads), f.countStoredParts(targetIndex))
			f.dropCalls("")
		}
		f.CrashNode(f.listMinority(f.voterCount - 1)...)
		f.requireContent()
	})
}

func TestMoveWaitsForBytesAndThenFreesThem(t *testing.T) {
	runInBothSpaces(t, func(t *testing.T, f *fixture) {
		f.writePayloads(testLengths...)
		targetIndex, result := f.AddNode(), make(chan error, 1)
		f.dropCalls("", payloadclient.MethodFetch)
		go func() { result <- f.sendAction(wire.PlacementAction_MOVE_REPLICA, f.GetNode(1).GetID(), targetIndex) }()
		time.Sleep(10 * time.Second)
		require.Empty(t, result)
		// The client's route is older than the move.
		if f.group == replicatedGroup {
			f.Network.Partition([]string{f.client.Name}, []string{"node2"}) // Nodes 0 and 2 would be a quorum without the learner.
		}
		f.writePayloads(5000)
		require.Equal(t, 1, f.countStoredParts(targetIndex))

		f.dropCalls("")
		require.NoError(t, <-result)
		require.Equal(t, len(f.payloads), f.countStoredParts(targetIndex))
		f.waitForParts(1, 0)
		f.requireContent()
	})
}

func TestUnrestorablePayloadIsReportedAndBlocksNoMove(t *testing.T) {
	runInBothSpaces(t, func(t *testing.T, f *fixture) {
		reference := wire.NewPayloadReference([]byte("never sent"))
		if code := f.getReplica(0).GetDescriptor().Code; code != nil {
			reference.Code, reference.BlockChecksums = code, make([]uint32, code.GetFragmentCount())
		}
		require.NoError(t, f.client.KV.CommitByGroup(t.Context(), []*wire.Operation{kvclient.Put(f.group, nil, &wire.Value{Payload: reference})}))
		targetIndex := f.AddNode()
		require.NoError(t, f.sendAction(wire.PlacementAction_MOVE_REPLICA, f.GetNode(1).GetID(), targetIndex))
		descriptor := f.getReplica(0).GetDescriptor()
		backlog := f.getServer(targetIndex).GetBacklog()[descriptor.RangeId]
		require.Equal(t, []int64{1, 1, -1}, []int64{backlog.GetMissingCount(), backlog.GetLostCount(), int64(backlog.GetMinSpareCount())})
		require.False(t, f.getServer(targetIndex).HasBacklog(descriptor))
	})
}

func TestMemberThatMissesSplitKeepsBytesOfOtherHalf(t *testing.T) {
	for name, changeLeftHalf := range map[string]func(f *fixture, leftGroup uint64){
		"snapshot": func(f *fixture, leftGroup uint64) {
			put := kvclient.Put(leftGroup, nil, &wire.Value{Data: make([]byte, 2*truncation.SmallSuffixBytes)})
			require.NoError(f.t, f.client.KV.CommitByGroup(f.t.Context(), []*wire.Operation{put}))
		},
		"removal": func(f *fixture, leftGroup uint64) {
			descriptor := f.getReplica(0).GetDescriptor()
			index := slices.IndexFunc(descriptor.Replicas, func(member *wire.ReplicaDescriptor) bool {
				return !slices.ContainsFunc(f.ListReplicaNodes(leftGroup), func(index int) bool { return f.GetNode(index).GetID() == member.NodeId })
			})
			f.group = leftGroup
			require.NoError(f.t, f.sendAction(wire.PlacementAction_MOVE_REPLICA, descriptor.Replicas[index].NodeId, f.AddNode()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInBothSpaces(t, func(t *testing.T, f *fixture) {
				rightGroup := f.group
				f.writePayloads(testLengths...)
				time.Sleep(time.Second)
				f.CrashNode(2)
				f.SplitRange(rightGroup)
				changeLeftHalf(f, rightGroup-1)
				f.TransferLeadership(rightGroup, 1)
				time.Sleep(2 * truncation.StallTimeout)
				f.Network.SetMessageFaults(memnet.MessageFaults{DropRequestProbability: 1, Matches: func(source, _ string, method rpc.Method) bool {
					return source == "node1" && method.Name == "replication.OfferSnapshot"
				}})
				f.RestartNode(2)
				host := f.GetStore(2).GetHost()
				f.WaitUntil("the node has no replica of the right half", func() bool { return host.FindReplica(rightGroup) == nil })
				time.Sleep(time.Minute)
				require.Equal(t, len(f.payloads), f.countStoredParts(2))

				f.dropCalls("")
				require.NoError(t, f.client.KV.CommitByGroup(t.Context(), []*wire.Operation{kvclient.Delete(rightGroup, f.payloads[0].getKey())}))
				f.waitForParts(2, len(f.payloads)-1)
				require.Zero(t, f.getServer(2).GetStatistics().PullCount)
			})
		})
	}
}

func TestReadJoinsCopiesThatNoOneMemberHas(t *testing.T) {
	runFixture(t, nil, func(t *testing.T, f *fixture) {
		const length = 5000
		var expected []byte
		for index := 1; index <= 2; index++ {
			f.dropCalls(f.GetNodeName(index), payloadclient.MethodStore)
			data := buffer.Allocate(length)
			rand.Read(data.Bytes())
			expected = append(expected, data.Bytes()...)
			require.NoError(t, f.client.Chunks.CommitPayload(t.Context(), kvclient.Put(f.group, wire.AppendOffset(nil, int64(len(expected))), &wire.Value{}), data))
		}
		f.dropCalls("", payloadclient.MethodInventory)
		f.CrashNode(0)
		data, err := f.client.Chunks.ReadBytes(t.Context(), f.group, nil, 0, len(expected))
		require.NoError(t, err)
		require.Equal(t, expected, data.Bytes())
	})
}

func TestHolderOfFormat1LogEntryIsReleased(t *testing.T) {
	runFixture(t, nil, func(t *testing.T, f *fixture) {
		f.writePayloads(5000, 5000)
		time.Sleep(time.Minute)
		require.NoError(t, f.GetNode(2).GetEngine().WriteBatch(engine.Sync, func(batch *engine.Batch) error {
			for _, written := range f.payloads {
				id := written.reference.GetID()
				require.NoError(t, batch.Set(slices.Concat([]byte("Ph"), id[:], []byte("L"), make([]byte, 24)), nil))
			}
			return batch.Delete([]byte("Npayloadserver/format-1-released"))
		}))
		require.NoError(t, f.client.KV.CommitByGroup(t.Context(), []*wire.Operation{kvclient.Delete(f.group, f.payloads[0].getKey())}))
		time.Sleep(time.Minute)
		require.Equal(t, 2, f.countStoredParts(2))
		f.CrashNode(2)
		f.RestartNode(2)
		time.Sleep(time.Minute)
		require.Equal(t, 1, f.countStoredParts(2))
		require.Zero(t, f.getServer(2).GetStatistics().PullCount)
	})
}

// An isolated node cannot have its disk confirmed, so it makes no pass.
func TestInitialBacklogCountsTheCopiesOfOtherMembers(t *testing.T) {
	runFixture(t, nil, func(t *testing.T, f *fixture) {
		f.dropCalls("", payloadclient.MethodFetch)
		f.Network.Partition([]string{f.client.Name}, []string{"node2"})
		f.writePayloads(5000)
		f.WaitUntil("the node reports its backlog", func() bool { return len(f.getServer(2).GetBacklog()) > 0 })
		f.StopNode(2)
		f.IsolateNode(2)
		f.RestartNode(2)
		backlog := f.getServer(2).GetBacklog()[f.getReplica(0).GetDescriptor().RangeId]
		require.EqualValues(t, 1, backlog.GetMissingCount())
		require.EqualValues(t, 1, backlog.GetMinSpareCount())
	})
}
