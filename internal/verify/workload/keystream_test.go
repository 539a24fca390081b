package workload

import (
	"bytes"
	"compress/flate"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestReadOfHandoffIsCheckedForLengthAndContent(t *testing.T) {
	handoff, content := NewHandoff("file", HandoffShape{InitialSize: 1000, RewriteStart: 300, RewriteEnd: 500, FinalSize: 900}), make([]byte, 1000)
	require.NoError(t, handoff.WriteContent(make([]byte, 70), func(data []byte, offset int64) error {
		copy(content[offset:], data)
		return nil
	}, func(size int64) error {
		content = content[:size]
		return nil
	}))
	require.NoError(t, VerifyRead(handoff, bytes.Clone(content[250:]), 250, 4096))
	require.ErrorIs(t, VerifyRead(handoff, bytes.Clone(content[250:899]), 250, 4096), ErrMismatch, "short read")
	require.ErrorIs(t, VerifyRead(handoff, bytes.Clone(content[250:1000]), 250, 4096), ErrMismatch, "lost truncation")
	clear(content[400:410])
	require.ErrorContains(t, VerifyRead(handoff, content[250:], 250, 4096), "offset 400, which begins a run of 10 zeros")
}

func TestKeystreamLocatesDifferenceInAnySpan(t *testing.T) {
	content := make([]byte, 200_000)
	stream := NewKeystream("label")
	stream.Fill(content, 0)
	rapid.Check(t, func(t *rapid.T) {
		start := rapid.IntRange(0, len(content)-1).Draw(t, "start")
		data := content[start:rapid.IntRange(start+1, len(content)).Draw(t, "end")]
		require.Equal(t, -1, stream.findDifference(bytes.Clone(data), int64(start)))
		damaged, index := bytes.Clone(data), rapid.IntRange(0, len(data)-1).Draw(t, "index")
		damaged[index]++
		require.Equal(t, index, stream.findDifference(damaged, int64(start)))
	})
}

func TestKeystreamIsIncompressible(t *testing.T) {
	content := make([]byte, 1<<20)
	NewKeystream("label").Fill(content, 0)
	var compressed bytes.Buffer
	writer, err := flate.NewWriter(&compressed, flate.BestCompression)
	require.NoError(t, err)
	_, err = writer.Write(content)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	assert.GreaterOrEqual(t, compressed.Len(), len(content))
}

func BenchmarkKeystream(b *testing.B) {
	data := make([]byte, 4<<20)
	stream := NewKeystream("label")
	b.SetBytes(2 * int64(len(data)))
	for b.Loop() {
		stream.Fill(data, 0)
		if index := stream.findDifference(data, 0); index >= 0 {
			b.Fatalf("difference at index %d", index)
		}
	}
}
