package fs_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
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
