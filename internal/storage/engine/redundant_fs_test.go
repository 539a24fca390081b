package engine

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestParityAndMirrorSurviveACrashWithoutADirectorySyncByPebble(t *testing.T) {
	f := newRepairFixture(t, 5, 10)
	content, err := ReadFile(f.disk, f.localPath)
	require.NoError(t, err)
	for name, suffix := range map[string]string{"/999998.sst": paritySuffix, "/MANIFEST-999999": mirrorSuffix} {
		file, err := redundantFS{FS: f.disk}.Create(testDirectory+name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(bytes.Clone(content)) // A vfs.File may modify what it writes.
		require.NoError(t, err)
		require.NoError(t, file.Sync())
		require.NoError(t, file.Close())
		_, err = f.cloneDisk().Stat(testDirectory + name + suffix)
		assert.NoError(t, err)
	}
}
