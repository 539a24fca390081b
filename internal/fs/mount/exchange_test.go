package mount_test

import (
	"errors"
	"os"
	"sync/atomic"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount"
)

func exchangeNames(parent, first, second string) error {
	return unix.Renameat2(unix.AT_FDCWD, parent+"/"+first, unix.AT_FDCWD, parent+"/"+second, unix.RENAME_EXCHANGE)
}

// T524. The lookup of b reads the store after a remote exchange of a and b, and continues after a local one of b and c.
func TestLookupThatOverlapsLocalExchangeKeepsBindMounts(t *testing.T) {
	var delaysLookup atomic.Bool
	renaming, hasRead, renamed := newEvent(), newEvent(), newEvent()
	scheduler := &moveScheduler{beforeRename: func() {
		renaming.signal()
		hasRead.wait(t, "read of the name")
	}}
	mounts := startInterceptedPair(t, func(handler fuse.RawFileSystem) fuse.RawFileSystem {
		mount.InterceptLookupsOf(handler, func(name string) {
			if name == "b" && delaysLookup.CompareAndSwap(true, false) {
				hasRead.signal()
				renamed.wait(t, "end of the exchange")
			}
		})
		scheduler.RawFileSystem = handler
		return scheduler
	})
	// The revalidation is of the entry of b, which has no mount because some kernels detach it after any exchange.
	require.NoError(t, unix.Mkdir(mounts[0]+"/b", 0o755))
	bindMarker(t, mounts[0]+"/a/mount", "a")
	bindMarker(t, mounts[0]+"/c/mount", "c")

	var renamer errgroup.Group
	renamer.Go(func() error {
		defer renamed.signal()
		return exchangeNames(mounts[0], "b", "c")
	})
	renaming.wait(t, "RENAME request")
	assert.NoError(t, exchangeNames(mounts[1], "a", "b"))
	delaysLookup.Store(true)
	assert.Contains(t, []error{nil, unix.EINTR}, unix.Access(mounts[0]+"/b", unix.F_OK))
	require.NoError(t, renamer.Wait())

	for _, path := range []string{"/b/mount/marker", "/c/mount/marker", "/a"} {
		require.NoError(t, repeatCall(t, func() error { return unix.Access(mounts[0]+path, unix.F_OK) }), path)
	}
	requireContent(t, mounts[0]+"/b/mount/marker", []byte("c"))
	requireContent(t, mounts[0]+"/c/mount/marker", []byte("a"))
}

// The revalidation of b follows the lookups of the exchange, and precedes its request. The remote exchange is then undone.
func TestRevalidationBeforeLocalExchangeLeavesEveryNameUsable(t *testing.T) {
	requireKernelStacks(t)
	renaming, revalidated := newEvent(), newEvent()
	scheduler := &moveScheduler{beforeRename: func() {
		renaming.signal()
		revalidated.wait(t, "reply to the revalidation")
	}}
	mounts := startInterceptedPair(t, func(handler fuse.RawFileSystem) fuse.RawFileSystem {
		scheduler.RawFileSystem = handler
		return scheduler
	})
	bindMarker(t, mounts[0]+"/a/mount", "a")
	require.NoError(t, errors.Join(os.MkdirAll(mounts[0]+"/b/from-b", 0o755), os.MkdirAll(mounts[0]+"/c/from-c", 0o755)))

	var calls errgroup.Group
	calls.Go(func() error { return exchangeNames(mounts[0], "b", "c") })
	renaming.wait(t, "RENAME request")
	assert.NoError(t, exchangeNames(mounts[1], "a", "b"))
	scheduler.afterLookup.Store(new(func(name string) {
		if name == "b" && scheduler.afterLookup.Swap(nil) != nil {
			assert.NoError(t, exchangeNames(mounts[1], "a", "b"))
			revalidated.signal()
		}
	}))
	assert.Contains(t, []error{nil, unix.EINTR}, unix.Access(mounts[0]+"/b", unix.F_OK))
	require.NoError(t, calls.Wait())

	for _, path := range []string{"/a/mount/marker", "/b/from-c", "/c/from-b"} {
		require.NoError(t, repeatCall(t, func() error { return unix.Access(mounts[0]+path, unix.F_OK) }), path)
	}
}
