package wal

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// PunchHoles can remove the header of a frame, and keep a record in it.
func TestPruneKeepsASegmentWithPunchedFrames(t *testing.T) {
	const frameCount, noFrame = 3, -1
	for punchedIndex := noFrame; punchedIndex < frameCount; punchedIndex++ {
		disk, random := vfs.NewMem(), rand.New(rand.NewPCG(1, 0))
		var records []testRecord
		var end Position
		for range 2 {
			log, _, err := recoverLog(disk, end)
			require.NoError(t, err)
			for range frameCount {
				records = append(records, appendRecord(t, log, random, 100))
				require.NoError(t, log.SyncTo(log.GetEnd()))
			}
			end = log.GetEnd()
			require.NoError(t, log.Close())
		}

		log, _, err := recoverLog(disk, end)
		require.NoError(t, err)
		first, _ := log.segments.findLive(records[0].position.GetSegmentNumber())
		if punchedIndex != noFrame {
			file, err := disk.OpenReadWrite(log.segments.getPath(first), vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.WriteAt(make([]byte, blockBytes), records[punchedIndex].position.getOffset()/blockBytes*blockBytes)
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}
		require.NoError(t, log.Prune(end, func([]byte) bool { return false }))
		_, err = disk.Stat(log.segments.getPath(first))
		require.Equal(t, punchedIndex != noFrame, err == nil, "punched frame %d", punchedIndex)
		require.NoError(t, log.Close())
	}
}
