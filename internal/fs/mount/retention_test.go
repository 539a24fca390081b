package mount_test

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func TestWatchesOutlastPruning(t *testing.T) {
	requireFUSE(t)
	mountPoint := createMountPoint(t)
	started := startMount(t, openFileSystem(t, testcluster.Start(t, testcluster.Config{NodeCount: 3})), mountPoint)
	inboxPath, settingsPath, unwatchedPath := mountPoint+"/a/b/inbox", mountPoint+"/a/b/settings", mountPoint+"/unwatched"
	require.NoError(t, os.MkdirAll(inboxPath, 0o755))
	writeFile(t, settingsPath, nil)
	require.NoError(t, os.MkdirAll(unwatchedPath+"/a/b/c", 0o755))
	unwatchedInode := getStatus(t, unwatchedPath).Ino
	watcher, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	require.NoError(t, err)
	closeWatcher := sync.OnceFunc(func() { assert.NoError(t, unix.Close(watcher)) })
	defer closeWatcher()
	for _, path := range []string{inboxPath, settingsPath} {
		require.NoError(t, getError(unix.InotifyAddWatch(watcher, path, unix.IN_MODIFY)))
	}
	if !started.PruneNodes() {
		t.Skip("the kernel lacks FUSE_NOTIFY_PRUNE")
	}
	waitUntil(t, "a deeper tree without watches is forgotten", func() bool { return started.PruneNodes() && !started.HasNodeOf(unwatchedInode) })

	for _, path := range []string{inboxPath + "/new", settingsPath} {
		writeFile(t, path, []byte("data"))
		assert.NoError(t, getError(unix.Read(watcher, make([]byte, 4096))), "no event reports the write of %s", path)
	}
	closeWatcher()
	waitUntil(t, "every node is forgotten", func() bool { return started.PruneNodes() && started.CountResources() == 0 })
}

func TestPathDescriptorAndBindMountKeepLocallyRemovedInode(t *testing.T) {
	requireFUSE(t)
	cluster, mountPoint := testcluster.Start(t, testcluster.Config{NodeCount: 3, RunsMaintenance: true}), createMountPoint(t)
	remote, bindPath := openFileSystem(t, cluster), t.TempDir()+"/file"
	startMount(t, openFileSystem(t, cluster), mountPoint)
	inodes := map[string]uint64{}
	for _, name := range []string{"unlinked", "replaced", "unused"} {
		writeFile(t, mountPoint+"/"+name, []byte(name))
		inodes[name] = getStatus(t, mountPoint+"/"+name).Ino
	}
	waitUntilReclaimed := func(name string) {
		cluster.WaitUntil(name+" is reclaimed", func() bool { return errors.Is(getError(remote.GetAttributes(t.Context(), inodes[name])), unix.ESTALE) })
	}
	writeFile(t, bindPath, nil)
	require.NoError(t, unix.Mount(mountPoint+"/replaced", bindPath, "", unix.MS_BIND, ""))
	descriptor := openDescriptor(t, mountPoint+"/unlinked", unix.O_PATH)
	releaseFiles := sync.OnceFunc(func() {
		// A mount namespace that another test has created meanwhile has a copy of the bind mount. Removing the mount point detaches every copy.
		assert.NoError(t, errors.Join(unix.Close(descriptor), unix.Unmount(bindPath, unix.MNT_DETACH), unix.Unlink(bindPath)))
	})
	defer releaseFiles()

	require.NoError(t, unix.Unlink(mountPoint+"/unlinked"))
	require.NoError(t, unix.Rename(mountPoint+"/unused", mountPoint+"/replaced"))
	require.NoError(t, unix.Unlink(mountPoint+"/replaced"))
	waitUntilReclaimed("unused")
	requireContent(t, fmt.Sprint("/proc/self/fd/", descriptor), []byte("unlinked"))
	requireContent(t, bindPath, []byte("replaced"))
	require.NoError(t, os.Chmod(bindPath, 0o600))

	releaseFiles()
	waitUntilReclaimed("unlinked")
	waitUntilReclaimed("replaced")
}
