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

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
)

func TestBindMountSurvivesLocalRemovalOfFormerParent(t *testing.T) {
	mounts := startMountPair(t)
	for name, removeParent := range map[string]func(path string) error{
		"rmdir":                    func(path string) error { return unix.Rmdir(path + "/parent") },
		"rename of sibling":        func(path string) error { return unix.Rename(path+"/empty", path+"/parent") },
		"rename from other parent": func(path string) error { return unix.Rename(path+"/other/empty", path+"/parent") },
	} {
		localPath, remotePath := mounts.getPaths(name)
		bindMarker(t, localPath+"/parent/old", name)
		require.NoError(t, errors.Join(os.Mkdir(localPath+"/empty", 0o755), os.MkdirAll(localPath+"/other/empty", 0o755)))
		require.ErrorIs(t, removeParent(localPath), unix.ENOTEMPTY, name)
		require.NoError(t, unix.Rename(remotePath+"/parent/old", remotePath+"/other/new"))
		var err error
		waitUntil(t, "the call has a result", func() bool {
			err = removeParent(localPath)
			return !errors.Is(err, unix.ESTALE)
		})
		require.NoError(t, err, name)
		requireContent(t, localPath+"/other/new/marker", []byte(name))
	}
}

// callDuringLockOfFormerParent moves the mount point parent/old to new on the second mount. It then starts
// runCall on the first, where it locks parent until that has returned or mayUnlock reports true.
func callDuringLockOfFormerParent(t *testing.T, runCall func(mountPoint string) error, mayUnlock func() bool) error {
	mounts, scheduler := startScheduledPair(t)
	bindMarker(t, mounts[0]+"/parent/old", "content")
	writeFile(t, mounts[0]+"/parent/file", nil)
	require.NoError(t, unix.Rename(mounts[1]+"/parent/old", mounts[1]+"/new"))
	parent, results := openFile(t, mounts[0]+"/parent", unix.O_DIRECTORY), make(chan error, 1)
	// unlink looks up its name under the lock of the directory.
	scheduler.beforeLookup.Store(new(func() {
		go func() { results <- runCall(mounts[0]) }()
		assert.Eventually(t, func() bool { return len(results) > 0 || mayUnlock() }, conditionTimeout, time.Millisecond, "the call waits or has returned")
	}))
	require.NoError(t, unix.Unlinkat(parent, "file", 0))
	err := <-results
	waitUntil(t, "the new path leads to the mount", func() bool { return accessMovedMarker(mounts[0]) == nil })
	return err
}

func accessMovedMarker(mountPoint string) error {
	return unix.Access(mountPoint+"/new/marker", unix.F_OK)
}

func TestMovedMountPointResolvesWhileFormerParentIsLocked(t *testing.T) {
	require.NoError(t, callDuringLockOfFormerParent(t, accessMovedMarker, func() bool { return isFunctionRunning("waitForSubmountMoves") }))
}

func TestRemovalOfFormerParentWaitsForMove(t *testing.T) {
	var delayer lookupDelayer
	mounts := startInterceptedPair(t, func(handler fuse.RawFileSystem) fuse.RawFileSystem {
		delayer.RawFileSystem = handler
		return &delayer
	})
	bindMarker(t, mounts[0]+"/parent/old", "content")
	require.NoError(t, errors.Join(os.Mkdir(mounts[0]+"/other", 0o755), unix.Rename(mounts[1]+"/parent/old", mounts[1]+"/other/new")))
	var hasReturned atomic.Bool
	delayer.delay.Store(new(func() {
		assert.Eventually(t, func() bool { return hasReturned.Load() || isFunctionRunning("waitForSubmountMoves") }, conditionTimeout, time.Millisecond, "rmdir waits or has returned")
	}))
	err := unix.Rmdir(mounts[0] + "/parent")
	hasReturned.Store(true)
	require.NoError(t, errors.Join(err, accessMovedMarker(mounts[0]+"/other")))
}

// lookupDelayer calls delay before the next LOOKUP of the name "new".
type lookupDelayer struct {
	fuse.RawFileSystem
	delay atomic.Pointer[func()]
}

func (d *lookupDelayer) Lookup(cancel <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if delay := d.delay.Load(); name == "new" && delay != nil && d.delay.CompareAndSwap(delay, nil) {
		(*delay)()
	}
	return d.RawFileSystem.Lookup(cancel, header, name, out)
}

// T523: without its entry, the child looks to each search of its path as one that has moved between two of its reads.
func TestRemovalOfParentOfMovingDirectoryGivesNoEAGAIN(t *testing.T) {
	file := startRemoteFile(t)
	parentPath := file.path + "-parent"
	bindMarker(t, parentPath+"/child/mount", "content")
	_, err := file.cluster.NewClient().CommitIdempotent(t.Context(), kvclient.Delete(getStatus(t, parentPath).Ino, schema.EntryKey("child")))
	require.NoError(t, err)
	require.ErrorIs(t, unix.Rmdir(parentPath), unix.ESTALE)
}
