package mount_test

// A cut-off mount needs time to drop its mapped pages (T138). The tests of package fs show that writers wait for a margin.

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func (f *remoteFile) hasExpiryMargin() bool { return f.mount.GetExpiryMargin(f.writer.GetInode()) > 0 }

func TestManyDirtyFilesGetAnExpiryMarginUntilTheyAreClosed(t *testing.T) {
	requireWritableMappings(t)
	file := startRemoteFile(t)
	storeByte := func(t *testing.T, path string) {
		writeFile(t, path, []byte("?"))
		_, mapping := mapForWriting(t, path, 1)
		copyInKernel(t, mapping, []byte("!"))
	}
	storeByte(t, file.path)
	t.Run("open", func(t *testing.T) {
		for index := range 64 {
			storeByte(t, fmt.Sprint(file.path, index))
		}
		waitUntil(t, "the subscription has a margin", file.hasExpiryMargin)
	})
	waitUntil(t, "the subscription has no margin", func() bool { return !file.hasExpiryMargin() })
}

func TestLargeWritableMappingGetsAnExpiryMargin(t *testing.T) {
	requireWritableMappings(t)
	const length = 1024 * mebibyte
	file := startRemoteFile(t)
	require.NoError(t, os.Truncate(file.path, length))
	_, mapping := mapForWriting(t, file.path, length)
	for offset := 0; offset < length && !file.hasExpiryMargin(); offset += mebibyte {
		require.NoError(t, unix.Madvise(mapping[offset:][:mebibyte], unix.MADV_POPULATE_READ))
	}
	waitUntil(t, "the subscription has a margin", file.hasExpiryMargin)
}

// The second open finds the pages in the cache, so the mount gets no page read for it.
func TestManyMappingsOfCachedPagesGetAnExpiryMargin(t *testing.T) {
	requireWritableMappings(t)
	const length, mappingCount = 20 * mebibyte, 1000
	file := startRemoteFile(t)
	require.NoError(t, os.Truncate(file.path, length))
	t.Run("first open", func(t *testing.T) {
		mapping := mapFile(t, openFile(t, file.path, unix.O_RDONLY), length, unix.PROT_READ, unix.MAP_SHARED)
		require.NoError(t, unix.Madvise(mapping, unix.MADV_POPULATE_READ))
	})
	waitUntil(t, "the file is closed", func() bool { return len(file.mount.GetFileSystem().ListCaches(file.writer.GetInode())) == 0 })
	descriptor := openFile(t, file.path, unix.O_RDONLY)
	require.False(t, file.hasExpiryMargin())
	var mapping []byte
	for range mappingCount {
		mapping = mapFile(t, descriptor, length, unix.PROT_READ, unix.MAP_SHARED)
	}
	// The scan omits a process with few resident pages, and a stall of the machine can drop them.
	waitUntil(t, "the subscription has a margin", func() bool { return unix.Madvise(mapping, unix.MADV_POPULATE_READ) == nil && file.hasExpiryMargin() })
}
