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
	mapper := startMapperProcess(t)
	storeByte := func(t *testing.T, path string) {
		writeFile(t, path, []byte("?"))
		mapper.mapForWriting(t, path, 1).storeByte(t, 0, '!')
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
	mapper := startMapperProcess(t)
	require.NoError(t, os.Truncate(file.path, length))
	mapping := mapper.mapForWriting(t, file.path, length)
	for offset := 0; offset < length && !file.hasExpiryMargin(); offset += mebibyte {
		require.NoError(t, mapping.getInterval(offset, mebibyte).populatePages())
	}
	waitUntil(t, "the subscription has a margin", file.hasExpiryMargin)
}

// The second open finds the pages in the cache, so the mount gets no page read for it.
func TestManyMappingsOfCachedPagesGetAnExpiryMargin(t *testing.T) {
	requireWritableMappings(t)
	const length, mappingCount = 20 * mebibyte, 1000
	file := startRemoteFile(t)
	mapper := startMapperProcess(t)
	require.NoError(t, os.Truncate(file.path, length))
	t.Run("first open", func(t *testing.T) {
		mapping := mapper.mapFile(t, mapper.openFile(t, file.path, unix.O_RDONLY), length, unix.PROT_READ)
		require.NoError(t, mapping.populatePages())
	})
	waitUntil(t, "the file is closed", func() bool { return len(file.mount.GetFileSystem().ListCaches(file.writer.GetInode())) == 0 })
	descriptor := mapper.openFile(t, file.path, unix.O_RDONLY)
	require.False(t, file.hasExpiryMargin())
	var mapping childMapping
	for range mappingCount {
		mapping = mapper.mapFile(t, descriptor, length, unix.PROT_READ)
	}
	// The scan omits a process with few resident pages, and a stall of the machine can drop them.
	waitUntil(t, "the subscription has a margin", func() bool { return mapping.populatePages() == nil && file.hasExpiryMargin() })
}
