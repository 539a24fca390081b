package payloadserver

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const testCacheBytes = 16 << 20

// startFragmentCache returns a cache, and a function that reads and verifies an interval of one fragment and reports a hit.
func startFragmentCache(t *testing.T, fragmentLength int) (_ fragmentCache, isCached func(offset, length int) bool) {
	cache, content := newFragmentCache(testCacheBytes), make([]byte, fragmentLength)
	t.Cleanup(cache.Close)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	part := &wire.PayloadReference{Length: uint32(fragmentLength)}
	return cache, func(offset, length int) bool {
		isHit := true
		data, err := cache.readThrough(part, offset, length, func(offset, length int) (*buffer.Buffer, error) {
			data := buffer.Allocate(length)
			copy(data.Bytes(), content[offset:][:length])
			isHit = false
			return data, nil
		})
		require.NoError(t, err)
		defer data.Release()
		require.True(t, bytes.Equal(content[offset:][:length], data.Bytes()))
		return isHit
	}
}

func TestCacheKeepsOnlyRepeatedReadsWithinItsLimit(t *testing.T) {
	const length = 1 << 20
	cache, isCached := startFragmentCache(t, 2*testCacheBytes)
	for offset := 0; offset < 2*testCacheBytes; offset += length {
		require.Equal(t, []bool{false, false, true}, []bool{isCached(offset, length), isCached(offset, length), isCached(offset, length)})
		require.True(t, isCached(0, length))
	}
	require.EqualValues(t, testCacheBytes, cache.GetStatistics().UsedBytes)
	require.False(t, isCached(4*length, length))
}

func TestShortReadCachesItsChecksumBlocks(t *testing.T) {
	const blockSize = wire.ChecksumBlockSize
	_, isCached := startFragmentCache(t, 2*blockSize+100)
	require.False(t, isCached(blockSize+5, 10))
	require.True(t, isCached(blockSize, blockSize))
	require.False(t, isCached(2*blockSize-5, 10))
	require.True(t, isCached(blockSize+7, blockSize+93))
}
