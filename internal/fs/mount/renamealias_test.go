package mount_test

import (
	"errors"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/verify/knownbug"
)

// targetLookupDelayer calls delay before the next LOOKUP of the name "new".
type targetLookupDelayer struct {
	lookupDelayer
	hidesCallers atomic.Bool
}

func (d *targetLookupDelayer) Lookup(cancel <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if d.hidesCallers.Load() && header.Uid == hiddenUserID {
		header.Pid = 0
	}
	return d.lookupDelayer.Lookup(cancel, header, name, out)
}

// T522: the kernel reports success without a request if both lookups of a rename give one inode.
func TestRenameOfDirectoryWithBindMountHasOneWinner(t *testing.T) {
	for name, form := range map[string]struct{ hidesCaller, hasOtherLookup bool }{
		"plain": {}, "uninspectable caller": {hidesCaller: true}, "revalidation of the new name": {hasOtherLookup: true},
	} {
		t.Run(name, func(t *testing.T) {
			var delayer targetLookupDelayer
			mounts := startInterceptedPair(t, func(handler fuse.RawFileSystem) fuse.RawFileSystem {
				delayer.RawFileSystem = handler
				return &delayer
			})
			bindMarker(t, mounts[0]+"/old/mount", "content")
			require.NoError(t, os.Chmod(mounts[0], 0o777))
			root, results := openFile(t, mounts[0], unix.O_DIRECTORY), make(chan error, 1)
			if form.hasOtherLookup {
				require.NoError(t, unix.Mkdirat(root, "new", 0o755))
			}
			delayer.hidesCallers.Store(form.hidesCaller)
			delayer.delay.Store(new(func() {
				assert.NoError(t, unix.Rename(mounts[1]+"/old", mounts[1]+"/new"))
				if form.hasOtherLookup {
					// Only a revalidation that the mount cannot recognize rebinds the directory.
					delayer.hidesCallers.Store(true)
					defer delayer.hidesCallers.Store(false)
					go runAsUser(t, hiddenUserID, nil, func() { results <- unix.Fstatat(root, "new", new(unix.Stat_t), 0) })
					assert.Eventually(t, func() bool { return isFunctionRunning("runMove") }, conditionTimeout, time.Millisecond, "the directory has its new binding")
				}
			}))
			runAsUser(t, hiddenUserID, nil, func() {
				assert.Contains(t, []error{unix.ENOENT, unix.EINTR, unix.ESTALE}, unix.Renameat(root, "old", root, "new"))
			})
			require.Nil(t, delayer.delay.Load())
			if form.hasOtherLookup {
				waitUntil(t, "stat has returned", func() bool { return len(results) > 0 })
			}
			waitUntil(t, "the new path leads to the mount", func() bool { return unix.Access(mounts[0]+"/new/mount/marker", unix.F_OK) == nil })
		})
	}
}

func TestRenameOntoRemotelyMovedDirectoryWithBindMountFindsItsEntries(t *testing.T) {
	mounts := startMountPair(t)
	bindMarker(t, mounts[0]+"/old/mount", "content")
	require.NoError(t, os.Mkdir(mounts[0]+"/other", 0o755))
	require.NoError(t, unix.Rename(mounts[1]+"/old", mounts[1]+"/new"))
	for range 2 {
		require.ErrorIs(t, unix.Rename(mounts[0]+"/other", mounts[0]+"/new"), unix.ENOTEMPTY)
	}
	requireContent(t, mounts[0]+"/new/mount/marker", []byte("content"))
}

// All callers outside the PID namespace have thread ID 0, and so share the record of their last lookup.
func TestRenameOfUninspectableCallerHasOneWinnerBesideAnotherLookup(t *testing.T) {
	var delayer targetLookupDelayer
	mounts := startInterceptedPair(t, func(handler fuse.RawFileSystem) fuse.RawFileSystem {
		delayer.RawFileSystem = handler
		return &delayer
	})
	bindMarker(t, mounts[0]+"/old/mount", "content")
	require.NoError(t, errors.Join(os.Chmod(mounts[0], 0o777), os.Mkdir(mounts[0]+"/other", 0o755)))
	root, other := openFile(t, mounts[0], unix.O_DIRECTORY), openFile(t, mounts[0]+"/other", unix.O_DIRECTORY)
	delayer.hidesCallers.Store(true)
	delayer.delay.Store(new(func() {
		assert.NoError(t, unix.Rename(mounts[1]+"/old", mounts[1]+"/new"))
		runAsUser(t, hiddenUserID, nil, func() { assert.ErrorIs(t, unix.Fstatat(other, "absent", new(unix.Stat_t), 0), unix.ENOENT) })
	}))
	knownbug.ExpectFailure(t, "T522", func() (err error) {
		runAsUser(t, hiddenUserID, nil, func() {
			if unix.Renameat(root, "old", root, "new") == nil {
				err = errors.New("both renames have succeeded")
			}
		})
		return err
	})
}
