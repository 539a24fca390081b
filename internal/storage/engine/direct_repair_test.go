package engine

import (
	"os"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// folioBytes is a size of the page cache's units on ext4 and XFS.
const folioBytes = 128 << 10

// badSectorFS has an unreadable first sector in the file at path.
type badSectorFS struct {
	vfs.FS
	path string
}

type badSectorFile struct{ vfs.File }

func (f badSectorFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	if err == nil && path == f.path {
		file = badSectorFile{file}
	}
	return file, err
}

func (f badSectorFile) ReadAt(data []byte, offset int64) (int, error) {
	flags, err := unix.FcntlInt(f.Fd(), unix.F_GETFL, 0)
	if err != nil || offset < paritySectorBytes || offset < folioBytes && flags&unix.O_DIRECT == 0 {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(data, offset)
}

func TestRepairReadsAroundABadSectorWithoutThePageCache(t *testing.T) {
	f, path := newRepairFixture(t, 100, 2000), t.TempDir()+"/table.sst"
	expected, err := ReadFile(f.disk, f.replicatedPath)
	require.NoError(t, err)
	parity, err := ReadFile(f.disk, f.replicatedPath+paritySuffix)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, expected, 0o600))
	require.NoError(t, os.WriteFile(path+paritySuffix, parity, 0o600))
	probe, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECT, 0)
	if err != nil {
		t.Skipf("the temporary directory lacks direct I/O: %v", err)
	}
	require.NoError(t, probe.Close())

	require.NoError(t, tableFile{badSectorFS{vfs.Default, path}, path}.restoreFromParity(uint64(len(expected))))
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
