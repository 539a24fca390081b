package payloadserver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/buffer"
)

func TestCacheKeepsOnlyRepeatedReadsWithinItsLimit(t *testing.T) {
	const length = 1 << 20
	cache := newFragmentCache()
	defer cache.dropEntries()
	isCached := func(offset int) bool {
		isHit := true
		data, err := cache.readThrough(cacheKey{offset: offset, length: length}, func() (*buffer.Buffer, error) {
			data := buffer.Allocate(length)
			isHit, data.Bytes()[0] = false, byte(offset)
			return data, nil
		})
		require.NoError(t, err)
		defer data.Release()
		require.Equal(t, byte(offset), data.Bytes()[0])
		return isHit
	}
	for offset := range 2 * maxCachedBytes / length {
		require.Equal(t, []bool{false, false, true}, []bool{isCached(offset), isCached(offset), isCached(offset)})
		require.True(t, isCached(0))
	}
	require.False(t, isCached(1))
	require.Equal(t, maxCachedBytes, cache.cachedBytes)
}
