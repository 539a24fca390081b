package mount_test

import (
	"sync"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount"
)

func TestUninspectableWriteAtSizeBeforeExpirySucceeds(t *testing.T) {
	file := startOutcomeFile(t)
	descriptor := openFile(t, file.path, unix.O_RDWR)
	file.hidesCallers.Store(true)
	writeAt(t, descriptor, []byte("old"), 0)
	mount.ExpireCachesOf(file.RawFileSystem)
	waitUntil(t, "the barrier has ended", func() bool { return !mount.HasAppendBarrier(file.RawFileSystem) })
	require.NoError(t, unix.Fstat(descriptor, new(unix.Stat_t)))
	writeAt(t, descriptor, []byte("new"), 3)
	writeAt(t, descriptor, []byte("N"), 3)
	file.requireContent(t, []byte("oldNew"))
}

func TestAppendThatExpiryOvertakesOverwritesNothing(t *testing.T) {
	file := startOutcomeFile(t)
	descriptor := openFile(t, file.path, unix.O_RDWR)
	file.hidesCallers.Store(true)
	writeAt(t, descriptor, []byte("old"), 0)
	file.setHook(func(*fuse.WriteIn) fuse.Status {
		mount.ExpireCachesOf(file.RawFileSystem)
		file.appendRemotely(t, "remote")
		time.Sleep(mount.RecentSizeDuration)
		return fuse.OK
	})
	assert.ErrorIs(t, getError(unix.Pwritev2(descriptor, [][]byte{[]byte("new")}, 0, unix.RWF_APPEND)), unix.ESTALE)
	file.requireContent(t, []byte("oldremote"))
}

func TestUninspectableAppendAtInflatedSizeCanBeRetried(t *testing.T) {
	file := startOutcomeFile(t)
	descriptor := openFile(t, file.path, unix.O_RDWR)
	file.hidesCallers.Store(true)
	appendRecord := func() error { return getError(unix.Pwritev2(descriptor, [][]byte{[]byte("new")}, 0, unix.RWF_APPEND)) }
	writeAt(t, descriptor, []byte("old"), 0)
	release := sync.OnceFunc(mount.HoldRefreshOf(file.RawFileSystem))
	defer release()
	mount.ExpireCachesOf(file.RawFileSystem)
	waitUntil(t, "the barrier has ended", func() bool { return !mount.HasAppendBarrier(file.RawFileSystem) })
	require.ErrorIs(t, appendRecord(), unix.ESTALE)
	release()
	waitUntil(t, "the retry succeeds", func() bool { return unix.Fstat(descriptor, new(unix.Stat_t)) == nil && appendRecord() == nil })
	file.requireContent(t, []byte("oldnew"))
}
