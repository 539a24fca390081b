package mount_test

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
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
