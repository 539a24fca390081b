package payloadserver_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/payloadserver"
	"github.com/nereidfs/nereid/internal/net/payloadclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/payload"
)

func (f *fixture) getSlot(index int) uint32 {
	return f.getReplica(0).GetDescriptor().FindReplica(f.GetNode(index).GetID()).Slot
}

// offerRetiredParts makes one pass of node 0 over the store of another node.
func (f *fixture) offerRetiredParts(index int, freesParts bool) error {
	retired := payloadserver.RetiredStore{Engine: f.GetNode(index).GetEngine(), Store: f.getServer(index).GetStore(), GetValue: f.client.KV.Get, FreesParts: freesParts}
	return f.getServer(0).OfferRetiredParts(f.t.Context(), retired)
}

// retireNode lets node 0 treat the store of an isolated node as its earlier one, and destroys that once it is not needed.
func (f *fixture) retireNode(index int) {
	f.WaitUntil("the retired store is not needed", func() bool { return f.offerRetiredParts(index, false) == nil })
	f.CrashNode(index)
	time.Sleep(time.Minute)
}

// destroyParts corrupts the fragment of the only payload on each of the nodes, and lets them notice.
func (f *fixture) destroyParts(indexes ...int) {
	for _, index := range indexes {
		f.corruptParts(index)
	}
	for _, index := range indexes {
		_, err := f.getServer(index).GetStore().Read(f.t.Context(), f.payloads[0].reference.GetStoredPart(f.getSlot(index)), 0, 1)
		require.ErrorIs(f.t, err, payload.ErrCorrupt)
	}
}

// isolateWithRetainedParts moves the replica of a node to a new one, and isolates it before it can free its parts.
func (f *fixture) isolateWithRetainedParts(index int) (targetIndex int) {
	name := f.GetNodeName(index)
	f.Network.SetMessageFaults(memnet.MessageFaults{DropRequestProbability: 1, Matches: func(source, _ string, method rpc.Method) bool {
		return source == name && method == payloadclient.MethodInventory
	}})
	targetIndex = f.AddNode()
	require.NoError(f.t, f.sendAction(wire.PlacementAction_MOVE_REPLICA, f.GetNode(index).GetID(), targetIndex))
	f.WaitUntil("the replica is removed", func() bool { return f.getReplica(index) == nil })
	f.IsolateNode(index)
	return targetIndex
}

func TestRetiredStoreReturnsAFragmentThatItHasOnlyRetained(t *testing.T) {
	runCoded(t, func(_ *testing.T, f *fixture) {
		f.writePayloads(300_000)
		f.destroyParts(3, 4, f.isolateWithRetainedParts(5))
		f.retireNode(5)
		f.requireContent()
	})
}

// writePayloadToAllVoters returns once each voter has the key and its part.
func (f *fixture) writePayloadToAllVoters() {
	f.writePayloads(300_000)
	for index := range f.voterCount {
		f.waitForParts(index, 1)
		f.WaitUntil("the key is applied", func() bool {
			hasKey, err := f.getServer(index).GetStore().HasKey(f.payloads[0].reference.GetStoredPart(f.getSlot(index)).GetID())
			return err == nil && hasKey
		})
	}
}

// dropFetchesOf stops the backfill of each of the nodes.
func (f *fixture) dropFetchesOf(indexes ...int) {
	isSource := map[string]bool{}
	for _, index := range indexes {
		isSource[f.GetNodeName(index)] = true
	}
	f.Network.SetMessageFaults(memnet.MessageFaults{DropRequestProbability: 1, Matches: func(source, destination string, method rpc.Method) bool {
		return isSource[source] && source != destination && method == payloadclient.MethodFetch
	}})
}

func TestRetiredStoreOutlastsUndetectedCorruptionOfAVoter(t *testing.T) {
	for _, freesParts := range []bool{false, true} {
		t.Run(fmt.Sprint("freesParts=", freesParts), func(t *testing.T) {
			runInBothSpaces(t, func(_ *testing.T, f *fixture) {
				f.writePayloadToAllVoters()
				f.IsolateNode(2)
				f.dropFetchesOf(1)
				f.destroyParts(1)
				f.corruptParts(0)
				f.WaitUntil("the retired store is not needed", func() bool { return f.offerRetiredParts(2, freesParts) == nil })
				f.requireContent()
			})
		})
	}
}

func TestRetainedPartOfRetiredStoreOutlastsUndetectedCorruptionOfAVoter(t *testing.T) {
	runCoded(t, func(_ *testing.T, f *fixture) {
		f.writePayloadToAllVoters()
		f.corruptParts(f.isolateWithRetainedParts(5))
		f.CrashNode(3, 4)
		f.retireNode(5)
		f.requireContent()
	})
}

func TestRetiredStoreOutlastsAPartThatOnlyALearnerHas(t *testing.T) {
	runFixture(t, nil, func(t *testing.T, f *fixture) {
		f.writePayloadToAllVoters()
		learnerIndex := f.AddNode()
		f.IsolateNode(2)
		f.destroyParts(0, 1)
		leader, part := f.getReplica(0), f.payloads[0].reference
		require.NoError(t, leader.AddLearner(t.Context(), leader.GetDescriptor().Generation, f.GetNode(learnerIndex).GetID(), 0))
		f.dropFetchesOf(0, 1)
		time.Sleep(5 * time.Second) // Gossip spreads the descriptor.
		data, err := f.getServer(2).GetStore().Read(t.Context(), part, 0, int(part.Length))
		require.NoError(t, err)
		defer data.Release()
		require.NoError(t, f.getServer(learnerIndex).GetStore().Stage(t.Context(), part, data))
		f.WaitUntil("the retired store is not needed", func() bool { return f.offerRetiredParts(2, false) == nil })
		f.CrashNode(learnerIndex)
		f.requireContent()
	})
}

func TestRetiredStoreWithSeveralFragmentsReturnsTheMissingOne(t *testing.T) {
	runCoded(t, func(t *testing.T, f *fixture) {
		f.writePayloads(300_000)
		indexes := slices.SortedFunc(slices.Values([]int{1, 2, 3, 4, 5}), func(a, b int) int { return cmp.Compare(f.getSlot(a), f.getSlot(b)) })
		retiredIndex, targetIndex := indexes[4], f.AddNode()
		f.IsolateNode(retiredIndex)
		f.destroyParts(indexes[2], indexes[3])
		require.NoError(t, f.sendAction(wire.PlacementAction_MOVE_REPLICA, f.GetNode(retiredIndex).GetID(), targetIndex))

		earlier := f.payloads[0].reference.GetStoredPart(f.getSlot(indexes[0]))
		data, err := f.getServer(indexes[0]).GetStore().Read(t.Context(), earlier, 0, int(earlier.Length))
		require.NoError(t, err)
		require.NoError(t, f.getServer(retiredIndex).GetStore().Stage(t.Context(), earlier, data))
		f.retireNode(retiredIndex)
		f.requireContent()
	})
}

func TestSurvivorThatARecoveryDiscardsRetainsItsOwnFragment(t *testing.T) {
	runCoded(t, func(t *testing.T, f *fixture) {
		f.writePayloads(300_000)
		for index := 1; index <= 2; index++ {
			require.NoError(t, f.GetStore(index).GetHost().Recover(&wire.RecoveryStep{Source: f.getReplica(index).GetDescriptor()}, nil))
			var ids []wire.PayloadID
			require.NoError(t, f.getServer(index).GetStore().ScanRetentions(func(retention payload.Retention) error {
				ids = append(ids, retention.ID)
				return nil
			}))
			require.Equal(t, []wire.PayloadID{f.payloads[0].reference.GetStoredPart(f.getSlot(index)).GetID()}, ids)
		}
	})
}

// recoverOnFirstNode continues the range from the replica of node 0, and returns once a new node has joined it.
func (f *fixture) recoverOnFirstNode() {
	source := f.getReplica(0).GetDescriptor()
	step := &wire.RecoveryStep{Source: source, Ranges: []*wire.RangeDescriptor{{FirstGroup: source.FirstGroup, LastGroup: source.LastGroup, Generation: 1 << wire.RecoveryNumberShift}}}
	f.WaitUntil("the range is recovered", func() bool {
		return f.GetStore(0).GetHost().Recover(step, func(*wire.RangeDescriptor) ([][]byte, error) { return nil, nil }) == nil
	})
	time.Sleep(2 * time.Minute)
	f.client = f.StartClient()
}

func TestRecoveryKeepsTheChunksOfALostTable(t *testing.T) {
	for name, table := range map[string]engine.Table{"references": engine.TableReference, "values": engine.TableLatest} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, nil, func(t *testing.T, f *fixture) {
				f.writePayloads(300_000, 5000)
				f.waitForParts(0, 2)
				f.CrashNode(1, 2)
				// This is what engine.Repair leaves of a table that is beyond its parity.
				start, end := engine.GetGroupSpan(table, f.group, f.group)
				require.NoError(t, f.GetNode(0).GetEngine().WriteBatch(engine.Sync, func(batch *engine.Batch) error {
					return cmp.Or(batch.DeleteRange(start, end), batch.Set(slices.Concat([]byte("Ex"), make([]byte, 16), start), end))
				}))
				f.StopNode(0)
				f.RestartNode(0)
				require.True(t, f.getReplica(0).LacksRows())
				f.recoverOnFirstNode()
				f.requireContent()

				targetIndex := f.AddNode()
				require.NoError(t, f.sendAction(wire.PlacementAction_ADD_REPLICA, 0, targetIndex))
				f.waitForParts(targetIndex, 2)
			})
		})
	}
}

// Maintenance deletes a marked chunk whose commit record is gone, as it is once a majority has unmarked that chunk.
func TestRecoveryUnmarksChunks(t *testing.T) {
	runFixture(t, nil, func(t *testing.T, f *fixture) {
		data := buffer.Allocate(5000)
		defer data.Release()
		key := wire.AppendOffset([]byte("chunk"), 5000)
		require.NoError(t, f.client.Chunks.CommitPayload(t.Context(), kvclient.Put(f.group, key, &wire.Value{}).WithGuards(kvclient.IsAbsent()).WithMark(), data))
		f.CrashNode(1, 2)
		f.recoverOnFirstNode()
		value, err := f.client.KV.Get(t.Context(), f.group, key)
		require.NoError(t, err)
		require.NotNil(t, value.GetPayload())
		require.False(t, value.IsMarked)
	})
}

func TestNodeWithRestoredSegmentsCountsAsLackingTheLaterParts(t *testing.T) {
	runInBothSpaces(t, func(t *testing.T, f *fixture) {
		f.writePayloads(300_000)
		f.waitForParts(1, 1)
		backup := f.CopyDisk(1)
		f.writePayloads(300_000)
		f.waitForParts(1, 2)
		time.Sleep(time.Minute)
		f.StopNode(1)
		disk := f.GetDisk(1)
		directory := disk.FS.PathJoin(disk.Directory, "store", "payload")
		require.NoError(t, cmp.Or(disk.FS.RemoveAll(directory), engine.CreateDirectory(disk.FS, directory)))
		names, err := backup.FS.List(directory)
		require.NoError(t, err)
		for _, name := range names {
			path := disk.FS.PathJoin(directory, name)
			content, err := engine.ReadFile(backup.FS, path)
			require.NoError(t, cmp.Or(err, engine.ReplaceFile(disk.FS, path, content)))
		}

		f.dropCalls("", payloadclient.MethodFetch)
		f.RestartNode(1)
		require.NotEmpty(t, f.getServer(1).GetBacklog())
		require.Equal(t, 1, f.countStoredParts(1))
		f.dropCalls("")
		f.waitForParts(1, 2)
	})
}
