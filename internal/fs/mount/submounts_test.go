package mount_test

import (
	"bufio"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/moby/sys/mountinfo"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount"
)

// repeatCall passes the EINTR of a call that causes a move.
func repeatCall(t *testing.T, call func() error) (err error) {
	waitUntil(t, "the call has a result", func() bool {
		err = call()
		return !errors.Is(err, unix.EINTR)
	})
	return err
}

func TestBindMountSurvivesRemoteRename(t *testing.T) {
	mounts, source := startMountPair(t), t.TempDir()
	writeFile(t, source+"/marker", nil)
	for name, useFirst := range map[string]func(oldPath string){
		"lookup of the new name": func(string) {},
		"lookup of the old name": func(oldPath string) {
			require.ErrorIs(t, repeatCall(t, func() error { return unix.Access(oldPath, unix.F_OK) }), unix.ENOENT)
		},
		"mkdir of the old name": func(oldPath string) {
			require.NoError(t, repeatCall(t, func() error { return unix.Mkdir(oldPath, 0o755) }))
		},
	} {
		for subdirectory, newName := range map[string]string{"": "new", "child": "other/new"} {
			localPath, remotePath := mounts.getPaths(name + subdirectory)
			require.NoError(t, errors.Join(os.MkdirAll(localPath+"/old/child", 0o755), os.Mkdir(localPath+"/other", 0o755)))
			require.NoError(t, unix.Mount(source, localPath+"/old/"+subdirectory, "", unix.MS_BIND, ""))
			require.NoError(t, unix.Rename(remotePath+"/old", remotePath+"/"+newName))
			useFirst(localPath + "/old")
			assert.NoError(t, unix.Access(localPath+"/"+newName+"/"+subdirectory+"/marker", unix.F_OK), "%s, renamed to %s", name, newName)
			require.ErrorIs(t, unix.Access(localPath+"/old/"+subdirectory+"/marker", unix.F_OK), unix.ENOENT)
		}
	}
}

func TestRenameOfRemotelyMovedDirectoryWithBindMountSucceeds(t *testing.T) {
	mounts, source := startMountPair(t), t.TempDir()
	writeFile(t, source+"/marker", nil)
	for _, path := range []string{"/job/scratch", "/running", "/done"} {
		require.NoError(t, os.MkdirAll(mounts[0]+path, 0o755))
	}
	require.NoError(t, unix.Mount(source, mounts[0]+"/job/scratch", "", unix.MS_BIND, ""))
	require.NoError(t, unix.Rename(mounts[1]+"/job", mounts[1]+"/running/job"))
	waitUntil(t, "the rename succeeds", func() bool { return unix.Rename(mounts[0]+"/running/job", mounts[0]+"/done/job") == nil })
	require.NoError(t, unix.Access(mounts[0]+"/done/job/scratch/marker", unix.F_OK))
}

// startContainer returns the root of a new mount namespace, in which volume is bound to volumePath, and source to its name old/scratch.
func startContainer(t *testing.T, volume, volumePath, source string) (rootPath string) {
	const script = `mount --bind "$1" "$2" && mount --bind "$3" "$2/old/scratch" && echo && exec cat`
	command := exec.Command("sh", "-c", script, "sh", volume, volumePath, source)
	command.SysProcAttr = &syscall.SysProcAttr{Unshareflags: unix.CLONE_NEWNS}
	input, inputError := command.StdinPipe()
	output, outputError := command.StdoutPipe()
	require.NoError(t, errors.Join(inputError, outputError, command.Start()))
	t.Cleanup(func() { assert.NoError(t, errors.Join(input.Close(), command.Wait())) })
	require.True(t, bufio.NewScanner(output).Scan())
	return fmt.Sprintf("/proc/%d/root", command.Process.Pid)
}

func TestBindMountInOtherNamespaceSurvivesRemoteRename(t *testing.T) {
	for _, looksUpOldName := range []bool{false, true} {
		t.Run(fmt.Sprint(looksUpOldName), func(t *testing.T) {
			mounts, source, volumePath := startMountPair(t), t.TempDir(), t.TempDir()
			localPath, remotePath := mounts.getPaths("volume")
			writeFile(t, source+"/marker", nil)
			require.NoError(t, os.MkdirAll(localPath+"/old/scratch", 0o755))
			rootPath := startContainer(t, localPath, volumePath, source)
			require.NoError(t, unix.Rename(remotePath+"/old", remotePath+"/new"))
			if looksUpOldName {
				require.ErrorIs(t, repeatCall(t, func() error { return unix.Access(localPath+"/old", unix.F_OK) }), unix.ENOENT)
			}
			require.NoError(t, unix.Access(rootPath+volumePath+"/new/scratch/marker", unix.F_OK))
		})
	}
}

// bindMarker mounts a directory on path whose file "marker" has content.
func bindMarker(t *testing.T, path, content string) {
	source := t.TempDir()
	writeFile(t, source+"/marker", []byte(content))
	require.NoError(t, os.MkdirAll(path, 0o755))
	require.NoError(t, unix.Mount(source, path, "", unix.MS_BIND, ""))
}

func TestBindMountsSurviveSeveralRemoteChanges(t *testing.T) {
	mounts := startHiddenUserPair(t)
	for name, form := range map[string]struct {
		// changes holds the old and the new path of each rename, or the path of an rmdir.
		changes [][]string
		// newPaths is keyed by the old path of each mount.
		newPaths map[string]string
	}{
		"chain":           {[][]string{{"c", "d"}, {"b", "c"}, {"a", "b"}}, map[string]string{"a/m": "b/m", "b/m": "c/m", "c": "d"}},
		"exchange":        {[][]string{{"a", "c"}, {"b", "a"}, {"c", "b"}}, map[string]string{"a/m": "b/m", "b": "a"}},
		"removed parent":  {[][]string{{"p/q/a", "a"}, {"p/b", "b"}, {"p/q"}, {"p"}}, map[string]string{"p/q/a/m": "a/m", "p/b": "b"}},
		"replaced parent": {[][]string{{"p/a", "a"}, {"p"}, {"a", "p"}}, map[string]string{"p/a/m": "p/m"}},
		"inversion":       {[][]string{{"a/b", "b"}, {"a", "b/a"}}, map[string]string{"a/m": "b/a/m", "a/b/m": "b/m"}},
	} {
		for index, firstPath := range slices.AppendSeq(slices.Collect(maps.Keys(form.newPaths)), maps.Values(form.newPaths)) {
			localPath, remotePath := mounts.getPaths(fmt.Sprint(name, index))
			for oldPath := range form.newPaths {
				bindMarker(t, localPath+"/"+oldPath, oldPath)
			}
			for _, paths := range form.changes {
				if len(paths) == 1 {
					require.NoError(t, unix.Rmdir(remotePath+"/"+paths[0]))
				} else {
					require.NoError(t, unix.Rename(remotePath+"/"+paths[0], remotePath+"/"+paths[1]))
				}
			}
			_ = repeatCall(t, func() error { return unix.Access(localPath+"/"+firstPath, unix.F_OK) })
			for oldPath, newPath := range form.newPaths {
				content, err := os.ReadFile(localPath + "/" + newPath + "/marker") // It repeats after EINTR.
				assert.Equal(t, oldPath, string(content), "%s, after a lookup of %s: %v", name, firstPath, err)
			}
		}
	}
}

// T420
func TestMoveOfBindMountReplacesItsFormerParentAtOnce(t *testing.T) {
	const maxLookupCount = 20
	mounts, scheduler := startScheduledPair(t)
	bindMarker(t, mounts[0]+"/parent/child/mounted", "content")
	require.NoError(t, errors.Join(unix.Rename(mounts[1]+"/parent/child", mounts[1]+"/child"), unix.Rename(mounts[1]+"/child", mounts[1]+"/parent")))
	var lookupCount atomic.Int64
	scheduler.afterLookup.Store(new(func(name string) {
		if name == "parent" {
			lookupCount.Add(1)
		}
	}))
	_ = unix.Access(mounts[0]+"/parent", unix.F_OK) // It starts the move, and can fail with EINTR.
	waitUntil(t, "the move has ended or repeats", func() bool {
		moved, err := mountinfo.GetMounts(mountinfo.SingleEntryFilter(mounts[0] + "/parent/mounted"))
		return err == nil && len(moved) > 0 || lookupCount.Load() > maxLookupCount
	})
	require.LessOrEqual(t, lookupCount.Load(), int64(maxLookupCount))
	requireContent(t, mounts[0]+"/parent/mounted/marker", []byte("content"))
}

func TestLateRevalidationKeepsBindMountOfRemotelyRenamedDirectory(t *testing.T) {
	requireKernelStacks(t)
	mounts, scheduler := startScheduledPair(t)
	bindMarker(t, mounts[0]+"/old/child", "content")
	require.NoError(t, unix.Rename(mounts[1]+"/old", mounts[1]+"/new"))
	scheduler.beforeLookup.Store(new(func() { assert.NoError(t, unix.Access(mounts[0]+"/new/child/marker", unix.F_OK)) }))
	require.ErrorIs(t, unix.Access(mounts[0]+"/old", unix.F_OK), unix.EINTR, "any other error lets the kernel detach the entry")
	require.ErrorIs(t, repeatCall(t, func() error { return unix.Access(mounts[0]+"/old", unix.F_OK) }), unix.ENOENT)
	requireContent(t, mounts[0]+"/new/child/marker", []byte("content"))
}

func TestLateRevalidationKeepsBindMountThroughSeveralRemoteRenames(t *testing.T) {
	requireKernelStacks(t)
	mounts, scheduler := startScheduledPair(t)
	bindMarker(t, mounts[0]+"/old/child", "content")
	scheduler.beforeLookup.Store(new(func() {
		for _, names := range [][2]string{{"/old", "/second"}, {"/second", "/third"}, {"/third", "/new"}} {
			assert.NoError(t, unix.Rename(mounts[1]+names[0], mounts[1]+names[1]))
			assert.NoError(t, unix.Access(mounts[0]+names[1]+"/child/marker", unix.F_OK))
		}
	}))
	require.ErrorIs(t, unix.Access(mounts[0]+"/old", unix.F_OK), unix.EINTR, "any other error lets the kernel detach the entry")
	requireContent(t, mounts[0]+"/new/child/marker", []byte("content"))
	for _, name := range []string{"/old", "/second", "/third"} {
		require.ErrorIs(t, repeatCall(t, func() error { return unix.Access(mounts[0]+name, unix.F_OK) }), unix.ENOENT)
		require.NoError(t, unix.Mkdir(mounts[1]+name, 0o755))
		require.DirExists(t, mounts[0]+name)
		require.NoError(t, unix.Rmdir(mounts[1]+name))
		require.ErrorIs(t, unix.Access(mounts[0]+name, unix.F_OK), unix.ENOENT)
	}
}

func TestOutdatedLookupsDoNotFailTheMoveOfABindMount(t *testing.T) {
	const outdatedLookupCount = 8
	mounts, scheduler := startScheduledPair(t)
	bindMarker(t, mounts[0]+"/old/child", "content")
	type outdatedLookup struct{ read, resumed, answered chan struct{} }
	var unreadLookups, unansweredLookups sync.Map
	delayedLookups := make(chan outdatedLookup, outdatedLookupCount)
	mount.InterceptLookupsOf(scheduler.RawFileSystem, func(name string) {
		if value, isDelayed := unreadLookups.LoadAndDelete(name); isDelayed {
			close(value.(outdatedLookup).read)
			<-value.(outdatedLookup).resumed
		}
	})
	resumeLookup := func() {
		select {
		case lookup := <-delayedLookups:
			close(lookup.resumed)
			<-lookup.answered
		default:
		}
	}
	scheduler.afterLookup.Store(new(func(name string) {
		if name == "new" { // Each attempt of the mount's own move is undone.
			resumeLookup()
		} else if value, isDelayed := unansweredLookups.LoadAndDelete(name); isDelayed {
			close(value.(outdatedLookup).answered)
		}
	}))
	var pollers sync.WaitGroup
	lastName := "old"
	for index := range outdatedLookupCount {
		name, lookup := fmt.Sprint("name", index), outdatedLookup{make(chan struct{}), make(chan struct{}), make(chan struct{})}
		require.NoError(t, unix.Rename(mounts[1]+"/"+lastName, mounts[1]+"/"+name))
		unreadLookups.Store(name, lookup)
		unansweredLookups.Store(name, lookup)
		pollers.Go(func() { _ = unix.Access(mounts[0]+"/"+name, unix.F_OK) }) // The call overlaps the next rename.
		<-lookup.read
		delayedLookups <- lookup
		lastName = name
	}
	require.NoError(t, unix.Rename(mounts[1]+"/"+lastName, mounts[1]+"/new"))
	assert.ErrorIs(t, unix.Access(mounts[0]+"/old", unix.F_OK), unix.EINTR, "any other error lets the kernel detach the entry")
	for range outdatedLookupCount {
		resumeLookup()
	}
	pollers.Wait()
	requireContent(t, mounts[0]+"/new/child/marker", []byte("content"))
}

func TestLateRevalidationKeepsBindMountOnFileThroughSeveralRemoteRenames(t *testing.T) {
	requireKernelStacks(t)
	mounts, scheduler := startScheduledPair(t)
	source := t.TempDir() + "/source"
	writeFile(t, source, []byte("content"))
	writeFile(t, mounts[0]+"/old", []byte("beneath"))
	require.NoError(t, unix.Mount(source, mounts[0]+"/old", "", unix.MS_BIND, ""))
	scheduler.beforeLookup.Store(new(func() {
		for _, names := range [][2]string{{"/old", "/second"}, {"/second", "/new"}} {
			assert.NoError(t, unix.Rename(mounts[1]+names[0], mounts[1]+names[1]))
			assert.NoError(t, repeatCall(t, func() error { return unix.Access(mounts[0]+names[1], unix.F_OK) }))
		}
	}))
	require.ErrorIs(t, unix.Access(mounts[0]+"/old", unix.F_OK), unix.EINTR, "any other error lets the kernel detach the entry")
	requireContent(t, mounts[0]+"/new", []byte("content"))
	require.ErrorIs(t, repeatCall(t, func() error { return unix.Access(mounts[0]+"/old", unix.F_OK) }), unix.ENOENT)
}

func TestBindMountOnFileSurvivesSeveralAppenders(t *testing.T) {
	path, source := startMountPair(t)[0]+"/file", t.TempDir()+"/source"
	writeFile(t, path, nil)
	writeFile(t, source, nil)
	require.NoError(t, unix.Mount(source, path, "", unix.MS_BIND, ""))
	for range 3 {
		// Each call has a new thread.
		runAsUser(t, 0, nil, func() { appendZeros(t, openFile(t, path, unix.O_WRONLY|unix.O_APPEND), 1) })
	}
	requireContent(t, source, make([]byte, 3))
}

func TestBindMountsOnFilesSurviveRemoteRenames(t *testing.T) {
	mounts := startMountPair(t)
	for index, firstName := range []string{"a", "b", "directory/c"} {
		localPath, remotePath := mounts.getPaths(fmt.Sprint(index))
		require.NoError(t, os.MkdirAll(localPath+"/directory", 0o755))
		for _, name := range []string{"/a", "/b"} {
			source := t.TempDir() + name
			writeFile(t, source, []byte(name))
			writeFile(t, localPath+name, []byte("beneath"))
			require.NoError(t, unix.Mount(source, localPath+name, "", unix.MS_BIND, ""))
		}
		require.NoError(t, errors.Join(unix.Rename(remotePath+"/b", remotePath+"/directory/c"), unix.Rename(remotePath+"/a", remotePath+"/b")))
		_ = repeatCall(t, func() error { return unix.Access(localPath+"/"+firstName, unix.F_OK) })
		listed, err := mountinfo.GetMounts(mountinfo.PrefixFilter(localPath))
		require.NoError(t, err)
		for _, submount := range listed {
			_ = unix.Statfs(submount.Mountpoint, new(unix.Statfs_t)) // As df does.
		}
		requireContent(t, localPath+"/b", []byte("/a"))
		requireContent(t, localPath+"/directory/c", []byte("/b"))
		require.ErrorIs(t, repeatCall(t, func() error { return unix.Access(localPath+"/a", unix.F_OK) }), unix.ENOENT)
		requireContent(t, remotePath+"/b", []byte("beneath"))

		require.NoError(t, unix.Unlink(remotePath+"/b"))
		require.ErrorIs(t, repeatCall(t, func() error { return unix.Access(localPath+"/b", unix.F_OK) }), unix.ENOENT)
	}
}

func TestBindMountOnFileInBoundDirectorySurvivesRemoteRename(t *testing.T) {
	mounts, source := startMountPair(t), t.TempDir()+"/source"
	localPath, remotePath := mounts.getPaths("directory")
	require.NoError(t, os.Mkdir(localPath, 0o755))
	writeFile(t, source, []byte("content"))
	writeFile(t, localPath+"/old", []byte("beneath"))
	require.NoError(t, unix.Mount(localPath, localPath, "", unix.MS_BIND, ""))
	require.NoError(t, unix.Mount(source, localPath+"/old", "", unix.MS_BIND, ""))
	require.NoError(t, unix.Mount("", localPath, "", unix.MS_BIND|unix.MS_REMOUNT|unix.MS_RDONLY, ""))
	require.NoError(t, unix.Rename(remotePath+"/old", remotePath+"/new"))
	requireContent(t, localPath+"/new", []byte("content"))
}
