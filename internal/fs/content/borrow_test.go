package content_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBorrowAtReturnsOnlyWhollyCachedSourceBytes(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		const inlineOffset, holeOffset, size = 3*mebibyte + 10, 4 * mebibyte, 6 * mebibyte
		expected := make([]byte, size)
		copy(expected, f.writeRandom(0, holeOffset))
		copy(expected[mebibyte+7:], f.writeRandom(mebibyte+7, mebibyte))
		copy(expected[inlineOffset:], f.writeRandom(inlineOffset, 100))
		copy(expected[holeOffset+1:], f.writeRandom(holeOffset+1, size-holeOffset-1))
		view, err := f.store.NewReader(f.inode).OpenView(f.ctx, 0, 2*size)
		require.NoError(t, err)
		defer view.Close()

		require.Nil(t, view.BorrowAt(f.ctx, 0, mebibyte/2), "the first call only starts the prefetch after it")
		borrowed := view.BorrowAt(f.ctx, mebibyte/2+1, 2*mebibyte)
		require.NotNil(t, borrowed)
		requireSameBytes(t, expected[mebibyte/2+1:][:2*mebibyte], bytes.Join(borrowed.Slices, nil))
		borrowed.Release()

		require.Nil(t, view.BorrowAt(f.ctx, inlineOffset-5, 200), "inline bytes")
		require.Nil(t, view.BorrowAt(f.ctx, holeOffset-5, 10), "a hole within the span")
		require.Nil(t, view.BorrowAt(f.ctx, holeOffset-5, 6), "a hole at the end of the span")
		require.Nil(t, view.BorrowAt(f.ctx, size-5, 6), "the end of the file")
	})
}
