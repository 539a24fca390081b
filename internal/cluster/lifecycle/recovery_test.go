package lifecycle_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/lifecycle"
	"github.com/nereidfs/nereid/internal/cluster/recovery"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/fsck"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/replication/raftlog"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

const (
	// detectionDelay lets every survivor find that a node is unreachable.
	detectionDelay = 10 * time.Second
	testGroup      = wire.FirstMetadataGroup + 1000
)

var superuser fs.Credentials

func runWithConfig(t *testing.T, config testcluster.Config, test func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, Cluster: testcluster.Start(t, config)}
		f.Network.SetLatency(5*time.Millisecond, 5*time.Millisecond)
		test(t, f)
	})
}

func (f *fixture) planRecovery(lostIndexes ...int) (*recovery.Plan, error) {
	operator, err := lifecycle.NewOperator(f.t.Context(), f.Admin, f.ListAddresses(), func(*wire.NodeRecord, string) {})
	require.NoError(f.t, err)
	var names []string
	for _, index := range lostIndexes {
		names = append(names, f.GetNodeName(index))
	}
	return recovery.BuildPlan(f.t.Context(), operator, names)
}

// recoverInSteps interrupts the recovery after each step, and returns the first plan.
func (f *fixture) recoverInSteps(lostIndexes ...int) (steps []*wire.RecoveryStep) {
	time.Sleep(detectionDelay)
	for stepIndex := 0; ; stepIndex++ {
		plan, err := f.planRecovery(lostIndexes...)
		require.NoError(f.t, err)
		if stepIndex == 0 {
			steps = plan.Steps
		}
		if len(plan.Steps) == 0 {
			return steps
		}
		require.Less(f.t, stepIndex, len(steps))
		plan.Steps = plan.Steps[:1]
		require.NoError(f.t, plan.Execute(f.t.Context()))
	}
}

func (f *fixture) putKey(client *kvclient.Client, group uint64, data string) {
	_, err := client.CommitIdempotent(f.t.Context(), kvclient.Put(group, []byte("key"), &wire.Value{Data: []byte(data)}))
	require.NoError(f.t, err)
}

func (f *fixture) assertKey(client *kvclient.Client, group uint64, expected string) {
	value, err := client.Get(f.t.Context(), group, []byte("key"))
	require.NoError(f.t, err)
	assert.Equal(f.t, expected, string(value.GetData()))
}

func (f *fixture) waitUntilReplicated() {
	f.WaitUntil("every range has three live voters", func() bool {
		status := f.GetStatus()
		return status.UnavailableRangeCount+status.UnderReplicatedRangeCount == 0
	})
}

func (f *fixture) getDescriptor(index int) *wire.RangeDescriptor {
	return f.GetStore(index).GetHost().FindReplica(testGroup).GetDescriptor()
}

func TestRecoveryIsRefusedUnlessExactlyTheUnresponsiveNodesAreNamed(t *testing.T) {
	runWithConfig(t, testcluster.Config{}, func(t *testing.T, f *fixture) {
		_, err := f.planRecovery(1)
		require.ErrorContains(t, err, "at node1 answers")

		f.CrashNode(1)
		time.Sleep(detectionDelay)
		plan, err := f.planRecovery(1)
		require.NoError(t, err)
		assert.Empty(t, plan.Steps, "every range has a majority")

		f.Network.Block("admin", "node2")
		_, err = f.planRecovery(1, 2)
		require.ErrorContains(t, err, "at node2 answers", "its peer still reaches it")
		f.Heal()

		f.CrashNode(2)
		time.Sleep(detectionDelay)
		_, err = f.planRecovery(1)
		require.ErrorContains(t, err, "name them if they are lost too: node2")
		plan, err = f.planRecovery(1, 2)
		require.NoError(t, err)
		require.Len(t, plan.Steps, 5)

		nodeID := plan.LostNodes[1].NodeId
		f.RestartNode(2)
		f.WaitUntilUsable()
		require.ErrorContains(t, plan.Execute(t.Context()), "at node2 answers")
		plan.LostNodes = nil
		require.ErrorContains(t, plan.Execute(t.Context()), "has a majority")
		assert.Equal(t, nodeID, f.GetNode(2).GetID())
	})
}

func TestRecoveryKeepsWriteThatSurvivorHasNotApplied(t *testing.T) {
	runWithConfig(t, testcluster.Config{RunsPlacement: true}, func(t *testing.T, f *fixture) {
		client, oldID := f.NewClient(), f.GetNode(1).GetID()
		f.TransferLeadership(testGroup, 1)
		f.CrashNode(2)
		f.putKey(client, testGroup, "acknowledged")
		f.CrashNode(1)
		replica := f.GetStore(0).GetHost().FindReplica(testGroup)
		require.Less(t, replica.GetStatus().AppliedIndex, replica.GetPosition().LastIndex)

		f.recoverInSteps(1, 2)
		f.CrashNode(0)
		f.RestartNode(0)
		f.assertKey(client, testGroup, "acknowledged")
		f.putKey(client, testGroup, "recovered")

		// Together, the two old disks are a majority of every old range.
		f.RestartNode(1)
		f.RestartNode(2)
		for range 30 {
			time.Sleep(100 * time.Millisecond)
			f.assertKey(f.NewClient(), testGroup, "recovered")
		}
		assert.NotEqual(t, oldID, f.GetNode(1).GetID())
		f.waitUntilReplicated()
		f.CrashNode(0)
		f.assertKey(client, testGroup, "recovered")
	})
}

func TestRecoverySupersedesMajorityThatWasOnlyPartitioned(t *testing.T) {
	runWithConfig(t, testcluster.Config{RunsPlacement: true}, func(t *testing.T, f *fixture) {
		f.putKey(f.NewClient(), testGroup, "old")
		time.Sleep(time.Second)
		for _, name := range []string{"node1", "node2"} {
			for _, peer := range []string{"node0", "admin"} {
				f.Network.Block(name, peer)
				f.Network.Block(peer, name)
			}
		}
		f.recoverInSteps(1, 2)
		f.SplitRange(wire.FirstDataGroup + 5)
		f.Heal()
		time.Sleep(detectionDelay)
		f.waitUntilReplicated()
		f.assertKey(f.NewClient(), testGroup, "old")
		for index := range 3 {
			assert.GreaterOrEqual(t, f.getDescriptor(index).Generation, uint64(1<<32))
		}
	})
}

func TestRecoveryChoosesMostCurrentReplicaAndSparesOtherRanges(t *testing.T) {
	runWithConfig(t, testcluster.Config{NodeCount: 5, MetadataRangeCount: 8, DataRangeCount: 8}, func(t *testing.T, f *fixture) {
		const systemGroup = 5
		client := f.NewClient()
		require.Len(t, f.ListReplicaNodes(systemGroup), 5)
		f.TransferLeadership(systemGroup, 2)
		f.CrashNode(0)
		f.putKey(client, systemGroup, "latest")
		time.Sleep(time.Second)
		f.CrashNode(2, 3, 4)
		f.RestartNode(0)
		time.Sleep(detectionDelay)
		getLastIndex := func(index int) uint64 {
			return f.GetStore(index).GetHost().FindReplica(systemGroup).GetPosition().LastIndex
		}
		require.Less(t, getLastIndex(0), getLastIndex(1))
		var sparedIDs []uint64
		for _, replica := range f.GetStore(0).GetHost().ListReplicas() {
			if descriptor := replica.GetDescriptor(); len(descriptor.Replicas) == 3 && descriptor.FindReplica(f.GetNode(1).GetID()) != nil {
				sparedIDs = append(sparedIDs, descriptor.RangeId)
			}
		}

		for _, step := range f.recoverInSteps(2, 3, 4) {
			assert.NotContains(t, sparedIDs, step.Source.GetRangeId())
		}
		f.assertKey(client, systemGroup, "latest")
		assert.Nil(t, f.GetStore(0).GetHost().FindReplica(systemGroup))
		f.WaitUntilUsable()
	})
}

func TestRecoveryDuringSplit(t *testing.T) {
	runWithConfig(t, testcluster.Config{}, func(t *testing.T, f *fixture) {
		client := f.NewClient()
		f.putKey(client, testGroup, "left")
		f.putKey(client, testGroup+1, "right")
		f.TransferLeadership(testGroup, 1)
		leader, _ := f.FindLeader(testGroup)
		survivor := f.GetStore(0).GetHost().FindReplica(testGroup)
		time.Sleep(time.Second)
		lastIndex := survivor.GetPosition().LastIndex
		go func() { _ = leader.Split(t.Context(), testGroup+1) }() // The crash decides the outcome.
		for survivor.GetPosition().LastIndex == lastIndex {
			time.Sleep(time.Millisecond)
		}
		f.CrashNode(1, 2)
		require.True(t, f.getDescriptor(0).ContainsGroup(testGroup+1))

		f.recoverInSteps(1, 2)
		f.assertKey(client, testGroup, "left")
		f.assertKey(client, testGroup+1, "right")
	})
}

func TestRecoveryKeepsOnlyTheLostPartOfReplicaThatMissedSplits(t *testing.T) {
	runWithConfig(t, testcluster.Config{}, func(t *testing.T, f *fixture) {
		client := f.NewClient()
		for offset := range uint64(3) {
			f.putKey(client, testGroup+offset, "old")
		}
		time.Sleep(time.Second)
		f.AddNode()
		f.AddNode()
		f.CrashNode(0)
		f.SplitRange(testGroup + 1)
		f.SplitRange(testGroup + 2)
		f.MoveReplica(testGroup+1, 1, 3)
		f.MoveReplica(testGroup+1, 2, 4)
		f.putKey(client, testGroup+1, "new")
		f.CrashNode(1, 2)
		f.RestartNode(0)

		f.recoverInSteps(1, 2)
		f.assertKey(client, testGroup, "old")
		f.assertKey(client, testGroup+1, "new")
		f.assertKey(client, testGroup+2, "old")
		f.WaitUntil("the survivor has joined the range that kept its majority", func() bool {
			return f.GetStore(0).GetHost().FindReplica(testGroup+1) != nil
		})
	})
}

func TestRecoveryDuringJointConsensus(t *testing.T) {
	runWithConfig(t, testcluster.Config{}, func(t *testing.T, f *fixture) {
		client := f.NewClient()
		f.putKey(client, testGroup, "kept")
		f.TransferLeadership(testGroup, 1)
		leader, _ := f.FindLeader(testGroup)
		outgoingID, incomingID := f.GetNode(2).GetID(), f.GetNode(f.AddNode()).GetID()
		require.NoError(t, leader.AddLearner(t.Context(), leader.GetDescriptor().Generation, incomingID, outgoingID))
		time.Sleep(2 * time.Second)
		go func() {
			_ = leader.ReplaceVoter(t.Context(), leader.GetDescriptor().Generation, outgoingID, incomingID)
		}() // The crash decides the outcome.
		for f.getDescriptor(0).FindReplica(incomingID).Role != wire.ReplicaDescriptor_INCOMING_VOTER {
			time.Sleep(time.Millisecond)
		}
		// The new voters keep their majority, and the old ones do not.
		f.CrashNode(1, 2)

		f.recoverInSteps(1, 2)
		f.assertKey(client, testGroup, "kept")
		assert.Len(t, f.ListReplicaNodes(testGroup), 1)
	})
}

func (f *fixture) writeFile(fileSystem *fs.FileSystem, parent uint64, name string, size int64) uint64 {
	file, _, err := fileSystem.Create(f.t.Context(), superuser, parent, name, syscall.O_RDWR, 0o644)
	require.NoError(f.t, err)
	require.NoError(f.t, file.Write(f.t.Context(), superuser, bytes.NewReader(make([]byte, size)), 0, size))
	require.NoError(f.t, file.Close(f.t.Context()))
	return file.GetInode()
}

// countMarks counts the keys that any running node has marked. Store.ScanMarks would omit a range between two leaders.
func (f *fixture) countMarks() int {
	keys, span := map[string]bool{}, engine.GetPrefixSpan([]byte{byte(engine.TableMark)})
	for index := range f.CountNodes() {
		if f.GetStore(index) != nil {
			require.NoError(f.t, raftlog.ScanRows(f.GetNode(index).GetEngine(), span.Start, span.End, func(key, _ []byte) (bool, error) {
				keys[string(key)] = true
				return true, nil
			}))
		}
	}
	return len(keys)
}

func TestFilesystemIsUsableAfterLossOfAllReplicas(t *testing.T) {
	config := testcluster.Config{NodeCount: 9, MetadataRangeCount: 9, DataRangeCount: 9, RunsPlacement: true, RunsMaintenance: true}
	for name, lostGroup := range map[string]uint64{"system range": schema.CounterGroup, "root": fs.RootInode, "data": wire.FirstDataGroup} {
		t.Run(name, func(t *testing.T) {
			runWithConfig(t, config, func(t *testing.T, f *fixture) { f.checkTotalLoss(lostGroup) })
		})
	}
}

func (f *fixture) checkTotalLoss(lostGroup uint64) {
	t, ctx, client := f.t, f.t.Context(), f.NewClient()
	fileSystem, err := fs.Open(ctx, fs.Config{KV: client})
	require.NoError(t, err)
	defer fileSystem.Close()
	directories, random := []uint64{fs.RootInode}, rand.New(rand.NewPCG(1, 1))
	var lastCounter uint64
	for index := range 100 {
		directory, err := fileSystem.MakeDirectory(ctx, superuser, directories[random.IntN(len(directories))], fmt.Sprint(index), 0o755)
		require.NoError(t, err)
		directories = append(directories, directory.Inode)
		lastCounter = f.writeFile(fileSystem, directory.Inode, "file", 130<<10) & schema.MaxInodeCounter
	}
	lostIndexes := f.ListReplicaNodes(lostGroup)
	f.CrashNode(lostIndexes...)
	steps := f.recoverInSteps(lostIndexes...)
	require.True(t, slices.ContainsFunc(steps, func(step *wire.RecoveryStep) bool {
		return step.Source == nil && step.Ranges[0].ContainsGroup(lostGroup)
	}))

	require.NoError(t, fsck.Repair(ctx, client, func(string) {}))
	report, err := fsck.Check(ctx, fsck.Config{KV: client})
	require.NoError(t, err)
	for _, problem := range report.Problems {
		require.Equal(t, fsck.KindUnreadableBytes, problem.Kind, "%v", problem)
		parent, name, err := fileSystem.ResolveParent(ctx, superuser, problem.Path)
		require.NoError(t, err)
		require.NoError(t, fileSystem.Unlink(ctx, superuser, parent, name))
	}
	t.Logf("%d nodes lost, %d of 201 inodes remain, %d files were unreadable", len(lostIndexes), report.InodeCount, report.ProblemCount)

	newFileSystem, err := fs.Open(ctx, fs.Config{KV: f.NewClient()})
	require.NoError(t, err)
	defer newFileSystem.Close()
	assert.Greater(t, f.writeFile(newFileSystem, fs.RootInode, "new", 130<<10)&schema.MaxInodeCounter, lastCounter)
	f.waitUntilReplicated()
	f.WaitUntil("only the epoch key is marked", func() bool { return f.countMarks() == 1 })
	report, err = fsck.Check(ctx, fsck.Config{KV: client})
	require.NoError(t, err)
	assert.Empty(t, report.Problems)
}
