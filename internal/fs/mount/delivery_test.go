package mount_test

import (
	"os"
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

// N16
func TestExpiryDuringAsynchronousReadFailsSyncOnlyOfItsBuffer(t *testing.T) {
	for name, runRequest := range map[string]func(*testing.T, asyncRequest) int{"AIO": runAIO, "io_uring": runIOURing} {
		t.Run(name, func(t *testing.T) {
			file := startGrowingFile(t)
			writeFile(t, file.path+".input", []byte("!"))
			input := openFile(t, file.path+".input", unix.O_RDONLY|unix.O_DIRECT)
			readDuringExpiry := func(buffer []byte) {
				copyInKernel(t, file.mapping[1:2], []byte("s"))
				file.beforeRead.Store(new(file.expireCaches))
				require.Equal(t, 1, runRequest(t, asyncRequest{descriptor: input, data: buffer}))
			}
			readDuringExpiry(make([]byte, 1))
			require.NoError(t, unix.Fsync(file.descriptor))

			readDuringExpiry(file.mapping[:1])
			duplicate, err := unix.FcntlInt(uintptr(file.descriptor), unix.F_DUPFD_CLOEXEC, 0)
			require.NoError(t, err)
			require.ErrorIs(t, unix.Close(duplicate), unix.EIO)
			require.ErrorIs(t, unix.Msync(file.mapping, unix.MS_SYNC), unix.EIO)
			waitUntil(t, "a sync succeeds", func() bool { return unix.Fsync(file.descriptor) == nil })
			require.Equal(t, "s", string(readAt(t, file.descriptor, 1, 1)))
		})
	}
}

// A read pins the first page of its buffer before it faults on the second, so a whole expiry can precede its request (N16).
func TestExpiryBeforeRequestOfAsynchronousReadFailsSync(t *testing.T) {
	file := startGrowingFile(t)
	writeFile(t, file.path+".input", []byte("!"))
	input := openFile(t, file.path+".input", unix.O_RDONLY|unix.O_DIRECT)
	copyInKernel(t, file.mapping[:1], []byte("s"))
	file.expireCaches()
	require.NoError(t, unix.Fsync(file.descriptor))
	require.Equal(t, 1, runAIO(t, asyncRequest{descriptor: input, data: file.mapping[:1]}))
	require.ErrorIs(t, unix.Fsync(file.descriptor), unix.EIO)
}

// N16
func TestExpiryFailsSyncOfProcessThatCanPinThroughAnotherFilesystem(t *testing.T) {
	requireWritableMappings(t)
	file, otherMountPoint := startRemoteFile(t), createMountPoint(t)
	startMountWith(t, mount.NewInterceptedStart(func(handler fuse.RawFileSystem) fuse.RawFileSystem { return handler }), openFileSystem(t, file.cluster), otherMountPoint)
	file.write(t, make([]byte, os.Getpagesize()), 0)
	testCases := []struct {
		name           string
		inputFlags     int
		isAsynchronous bool
		expectedError  error
		mapper         *mapperProcess
	}{
		{"synchronous read", unix.O_RDONLY, false, nil, startMapperProcess(t)},
		{"O_DIRECT write", unix.O_WRONLY | unix.O_DIRECT, false, nil, startMapperProcess(t)},
		{"O_DIRECT read", unix.O_RDONLY | unix.O_DIRECT, false, unix.EIO, startMapperProcess(t)},
		{"asynchronous read", unix.O_RDONLY, true, unix.EIO, startMapperProcess(t)},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			path := file.path + " " + testCase.name
			writeFile(t, path, make([]byte, os.Getpagesize()))
			mapping := testCase.mapper.mapForWriting(t, path, os.Getpagesize())
			testCase.mapper.openFile(t, otherMountPoint+"/file", testCase.inputFlags)
			if testCase.isAsynchronous {
				const contextIDOffset = 8
				require.NoError(t, testCase.mapper.callFunction(nil, "call_libc", "syscall", unix.SYS_IO_SETUP, 1, mapping.address+contextIDOffset))
			}
			mapping.storeByte(t, 0, 's')
			for _, cache := range file.mount.GetFileSystem().ListCaches(getStatus(t, path).Ino) {
				cache.Expire()
			}
			require.Equal(t, testCase.expectedError, mapping.syncStores())
			require.Equal(t, "s", string(readAt(t, openFile(t, path, unix.O_RDONLY), 1, 0)))
		})
	}
}
