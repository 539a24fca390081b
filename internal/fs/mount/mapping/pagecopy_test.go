package mapping

import (
	"bytes"
	"errors"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount/pagereads"
)

func newPageCopy(content string) (*pageTable, *pageCopy) {
	var table pageTable
	table.copyPage(0, []byte(content))
	return &table, table.copies[0]
}

// findStores returns content with "_" for each byte that takeStores does not count as a store.
func findStores(page *pageCopy, content string, source pageSource) (stores string, needsRetrieval bool) {
	base, result := []byte(content), []byte(content)
	_, needsRetrieval = page.takeStores([]byte(content), base, source)
	for index := range result {
		if base[index] == content[index] {
			result[index] = '_'
		}
	}
	return string(result), needsRetrieval
}

func requireStores(t *testing.T, page *pageCopy, content string, source pageSource, expected string, expectsRetrieval bool) {
	t.Helper()
	stores, needsRetrieval := findStores(page, content, source)
	require.Equal(t, expected, stores)
	require.Equal(t, expectsRetrieval, needsRetrieval)
}

func TestStoreBeyondTheEndIsIgnoredAndOverwrittenAtTheNextResize(t *testing.T) {
	table, page := newPageCopy("old")
	requireStores(t, page, "Old!!", fromWriteback, "O____", false)
	half := int(pageLength / 2)
	require.Equal(t, []byteRun{{3, half}, {half, 2 * half}}, table.updateCopy(0, []byte("Old\x00")))
}

func TestOnlyARetrievalDecidesAnUpdatedByte(t *testing.T) {
	table, page := newPageCopy("abc")
	require.Equal(t, []byteRun{{1, 2}}, table.updateCopy(0, []byte("aXc")))
	requireStores(t, page, "Abc", fromWriteback, "A__", true)
	requireStores(t, page, "AXc", fromWriteback, "___", false)
	requireStores(t, page, "AbC", fromRetrieval, "_b_", false)

	sequence := table.sequence
	table.endUpdate(page)
	table.settleUpdates(sequence)
	require.NotNil(t, page.isUpdated, "the flush has begun before the kernel had the update")
	table.settleUpdates(table.sequence)
	requireStores(t, page, "AYC", fromWriteback, "_YC", false)
}

func TestUpdateNeverStoresAWholePageAtOnce(t *testing.T) {
	table, _ := newPageCopy(string(make([]byte, pageLength)))
	require.Len(t, table.updateCopy(0, bytes.Repeat([]byte{1}, int(pageLength))), 2)
}

func TestStoreThatIsRepeatedAfterFailedWritebackCountsAsChanged(t *testing.T) {
	_, page := newPageCopy("old.")
	requireStores(t, page, "new.", fromWriteback, "new_", false)
	page.markUncommitted([]byte("new."), []byte("old."))
	// The failed commit may have taken effect, so the former value is a change too.
	requireStores(t, page, "ned.", fromWriteback, "ned_", false)
	requireStores(t, page, "ned.", fromWriteback, "____", false)
}

func TestSpansCoverOnlySuppliedBlocks(t *testing.T) {
	var table pageTable
	for _, blockIndex := range []int64{0, 1, 100} {
		table.setFingerprint(blockIndex*blockLength, 1)
	}
	expected := []pagereads.Interval{{Offset: pageLength, EndOffset: 2 * blockLength}, {Offset: 100 * blockLength, EndOffset: 101 * blockLength}}
	require.Equal(t, expected, table.listSpans(pagereads.NewSuffix(pageLength+1), 4*blockLength))
	require.Empty(t, table.listSpans(pagereads.Interval{}, 4*blockLength))
}

func TestLaterHandleReportsFailureThatNoCallHasSeen(t *testing.T) {
	file := &mappedFile{server: &Server{config: Config{Logger: slog.New(slog.DiscardHandler)}}}
	file.recordFailureLocked(errors.New("outage"))
	require.False(t, file.server.removeIfClosed(file))
	handle := &Handle{file: file, request: OpenRequest{Flags: unix.O_WRONLY}}
	file.addHandle(handle)
	require.ErrorIs(t, file.reportFailure(handle, AtSync), unix.EIO)
	require.NoError(t, file.reportFailure(handle, AtSync))
	require.True(t, file.server.removeIfClosed(file))
}
