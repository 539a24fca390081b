package namedsnapshot_test

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/kvserver"
	"github.com/nereidfs/nereid/internal/kv/namedsnapshot"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// repeatUntilStopped calls step in a loop, until the returned function is called or the test ends.
func (f *fixture) repeatUntilStopped(step func()) (stop func()) {
	var isStopped atomic.Bool
	var loop sync.WaitGroup
	loop.Go(func() {
		for !isStopped.Load() && !f.t.Failed() {
			step()
		}
	})
	stop = func() {
		isStopped.Store(true)
		loop.Wait()
	}
	f.t.Cleanup(stop)
	return stop
}

// startAlternatingIncrements increments the two counters in turn. Its two clients share no timestamp, so only real time orders the commits.
func (f *fixture) startAlternatingIncrements() (stop func() (maxLatency time.Duration)) {
	clients := []*kvclient.Client{f.NewClient(), f.NewClient()}
	var maxLatency time.Duration
	stopLoop := f.repeatUntilStopped(func() {
		for index, group := range counterGroups {
			startTime := time.Now()
			_, err := clients[index].Commit(context.Background(), &wire.Transaction{AnchorGroup: group, Operations: []*wire.Operation{buildIncrement(group)}})
			assert.NoError(f.t, err)
			maxLatency = max(maxLatency, time.Since(startTime))
		}
	})
	return func() time.Duration {
		stopLoop()
		return maxLatency
	}
}

func (f *fixture) requireRealTimeOrder(snapshot *wire.NamedSnapshot) {
	f.t.Helper()
	require.Contains(f.t, []int64{0, 1}, f.readCounter(snapshot, counterGroups[0])-f.readCounter(snapshot, counterGroups[1]), "snapshot %s", snapshot.Name)
}

// separateCounters puts each counter on its own three nodes, because a shared replica passes timestamps on.
// The clocks of the second three are ahead. It needs nine nodes.
func (f *fixture) separateCounters() {
	moveVoters := func(group uint64, targets ...int) {
		voters := f.ListReplicaNodes(group)
		sources := slices.DeleteFunc(slices.Clone(voters), func(index int) bool { return slices.Contains(targets, index) })
		for position, target := range slices.DeleteFunc(targets, func(index int) bool { return slices.Contains(voters, index) }) {
			f.MoveReplica(group, sources[position], target)
		}
	}
	moveVoters(counterGroups[0], 3, 4, 5)
	moveVoters(counterGroups[1], 6, 7, 8)
	for index := 6; index < 9; index++ {
		f.GetClock(index).StepWall(500 * time.Millisecond)
	}
}

func (f *fixture) delayCalls(method rpc.Method, minDelay, maxDelay time.Duration, addresses ...string) {
	f.Network.SetMessageFaults(memnet.MessageFaults{DelayProbability: 1, MinDelay: minDelay, MaxDelay: maxDelay, Matches: func(_, address string, called rpc.Method) bool {
		return called == method && (len(addresses) == 0 || slices.Contains(addresses, address))
	}})
}

func TestSnapshotFollowsRealTimeOrderDespiteClockOffsets(t *testing.T) {
	runWithFixture(t, testcluster.Config{NodeCount: 9}, func(_ *testing.T, f *fixture) {
		f.separateCounters()
		f.delayCalls(namedsnapshot.MethodControlBarrier, 0, 20*time.Millisecond)
		defer f.startAlternatingIncrements()()
		for index := range 15 {
			f.requireRealTimeOrder(f.createSnapshot(fmt.Sprint(index)))
		}
	})
}

func TestSlowNodeGivesUpItsRangesAndDelaysNoCommitForLong(t *testing.T) {
	runWithFixture(t, testcluster.Config{}, func(t *testing.T, f *fixture) {
		slowIndex := f.WaitForLeader(counterGroups[0])
		f.delayCalls(namedsnapshot.MethodControlBarrier, time.Second, time.Second, f.GetNodeName(slowIndex))
		stop := f.startAlternatingIncrements()
		f.requireRealTimeOrder(f.createSnapshot("snapshot"))
		require.Less(t, stop(), 500*time.Millisecond)
		require.NotEqual(t, slowIndex, f.WaitForLeader(counterGroups[0]))
	})
}

func TestBarrierLengthensIfAllNodesAreSlow(t *testing.T) {
	runWithFixture(t, testcluster.Config{}, func(t *testing.T, f *fixture) {
		f.delayCalls(namedsnapshot.MethodControlBarrier, 600*time.Millisecond, 700*time.Millisecond)
		require.Greater(t, f.createSnapshot("snapshot").AttemptCount, uint32(4))
	})
}

// interceptCall closes the returned channel at a call of the coordinator to address: the one with callIndex, counted from the
// acquisition. That call is delayed by delay. It needs a catalog whose first reconciliation has finished.
func (f *fixture) interceptCall(address string, callIndex int64, delay time.Duration) <-chan struct{} {
	intercepted := make(chan struct{})
	var callCount atomic.Int64
	f.Network.SetMessageFaults(memnet.MessageFaults{DelayProbability: 1, MinDelay: delay, MaxDelay: delay, Matches: func(_, called string, method rpc.Method) bool {
		isStep := method == namedsnapshot.MethodRunStep || method == namedsnapshot.MethodControlBarrier
		if !isStep || called != address || callCount.Add(1) != callIndex+1 {
			return false
		}
		close(intercepted)
		return true
	}})
	return intercepted
}

var attemptCalls = []string{"acquire", "connect", "probe", "begin", "end", "persist"}

func (f *fixture) startCreation(name string) (wait func() (*wire.NamedSnapshot, error)) {
	var snapshot *wire.NamedSnapshot
	var err error
	var creation sync.WaitGroup
	creation.Go(func() { snapshot, err = f.catalog.Create(f.t.Context(), name) })
	return func() (*wire.NamedSnapshot, error) {
		creation.Wait()
		return snapshot, err
	}
}

// waitUntilRangesList also waits until no attempt has a hold.
func (f *fixture) waitUntilRangesList(snapshotCount int) {
	f.t.Helper()
	for _, group := range counterGroups {
		f.WaitUntil("the range has no remainder of an attempt", func() bool {
			state := f.getRangeState(group)
			return len(state.NamedSnapshots.GetSnapshots()) == snapshotCount && len(state.Holds) == 0
		})
	}
}

func (f *fixture) initializeCatalog() {
	f.createSnapshot("first")
	f.deleteSnapshot("first")
}

func TestCreationResumesAfterTheCoordinatorCrashesInEachStep(t *testing.T) {
	for callIndex, name := range attemptCalls {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, testcluster.Config{}, func(t *testing.T, f *fixture) {
				f.TransferLeadership(wire.SnapshotCatalogGroup, 0)
				f.TransferLeadership(counterGroups[0], 1)
				f.TransferLeadership(counterGroups[1], 2)
				f.initializeCatalog()
				stop := f.startAlternatingIncrements()
				intercepted, wait := f.interceptCall(f.GetNodeName(1), int64(callIndex), 50*time.Millisecond), f.startCreation("snapshot")
				<-intercepted
				time.Sleep(20 * time.Millisecond) // The other node performs the step.
				f.CrashNode(0)
				snapshot, err := wait()
				require.NoError(t, err)
				stop()
				require.Greater(t, snapshot.AttemptCount, uint32(1))
				f.requireRealTimeOrder(snapshot)
				f.waitUntilRangesList(1)
			})
		})
	}
}

func TestDeletionResumesAfterTheCoordinatorCrashes(t *testing.T) {
	runWithFixture(t, testcluster.Config{}, func(t *testing.T, f *fixture) {
		f.TransferLeadership(wire.SnapshotCatalogGroup, 0)
		f.TransferLeadership(counterGroups[0], 1)
		f.initializeCatalog()
		f.createSnapshot("snapshot")
		intercepted, deleted := f.interceptCall(f.GetNodeName(1), 0, time.Second), make(chan error)
		go func() { deleted <- f.catalog.Delete(t.Context(), "snapshot") }()
		<-intercepted
		f.CrashNode(0)
		require.NoError(t, <-deleted)
		require.Empty(t, f.getRangeState(counterGroups[0]).NamedSnapshots.Snapshots)
	})
}

func TestLeaderOutsideTheBarrierFailsTheAttempt(t *testing.T) {
	runWithFixture(t, testcluster.Config{}, func(t *testing.T, f *fixture) {
		f.TransferLeadership(counterGroups[0], 1)
		f.TransferLeadership(counterGroups[1], 1)
		f.initializeCatalog()
		intercepted, wait := f.interceptCall(f.GetNodeName(1), int64(slices.Index(attemptCalls, "connect")), time.Second), f.startCreation("snapshot")
		<-intercepted
		f.TransferLeadership(counterGroups[0], 2)
		f.commit(buildIncrement(counterGroups[0]))
		f.TransferLeadership(counterGroups[0], 1)
		snapshot, err := wait()
		require.NoError(t, err)
		require.EqualValues(t, 2, snapshot.AttemptCount)
		f.waitUntilRangesList(1)
	})
}

func TestDeletionCancelsACreation(t *testing.T) {
	runWithFixture(t, testcluster.Config{}, func(t *testing.T, f *fixture) {
		f.initializeCatalog()
		intercepted, wait := f.interceptCall(f.GetNodeName(f.WaitForLeader(counterGroups[0])), 0, time.Second), f.startCreation("snapshot")
		<-intercepted
		f.deleteSnapshot("snapshot")
		_, err := wait()
		require.ErrorIs(t, err, namedsnapshot.ErrCreationFailed)
		f.waitUntilRangesList(0)
	})
}

func TestCreationFailsWithTheCauseWhileARangeIsUnavailable(t *testing.T) {
	runWithFixture(t, testcluster.Config{NodeCount: 5}, func(t *testing.T, f *fixture) {
		crashedIndexes := f.CrashMajorityOf(counterGroups[1])
		_, err := f.catalog.Create(t.Context(), "snapshot")
		require.ErrorIs(t, err, namedsnapshot.ErrCreationFailed)
		require.ErrorContains(t, err, "is unavailable")
		f.WaitUntil("the hold has ended", func() bool { return f.CountHolds(counterGroups[0]) == 0 })
		f.RestartNode(crashedIndexes[0])
		f.createSnapshot("snapshot")
	})
}

func TestNodeThatResumesByItselfFailsTheAttempt(t *testing.T) {
	runWithFixture(t, testcluster.Config{}, func(t *testing.T, f *fixture) {
		f.initializeCatalog()
		f.interceptCall(f.GetNodeName(f.WaitForLeader(counterGroups[0])), int64(slices.Index(attemptCalls, "end")), 400*time.Millisecond)
		stop := f.startAlternatingIncrements()
		require.EqualValues(t, 2, f.createSnapshot("snapshot").AttemptCount)
		require.Less(t, stop(), 350*time.Millisecond)
	})
}

func TestSnapshotIncludesAllOrNoneOfAMultiEntryTransactionDuringASplit(t *testing.T) {
	// An update writes its whole value again. Few large values exceed the limit with far less CPU time than many small ones.
	const valueLength = 64 << 10
	const keyCount = kvserver.CostLimit/valueLength + 1
	runWithFixture(t, testcluster.Config{}, func(t *testing.T, f *fixture) {
		operations := []*wire.Operation{buildIncrement(counterGroups[0])}
		var reads []*wire.Read
		for index := range keyCount {
			key := fmt.Append(nil, index)
			f.commit(kvclient.Put(counterGroups[1], key, &wire.Value{Data: make([]byte, valueLength)}))
			operations, reads = append(operations, kvclient.Update(counterGroups[1], key, kvclient.AddToField(0, 1))), append(reads, kvclient.ReadKey(counterGroups[1], key))
		}
		f.initializeCatalog()
		f.commit(operations...)
		// The transaction and the split begin at each call of an attempt, which is delayed by about one log entry.
		for callIndex, name := range attemptCalls {
			address, splitGroup := f.GetNodeName(f.WaitForLeader(counterGroups[0])), counterGroups[1]+100-uint64(callIndex)
			intercepted, wait := f.interceptCall(address, int64(callIndex), time.Millisecond), f.startCreation(name)
			<-intercepted
			var split sync.WaitGroup
			split.Go(func() { f.SplitRange(splitGroup) })
			f.commit(operations...)
			split.Wait()
			snapshot, err := wait()
			require.NoError(t, err)
			results, err := f.readAtSnapshot(snapshot, append(reads, kvclient.ReadKey(splitGroup, nil))...)
			require.NoError(t, err)
			expected := f.readCounter(snapshot, counterGroups[0])
			for index, result := range results[:keyCount] {
				require.Len(t, result.Value.Data, valueLength)
				require.Equal(t, expected, result.Value.GetField(0), "key %d in snapshot %s", index, name)
			}
		}
	})
}

func TestSnapshotIncludesDelegatedWritesAndDoesNotDelayTheNextGrant(t *testing.T) {
	runWithFixture(t, testcluster.Config{}, func(t *testing.T, f *fixture) {
		file := f.createFile("file", 100)
		for index := range uint64(4) {
			for writeCount := 0; f.fileSystem.GetDelegationCounts().Grants <= index; writeCount++ {
				require.Less(t, writeCount, 20, "grant %d", index)
				file.writeAt(len(file.expected), 100)
			}
			for range 100 { // After a delegation with few records, the client itself waits longer.
				file.writeAt(len(file.expected), 100)
			}
			f.requireContent(f.createSnapshot(fmt.Sprint(index)), file.GetInode(), file.expected)
		}
		require.NoError(t, file.Close(t.Context()))
	})
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	runWithFixture(t, testcluster.Config{}, func(t *testing.T, f *fixture) {
		for _, name := range []string{"", ".", "..", "a/b", "a\x00", "a\n", "\xff", strings.Repeat("a", 256)} {
			_, err := f.catalog.Create(t.Context(), name)
			require.ErrorIs(t, err, namedsnapshot.ErrInvalidName, "%q", name)
		}
		first, second := f.startCreation("name"), f.startCreation("name")
		_, firstErr := first()
		_, secondErr := second()
		require.True(t, firstErr == nil || secondErr == nil)
		require.ErrorIs(t, cmp.Or(firstErr, secondErr), namedsnapshot.ErrExists)
		require.ErrorIs(t, f.catalog.Delete(t.Context(), "other"), namedsnapshot.ErrNotFound)
		_, err := f.catalog.Get(t.Context(), "other")
		require.ErrorIs(t, err, namedsnapshot.ErrNotFound)
		require.ErrorIs(t, f.catalog.SetSchedule(t.Context(), &wire.SnapshotSchedule{HourlyCount: 1<<32 - 1, DailyCount: 2}), namedsnapshot.ErrLimit)
		require.Nil(t, f.readCatalog().Schedule)
	})
}

func TestRangeWithTheMostSnapshotsProposesNothingForTheirVersions(t *testing.T) {
	const keyCount = 40
	runWithFixture(t, testcluster.Config{}, func(t *testing.T, f *fixture) {
		group := counterGroups[1]
		var operations []*wire.Operation
		for index := range keyCount {
			operations = append(operations, kvclient.Update(group, fmt.Append(nil, index), kvclient.AddToField(0, 1)))
		}
		for index := range namedsnapshot.MaxCount {
			f.commit(operations...)
			f.createSnapshot(fmt.Sprint(index))
		}
		_, err := f.catalog.Create(t.Context(), "surplus")
		require.ErrorIs(t, err, namedsnapshot.ErrLimit)

		waitForCollection := func() (appliedIndex uint64) {
			f.WaitUntil("the range has no garbage", func() bool { return f.getRangeState(group).GarbageTimestamp == 0 })
			leader, _ := f.FindLeader(group)
			return leader.GetStatus().AppliedIndex
		}
		idleIndex := waitForCollection()
		time.Sleep(3 * wire.OutcomeRetention)
		require.Equal(t, idleIndex, waitForCollection())
		f.commit(operations...)
		require.LessOrEqual(t, waitForCollection(), idleIndex+3, "expected the commit, and one entry for each of two passes over its outcome")
	})
}
