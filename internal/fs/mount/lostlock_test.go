package mount_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount"
)

// None of these requests names a lock owner and a descriptor that has inherited its fence.
func TestLostPosixLockFencesEveryChangeOfItsProcess(t *testing.T) {
	runOnMountsWithFaults(t, mount.Start, newSessionFaultWith(t, removeSession), func(mounts mountPair) {
		path, remotePath := mounts.getPaths("file")
		writeFile(t, path, []byte("old"))
		locked, writing, allocating, idle := openFile(t, path, unix.O_RDWR), openFile(t, path, unix.O_RDWR), openFile(t, path, unix.O_RDWR), openFile(t, path, unix.O_RDWR)
		require.NoError(t, unix.IoctlSetInt(writing, mount.IoctlBegin, 0))
		writeAt(t, writing, []byte("former holder"), 0)
		require.NoError(t, setRecordLock(locked, unix.F_SETLK, unix.F_WRLCK, 0, 0))
		require.NoError(t, errors.Join(unix.Truncate(path, 3), unix.Fchmod(idle, 0o644), unix.Fsetxattr(idle, "user.old", nil, 0)), "the lock is held")

		require.NoError(t, unix.Link(path, mounts[0]+"/attached"))
		waitUntil(t, "a write fails", func() bool { return errors.Is(getError(unix.Pwrite(locked, []byte("old"), 0)), unix.EIO) })
		before := getStatus(t, remotePath)
		require.NoError(t, errors.Join(unix.IoctlSetInt(allocating, mount.IoctlBegin, 0), unix.Fallocate(allocating, 0, 0, 100)))
		for name, err := range map[string]error{
			"commit of a write":      unix.IoctlSetInt(writing, mount.IoctlCommit, 0),
			"commit of an fallocate": unix.IoctlSetInt(allocating, mount.IoctlCommit, 0),
			"open with O_TRUNC":      getError(unix.Open(path, unix.O_WRONLY|unix.O_TRUNC|unix.O_CLOEXEC, 0)),
			"truncate":               unix.Truncate(path, 0),
			"truncate of a link":     unix.Truncate(mounts[0]+"/attached", 0),
			"fchmod":                 unix.Fchmod(idle, 0o600),
			"fchown":                 unix.Fchown(idle, testUserID, -1),
			"utimes":                 unix.Utimes(path, nil),
			"fsetxattr":              unix.Fsetxattr(idle, "user.new", nil, 0),
			"fremovexattr":           unix.Fremovexattr(idle, "user.old"),
		} {
			assert.ErrorIs(t, err, unix.EIO, name)
		}
		assert.Equal(t, before, getStatus(t, remotePath))
		requireContent(t, remotePath, []byte("old"))

		require.NoError(t, unix.Close(openDescriptor(t, path, unix.O_RDONLY)))
		require.NoError(t, unix.Truncate(path, 0), "a process that has closed the file expects no lock")
	})
}
