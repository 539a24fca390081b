package mount_test

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestBindMountSurvivesRemoteRename(t *testing.T) {
	mounts, source := startMountPair(t), t.TempDir()
	writeFile(t, source+"/marker", nil)
	// The call that causes the move gets EINTR.
	repeatCall := func(call func() error) (err error) {
		waitUntil(t, "the call has a result", func() bool {
			err = call()
			return !errors.Is(err, unix.EINTR)
		})
		return err
	}
	for name, useFirst := range map[string]func(oldPath string){
		"lookup of the new name": func(string) {},
		"lookup of the old name": func(oldPath string) {
			require.ErrorIs(t, repeatCall(func() error { return unix.Access(oldPath, unix.F_OK) }), unix.ENOENT)
		},
		"mkdir of the old name": func(oldPath string) {
			require.NoError(t, repeatCall(func() error { return unix.Mkdir(oldPath, 0o755) }))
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
