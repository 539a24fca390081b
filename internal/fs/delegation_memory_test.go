package fs_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestViewKeepsItsRecordsWhileLaterOnesReuseMemory(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		writer := cluster.openClient()
		stream := writer.startStream("/file")
		for range 8 {
			stream.extend(128 << 10)
		}
		content := make([]byte, len(stream.expected))
		view, err := stream.file.OpenView(t.Context(), 0, int64(len(content)))
		require.NoError(t, err)
		defer view.Close()
		for writer.GetDelegationCounts().Checkpoints < 3 {
			stream.extend(128 << 10)
		}

		_, err = view.ReadAt(t.Context(), content, 0)
		require.NoError(t, err)
		require.True(t, bytes.HasPrefix(stream.expected, content), "content of the view")
		stream.requireContent(cluster.openClient(), "/file")
	})
}
