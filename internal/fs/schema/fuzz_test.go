package schema

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/net/wire"
)

func FuzzParseKeys(f *testing.F) {
	f.Add([]byte("name"), uint64(1<<62), uint64(7), int64(ChunkSize))
	f.Fuzz(func(t *testing.T, key []byte, inode, id uint64, endOffset int64) {
		_, _, isValid := ParseIntentKey(key)
		require.Equal(t, len(key) == intentKeyLength, isValid)
		require.Equal(t, string(key), ParseName(EntryKey(string(key))))
		require.Equal(t, id, ParseTrailingID(PinKey(id)))

		parsedInode, parsedOffset, isValid := ParseIntentKey(wire.AppendOffset(IntentPrefix(inode, id, endOffset-1), endOffset))
		require.True(t, isValid)
		require.Equal(t, inode, parsedInode)
		require.Equal(t, endOffset, parsedOffset)
	})
}
