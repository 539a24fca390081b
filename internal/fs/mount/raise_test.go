package mount_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A refresh after a remote truncation would wait for the inode lock to confirm that raise, and the lock's holder for the refresh.
func TestCallUnderTheInodeLockConfirmsEarlierRaises(t *testing.T) {
	for name, call := range map[string]func(descriptor int) error{
		"write": func(descriptor int) error {
			_, err := unix.Pwrite(descriptor, []byte{1}, 0)
			return err
		},
		"fallocate": func(descriptor int) error { return unix.Fallocate(descriptor, 0, 0, 200) },
	} {
		t.Run(name, func(t *testing.T) {
			file := startRemoteFile(t)
			descriptor := openFile(t, file.path, unix.O_RDWR)
			writeAt(t, descriptor, make([]byte, 100), 0)
			var raisedSize atomic.Int64
			file.runAfterNextCommit(t, func() { raisedSize.Store(file.mount.GetUnappliedRaise(file.writer.GetInode())) })
			require.NoError(t, call(descriptor))
			require.NotEqualValues(t, 100, raisedSize.Load())
		})
	}
}
