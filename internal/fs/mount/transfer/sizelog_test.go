package transfer

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// The model is a kernel that applies or discards each recorded size. readableSizes are those that it has cached since a holder of the inode lock last ended.
func TestSizeHistoryKeepsEverySizeThatACallCanHaveRead(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var history SizeLog
		var cachedSize int64
		history.RecordSize(0)
		readableSizes, sizes := []int64{0}, rapid.Int64Range(0, 4*maxIntervalCount)
		t.Repeat(map[string]func(*rapid.T){
			"replies": func(t *rapid.T) {
				for _, size := range rapid.SliceOfN(sizes, 1, 2*maxIntervalCount).Draw(t, "sizes") {
					if history.RecordSize(size); rapid.Bool().Draw(t, "isApplied") {
						cachedSize, readableSizes = size, append(readableSizes, size)
					}
				}
			},
			"write": func(t *rapid.T) {
				endOffset := sizes.Draw(t, "endOffset")
				history.RecordGrowth(endOffset)
				cachedSize = max(cachedSize, endOffset)
				readableSizes = []int64{cachedSize}
			},
			"truncation": func(t *rapid.T) {
				cachedSize = sizes.Draw(t, "size")
				history.RecordUpdate(cachedSize)
				readableSizes = []int64{cachedSize}
			},
			"settle": func(*rapid.T) {
				history.Settle(cachedSize)
				readableSizes = []int64{cachedSize}
			},
			"": func(t *rapid.T) {
				require.LessOrEqual(t, len(history.intervals), 2*maxIntervalCount)
				for _, size := range readableSizes {
					require.True(t, history.hasSize(size) && history.getMinSize() <= size, "size %d in %v", size, history.intervals)
				}
			},
		})
	})
}

func TestSizeHistoryDropsSizesThatNoCallCanHaveRead(t *testing.T) {
	var history SizeLog
	history.RecordUnknownWriter()
	history.RecordSize(0)
	history.RecordGrowth(10)
	require.Equal(t, []sizeInterval{{10, 10}}, history.intervals)
	history.RecordSize(20)
	require.True(t, history.NeedsSettling())
	history.Settle(20)
	require.Equal(t, []sizeInterval{{20, 20}}, history.intervals)
}
