package engine

import (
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

	for offset, value := range content {
		damaged := original.CrashClone(vfs.CrashCloneCfg{})
		file, err := damaged.OpenReadWrite(description.ManifestFilename, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte{^value}, int64(offset))
		require.NoError(t, err)
		require.NoError(t, file.Close())

		engine, err := Open(newTestConfig(damaged))
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt, "offset %d", offset)
			continue
		}
		for index := range byte(keyCount) {
			require.Equal(t, []byte{index}, readValue(t, engine, []byte{index}), "offset %d", offset)
		}
		require.NoError(t, engine.Close())
	}
}
