package readlease

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/clock"
)

func TestSpanWriteExcludesOnlyOverlappingGrants(t *testing.T) {
	const leaseDuration = time.Second
	synctest.Test(t, func(t *testing.T) {
		source := clock.NewSystem()
		table, written := NewTable(source), []Span{{Offset: 10, EndOffset: 20}}
		grantSpan := func(offset, endOffset int64) bool {
			return table.GrantSpan(1, Span{Offset: offset, EndOffset: endOffset}, source.ReadMonotonic()+leaseDuration)
		}
		beginWrite := func() time.Duration {
			startTime := time.Now()
			require.NoError(t, table.BeginSpanWrite(t.Context(), written))
			return time.Since(startTime)
		}
		require.True(t, grantSpan(0, 10))
		require.Zero(t, beginWrite())
		require.False(t, grantSpan(19, 30), "the write has not applied")
		require.True(t, grantSpan(20, 30))
		table.EndSpanWrite(written)

		require.True(t, grantSpan(19, 30))
		require.Equal(t, leaseDuration, beginWrite())
		table.EndSpanWrite(written)
		require.False(t, grantSpan(20, 30), "the key has needed a recall")
		time.Sleep(spanCoolingFactor * leaseDuration)
		require.True(t, grantSpan(19, 30))
	})
}
