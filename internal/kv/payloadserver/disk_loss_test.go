package payloadserver_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/chunkclient"
	"github.com/nereidfs/nereid/internal/net/payloadclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// Each pair of disks is lost at another step of the change, which may therefore fail.
func TestAnyTwoOfSixDisksMayBeLost(t *testing.T) {
	const latency = time.Millisecond
	for name, startChange := range map[string]func(*fixture, *sync.WaitGroup){
		"write": nil,
		"move": func(f *fixture, changes *sync.WaitGroup) {
			sourceNodeID, targetIndex := f.GetNode(3).GetID(), f.AddNode()
			f.dropCalls("", payloadclient.MethodFetch)
			changes.Go(func() { _ = f.sendAction(wire.PlacementAction_MOVE_REPLICA, sourceNodeID, targetIndex) })
			f.WaitUntil("the learner lacks bytes", func() bool { return len(f.getServer(targetIndex).GetBacklog()) > 0 })
			f.writePayloads(70_000)
			f.dropCalls("")
			for f.getServer(targetIndex).GetStatistics().PullCount == 0 {
				time.Sleep(latency)
			}
		},
		"split": func(f *fixture, changes *sync.WaitGroup) {
			leader := f.getReplica(0)
			changes.Go(func() { _ = leader.Split(f.t.Context(), f.group) })
		},
	} {
		var delay time.Duration
		for firstIndex := range 6 {
			for secondIndex := range firstIndex {
				delay += latency / 2
				lossDelay := delay
				t.Run(fmt.Sprintf("%s/%d and %d", name, secondIndex, firstIndex), func(t *testing.T) {
					runCoded(t, func(_ *testing.T, f *fixture) {
						f.Network.SetLatency(latency, latency)
						f.writePayloads(1, 100_001, 300_000)
						var changes sync.WaitGroup
						if startChange != nil {
							startChange(f, &changes)
							time.Sleep(lossDelay)
						}
						f.CrashNode(firstIndex, secondIndex)
						f.requireContent()
						changes.Wait()
						time.Sleep(10 * time.Second) // A member that has been replaced frees its fragments.
						f.requireContent()
					})
				})
			}
		}
	}
}

func TestRestoredDiskLosesNoAcknowledgedPart(t *testing.T) {
	runInBothSpaces(t, func(t *testing.T, f *fixture) {
		f.writePayloads(testLengths...)
		backup, oldNodeID := f.CopyDisk(2), f.GetNode(2).GetID()
		f.writePayloads(testLengths...)
		f.waitForParts(2, len(f.payloads))
		f.CrashNode(2)
		f.RestoreDisk(2, backup)
		f.RestartNode(2)
		f.requireContent()
		f.replaceOldMember(oldNodeID, 2)
		require.Equal(t, len(f.payloads), f.countStoredParts(2))
		f.CrashNode(f.listMinority(0)...)
		f.requireContent()
	})
}

func TestThreeCorruptFragmentsGiveAnErrorAndNoBytes(t *testing.T) {
	runCoded(t, func(t *testing.T, f *fixture) {
		f.writePayloads(slices.Repeat([]int{300_000}, 6)...)
		for index := range 3 {
			f.corruptParts(index)
		}
		for _, written := range f.payloads {
			_, err := f.client.Chunks.ReadBytes(t.Context(), f.group, written.prefix, 0, len(written.data))
			require.ErrorContains(t, err, payloadclient.ErrNotRestorable.Error())
			require.ErrorIs(t, err, chunkclient.ErrBytesDamaged)
		}
		// The inversion of the same bytes restores them, so nothing may have been deleted or overwritten.
		f.corruptParts(0)
		f.requireContent()
	})
}

func TestRareWriterLearnsThatAMemberWasReplacedAtItsAddress(t *testing.T) {
	runCoded(t, func(t *testing.T, f *fixture) {
		f.Network.SetLatency(time.Millisecond, time.Millisecond)
		oldNodeID := f.GetNode(5).GetID()
		f.CrashNode(5)
		f.WipeDisk(5)
		f.RestartNode(5)
		f.replaceOldMember(oldNodeID, 5)
		_, _ = f.tryWrite(f.group, 5000) // Its route may be outdated.
		time.Sleep(10 * time.Second)
		f.writePayloads(5000)
	})
}

// replaceOldMember moves the voter of oldNodeID to the node that has succeeded it at index.
func (f *fixture) replaceOldMember(oldNodeID uint64, index int) {
	f.WaitUntil("the leader knows the new ID of the node", func() bool {
		nodeID := f.GetNode(index).GetID()
		_, isKnown := f.GetNode(0).GetGossipCache().FindNode(nodeID)
		return nodeID != oldNodeID && isKnown
	})
	require.NoError(f.t, f.sendAction(wire.PlacementAction_MOVE_REPLICA, oldNodeID, index))
}

func TestReplacedMembersReturnTheFragmentsThatCouldNotBeRestored(t *testing.T) {
	runCoded(t, func(t *testing.T, f *fixture) {
		f.writePayloads(testLengths...)
		nodeIDs, targetIndexes := []uint64{f.GetNode(4).GetID(), f.GetNode(5).GetID()}, []int{f.AddNode(), f.AddNode()}
		f.corruptParts(3)
		f.CrashNode(4, 5)
		for position, nodeID := range nodeIDs {
			require.NoError(t, f.sendAction(wire.PlacementAction_MOVE_REPLICA, nodeID, targetIndexes[position]))
			require.Zero(t, f.countStoredParts(targetIndexes[position]))
		}
		f.RestartNode(4)
		for _, index := range append(targetIndexes, 3) {
			f.waitForParts(index, len(f.payloads))
		}
		f.waitForParts(4, 0)
		f.requireContent()
	})
}
