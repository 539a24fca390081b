package mount_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
)

// The expiry answers the writeback, whose commit is suspended. The lock is on another file (T402).
func TestUnlockFollowsTheStoresThatAnExpiryHasTaken(t *testing.T) {
	requireWritableMappings(t)
	for name, call := range map[string]struct {
		lock    fs.Lock
		release func(descriptor int) error
	}{
		"unlock": {fs.Lock{Type: fs.LockWrite, IsFlock: true}, func(descriptor int) error {
			return errors.Join(unix.Flock(descriptor, unix.LOCK_UN), unix.Close(descriptor))
		}},
		"close with flock":  {fs.Lock{Type: fs.LockWrite, IsFlock: true}, unix.Close},
		"close with record": {fs.Lock{Type: fs.LockWrite}, unix.Close},
	} {
		t.Run(name, func(t *testing.T) {
			file := startRemoteFile(t)
			file.write(t, []byte("old"), 0)
			locked := openDescriptor(t, file.path+".lock", unix.O_RDWR|unix.O_CREAT)
			if call.lock.IsFlock {
				require.NoError(t, unix.Flock(locked, unix.LOCK_EX))
			} else {
				require.NoError(t, setRecordLock(locked, unix.F_SETLK, unix.F_WRLCK, 0, 0))
			}
			next, _, err := openFileSystem(t, file.cluster).OpenPath(t.Context(), fs.Credentials{}, "/file.lock", unix.O_RDWR, 0)
			require.NoError(t, err)
			_, mapping := mapForWriting(t, file.path, len("old"))
			requireMapped(t, []byte("old"), mapping)
			resume := sync.OnceFunc(file.mount.SuspendCommits(file.writer.GetInode()))
			defer resume()
			copyInKernel(t, mapping, []byte("new"))
			for _, cache := range file.mount.GetFileSystem().ListCaches(file.writer.GetInode()) {
				cache.Expire()
			}
			var release sync.WaitGroup
			defer release.Wait()
			release.Go(func() { assert.NoError(t, call.release(locked)) })
			defer time.AfterFunc(5*unblockedCallDelay, resume).Stop() // An unordered release would end within this time.
			require.NoError(t, next.SetLock(t.Context(), call.lock, true))
			data := make([]byte, len("new"))
			require.NoError(t, getError(file.writer.ReadAt(t.Context(), data, 0)))
			resume()
			require.Equal(t, "new", string(data))
		})
	}
}
