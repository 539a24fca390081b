package caller

import (
	"encoding/binary"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestEntriesOfWrappedRingAreOrderedByItsTail(t *testing.T) {
	for _, stride := range []int{4, 64} {
		for entryCount, length := range map[int]int{4: entryLength, 4096: entryLength, 2048: 2 * entryLength} {
			header := make([]byte, os.Getpagesize())
			for offset, value := range map[int]int{stride: 3*entryCount + 2, 4 * stride: entryCount - 1, 4*stride + 8: entryCount} {
				binary.NativeEndian.PutUint32(header[offset:], uint32(value))
			}
			for index, expected := range []int{1, 0, entryCount - 1} {
				count := decodeRingOrder(header, 1).countLaterEntries(index*length, max(entryCount*length, os.Getpagesize()))
				assert.Equal(t, expected, int(count), "entry %d of %d, with a stride of %d", index, entryCount, stride)
			}
		}
	}
}
