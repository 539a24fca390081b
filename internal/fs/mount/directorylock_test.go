package mount_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// This is the limit K18 of docs/failure-model.md. The test fails on a kernel that sends requests for such locks.
func TestLockOnDirectoryHoldsOnlyWithinItsMount(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		lockDirectory := func(path string) error {
			return unix.Flock(openFile(t, path, unix.O_DIRECTORY), unix.LOCK_EX|unix.LOCK_NB)
		}
		require.NoError(t, lockDirectory(mounts[0]))
		require.ErrorIs(t, lockDirectory(mounts[0]), unix.EWOULDBLOCK)
		require.NoError(t, lockDirectory(mounts[1]))
	})
}
