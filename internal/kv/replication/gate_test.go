package replication

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/replication/raftlog"
	"github.com/nereidfs/nereid/internal/kv/replication/truncation"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/vfs"
)

func isPayloadMethod(_, _ string, method rpc.Method) bool {
	return !strings.HasPrefix(method.Name, "replication.")
}

func TestProposalFailsWithoutItsPayload(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		leader := c.waitForLeader(0)
		commitIndex := leader.GetStatus().CommitIndex
		reference := wire.NewPayloadReference([]byte("never staged"))
		_, err := proposeCommand(leader, encodePayloadCommand(codePutPayload, 1, reference), reference)
		require.Error(t, err)
		assert.Equal(t, commitIndex, leader.GetStatus().Members[0].MatchIndex)
	})
}

func TestFollowerAppendsOnlyWithPayload(t *testing.T) {
	runCluster(t, clusterOptions{rangeCount: 4}, func(t *testing.T, c *testCluster) {
		leader := c.waitForLeader(0)
		reference, err := stagePayload(4096, leader.host)
		require.NoError(t, err)
		c.dropMessages(isPayloadMethod)
		_, err = proposeCommand(leader, encodePayloadCommand(codePutPayload, 1, reference), reference)
		require.Error(t, err)

		// Another range with the same leader is not delayed, and there is no election.
		start := time.Now()
		c.writeValue(3*groupsPerRange, "value")
		assert.Less(t, time.Since(start), 5*time.Millisecond)
		assert.Equal(t, uint64(initialTerm+1), leader.GetStatus().Term)

		c.healNetwork()
		c.writeValue(1, "after the payload")
		c.requireConvergence()
		assert.True(t, hasPayload(c.getProcess(1).Host, reference))
	})
}

func TestRangeSurvivesCorruptionOfAnUncommittedPayload(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.writeValue(0, "before")
		leader := c.waitForLeader(0)
		reference, err := stagePayload(4096, leader.host)
		require.NoError(t, err)
		disk, directory := c.nodes[0].disk, "/engine-payloads"
		names, err := disk.List(directory)
		require.NoError(t, err)
		for _, name := range names {
			file, err := disk.OpenReadWrite(disk.PathJoin(directory, name), vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte("damage"), 0)
			require.NoError(t, errors.Join(err, file.Close()))
		}
		require.False(t, hasPayload(leader.host, reference))
		_, err = proposeCommand(leader, encodePayloadCommand(codePutPayload, 1, reference), reference)
		require.Error(t, err)

		assert.Less(t, c.waitUntil("another member leads", func() bool { return c.findLeader(0, 0) != nil }), 2*auditDelay)
		c.writeValue(1, "after")
		c.requireConvergence()
		c.requireValue(0, "before")
	})
}

func TestDeletedPayloadIsFreedInIdleRange(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		reference := c.writePayload(1)
		c.requireConvergence()
		c.deletePayload(1, reference)
		for index := range c.nodes {
			assert.Less(t, c.waitForEmptyLog(c.findReplica(index, 0)), 2*leaderTickInterval)
		}
		for index := range c.nodes {
			c.waitUntil("the payload is freed", func() bool { return !hasPayload(c.getProcess(index).Host, reference) })
		}
	})
}

func TestOverwrittenEntryReleasesPayload(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		leader := c.waitForLeader(0)
		reference, err := stagePayload(4096, leader.host)
		require.NoError(t, err)
		c.dropMessages(func(source, _ string, _ rpc.Method) bool { return source == "node0" })
		_, err = proposeCommand(leader, encodePayloadCommand(codePutPayload, 1, reference), reference)
		require.ErrorIs(t, err, ErrUnknownOutcome)
		c.waitForLeader(0, 0)
		c.healNetwork()
		c.waitUntil("the payload is freed", func() bool { return !hasPayload(leader.host, reference) })
	})
}

func TestLogKeepsDeletedPayloadForRestartingFollower(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		snapshotCount := c.countSnapshotPages()
		c.crashNode(2)
		c.deletePayload(1, c.writePayload(1))
		time.Sleep(truncation.StallTimeout / 2)
		c.startNode(2)
		c.requireConvergence()
		assert.Zero(t, snapshotCount.Load())
	})
}

func TestDivideAppendKeepsEntriesConsecutive(t *testing.T) {
	reference := wire.NewPayloadReference(make([]byte, wire.MaxPayloadSize))
	entry, err := raftlog.NewEntry(&wire.RaftEntryHeader{Payloads: []*wire.PayloadReference{reference}}, nil)
	require.NoError(t, err)
	message := &wire.RaftMessage{Index: 100, LogTerm: 1, Term: 20, Commit: 105}
	for i := range uint64(10) {
		message.Entries = append(message.Entries, &wire.RaftEntry{Term: 2 + i, Data: entry.Data})
	}
	parts, err := divideAppend(message)
	require.NoError(t, err)
	var actual [][4]uint64
	for _, part := range parts {
		assert.Len(t, part.payloads, len(part.message.Entries))
		actual = append(actual, [4]uint64{part.message.Index, part.message.LogTerm, part.message.Entries[0].Term, uint64(len(part.message.Entries))})
	}
	assert.Equal(t, [][4]uint64{{100, 1, 2, 4}, {104, 5, 6, 4}, {108, 9, 10, 2}}, actual)
}
