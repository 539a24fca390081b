package entrygrant_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs/mount/entrygrant"
)

const directoryID, threadID, otherThreadID = 1, 100, 101

var entry = entrygrant.Entry{DirectoryID: directoryID, NodeID: 2, Name: "name"}

// newGrantedTable returns a table with a pending reply for entry to threadID, and its clock.
func newGrantedTable(t *testing.T) (*entrygrant.Table, *time.Duration) {
	now := new(time.Duration)
	table := entrygrant.NewTable(func() time.Duration { return *now })
	require.True(t, table.AddGrant(entry, threadID))
	return table, now
}

func TestGrantEndsAfterItsLastReplyIsApplied(t *testing.T) {
	table, now := newGrantedTable(t)
	require.True(t, table.AddGrant(entry, otherThreadID))
	table.RecordRequest(otherThreadID)
	*now += time.Hour
	require.Equal(t, []entrygrant.Entry{entry}, table.AppendGrants(nil, directoryID))

	table.RecordRequest(threadID)
	*now += entrygrant.ExpiryDelay - 1
	table.RecordRequest(threadID)
	require.Equal(t, []entrygrant.Entry{entry}, table.AppendGrants(nil, directoryID))
	*now++
	require.Empty(t, table.AppendGrants(nil, directoryID))
}

func TestLateConfirmationLeavesNewerReplyPending(t *testing.T) {
	table, now := newGrantedTable(t)
	olderReplies, _ := table.FindGrant(entry)
	require.True(t, table.AddGrant(entry, threadID))
	table.ConfirmReply(olderReplies[0])
	newerReplies, _ := table.FindGrant(entry)
	require.Len(t, newerReplies, 1)

	table.ConfirmReply(newerReplies[0])
	*now += entrygrant.ExpiryDelay
	_, isGranted := table.FindGrant(entry)
	require.False(t, isGranted)
}

func TestNewNodeOfNameDoesNotEndGrantOfOldNode(t *testing.T) {
	table, _ := newGrantedTable(t)
	replacement := entrygrant.Entry{DirectoryID: directoryID, NodeID: 3, Name: entry.Name}
	require.True(t, table.AddGrant(replacement, threadID))
	require.Equal(t, []entrygrant.Entry{entry, replacement}, table.AppendGrants(nil, directoryID))
}

func TestSuspensionRefusesOnlyGrantsOfItsDirectory(t *testing.T) {
	table, now := newGrantedTable(t)
	table.SuspendDirectory(directoryID)
	*now += entrygrant.SuspensionDuration - 1
	require.False(t, table.AddGrant(entry, threadID))
	require.True(t, table.AddGrant(entrygrant.Entry{DirectoryID: 2, NodeID: 3, Name: "name"}, threadID))
	*now++
	require.True(t, table.AddGrant(entry, threadID))
}

func TestFullDirectoryOnlyRenewsGrants(t *testing.T) {
	table, _ := newGrantedTable(t)
	for index := range uint64(entrygrant.MaxGrantCount) {
		isAdded := table.AddGrant(entrygrant.Entry{DirectoryID: directoryID, NodeID: 10 + index}, threadID)
		require.Equal(t, index < entrygrant.MaxGrantCount-1, isAdded)
	}
	require.True(t, table.AddGrant(entry, threadID))
	table.ForgetDirectory(directoryID)
	require.Empty(t, table.AppendGrants(nil, directoryID))
}
