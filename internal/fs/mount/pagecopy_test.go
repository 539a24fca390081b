package mount

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestStoreThatIsRepeatedAfterFailedWritebackCountsAsChanged(t *testing.T) {
	var copies pageCopies
	copies.replacePages([]byte("old."), 0)
	data := []byte("new.")
	copies.markUncommitted(data, copies.exchangeBytes(data, 0), 0)
	// The failed commit may have taken effect, so the former value is a change too.
	for index, value := range copies.exchangeBytes([]byte("ned."), 0) {
		require.Equal(t, index == 3, value == "ned."[index], "byte %d", index)
	}
	require.Equal(t, "ned.", string(copies.exchangeBytes([]byte("ned."), 0)))
}

func TestLaterHandleReportsFailureThatNoCallHasSeen(t *testing.T) {
	var table inodeTable
	openHandle := func() *fileHandle {
		handle := &fileHandle{node: &node{inode: 2}, flags: unix.O_RDWR}
		table.addHandle(handle)
		return handle
	}
	first := openHandle()
	first.inode.recordFailure(errors.New("outage"), nil)
	table.removeHandle(first)
	second := openHandle()
	require.ErrorIs(t, second.inode.reportFailure(second, reportToSync), unix.EIO)
	require.NoError(t, second.inode.reportFailure(second, reportToSync))
	table.removeHandle(second)
	require.Empty(t, table.states)
}
