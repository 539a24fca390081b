package buffer

import (
	"bytes"
	"crypto/rand"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeferredCopiesGiveTheMessageOfImmediateCopies(t *testing.T) {
	const slotLength, slotCount = minDeferredLength + 2, 4 * maxDeferredCount
	source := Allocate(2 * minDeferredLength)
	defer source.Release()
	_, _ = rand.Read(source.Bytes())
	message := bytes.Repeat([]byte("?"), slotCount*slotLength)
	expected := slices.Clone(message)
	var copies DeferredCopies
	for index := slotCount - 1; index >= 0; index-- {
		offset, length := index*slotLength, slotLength-index%4
		require.Equal(t, copy(expected[offset:][:length], source.Bytes()[index:]), copies.Copy(message[offset:][:length], source, index))
	}
	require.EqualValues(t, 1+maxDeferredCount, source.referenceCount.Load())

	segments := copies.ListSegments(message)
	require.LessOrEqual(t, len(segments), 1024)
	require.True(t, bytes.Equal(expected, slices.Concat(segments...)))
	copies.Apply()
	require.True(t, bytes.Equal(expected, message))
	require.EqualValues(t, 1, source.referenceCount.Load())
}
