package engine

import (
	"encoding/binary"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// fullFS reports that its disk has no free space, so an engine keeps no ballast on it.
type fullFS struct{ vfs.FS }

func (fullFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 30}, nil
}

func measureLogBlocks(t *testing.T, directory string) (byteCount int64) {
	paths, err := filepath.Glob(filepath.Join(directory, "*.wal"))
	require.NoError(t, err)
	for _, path := range paths {
		info, err := os.Stat(path)
		require.NoError(t, err)
		byteCount += info.Sys().(*syscall.Stat_t).Blocks * 512
	}
	return byteCount
}

func TestStartOnFullDiskFreesTheUnusedPartsOfTheLog(t *testing.T) {
	const attachmentCount, keptInterval = 300, 10
	config := newTestConfig(fullFS{vfs.Default})
	config.Directory = t.TempDir()
	engine := openEngine(t, config)
	source := rand.NewChaCha8([32]byte{})
	attachments, contents := make([]Attachment, attachmentCount), make([][]byte, attachmentCount)
	getKey := func(index int) []byte { return binary.BigEndian.AppendUint32([]byte{byte(TableLog)}, uint32(index)) }
	for index := range attachments {
		contents[index] = make([]byte, 10_000+index)
		_, _ = source.Read(contents[index])
		var err error
		attachments[index], err = engine.Attach(contents[index])
		require.NoError(t, err)
		if index%keptInterval == 0 {
			require.NoError(t, engine.Set(getKey(index), append([]byte("row"), attachments[index].Encode()...), Sync))
		}
	}
	require.NoError(t, (&checkpointer{engine: engine}).writeCheckpoint())
	require.NoError(t, engine.Flush())
	// Only the log names these two: one in a row, and one as the source of a value.
	require.NoError(t, engine.Set(getKey(1), attachments[1].Encode(), NoSync))
	batch := engine.NewBatch()
	derived := Source{Attachment: attachments[15], Data: contents[15], BatchStart: batch.Len()}
	require.NoError(t, batch.Set(EncodeKey(TableLatest, 1, nil), contents[15]))
	derived.BatchEnd = batch.Len()
	require.NoError(t, engine.ApplyDerived(batch, []Source{derived}))
	require.NoError(t, batch.Close())
	require.NoError(t, engine.Close())
	logBytes := measureLogBlocks(t, config.Directory)

	for range 2 {
		engine = openEngine(t, config)
		require.Equal(t, contents[15], readValue(t, engine, EncodeKey(TableLatest, 1, nil)))
		for index, attachment := range attachments {
			if index%keptInterval == 0 || index == 1 {
				data, err := engine.ReadAttachment(attachment)
				require.NoError(t, err, "attachment %d", index)
				require.Equal(t, contents[index], data)
			}
		}
		require.NoError(t, engine.Close())
		require.Less(t, measureLogBlocks(t, config.Directory), logBytes/3)
		require.NoError(t, Repair(config, nil))
	}
}
