package engine

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestDamagedManifestNeverLosesKeysSilently(t *testing.T) {
	const keyCount = 6
	original := vfs.NewCrashableMem()
	for index := range byte(keyCount) {
		engine := openEngine(t, newTestConfig(original))
		require.NoError(t, engine.Set([]byte{index}, []byte{index}, Sync))
		if index%2 == 0 {
			require.NoError(t, engine.Flush())
		}
		require.NoError(t, engine.Close())
	}
	description, err := pebble.Peek(testDirectory, original)
	require.NoError(t, err)
	content, err := ReadFile(original, description.ManifestFilename)
	require.NoError(t, err)

	edits := []func([]byte) []byte{lossEdits["removed"], lossEdits["emptied"], lossEdits["truncated"], lossEdits["zeroed"]}
	firstInversionIndex := len(edits)
	for offset := range content {
		edits = append(edits, invertBytes(offset, 1))
	}
	for index, edit := range edits {
		for _, hasMirror := range []bool{true, index < firstInversionIndex} {
			damaged := original.CrashClone(vfs.CrashCloneCfg{})
			editFile(t, damaged, description.ManifestFilename, edit)
			if !hasMirror {
				require.NoError(t, damaged.Remove(description.ManifestFilename+mirrorSuffix))
			}
			// A truncated manifest can list a deleted table, which a compaction may read before Open fails.
			var hasReportedCorruption atomic.Bool
			config := newTestConfig(damaged)
			config.OnCorruption = func(error) { hasReportedCorruption.Store(true) }
			engine, err := Open(config)
			if err != nil && !hasMirror {
				require.ErrorIs(t, err, ErrCorrupt, "edit %d", index)
				continue
			}
			require.NoError(t, err, "edit %d", index)
			for key := range byte(keyCount) {
				require.Equal(t, []byte{key}, readValue(t, engine, []byte{key}), "edit %d", index)
			}
			require.NoError(t, engine.Close())
			require.False(t, hasReportedCorruption.Load(), "edit %d", index)
		}
	}
}

func TestTablesWithoutManifestAreKept(t *testing.T) {
	f := newRepairFixture(t, 5, 10)
	names, err := f.disk.List(testDirectory)
	require.NoError(t, err)
	for _, name := range names {
		if strings.Contains(name, manifestPrefix) {
			require.NoError(t, f.disk.Remove(f.disk.PathJoin(testDirectory, name)))
		}
	}
	_, err = Open(newTestConfig(f.disk))
	require.ErrorIs(t, err, ErrCorrupt)
	_, err = f.disk.Stat(f.replicatedPath)
	require.NoError(t, err)
}
