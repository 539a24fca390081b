package fs_test

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sys/unix"
)

func TestConcurrentWriteChangesOnOneFileChangeOnlyTheirBytes(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		clients := cluster.openClients(2)
		// The blocks are adjacent, isolated, repeated, across the end of the file and beyond it.
		blockIndexes := []int{14, 3, 2, 4, 3, 7, 0, 7, 10, 11, 16}
		for _, blockLength := range []int{4096, 300_000} {
			base, newBytes := makeRandomBytes(1, 17*blockLength), makeRandomBytes(2, 17*blockLength)
			size := 10*blockLength + 1000
			clients[0].writeFile("file", base[:size])
			file, expected := clients[0].openFile("file"), slices.Clone(base)
			runConcurrently(len(blockIndexes), func(callIndex int) {
				offset := blockIndexes[callIndex] * blockLength
				data := slices.Clone(base[offset:][:blockLength])
				for index := callIndex; index < blockLength; index += 16 {
					data[index], expected[offset+index] = newBytes[offset+index], newBytes[offset+index]
				}
				assert.NoError(t, file.WriteChanges(t.Context(), superuser, data, base[offset:][:blockLength], int64(offset)))
			})
			assert.True(t, bytes.Equal(expected[:size], clients[1].readFile("file")), "blockLength %d", blockLength)
		}
	})
}

// Each run of the writeback has one byte. Another client changes the file without a pause, in a byte that is beyond it or between its runs.
func TestDenseWriteChangesNeedFewCommitsBesideAnotherWriter(t *testing.T) {
	const length, maxOtherChangeCount = 256 << 10, 250
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		clients := cluster.openClients(2)
		for _, otherOffset := range []int64{length + 1, 1001} {
			base, data := make([]byte, length+2), bytes.Repeat([]byte{1, 0}, length/2+1)
			clients[0].writeFile("file", base)
			file, other := clients[0].openFile("file"), clients[1].openFile("file")
			var isDone atomic.Bool
			otherChangeCount := 0
			runConcurrently(2, func(index int) {
				if index == 0 {
					defer isDone.Store(true)
					assert.NoError(t, file.WriteChanges(t.Context(), superuser, data[:length], base[:length], 0))
				}
				for ; index == 1 && !isDone.Load(); otherChangeCount++ {
					value := make([]byte, 1)
					_, err := other.ReadAt(t.Context(), value, otherOffset)
					assert.NoError(t, err)
					assert.EqualValues(t, otherChangeCount%2, value[0], "a merge has undone a change")
					if otherChangeCount%2 == 0 {
						assert.NoError(t, writeAt(t, other, []byte{1}, otherOffset))
					} else {
						assert.NoError(t, other.Allocate(t.Context(), superuser, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, otherOffset, 1))
					}
				}
			})
			data[length], data[otherOffset] = 0, byte(otherChangeCount%2)
			assert.True(t, bytes.Equal(data, clients[1].readFile("file")))
			assert.Less(t, otherChangeCount, maxOtherChangeCount, "the runs were not merged")
		}
	})
}
