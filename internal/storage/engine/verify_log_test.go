package engine

import (
	"bytes"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func skipPause(int64) error { return nil }

// zeroLoggedValue overwrites value in place, which exceeds the parity of its frame.
func zeroLoggedValue(t *testing.T, disk vfs.FS, value []byte) {
	names, err := disk.List(testDirectory)
	require.NoError(t, err)
	for _, name := range names {
		path := disk.PathJoin(testDirectory, name)
		if !strings.HasSuffix(name, ".wal") {
			continue
		}
		content, err := ReadFile(disk, path)
		require.NoError(t, err)
		if offset := bytes.Index(content, value); offset >= 0 {
			file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.WriteAt(make([]byte, len(value)), int64(offset))
			require.NoError(t, err)
			require.NoError(t, file.Close())
			return
		}
	}
	require.Fail(t, "no segment has the value")
}

func TestVerifyLogSavesTheBatchesOfADamagedFrame(t *testing.T) {
	const batchCount = 3
	for damagedIndex := range uint64(batchCount) {
		config := newTestConfig(vfs.NewMem())
		engine := openEngine(t, config)
		for index := range uint64(batchCount) {
			require.NoError(t, engine.WriteBatch(Sync, func(batch *Batch) error {
				return batch.Set(EncodeKey(TableLatest, index, nil), generateValue(0, index))
			}))
		}
		zeroLoggedValue(t, config.FS, generateValue(0, damagedIndex))
		require.NoError(t, engine.VerifyLog(skipPause))
		require.NotZero(t, engine.GetDamageEnd())
		require.NoError(t, engine.Close())

		engine = openEngine(t, config)
		for index := range uint64(batchCount) {
			require.Equal(t, generateValue(0, index), readValue(t, engine, EncodeKey(TableLatest, index, nil)))
		}
		require.NoError(t, engine.Close())
	}
}

func TestVerifyLogFindsNoDamageInUnsyncedOrReleasedFrames(t *testing.T) {
	config := newTestConfig(vfs.NewMem())
	for range 3 {
		engine := openEngine(t, config)
		writeSegment := func(int64) error {
			for end := engine.GetLogEnd(); engine.GetLogEnd().GetSegmentNumber() == end.GetSegmentNumber(); {
				require.NoError(t, engine.WriteBatch(NoSync, func(batch *Batch) error { return batch.Set(EncodeKey(TableLatest, 0, nil), generateValue(0, 0)) }))
			}
			return nil
		}
		require.NoError(t, engine.VerifyLog(skipPause))
		require.NoError(t, writeSegment(0))
		require.NoError(t, writeSegment(0))
		require.NoError(t, engine.VerifyLog(skipPause))
		require.NoError(t, engine.VerifyLog(func(int64) error {
			require.NoError(t, writeSegment(0))
			require.NoError(t, engine.flushLoggedBatches(skipPause))
			return (&checkpointer{engine: engine}).releaseSegments()
		}))
		require.Zero(t, engine.GetDamageEnd())
		require.NoError(t, engine.Close())
	}
}
