package lifecycle_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/cluster/placement"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

const (
	mergeBoundary = testGroup + 1
	// A merge takes fewer than mergeStepCount one-way trips of mergeStepDuration.
	mergeStepDuration = 5 * time.Millisecond
	mergeStepCount    = 12
)

// splitAndWrite makes node 0 lead the ranges on both sides of mergeBoundary, and writes data to each.
func (f *fixture) splitAndWrite(client *kvclient.Client, data string) {
	f.Network.SetLatency(mergeStepDuration, 0)
	f.SplitRange(mergeBoundary)
	for _, group := range []uint64{testGroup, mergeBoundary} {
		f.TransferLeadership(group, 0)
		f.putKey(client, group, data)
	}
}

func (f *fixture) assertBothSides(client *kvclient.Client, expected string) {
	f.assertKey(client, testGroup, expected)
	f.assertKey(client, mergeBoundary, expected)
}

func (f *fixture) startMerge() (wait func() error) {
	var merge sync.WaitGroup
	var err error
	merger := f.GetStore(0).GetHost().GetMerger()
	merge.Go(func() { err = merger.MergeRanges(f.t.Context(), mergeBoundary) })
	return func() error {
		merge.Wait()
		return err
	}
}

func (f *fixture) findReplica(index int, group uint64) *replication.Replica {
	return f.GetStore(index).GetHost().FindReplica(group)
}

// mergeWithoutNodeTwo crashes that node once it has confirmed the freeze.
func (f *fixture) mergeWithoutNodeTwo() {
	wait := f.startMerge()
	for !f.findReplica(2, mergeBoundary).GetDescriptor().IsFrozen() {
		time.Sleep(time.Millisecond)
	}
	time.Sleep(mergeStepDuration + time.Millisecond)
	f.CrashNode(2)
	require.NoError(f.t, wait())
}

func (f *fixture) waitUntilReplicasAreCurrent(indexes ...int) {
	f.WaitUntil("the replicas have the descriptors of their leaders", func() bool {
		return !slices.ContainsFunc([]uint64{testGroup, mergeBoundary}, func(group uint64) bool {
			leader, _ := f.FindLeader(group)
			return leader == nil || leader.GetDescriptor().IsFrozen() || slices.ContainsFunc(indexes, func(index int) bool {
				replica, current := f.findReplica(index, group), leader.GetDescriptor()
				if current.FindReplica(f.GetNode(index).GetID()) == nil {
					return replica != nil
				}
				return replica == nil || replica.GetDescriptor().Generation != current.Generation
			})
		})
	})
}

func TestMergeKeepsHoldsAndOutcomesForAClientWithTheFormerRoutes(t *testing.T) {
	runWithConfig(t, testcluster.Config{}, func(t *testing.T, f *fixture) {
		client := f.NewClient()
		f.splitAndWrite(client, "held")
		earlier, err := client.Hold(t.Context(), testGroup, mergeBoundary)
		require.NoError(t, err)
		f.splitAndWrite(client, "later")
		increment := &wire.Transaction{AnchorGroup: mergeBoundary, Operations: []*wire.Operation{kvclient.Update(mergeBoundary, nil, kvclient.AddToField(0, 1))}}
		increment.Id, err = client.NewRequestID(t.Context())
		require.NoError(t, err)
		outcome, err := client.Commit(t.Context(), increment)
		require.NoError(t, err)

		f.MergeRanges(mergeBoundary)
		settled, err := client.Settle(t.Context(), mergeBoundary, increment.Id, false)
		require.NoError(t, err)
		require.Equal(t, outcome.Timestamp, settled.Timestamp)
		later, err := client.Hold(t.Context(), testGroup, mergeBoundary)
		require.NoError(t, err)
		for _, group := range []uint64{testGroup, mergeBoundary} {
			f.putKey(client, group, "latest")
			for expected, snapshot := range map[string]*kvclient.ReadSnapshot{"held": earlier, "later": later} {
				results, err := snapshot.Read(t.Context(), kvclient.ReadKey(group, []byte("key")))
				require.NoError(t, err)
				require.Equal(t, expected, string(results[0].Value.Data))
			}
		}
		differences, err := earlier.CompareReplicas(t.Context(), 1)
		require.NoError(t, err)
		require.Empty(t, differences)
	})
}

func TestMergeEndsAfterACrashInEachStep(t *testing.T) {
	for name, crashedIndexes := range map[string][]int{"leader": {0}, "follower": {2}, "all": {0, 1, 2}} {
		t.Run(name, func(t *testing.T) {
			runWithConfig(t, testcluster.Config{}, func(t *testing.T, f *fixture) {
				client, mergeCount := f.NewClient(), 0
				for step := range mergeStepCount {
					data := fmt.Sprint("step ", step)
					f.splitAndWrite(client, data)
					wait := f.startMerge()
					time.Sleep(time.Duration(step)*mergeStepDuration + time.Millisecond)
					f.CrashNode(crashedIndexes...)
					if _ = wait(); len(crashedIndexes) == 1 {
						f.assertBothSides(client, data)
					}
					for _, index := range crashedIndexes {
						f.RestartNode(index)
					}
					f.assertBothSides(client, data)
					f.waitUntilReplicasAreCurrent(0, 1, 2)
					if f.getDescriptor(0).ContainsGroup(mergeBoundary) {
						mergeCount++
					}
					// A whole merge must succeed again, which also restores the connections for the next step.
					f.SplitRange(mergeBoundary)
					f.MergeRanges(mergeBoundary)
				}
				require.Positive(t, mergeCount, "expected a crash after the commit")
				require.Less(t, mergeCount, mergeStepCount, "expected a crash before the commit")
			})
		})
	}
}

func TestNodeThatMissedAMergeCatchesUp(t *testing.T) {
	for name, movedGroups := range map[string][]uint64{"no move": nil, "left moves": {testGroup}, "right moves": {mergeBoundary}, "both move": {testGroup, mergeBoundary}} {
		for _, splitGroup := range []uint64{testGroup, mergeBoundary, mergeBoundary + 1} {
			t.Run(fmt.Sprintf("%s after a split at %x", name, splitGroup), func(t *testing.T) {
				runWithConfig(t, testcluster.Config{}, func(t *testing.T, f *fixture) {
					client, crashedNodeID := f.NewClient(), f.GetNode(2).GetID()
					f.splitAndWrite(client, "before")
					f.mergeWithoutNodeTwo()
					f.SplitRange(splitGroup)
					addedIndex := f.AddNode()
					for _, group := range movedGroups {
						if slices.Contains(f.ListReplicaNodes(group), addedIndex) {
							continue
						}
						leader, leaderIndex := f.FindLeader(group)
						_, err := placement.SendAction(t.Context(), f.Admin, f.GetNodeName(leaderIndex), &wire.PlacementAction{
							Kind: wire.PlacementAction_MOVE_REPLICA, Range: leader.GetDescriptor(), SourceNodeId: crashedNodeID, TargetNodeId: f.GetNode(addedIndex).GetID(),
						})
						require.NoError(t, err)
					}
					f.putKey(client, testGroup, "after")
					f.putKey(client, mergeBoundary, "after")
					f.RestartNode(2)
					f.waitUntilReplicasAreCurrent(2)
					for _, group := range []uint64{testGroup, mergeBoundary} {
						if slices.Contains(f.ListReplicaNodes(group), 2) {
							f.TransferLeadership(group, 2)
						}
					}
					f.assertBothSides(client, "after")
				})
			})
		}
	}
}

func TestRecoveryKeepsBothRangesInEachStepOfAMerge(t *testing.T) {
	for step := range mergeStepCount {
		for _, lostIndexes := range [][]int{{1, 2}, {0, 1}} {
			t.Run(fmt.Sprint(step, lostIndexes), func(t *testing.T) {
				runWithConfig(t, testcluster.Config{MetadataRangeCount: 1, DataRangeCount: 1}, func(_ *testing.T, f *fixture) {
					f.splitAndWrite(f.NewClient(), "kept")
					wait := f.startMerge()
					time.Sleep(time.Duration(step)*mergeStepDuration + time.Millisecond)
					f.CrashNode(lostIndexes...)
					_ = wait()
					f.recoverInSteps(lostIndexes...)
					f.assertBothSides(f.NewClient(), "kept")
				})
			})
		}
	}
}

func TestRestoreOfMixedImagesContinuesFromTheOnlyOneWithAMerge(t *testing.T) {
	runWithConfig(t, testcluster.Config{}, func(_ *testing.T, f *fixture) {
		client := f.NewClient()
		f.splitAndWrite(client, "before")
		time.Sleep(time.Second)
		images := []*testcluster.Disk{f.CopyDisk(0), f.CopyDisk(1)}
		f.MergeRanges(mergeBoundary)
		f.putKey(client, testGroup, "after")
		f.putKey(client, mergeBoundary, "after")
		time.Sleep(time.Second)
		for index, image := range append(images, f.CopyDisk(2)) {
			f.StopNode(index)
			f.RestoreDisk(index, image)
		}
		f.RunRestore(node.RestoreOptions{AcceptsMixedImages: true}, 0, 1, 2)
		// Until a snapshot arrives, the former ranges have a majority.
		f.Network.SetMessageFaults(memnet.MessageFaults{DelayProbability: 1, MinDelay: 3 * time.Second, MaxDelay: 3 * time.Second, Matches: func(_, _ string, method rpc.Method) bool {
			return method.Name == "replication.OfferSnapshot"
		}})
		for index := range 3 {
			f.RestartNode(index)
		}
		f.assertBothSides(f.NewClient(), "after")
	})
}

func TestMergeOfLeasedRangesDelaysNoCallForLong(t *testing.T) {
	config := testcluster.Config{ConfigureClient: func(config *kvclient.Config) { config.UsesLeases = true }}
	runWithConfig(t, config, func(t *testing.T, f *fixture) {
		writer, reader := f.NewClient(), f.NewClient()
		f.splitAndWrite(writer, "first")
		var maxLatency time.Duration
		var wait func() error
		for round := 0; !f.getDescriptor(0).ContainsGroup(mergeBoundary); round++ {
			require.Less(t, round, 100)
			if round == 10 {
				wait = f.startMerge()
			}
			for _, group := range []uint64{testGroup, mergeBoundary} {
				startTime := time.Now()
				f.putKey(writer, group, fmt.Sprint(round))
				f.assertKey(reader, group, fmt.Sprint(round))
				maxLatency = max(maxLatency, time.Since(startTime))
			}
		}
		require.NoError(t, wait())
		t.Log("longest write and read:", maxLatency)
		require.Less(t, maxLatency, 1500*time.Millisecond)
	})
}
