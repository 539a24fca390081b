package mount_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"runtime/pprof"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// moveScheduler runs beforeLookup for the first LOOKUP after it is set.
type moveScheduler struct {
	fuse.RawFileSystem
	beforeLookup atomic.Pointer[func()]
	// replacedName is the name with which the LOOKUP of beforeLookup continues, or nil.
	replacedName atomic.Pointer[string]
	afterLookup  atomic.Pointer[func(name string)]
	beforeRename func()
	afterRename  atomic.Pointer[func()]
	hidesCallers atomic.Bool
}

func (s *moveScheduler) Lookup(cancel <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if hook := s.beforeLookup.Swap(nil); hook != nil {
		(*hook)()
		name = *cmp.Or(s.replacedName.Swap(nil), &name)
	}
	if hook := s.afterLookup.Load(); hook != nil {
		defer (*hook)(name)
	}
	if s.hidesCallers.Load() {
		header.Pid = 0
	}
	return s.RawFileSystem.Lookup(cancel, header, name, out)
}

func (s *moveScheduler) Rename(cancel <-chan struct{}, input *fuse.RenameIn, oldName, newName string) fuse.Status {
	s.beforeRename()
	if hook := s.afterRename.Swap(nil); hook != nil {
		defer (*hook)()
	}
	return s.RawFileSystem.Rename(cancel, input, oldName, newName)
}

func waitUntilRunning(t *testing.T, functionName string) {
	waitUntil(t, "a goroutine is in "+functionName, func() bool { return isFunctionRunning(functionName) })
}

func isFunctionRunning(functionName string) bool {
	var stacks bytes.Buffer
	return pprof.Lookup("goroutine").WriteTo(&stacks, 1) == nil && bytes.Contains(stacks.Bytes(), []byte(functionName))
}

func TestLookupDuringLocalRenameKeepsDirectoryAttached(t *testing.T) {
	requireFUSE(t)
	cluster := testcluster.Start(t, testcluster.Config{NodeCount: 3})
	client := cluster.StartClient()
	fileSystem, err := fs.Open(t.Context(), fs.Config{KV: client.KV, Logger: cluster.GetLogger()})
	require.NoError(t, err)
	t.Cleanup(fileSystem.Close)
	// The isolation keeps the RENAME in service until the LOOKUP is too.
	scheduler := &moveScheduler{beforeRename: func() { cluster.Network.Isolate(client.Name) }}
	mountPoint := mount.StartIntercepted(t, fileSystem, func(handler fuse.RawFileSystem) fuse.RawFileSystem {
		scheduler.RawFileSystem = handler
		return scheduler
	})
	require.NoError(t, os.MkdirAll(mountPoint+"/old/child", 0o755))
	directory := openFile(t, mountPoint+"/old", unix.O_DIRECTORY)

	revalidating, renaming := newEvent(), newEvent()
	scheduler.beforeLookup.Store(new(func() {
		revalidating.signal()
		renaming.wait(t, "RENAME request")
	}))
	var poller, renamer errgroup.Group
	poller.Go(func() error { return unix.Access(mountPoint+"/old/child", unix.F_OK) })
	revalidating.wait(t, "LOOKUP request")
	renamer.Go(func() error { return unix.Rename(mountPoint+"/old", mountPoint+"/new") })
	waitUntilRunning(t, "RenameExpecting")
	renaming.signal()
	waitUntilRunning(t, "(*server).Lookup.func")
	cluster.Heal()
	require.NoError(t, renamer.Wait())
	pollError := poller.Wait()

	path, err := os.Readlink(fmt.Sprint("/proc/self/fd/", directory))
	require.NoError(t, err)
	require.Equal(t, mountPoint+"/new", path)
	require.NoError(t, pollError, "the call has begun before the rename")
}

func TestPathsStayValidDuringLocalExchanges(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		current, next := mounts[0]+"/current", mounts[0]+"/next"
		require.NoError(t, errors.Join(os.MkdirAll(current+"/child", 0o755), os.MkdirAll(next+"/child", 0o755)))
		defer repeatInBackground(t, func() {
			assert.NoError(t, unix.Renameat2(unix.AT_FDCWD, current, unix.AT_FDCWD, next, unix.RENAME_EXCHANGE))
		})()
		for range 200 {
			require.NoError(t, unix.Access(current+"/child", unix.F_OK))
		}
	})
}

// startScheduledPair is startMountPair with a moveScheduler on the first mount.
func startScheduledPair(t *testing.T) (mountPair, *moveScheduler) {
	scheduler := &moveScheduler{beforeRename: func() {}}
	return startInterceptedPair(t, func(handler fuse.RawFileSystem) fuse.RawFileSystem {
		scheduler.RawFileSystem = handler
		return scheduler
	}), scheduler
}

func requireKernelStacks(t *testing.T) {
	if _, err := os.ReadFile("/proc/self/stack"); err != nil {
		t.Skipf("needs kernel stacks: %v", err)
	}
}

// checkLateRevalidation returns an error if a LOOKUP that is served after the rename of its directory detaches that.
func checkLateRevalidation(t *testing.T, hidesCallers bool) error {
	mounts, scheduler := startScheduledPair(t)
	oldPath, newPath := mounts[0]+"/old", mounts[0]+"/new"
	scheduler.hidesCallers.Store(hidesCallers)
	require.NoError(t, os.Mkdir(oldPath, 0o755))
	directory := openFile(t, oldPath, unix.O_DIRECTORY)
	scheduler.beforeLookup.Store(new(func() { assert.NoError(t, unix.Rename(oldPath, newPath)) }))
	accessError := unix.Access(oldPath, unix.F_OK)
	require.ErrorIs(t, unix.Access(oldPath, unix.F_OK), unix.ENOENT)
	path, err := os.Readlink(fmt.Sprint("/proc/self/fd/", directory))
	require.NoError(t, err)
	if path != newPath {
		return fmt.Errorf("the directory has the path %q", path)
	}
	require.NoError(t, accessError, "the call has begun before the rename")
	return nil
}

func TestLateRevalidationKeepsRenamedDirectoryAttached(t *testing.T) {
	requireKernelStacks(t)
	require.NoError(t, checkLateRevalidation(t, false))
}

// Before Linux 6.14, a queued revalidation gets the bytes of the new name with the parent and the length of the old one.
func TestRevalidationWithMixedNameKeepsBindMount(t *testing.T) {
	requireKernelStacks(t)
	mounts, scheduler := startScheduledPair(t)
	for newName, mixedName := range map[string]string{"longer": "long", "other/new": "new", "other/longer": "longer"} {
		for mountIndex, renamingMount := range mounts {
			name := fmt.Sprint("/", mixedName, mountIndex)
			bindMarker(t, mounts[0]+name+"/old/child", "content")
			require.NoError(t, os.Mkdir(mounts[0]+name+"/other", 0o755))
			parent := openFile(t, mounts[0]+name, unix.O_PATH)
			scheduler.beforeLookup.Store(new(func() {
				assert.NoError(t, unix.Rename(renamingMount+name+"/old", renamingMount+name+"/"+newName))
				assert.NoError(t, repeatCall(t, func() error { return unix.Access(mounts[0]+name+"/"+newName+"/child/marker", unix.F_OK) }))
				scheduler.replacedName.Store(&mixedName)
			}))
			err := unix.Faccessat(parent, "old", unix.F_OK, 0)
			require.True(t, err == nil || errors.Is(err, unix.EINTR), "%v lets the kernel detach the entry of %s", err, name)
			requireContent(t, mounts[0]+name+"/"+newName+"/child/marker", []byte("content"))
			require.ErrorIs(t, repeatCall(t, func() error { return unix.Faccessat(parent, mixedName, unix.F_OK, 0) }), unix.ENOENT)
		}
	}
}

// The mixed name can be that of another cached entry, of the moved entry itself, or the mixed name of an earlier move.
func TestRevalidationWithAmbiguousMixedNameKeepsBindMount(t *testing.T) {
	mounts, scheduler := startScheduledPair(t)
	for formName, form := range map[string]struct{ newName, mixedName, siblingName, newSiblingName string }{
		"prefix":         {newName: "longer", mixedName: "long", siblingName: "long"},
		"other-parent":   {newName: "other/ab", mixedName: "ab", siblingName: "ab"},
		"whole-new-name": {newName: "ab", mixedName: "ab", siblingName: "unrelated"},
		"earlier-move":   {newName: "done_2", mixedName: "done", siblingName: "one", newSiblingName: "done_1"},
	} {
		for mountIndex, renamingMount := range mounts {
			name := fmt.Sprint("/", formName, mountIndex)
			root := mounts[0] + name + "/"
			bindMarker(t, root+"old/child", "content")
			require.NoError(t, errors.Join(os.Mkdir(root+"other", 0o755), os.Mkdir(root+form.siblingName, 0o755)))
			sibling := openFile(t, root+form.siblingName, unix.O_PATH)
			if form.newSiblingName != "" {
				require.NoError(t, unix.Rename(root+form.siblingName, root+form.newSiblingName))
			}
			parent := openFile(t, root, unix.O_PATH)
			scheduler.beforeLookup.Store(new(func() {
				assert.NoError(t, unix.Rename(renamingMount+name+"/old", renamingMount+name+"/"+form.newName))
				assert.NoError(t, repeatCall(t, func() error { return unix.Access(root+form.newName+"/child/marker", unix.F_OK) }))
				scheduler.replacedName.Store(&form.mixedName)
			}))
			err := unix.Faccessat(parent, "old", unix.F_OK, 0)
			if isLocal := mountIndex == 0; !isLocal || err != nil {
				assert.ErrorIs(t, err, unix.EINTR, name)
			}
			assert.FileExists(t, root+form.newName+"/child/marker")
			var status unix.Stat_t
			require.NoError(t, unix.Fstat(sibling, &status))
			require.Equal(t, status.Ino, getStatus(t, root+cmp.Or(form.newSiblingName, form.siblingName)).Ino)
		}
	}
}

// resolveInode returns the inode of path, or 0 if path is absent. The open sends no request after its last LOOKUP.
func resolveInode(path string) (uint64, error) {
	descriptor, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	for errors.Is(err, unix.EINTR) { // The test can delay a rename beyond renameTimeout.
		descriptor, err = unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	}
	if errors.Is(err, unix.ENOENT) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer unix.Close(descriptor)
	var status unix.Stat_t
	err = unix.Fstat(descriptor, &status)
	return status.Ino, err
}

// T227
func TestCallDuringLocalRenameSeesEarlierRemoteChange(t *testing.T) {
	var beforeRename atomic.Pointer[func()]
	scheduler := &moveScheduler{beforeRename: func() { (*beforeRename.Load())() }}
	mounts := startInterceptedPair(t, func(handler fuse.RawFileSystem) fuse.RawFileSystem {
		scheduler.RawFileSystem = handler
		return scheduler
	})
	renameEntry := func(parent, oldName, newName string, flags uint) error {
		return unix.Renameat2(unix.AT_FDCWD, parent+oldName, unix.AT_FDCWD, parent+newName, flags)
	}
	keepEntry := func(string) error { return nil }
	replaceEntry := func(parent string) error { return renameEntry(parent, "/spare", "/current", 0) }
	exchangeEntry := func(parent string) error { return renameEntry(parent, "/spare", "/current", unix.RENAME_EXCHANGE) }
	for typeName, createEntry := range map[string]func(path string) error{
		"directory": func(path string) error { return os.Mkdir(path, 0o755) },
		"file":      func(path string) error { return os.WriteFile(path, nil, 0o644) },
	} {
		for changeName, change := range map[string]struct{ beforeCommit, afterCommit func(parent string) error }{
			"none": {keepEntry, keepEntry}, "exchange": {exchangeEntry, keepEntry}, "replacement": {replaceEntry, keepEntry}, "reuse": {keepEntry, replaceEntry},
		} {
			for _, flags := range []uint{0, unix.RENAME_EXCHANGE} {
				name := fmt.Sprint(typeName, "-", changeName, "-", flags)
				t.Run(name, func(t *testing.T) {
					parent, remoteParent := mounts.getPaths(name)
					require.NoError(t, errors.Join(os.Mkdir(parent, 0o755), createEntry(parent+"/current"), createEntry(parent+"/spare"), createEntry(parent+"/target")))
					var expectedInode, inode atomic.Uint64
					result := make(chan error, 1)
					beforeRename.Store(new(func() { assert.NoError(t, change.beforeCommit(remoteParent)) }))
					scheduler.afterRename.Store(new(func() {
						assert.NoError(t, change.afterCommit(remoteParent))
						remoteInode, err := resolveInode(remoteParent + "/current")
						assert.NoError(t, err)
						expectedInode.Store(remoteInode)
						go func() {
							localInode, err := resolveInode(parent + "/current")
							inode.Store(localInode)
							result <- err
						}()
						time.Sleep(unblockedCallDelay / 4)
					}))
					require.NoError(t, renameEntry(parent, "/current", "/target", flags))
					require.NoError(t, <-result)
					require.Equal(t, expectedInode.Load(), inode.Load())
				})
			}
		}
	}
}

// T227. The LOOKUP precedes the RENAME request, which moves another directory than the kernel's.
func TestLateRevalidationSeesEarlierRemoteExchange(t *testing.T) {
	renaming, revalidating, renamed := newEvent(), newEvent(), newEvent()
	scheduler := &moveScheduler{beforeRename: func() {
		renaming.signal()
		revalidating.wait(t, "LOOKUP request")
	}}
	mounts := startInterceptedPair(t, func(handler fuse.RawFileSystem) fuse.RawFileSystem {
		scheduler.RawFileSystem = handler
		return scheduler
	})
	path, remotePath := mounts.getPaths("current")
	require.NoError(t, errors.Join(os.Mkdir(path, 0o755), os.Mkdir(path+".spare", 0o755)))
	var renamer errgroup.Group
	renamer.Go(func() error {
		defer renamed.signal()
		return unix.Rename(path, path+".moved")
	})
	renaming.wait(t, "RENAME request")
	require.NoError(t, unix.Renameat2(unix.AT_FDCWD, remotePath+".spare", unix.AT_FDCWD, remotePath, unix.RENAME_EXCHANGE))
	scheduler.beforeLookup.Store(new(func() {
		revalidating.signal()
		renamed.wait(t, "end of the rename")
	}))
	inode, err := resolveInode(path)
	require.NoError(t, errors.Join(err, renamer.Wait()))
	require.Zero(t, inode)
}
