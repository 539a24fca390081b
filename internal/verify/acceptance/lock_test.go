package acceptance

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func openForUpdate(t *testing.T, path string) *os.File {
	t.Helper()
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o644)
	require.NoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	return file
}

// lockFunctions wait for an exclusive lock on a whole file.
var lockFunctions = map[string]func(file *os.File) error{
	"flock": func(file *os.File) error { return unix.Flock(int(file.Fd()), unix.LOCK_EX) },
	"posix": func(file *os.File) error {
		return unix.FcntlFlock(file.Fd(), unix.F_SETLKW, &unix.Flock_t{Type: unix.F_WRLCK})
	},
	"ofd": func(file *os.File) error {
		return unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLKW, &unix.Flock_t{Type: unix.F_WRLCK})
	},
}

func TestLocksOfDeadAndIsolatedMountsAreReleasedAndFenced(t *testing.T) {
	t.Parallel()
	const killedIndex, isolatedIndex, successorIndex = 0, 1, 2
	c := startCluster(t, 3, 3)
	expiredFiles := map[string]*os.File{}
	for kind, lockFile := range lockFunctions {
		require.NoError(t, lockFile(openForUpdate(t, c.getMountPath(killedIndex, "killed-"+kind))))
		expiredFiles[kind] = openForUpdate(t, c.getMountPath(isolatedIndex, "isolated-"+kind))
		require.NoError(t, lockFile(expiredFiles[kind]))
	}
	contender := openForUpdate(t, c.getMountPath(successorIndex, "killed-flock"))
	require.ErrorIs(t, unix.Flock(int(contender.Fd()), unix.LOCK_SH|unix.LOCK_NB), unix.EAGAIN)

	startTime := time.Now()
	c.control("kill-mount", "0")
	c.control("isolate-mount", "1")
	for _, fault := range []string{"killed-", "isolated-"} {
		for kind, lockFile := range lockFunctions {
			file := openForUpdate(t, c.getMountPath(successorIndex, fault+kind))
			// A signal of the Go runtime can interrupt the wait.
			err := lockFile(file)
			for errors.Is(err, unix.EINTR) {
				err = lockFile(file)
			}
			require.NoError(t, err)
			_, err = file.WriteString("successor")
			require.NoError(t, err)
		}
		t.Logf("the %smount locks were released after %v", fault, time.Since(startTime))
	}

	c.control("heal")
	waitUntil(t, "the mount answers", func() bool { return os.WriteFile(c.getMountPath(isolatedIndex, "probe"), nil, 0o644) == nil })
	for kind, file := range expiredFiles {
		_, err := file.WriteString("expired")
		assert.ErrorIs(t, err, unix.EIO, kind)
		assert.ErrorIs(t, file.Truncate(0), unix.EIO, kind)
		assertContent(t, []byte("successor"), c.getMountPath(successorIndex, "isolated-"+kind))
	}
	c.assertHandoff(isolatedIndex, successorIndex)
}
