package history

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func generateBlock(seed uint64, writeID uint32, position int) []byte {
	block := make([]byte, 100)
	NewPattern(seed).FillBlock(block, writeID, position)
	return block
}

func TestDecodeBlock(t *testing.T) {
	block, zeros := generateBlock(1, 7, 3), make([]byte, 100)
	for expectedID, valid := range map[uint32][]byte{7: block, 0: zeros} {
		writeID, err := NewPattern(1).DecodeBlock(valid, 3)
		require.NoError(t, err)
		assert.Equal(t, expectedID, writeID)
	}
	for name, invalid := range map[string][]byte{
		"another file":     generateBlock(2, 7, 3),
		"another position": generateBlock(1, 7, 4),
		"torn":             slices.Concat(block[:50], generateBlock(1, 8, 3)[50:]),
		"zeroed end":       slices.Concat(block[:50], zeros[50:]),
		"zeroed start":     slices.Concat(zeros[:50], block[50:]),
		"short":            block[:99],
	} {
		_, err := NewPattern(1).DecodeBlock(invalid, 3)
		assert.Error(t, err, name)
	}
}

func TestDecodeRecords(t *testing.T) {
	first, second := generateBlock(1, 7, 0), generateBlock(1, 8, 0)
	writeIDs, length, err := NewPattern(1).DecodeRecords(slices.Concat(first, second, first[:30]))
	require.NoError(t, err)
	assert.Equal(t, []uint32{7, 8}, writeIDs)
	assert.Equal(t, 200, length)

	for name, invalid := range map[string][]byte{
		"interleaved": slices.Concat(first[:50], second, first[50:]),
		"hole":        slices.Concat(first, make([]byte, 100), second),
	} {
		_, _, err := NewPattern(1).DecodeRecords(invalid)
		assert.Error(t, err, name)
	}
}
