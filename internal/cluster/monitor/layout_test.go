package monitor

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/schema"
)

func TestLayoutOfHugeFileListsOneWindow(t *testing.T) {
	const chunkCount, inode = 90_000 * 3, 1
	observed := buildCluster(1000, 90_000)
	stopNodes(&observed, 2)
	status := Diagnose(observed)
	pieces := func(yield func(content.Piece, error) bool) {
		for index := range int64(chunkCount) {
			yield(content.Piece{Offset: index * schema.ChunkSize, Length: schema.ChunkSize, Group: uint64(status.Ranges[index/3].LastGroup)}, nil)
		}
		yield(content.Piece{Offset: chunkCount * schema.ChunkSize, Length: 7, Group: inode}, nil)
	}

	layout, err := DescribeLayout(status, inode, pieces, 2*schema.ChunkSize+1, 2)
	require.NoError(t, err)
	assert.Equal(t, []int{chunkCount + 1, 90_000, 1000}, []int{layout.ChunkCount, layout.RangeCount, len(layout.Nodes)})
	// Of each 1,000 ranges, two have both stopped nodes and two have one.
	const affectedBytes = 90 * 2 * 3 * schema.ChunkSize
	assert.Equal(t, []int64{7, affectedBytes + 7, affectedBytes, 4 * schema.ChunkSize},
		[]int64{layout.InlineBytes, layout.UnavailableBytes, layout.UnderReplicatedBytes, layout.NextOffset})
	require.Len(t, layout.Chunks, 2)
	assert.Equal(t, "unavailable", layout.Chunks[0].Range.State)
	assert.Equal(t, Chunk{Offset: 3 * schema.ChunkSize, Length: schema.ChunkSize, Range: RangeLocation{
		ID: 1, State: "under-replicated", LeaderAddress: "host3:7400",
		Addresses: []string{"host1:7400", "host2:7400", "host3:7400"}, DownAddresses: []string{"host1:7400"},
	}}, layout.Chunks[1])

	status.Ranges = status.Ranges[1:]
	_, err = DescribeLayout(status, inode, pieces, 0, 1)
	assert.ErrorContains(t, err, "knows no range")
}
