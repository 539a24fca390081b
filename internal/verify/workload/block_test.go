package workload

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func generateBlock(label string, writeID uint32, position int) []byte {
	block := make([]byte, 100)
	NewKeystream(label).FillBlock(block, writeID, position)
	return block
}

func TestDecodeBlock(t *testing.T) {
	block, zeros := generateBlock("file", 7, 3), make([]byte, 100)
	for expectedID, valid := range map[uint32][]byte{7: block, 0: zeros} {
		writeID, err := NewKeystream("file").DecodeBlock(valid, 3)
		require.NoError(t, err)
		assert.Equal(t, expectedID, writeID)
	}
	for name, invalid := range map[string][]byte{
		"another file":     generateBlock("other", 7, 3),
		"another position": generateBlock("file", 7, 4),
		"torn":             slices.Concat(block[:50], generateBlock("file", 8, 3)[50:]),
		"zeroed end":       slices.Concat(block[:50], zeros[50:]),
		"zeroed start":     slices.Concat(zeros[:50], block[50:]),
		"short":            block[:99],
	} {
		_, err := NewKeystream("file").DecodeBlock(invalid, 3)
		assert.Error(t, err, name)
	}
}

func TestDecodeRecords(t *testing.T) {
	first, second := generateBlock("file", 7, 0), generateBlock("file", 8, 0)
	tail := LogTail{Content: NewKeystream("file")}
	writeIDs, err := tail.DecodeRecords(slices.Concat(first, second, first[:30]), false)
	require.NoError(t, err)
	assert.Equal(t, []uint32{7, 8}, writeIDs)
	assert.EqualValues(t, 200, tail.Offset)
	_, err = tail.DecodeRecords(first[:30], true)
	require.ErrorIs(t, err, ErrMismatch, "a partial record at the end")

	for name, invalid := range map[string][]byte{
		"interleaved": slices.Concat(first[:50], second, first[50:]),
		"hole":        slices.Concat(first, make([]byte, 100), second),
	} {
		_, err := (&LogTail{Content: NewKeystream("file")}).DecodeRecords(invalid, false)
		assert.Error(t, err, name)
	}
}
