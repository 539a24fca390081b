package wal

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestNewSegmentsGetZerosOnlyForSmallFrames(t *testing.T) {
	const usedSegmentCount = 5
	// The first two segments are prepared before one is full.
	for recordBytes, expectedFillCount := range map[int]int{largeFrameBytes / 4: usedSegmentCount + 1, largeFrameBytes: 2} {
		var writeCount atomic.Int64
		config := Config{Directory: t.TempDir(), SegmentBytes: zeroFillBytes, OnSegmentFull: func() {}}
		config.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWriteAt {
				writeCount.Add(1)
			}
			return nil
		}))
		log, err := Open(config)
		require.NoError(t, err)
		require.NoError(t, log.Recover(0, nil))
		var expected []testRecord
		for random := rand.New(rand.NewPCG(1, 0)); log.GetEnd().GetSegmentNumber() < usedSegmentCount; {
			expected = append(expected, appendRecord(t, log, random, recordBytes))
			require.NoError(t, log.SyncTo(log.GetEnd()))
		}
		require.NoError(t, log.Close())
		require.EqualValues(t, len(expected)+expectedFillCount, writeCount.Load())

		var recovered []testRecord
		_, err = log.VisitRecords(0, func(position Position, content []byte) error {
			recovered = append(recovered, testRecord{position, content})
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, expected, recovered)
	}
}
