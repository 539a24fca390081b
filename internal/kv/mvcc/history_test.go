package mvcc

import (
	"bytes"
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzHistoryKey(f *testing.F) {
	f.Add(uint64(1), []byte("a\x00\xff"), []byte("a\x00"), int64(5), int64(3))
	f.Fuzz(func(t *testing.T, group uint64, key, otherKey []byte, timestamp, otherTimestamp int64) {
		encoded := encodeHistoryKey(group, key, timestamp)
		decodedGroup, decodedKey, decodedTimestamp := DecodeHistoryKey(encoded)
		require.Equal(t, group, decodedGroup)
		require.Equal(t, string(key), string(decodedKey))
		require.Equal(t, timestamp, decodedTimestamp)
		expectedOrder := cmp.Or(bytes.Compare(key, otherKey), cmp.Compare(uint64(timestamp), uint64(otherTimestamp)))
		require.Equal(t, expectedOrder, bytes.Compare(encoded, encodeHistoryKey(group, otherKey, otherTimestamp)))
	})
}
