package kvserver_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/logclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func (l *testLog) restartNodes(indexes ...int) {
	l.cluster.CrashNode(indexes...)
	for _, index := range indexes {
		l.cluster.RestartNode(index)
	}
}

func (l *testLog) requireNoFence() {
	l.t.Helper()
	ctx, cancel := context.WithTimeout(l.t.Context(), time.Second)
	defer cancel()
	records, err := l.logReader.FenceLog(ctx, l.descriptor, 0)
	require.ErrorIs(l.t, err, kvclient.ErrUnavailable, "the fence returned %d records", len(records))
}

func TestRecordsAndTruncationSurvivePowerLossOnAllNodes(t *testing.T) {
	for seed := range uint64(4) {
		runLogTest(t, testcluster.Config{Seed: seed}, func(t *testing.T, log *testLog) {
			log.writeRecords(10, 8192, 20)
			log.writer.Truncate(2)
			log.writeRecords(300<<10, 30)
			log.restartNodes(0, 1, 2)
			log.restartNodes(0, 1, 2)
			log.requireFence(2, 5)
			_, err := log.logReader.FenceLog(t.Context(), log.descriptor, 0)
			require.ErrorIs(t, err, logclient.ErrLogTruncated)
		})
	}
}

func TestFenceSurvivesPowerLoss(t *testing.T) {
	runLogTest(t, testcluster.Config{}, func(t *testing.T, log *testLog) {
		log.writeRecords(10)
		log.cluster.IsolateNode(log.nodeIndexes[2])
		log.requireFence(0, 1)
		log.restartNodes(log.nodeIndexes[:2]...)
		log.cluster.Heal()
		waitForCatchUp(log.cluster)
		for _, index := range log.nodeIndexes[:2] {
			require.Equal(t, wire.LogReply_FENCED, log.appendToNode(index, newLogRecord(2, 10)).Status)
		}
	})
}

func TestRestartedNodeRefusesOnlyItsOldLogs(t *testing.T) {
	runLogTest(t, testcluster.Config{}, func(t *testing.T, log *testLog) {
		log.writeRecords(10)
		log.waitForAllNodes()
		log.restartNodes(log.nodeIndexes[1])
		time.Sleep(time.Second)
		log.writeRecords(10)
		time.Sleep(time.Second)
		require.Equal(t, logclient.Impaired, log.writer.GetHealth())

		next := openLog(t, log.cluster, log.holder)
		log.blockHolder(log.nodeIndexes[2])
		next.writeRecords(10)
		require.ErrorIs(t, log.sendRecords(10), logclient.ErrLogUnavailable)
	})
}

func TestRestoredNodeNeverReportsAShortLog(t *testing.T) {
	for _, lacksKey := range []bool{false, true} {
		runLogTest(t, testcluster.Config{}, func(t *testing.T, log *testLog) {
			log.writeRecords(10)
			log.waitForAllNodes()
			const restoredIndex, laggingIndex, completeIndex = 0, 1, 2
			backup := log.cluster.CopyDisk(restoredIndex)
			require.NoError(t, backup.FS.RemoveAll(backup.FS.PathJoin(backup.Directory, "store", "marker")))
			require.NoError(t, engine.SyncDirectory(backup.FS, backup.FS.PathJoin(backup.Directory, "store")))
			// The peers do not learn the write counter, so only the marker reveals the copy.
			log.cluster.BlockLink(restoredIndex, laggingIndex)
			log.cluster.BlockLink(restoredIndex, completeIndex)
			if lacksKey {
				log = openLog(t, log.cluster, log.holder)
			}
			log.blockHolder(laggingIndex)
			log.writeRecords(4096)
			log.holder.Crash()
			log.cluster.CrashNode(restoredIndex)
			log.cluster.Network.ResetConnections(log.cluster.GetNodeName(laggingIndex))
			log.cluster.Network.ResetConnections(log.cluster.GetNodeName(completeIndex))
			log.cluster.Heal()
			log.cluster.RestoreDisk(restoredIndex, backup)
			log.cluster.RestartNode(restoredIndex)
			time.Sleep(1500 * time.Millisecond)
			require.Contains(t, log.descriptor.NodeIds, log.getNodeID(restoredIndex), "the node keeps its ID")

			log.cluster.IsolateNode(completeIndex)
			log.requireNoFence()
			require.Nil(t, log.readTail())
			log.cluster.Heal()
			log.requireFence(0, len(log.records))
		}, withoutLeadershipOf(0))
	}
}

func TestRecordsAdvanceTheWriteCounter(t *testing.T) {
	config := testcluster.Config{ConfigureNode: func(_ int, config *node.Config) { config.MarkerDirectory = "" }}
	runLogTest(t, config, func(_ *testing.T, log *testLog) {
		log.writeRecords(10)
		time.Sleep(2 * time.Second)
		index := log.nodeIndexes[1]
		nodeID, backup := log.getNodeID(index), log.cluster.CopyDisk(index)
		log.writeRecords(10)
		time.Sleep(300 * time.Millisecond)
		log.cluster.CrashNode(index)
		log.cluster.RestoreDisk(index, backup)
		log.cluster.RestartNode(index)
		log.cluster.WaitUntil("the node has a new ID", func() bool { return log.getNodeID(index) != nodeID })
	})
}

func TestNodeWithAnEmptyDiskDoesNotCountForAFence(t *testing.T) {
	runLogTest(t, testcluster.Config{}, func(_ *testing.T, log *testLog) {
		log.blockHolder(0)
		log.writeRecords(10)
		log.holder.Crash()
		log.cluster.CrashNode(1)
		log.cluster.WipeDisk(1)
		log.cluster.RestartNode(1)
		log.cluster.WaitUntil("the node has joined", func() bool { return log.cluster.GetStore(1) != nil })
		log.cluster.CrashNode(2)
		log.requireNoFence()
		log.cluster.RestartNode(2)
		log.requireFence(0, 1)
	})
}

func TestRecoveredRangeIsFencedOnItsSurvivor(t *testing.T) {
	runLogTest(t, testcluster.Config{}, func(t *testing.T, log *testLog) {
		log.writeRecords(10, 4096)
		log.waitForAllNodes()
		log.cluster.CrashNode(1, 2)
		log.requireNoFence()
		host := log.cluster.GetStore(0).GetHost()
		source := host.FindReplica(log.descriptor.Group).GetDescriptor()
		bounds := &wire.RangeDescriptor{FirstGroup: source.FirstGroup, LastGroup: source.LastGroup, Generation: source.Generation + 100}
		step := &wire.RecoveryStep{Source: source, Ranges: []*wire.RangeDescriptor{bounds}}
		require.NoError(t, host.Recover(step, func(*wire.RangeDescriptor) ([][]byte, error) { return nil, nil }))
		log.requireFence(0, 2)
	})
}

func TestLogSurvivesAMissedSplitAndItsSnapshots(t *testing.T) {
	runLogTest(t, testcluster.Config{}, func(t *testing.T, log *testLog) {
		leaderIndex, laggingIndex, absentIndex := log.nodeIndexes[0], log.nodeIndexes[1], log.nodeIndexes[2]
		log.writeRecords(4096)
		log.waitForAllNodes()
		log.cluster.Network.SetLatency(time.Millisecond, 0)
		name := log.cluster.GetNodeName
		log.cluster.Network.Partition([]string{name(absentIndex)}, []string{name(leaderIndex), name(laggingIndex)})
		log.blockHolder(laggingIndex)
		left, _ := log.cluster.FindLeader(log.descriptor.Group)
		log.cluster.SplitRange(log.descriptor.Group)
		for range 3 {
			requireCommit(t, log.reader, kvclient.Put(left.GetDescriptor().FirstGroup, testKey, &wire.Value{Data: make([]byte, 32<<10)}))
		}
		for splitIndex := left.GetStatus().AppliedIndex; left.GetStatus().FirstIndex <= splitIndex; time.Sleep(time.Second) {
			log.writeRecords(4096)
		}
		log.holder.Crash()
		log.cluster.Network.ResetConnections(name(laggingIndex))
		log.cluster.Network.ResetConnections(name(absentIndex)) // They still hold the entry of the split.
		lacksReplica := func() bool {
			return log.cluster.GetStore(absentIndex).GetHost().FindReplica(log.descriptor.Group) == nil
		}
		log.cluster.Network.SetMessageFaults(memnet.MessageFaults{DropRequestProbability: 1, Matches: func(_, _ string, method rpc.Method) bool {
			return method.Name == "replication.OfferSnapshot" && lacksReplica()
		}})
		log.cluster.Heal()
		log.cluster.WaitUntil("the snapshot of the left half has removed the key", lacksReplica)
		time.Sleep(600 * time.Millisecond) // A sweep finds the log without a replica.
		log.cluster.Network.SetMessageFaults(memnet.MessageFaults{})
		log.cluster.WaitUntil("the node has the right half", func() bool {
			replica := log.cluster.GetStore(absentIndex).GetHost().FindReplica(log.descriptor.Group)
			return replica != nil && replica.GetDescriptor().FirstGroup == log.descriptor.Group
		})
		log.cluster.CrashNode(leaderIndex)
		log.requireFence(0, len(log.records))
	})
}

// The holders write through lost, duplicated and reordered messages until a fence stops each of them.
func TestFenceCoversEveryAcknowledgementAndTailUnderMessageFaults(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runLogTest(t, testcluster.Config{Seed: seed}, func(t *testing.T, first *testLog) {
				logs := []*testLog{first, openLog(t, first.cluster, first.holder), openLog(t, first.cluster, first.holder)}
				first.cluster.Network.SetLatency(time.Millisecond, time.Millisecond)
				first.cluster.Network.SetMessageFaults(memnet.MessageFaults{
					DropRequestProbability: 0.1, DropResponseProbability: 0.1, DelayProbability: 0.3, DuplicateProbability: 0.2, MaxDelay: 20 * time.Millisecond,
				})
				var tasks sync.WaitGroup
				for index, log := range logs {
					tasks.Go(func() { raceHolderWithFence(t, log, rand.New(rand.NewPCG(seed, uint64(index)))) })
				}
				tasks.Wait()
			})
		})
	}
}

func raceHolderWithFence(t *testing.T, log *testLog, random *rand.Rand) {
	var holder sync.WaitGroup
	acknowledgedCount := 0
	holder.Go(func() {
		for {
			if err := log.sendRecords(slices.Repeat([]int{1 + random.IntN(5000)}, 1+random.IntN(6))...); err != nil {
				assert.ErrorIs(t, err, logclient.ErrLogFenced)
				return
			}
			acknowledgedCount = len(log.records)
			assert.GreaterOrEqual(t, int(log.readTail().GetSequence()), acknowledgedCount)
		}
	})
	var shownSequence uint64
	for shownSequence < 50 {
		tail := log.readTail()
		if !assert.NotNil(t, tail) || !assert.GreaterOrEqual(t, tail.Sequence, shownSequence) {
			break
		}
		shownSequence = tail.Sequence
	}
	records, err := log.logReader.FenceLog(t.Context(), log.descriptor, 0)
	assert.NoError(t, err)
	holder.Wait()
	assert.GreaterOrEqual(t, len(records), max(acknowledgedCount, int(shownSequence), int(log.readTail().GetSequence())))
	for index, record := range records {
		assert.Equal(t, log.records[index].Data, record.Data)
	}
}
