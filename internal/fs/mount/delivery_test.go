package mount_test

import (
	"fmt"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

// The mount that serves the read has no writable mapping itself (N16).
func TestReadIntoMappingOfAnotherMountSurvivesItsExpiry(t *testing.T) {
	if requireWritableMappings(t); !caller.CanQueryMappings() {
		t.Skip("the kernel lacks PROCMAP_QUERY")
	}
	output, hooks, mountPoint := startRemoteFile(t), &growingFile{}, createMountPoint(t)
	startMountWith(t, mount.NewInterceptedStart(func(handler fuse.RawFileSystem) fuse.RawFileSystem {
		hooks.RawFileSystem = handler
		return hooks
	}), openFileSystem(t, output.cluster), mountPoint)
	output.write(t, []byte("?"), 0)
	writeFile(t, mountPoint+"/input", []byte("!"))
	input, inode := openFile(t, mountPoint+"/input", unix.O_RDONLY), getStatus(t, output.path).Ino
	descriptor, mapping := mapForWriting(t, output.path, 1)

	request, release := blockNextCall(t, &hooks.beforeRead)
	hooks.calls.Go(func() {
		count, err := unix.Pread(input, mapping, 0)
		assert.NoError(t, err)
		assert.Equal(t, 1, count)
	})
	request.wait(t, "read into the mapping")
	for _, cache := range output.mount.GetFileSystem().ListCaches(inode) {
		cache.Expire()
	}
	release()
	hooks.calls.Wait()
	assert.Equal(t, "!", string(readAt(t, descriptor, 1, 0)))
}

func TestReadFillsMappingWithoutReadPermission(t *testing.T) {
	requireWritableMappings(t)
	runWithBothRequestSizes(t, func(t *testing.T, mounts mountPair) {
		for _, length := range []int{1, 3 * 4096, 3 * mebibyte} {
			data := generateBytes(length)
			outputPath, remotePath := mounts.getPaths(fmt.Sprint(length))
			writeFile(t, mounts[0]+"/input", data)
			writeFile(t, outputPath, make([]byte, length))
			mapping := mapFile(t, openFile(t, outputPath, unix.O_RDWR), length, unix.PROT_WRITE, unix.MAP_SHARED)
			mapping[0] = ^data[0]
			count, err := unix.Pread(openFile(t, mounts[0]+"/input", unix.O_RDONLY), mapping, 0)
			require.NoError(t, err)
			require.Equal(t, length, count)
			require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
			requireContent(t, remotePath, data)
		}
	})
}
