package content

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/bytecache"
	"github.com/nereidfs/nereid/internal/net/wire"
)

func makePiece(sourceOffset, length int64) *wire.Extent {
	return &wire.Extent{Offset: sourceOffset, Length: length, SourceId: 1, SourceOffset: sourceOffset}
}

func fillEntry(c *cache, piece *wire.Extent, fill byte) (hasRoom bool) {
	entry, hasRoom := c.reserveEntry(1, piece, false)
	if entry != nil {
		data := buffer.Allocate(int(entry.extent.Length))
		copy(data.Bytes(), bytes.Repeat([]byte{fill}, int(entry.extent.Length)))
		c.completeEntry(entry, data, bytecache.Streamed)
	}
	return hasRoom
}

func TestCacheEvictsOnlyConsumedOrAbandonedEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCache(2*PieceSize, 0)
		destination := make([]byte, PieceSize)
		require.True(t, fillEntry(c, makePiece(0, PieceSize), 0))
		require.True(t, fillEntry(c, makePiece(PieceSize, PieceSize), 0))
		require.EqualValues(t, 10, c.copyPrefix(t.Context(), 1, makePiece(0, 10), destination[:10], nil))
		require.False(t, fillEntry(c, makePiece(2*PieceSize, PieceSize), 0))

		require.EqualValues(t, PieceSize, c.copyPrefix(t.Context(), 1, makePiece(0, PieceSize), destination, nil))
		require.True(t, fillEntry(c, makePiece(2*PieceSize, PieceSize), 0))
		require.Zero(t, c.copyPrefix(t.Context(), 1, makePiece(0, PieceSize), destination, nil))

		require.False(t, fillEntry(c, makePiece(3*PieceSize, PieceSize), 0))
		time.Sleep(abandonedEntryAge)
		require.True(t, fillEntry(c, makePiece(3*PieceSize, PieceSize), 0))
		require.EqualValues(t, 2*PieceSize, c.usedBytes)
	})
}

func TestCacheCopiesAcrossEntriesUpToFailedFetch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCache(PieceSize, 0)
		fillEntry(c, makePiece(0, 3), 'a')
		fillEntry(c, makePiece(0, 5), 'b')
		failing, _ := c.reserveEntry(1, makePiece(0, 8), false)
		time.AfterFunc(time.Second, func() { c.completeEntry(failing, nil, bytecache.Streamed) })
		destination := make([]byte, 7)
		count := c.copyPrefix(t.Context(), 1, makePiece(1, 7), destination, nil)
		require.Equal(t, "aabb", string(destination[:count]))
		require.Zero(t, c.copyPrefix(t.Context(), 2, makePiece(1, 7), destination, nil))
	})
}

func TestCacheKeepsTheMostRecentlyReadSmallEntries(t *testing.T) {
	const length = 4096
	c := newCache(2*getChargedBytes(makePiece(0, length)), 0)
	data := buffer.Allocate(length)
	defer data.Release()
	isCached := func(index int64) bool {
		return c.copyPrefix(t.Context(), 1, makePiece(index*length, length), make([]byte, length), nil) == length
	}
	c.addConsumedEntry(fetchedFile{inode: 1}, makePiece(0, length), data)
	c.addConsumedEntry(fetchedFile{inode: 1}, makePiece(length, length), data)
	require.True(t, isCached(0))
	c.addConsumedEntry(fetchedFile{inode: 1}, makePiece(2*length, length), data)
	require.Equal(t, []bool{true, false, true}, []bool{isCached(0), isCached(1), isCached(2)})
}
