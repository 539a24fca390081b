package schema

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestInodeSetIsABoundedSuperset(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var intervals []InodeInterval
		for _, firstInode := range rapid.SliceOf(rapid.Uint64Range(1, 190)).Draw(t, "firstInodes") {
			intervals = append(intervals, InodeInterval{firstInode, firstInode - 1 + rapid.Uint64Range(0, 6).Draw(t, "length")})
		}
		maxCount := rapid.IntRange(1, 12).Draw(t, "maxCount")
		set := DecodeInodeSet(EncodeInodeSet(NewInodeSet(intervals, maxCount)))
		require.LessOrEqual(t, len(set), maxCount)
		for inode := range uint64(200) {
			isExpected := slices.ContainsFunc(intervals, func(i InodeInterval) bool { return i.FirstInode <= inode && inode <= i.LastInode })
			if isExpected || len(intervals) <= maxCount {
				require.Equal(t, isExpected, set.ContainsInode(inode), "inode %d", inode)
			}
		}
	})
}
