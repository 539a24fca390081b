package mount_test

import (
	"bytes"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
)

const immutableFlag = 0x10

func runChattr(t *testing.T, arguments ...string) {
	t.Helper()
	output, err := exec.Command("chattr", arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestChattrProtectsATreeOnEveryMount(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		directory, remoteDirectory := mounts.getPaths("directory")
		require.NoError(t, os.Mkdir(directory, 0o755))
		writer := openFile(t, remoteDirectory+"/file", unix.O_WRONLY|unix.O_CREAT)
		runChattr(t, "-R", "+i", directory)
		flags, err := unix.IoctlGetUint32(writer, unix.FS_IOC_GETFLAGS)
		require.NoError(t, err)
		assert.Equal(t, uint32(immutableFlag), flags)
		assert.ErrorIs(t, getError(unix.Write(writer, []byte("!"))), unix.EPERM)
		assert.ErrorIs(t, os.WriteFile(remoteDirectory+"/file", nil, 0), unix.EPERM)
		assert.ErrorIs(t, os.WriteFile(remoteDirectory+"/new", nil, 0), unix.EPERM)
		assert.ErrorIs(t, unix.Unlink(remoteDirectory+"/file"), unix.EPERM)
		assert.ErrorIs(t, unix.IoctlSetPointerInt(writer, unix.FS_IOC_SETFLAGS, immutableFlag<<1), unix.EOPNOTSUPP)
		runChattr(t, "-R", "-i", directory)
		writeAt(t, writer, []byte("!"), 0)
		require.NoError(t, os.RemoveAll(remoteDirectory))
	})
}

func TestAccessDeniesWritesToImmutableInodes(t *testing.T) {
	requireKernelStacks(t)
	runOnMounts(t, func(mounts mountPair) {
		directory, remoteDirectory := mounts.getPaths("directory")
		require.NoError(t, os.Mkdir(directory, 0o755))
		writeFile(t, directory+"/immutable", nil)
		writeFile(t, directory+"/writable", nil)
		runChattr(t, "+i", directory, directory+"/immutable")
		for _, checkAccess := range []func(path string, mode uint32) error{
			unix.Access,
			func(path string, mode uint32) error {
				return unix.Faccessat2(unix.AT_FDCWD, path, mode, unix.AT_EACCESS)
			},
		} {
			for _, path := range []string{remoteDirectory, remoteDirectory + "/.", remoteDirectory + "/immutable"} {
				assert.ErrorIs(t, checkAccess(path, unix.R_OK|unix.W_OK), unix.EPERM, path)
				assert.NoError(t, checkAccess(path, unix.R_OK), path)
			}
			assert.NoError(t, checkAccess(remoteDirectory+"/writable", unix.W_OK))
			assert.NoError(t, checkAccess(remoteDirectory+"/..", unix.W_OK))
		}
		runChattr(t, "-i", directory, directory+"/immutable")
		assert.NoError(t, unix.Access(remoteDirectory+"/immutable", unix.W_OK))
	})
}

func TestImmutableFlagChangesWhileItsFileIsOpenAndMapped(t *testing.T) {
	requireWritableMappings(t)
	runOnMounts(t, func(mounts mountPair) {
		path, remotePath := mounts.getPaths("file")
		expected := generateBytes(100)
		writeFile(t, path, expected)
		descriptor, mapping := mapForWriting(t, path, len(expected))
		expected[0]++
		mapping[0]++
		runChattr(t, "+i", path)
		requireContent(t, remotePath, expected)
		mapping[1]++
		require.Error(t, unix.Fsync(descriptor))
		requireContent(t, remotePath, expected)

		runChattr(t, "-i", remotePath)
		expected[2]++
		writeAt(t, openFile(t, remotePath, unix.O_WRONLY), expected[2:3], 2)
		require.True(t, bytes.Equal(expected[2:], mapping[2:]))
	})
}

// A read of the page cache would succeed, although another mount can clear the flag and write.
func TestReadOfAnImmutableFileFailsOnceItsMountHasEnded(t *testing.T) {
	file := startRemoteFile(t)
	file.write(t, []byte("!"), 8*mebibyte)
	require.NoError(t, file.mount.GetFileSystem().SetImmutable(t.Context(), fs.Credentials{}, file.writer.GetInode(), true))
	descriptor := openFile(t, file.path, unix.O_RDONLY)
	require.Equal(t, []byte{0}, readAt(t, descriptor, 1, 0))
	require.NoError(t, file.mount.Unmount())
	require.Error(t, getError(unix.Pread(descriptor, make([]byte, 1), 0)))
}
