package caller

import (
	"encoding/binary"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEntriesOfWrappedRingAreOrderedByItsTail(t *testing.T) {
	for _, stride := range []int{4, 64} {
		for _, entryCount := range []int{4, 8, 32, 64, 2048, 4096} {
			for _, tail := range []int{1, 2, 3, entryCount / 2, entryCount/2 + 1, 3*entryCount + 2} {
				checkRingOrder(t, stride, entryCount, tail, entryLength)
				checkRingOrder(t, stride, entryCount, tail, 2*entryLength)
			}
		}
	}
}

// checkRingOrder submits tail writes, each of which has its sequence number as its offset.
func checkRingOrder(t *testing.T, stride, entryCount, tail, length int) {
	header, entries := make([]byte, os.Getpagesize()), make([]byte, max(entryCount*length, os.Getpagesize()))
	for offset, value := range map[int]int{stride: tail, 4 * stride: entryCount - 1, 4*stride + 8: entryCount} {
		binary.NativeEndian.PutUint32(header[offset:], uint32(value))
	}
	for sequenceNumber := range tail {
		entry := entries[sequenceNumber%entryCount*length:]
		entry[0] = ringWrite
		binary.NativeEndian.PutUint64(entry[8:], uint64(sequenceNumber))
	}
	submissions := decodeRingEntries(entries, decodeRingOrder(header, 1))
	require.Len(t, submissions, min(tail, entryCount))
	for _, submitted := range submissions {
		require.EqualValues(t, tail-1-int(submitted.offset), submitted.laterEntryCount, "stride %d, %d entries of %d bytes, tail %d", stride, entryCount, length, tail)
	}
}
