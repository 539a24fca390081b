package fs_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A seek scans extents without their data, as readahead does.
func TestHolderSeeksInPartlyOverwrittenInlineExtent(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		stream := cluster.openClient().startStream("/file")
		holeOffset := len(stream.expected)
		stream.writeAt(holeOffset+100, 1)
		stream.writeAt(100, 10)
		for whence, expected := range map[int]int{unix.SEEK_DATA: 0, unix.SEEK_HOLE: holeOffset} {
			offset, err := stream.file.Seek(t.Context(), 0, whence)
			require.NoError(t, err)
			require.EqualValues(t, expected, offset)
		}
	})
}
