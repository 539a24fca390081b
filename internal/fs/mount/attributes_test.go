package mount_test

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const testUserID, testGroupID = 4001, 4002

func TestPermissionsUseCallerCredentials(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		for name, fileType := range map[string]uint32{"file": unix.S_IFREG, "fifo": unix.S_IFIFO} {
			ownerPath, userPath := mounts.getPaths(name)
			require.NoError(t, unix.Mknod(ownerPath, fileType|0o640, 0))
			require.NoError(t, os.Chown(ownerPath, 0, testGroupID))
			runAsUser(t, testUserID, nil, func() {
				_, err := unix.Open(userPath, unix.O_RDONLY|unix.O_NONBLOCK, 0)
				assert.ErrorIs(t, err, unix.EACCES, name)
				assert.ErrorIs(t, unix.Access(userPath, unix.R_OK), unix.EACCES, name)
			})
			runAsUser(t, testUserID, []int{testGroupID}, func() {
				openFile(t, userPath, unix.O_RDONLY|unix.O_NONBLOCK)
				assert.NoError(t, unix.Access(userPath, unix.R_OK), name)
				_, err := unix.Open(userPath, unix.O_RDWR, 0)
				assert.ErrorIs(t, err, unix.EACCES, name)
				assert.ErrorIs(t, unix.Chmod(userPath, 0o777), unix.EPERM, name)
			})
		}
	})
}

func TestLinkOfAnotherUsersFileMatchesLocalFilesystem(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		localDirectory := t.TempDir()
		require.NoError(t, os.Chmod(localDirectory, 0o777))
		for _, mode := range []os.FileMode{0o600, 0o644, 0o666} {
			var results [2]error
			for index, directory := range []string{localDirectory, mounts[0]} {
				name := mode.String()
				writeFile(t, directory+"/"+name, nil)
				require.NoError(t, os.Chmod(directory+"/"+name, mode))
				parent := openFile(t, directory, unix.O_DIRECTORY)
				runAsUser(t, testUserID, nil, func() { results[index] = unix.Linkat(parent, name, parent, name+".link", 0) })
			}
			assert.Equal(t, results[0], results[1], "mode %v", mode)
		}
	})
}

func TestOtherUserIsInspectedAndClearsSetuid(t *testing.T) {
	mounts := runOnMounts(t, func(mounts mountPair) {
		ownerPath, userPath := mounts.getPaths("file")
		writeFile(t, ownerPath, nil)
		require.NoError(t, unix.Chmod(ownerPath, 0o4777))
		data := generateBytes(3 * mebibyte)
		runAsUser(t, testUserID, nil, func() { writeAt(t, openFile(t, userPath, unix.O_WRONLY), data, 0) })
		requireContent(t, ownerPath, data)
		require.EqualValues(t, unix.S_IFREG|0o777, getStatus(t, ownerPath).Mode)
	})
	for _, started := range mounts {
		require.Zero(t, started.GetUninspectedRequestCount())
	}
}

func TestTimesAreExactOnEveryMount(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		firstPath, secondPath := mounts.getPaths("file")
		writeFile(t, firstPath, nil)
		createdStatus := getStatus(t, firstPath)
		times := []unix.Timespec{{Sec: -1000, Nsec: 1}, {Sec: 5000000000, Nsec: 999999999}}
		require.NoError(t, unix.UtimesNano(firstPath, times))
		status := getStatus(t, secondPath)
		require.Equal(t, times, []unix.Timespec{status.Atim, status.Mtim})

		var extendedStatus unix.Statx_t
		require.NoError(t, unix.Statx(unix.AT_FDCWD, secondPath, 0, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &extendedStatus))
		if hasWritableMappings() { // Linux 6.6 also added birth times to FUSE.
			require.NotZero(t, extendedStatus.Mask&unix.STATX_BTIME)
			require.InDelta(t, createdStatus.Ctim.Sec, extendedStatus.Btime.Sec, 60)
		}
		require.Equal(t, unix.StatxTimestamp{Sec: -1000, Nsec: 1}, extendedStatus.Atime)
		require.Equal(t, status.Ino, extendedStatus.Ino)
	})
}

func TestExtendedAttributes(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		firstPath, secondPath := mounts.getPaths("file")
		writeFile(t, firstPath, nil)
		require.NoError(t, unix.Setxattr(firstPath, "user.name", []byte("value"), unix.XATTR_CREATE))
		require.ErrorIs(t, unix.Setxattr(secondPath, "user.name", nil, unix.XATTR_CREATE), unix.EEXIST)

		length, err := unix.Getxattr(secondPath, "user.name", nil)
		require.NoError(t, err)
		require.Equal(t, len("value"), length)
		_, err = unix.Getxattr(secondPath, "user.name", make([]byte, 4))
		require.ErrorIs(t, err, unix.ERANGE)
		names := make([]byte, 100)
		length, err = unix.Listxattr(secondPath, names)
		require.NoError(t, err)
		require.Equal(t, "user.name\x00", string(names[:length]))

		require.NoError(t, unix.Removexattr(secondPath, "user.name"))
		_, err = unix.Getxattr(firstPath, "user.name", nil)
		require.ErrorIs(t, err, unix.ENODATA)
	})
}

func TestHolesAndRangeCopies(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		firstPath, secondPath := mounts.getPaths("file")
		data := generateBytes(5 * mebibyte)
		writeFile(t, firstPath, data)
		const punchMode = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE
		require.NoError(t, unix.Fallocate(openFile(t, firstPath, unix.O_WRONLY), punchMode, mebibyte, 2*mebibyte))
		clear(data[mebibyte : 3*mebibyte])

		source := openFile(t, secondPath, unix.O_RDONLY)
		offset, err := unix.Seek(source, 0, unix.SEEK_HOLE)
		require.NoError(t, err)
		require.EqualValues(t, mebibyte, offset)
		offset, err = unix.Seek(source, offset, unix.SEEK_DATA)
		require.NoError(t, err)
		require.EqualValues(t, 3*mebibyte, offset)

		destination := openFile(t, secondPath+".copy", unix.O_RDWR|unix.O_CREAT)
		length, err := unix.CopyFileRange(source, new(int64(1)), destination, nil, 1<<40, 0)
		require.NoError(t, err)
		require.Equal(t, len(data)-1, length)
		require.True(t, bytes.Equal(data[1:], readAt(t, destination, len(data), 0)))
	})
}

func TestStatfsReportsSpace(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		var status unix.Statfs_t
		waitUntil(t, "the nodes have reported their capacity", func() bool {
			return assert.NoError(t, unix.Statfs(mounts[0], &status)) && status.Blocks > 0
		})
		require.Positive(t, status.Bavail)
		require.LessOrEqual(t, status.Bavail, status.Blocks)
		require.EqualValues(t, 255, status.Namelen)
	})
}
