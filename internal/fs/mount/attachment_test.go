package mount_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/verify/knownbug"
)

// lockAfterConflict opens path, fails to get an exclusive lock, and requests a shared one.
func lockAfterConflict(t *testing.T, path string) (int, error) {
	descriptor := openFile(t, path, unix.O_RDWR)
	require.ErrorIs(t, setRecordLock(descriptor, unix.F_OFD_SETLK, unix.F_WRLCK, 0, 1), unix.EAGAIN)
	return descriptor, setRecordLock(descriptor, unix.F_OFD_SETLKW, unix.F_RDLCK, 0, 1)
}

// loadFromNewMapping returns EFAULT where a load from a shared mapping at offset gives SIGBUS.
func loadFromNewMapping(t *testing.T, descriptor int, offset int64, protection int) error {
	mapping, err := unix.Mmap(descriptor, offset, 1, protection, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()
	return getError(unix.Write(openFile(t, t.TempDir()+"/output", unix.O_WRONLY|unix.O_CREAT), mapping))
}

// Both descriptors find another user and take their shared lock, as LMDB does, before either maps the file.
func TestFirstFaultAfterASharedLockClaimsTheMapping(t *testing.T) {
	requireWritableMappings(t)
	runOnMounts(t, func(mounts mountPair) {
		firstPath, secondPath := mounts.getPaths("file")
		writeFile(t, firstPath, make([]byte, 8*mebibyte))
		require.NoError(t, setRecordLock(openFile(t, firstPath, unix.O_RDONLY), unix.F_OFD_SETLK, unix.F_RDLCK, 0, 1))
		var offset int64
		readMapping := func(descriptor, protection int) error {
			offset += mebibyte / 2 // The fault of a page that has been cached since the lock sends no request (T221).
			return loadFromNewMapping(t, descriptor, offset, protection)
		}
		cached, err := unix.Mmap(openFile(t, firstPath, unix.O_RDONLY), 0, 8*mebibyte, unix.PROT_READ, unix.MAP_SHARED|unix.MAP_POPULATE)
		require.NoError(t, err)
		require.NoError(t, unix.Munmap(cached))
		first, err := lockAfterConflict(t, firstPath)
		require.NoError(t, err)
		second, err := lockAfterConflict(t, secondPath)
		require.NoError(t, err)

		require.NoError(t, readMapping(second, unix.PROT_READ))
		require.NoError(t, readMapping(first, unix.PROT_READ|unix.PROT_WRITE))
		_, err = lockAfterConflict(t, secondPath)
		require.ErrorIs(t, err, unix.ENOLCK)
		require.ErrorIs(t, readMapping(second, unix.PROT_READ|unix.PROT_WRITE), unix.EFAULT)
		t.Run("a granted lock permits the mapping", func(t *testing.T) {
			knownbug.ExpectFailure(t, "T118", func() error { return readMapping(second, unix.PROT_READ|unix.PROT_WRITE) })
		})
		require.NoError(t, setRecordLock(second, unix.F_OFD_SETLK, unix.F_RDLCK, 1, 1))
		require.ErrorIs(t, readMapping(second, unix.PROT_READ|unix.PROT_WRITE), unix.EFAULT)
		require.NoError(t, readMapping(second, unix.PROT_READ))
		require.NoError(t, setRecordLock(second, unix.F_OFD_SETLK, unix.F_UNLCK, 0, 1))
		require.NoError(t, readMapping(second, unix.PROT_READ|unix.PROT_WRITE), "the shared lock has been released")

		local, err := lockAfterConflict(t, firstPath)
		require.NoError(t, err)
		require.NoError(t, readMapping(local, unix.PROT_READ|unix.PROT_WRITE))
	})
}

func TestFirstFaultOfACachedPageClaimsTheMapping(t *testing.T) {
	requireWritableMappings(t)
	runOnMounts(t, func(mounts mountPair) {
		firstPath, secondPath := mounts.getPaths("file")
		writeFile(t, firstPath, []byte{0})
		require.NoError(t, setRecordLock(openFile(t, firstPath, unix.O_RDONLY), unix.F_OFD_SETLK, unix.F_RDLCK, 0, 1))
		first, err := lockAfterConflict(t, firstPath)
		require.NoError(t, err)
		second, err := lockAfterConflict(t, secondPath)
		require.NoError(t, err)
		require.NoError(t, loadFromNewMapping(t, second, 0, unix.PROT_READ))
		require.NoError(t, loadFromNewMapping(t, first, 0, unix.PROT_READ|unix.PROT_WRITE))
		t.Run("the second writable mapping is refused", func(t *testing.T) {
			// An expiry drops the page, which hides the bug.
			knownbug.ExpectIntermittentFailure(t, "T221", func() error {
				if loadFromNewMapping(t, second, 0, unix.PROT_READ|unix.PROT_WRITE) == nil {
					return errors.New("both mounts have a record lock and a writable mapping")
				}
				return nil
			})
		})
	})
}
