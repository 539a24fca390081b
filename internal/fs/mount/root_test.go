package mount_test

import (
	"context"
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/kv/namedsnapshot"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func TestMountOfASubdirectory(t *testing.T) {
	requireFUSE(t)
	cluster := testcluster.Start(t, testcluster.Config{NodeCount: 3, RunsMaintenance: true})
	mountDirectory := func(subdirectory, snapshotName string) (mountPoint string) {
		mountPoint = createMountPoint(t)
		startMountWith(t, func(ctx context.Context, config mount.Config) (*mount.Mount, error) {
			config.Subdirectory, config.SnapshotName = subdirectory, snapshotName
			return mount.Start(ctx, config)
		}, openFileSystem(t, cluster), mountPoint)
		return mountPoint
	}
	wholePath := mountDirectory("", "")
	require.NoError(t, errors.Join(os.MkdirAll(wholePath+"/projects/a/old", 0o755), unix.Mknod(wholePath+"/file", unix.S_IFREG, 0)))
	for subdirectory, expectedError := range map[string]error{"/absent": unix.ENOENT, "/file": unix.ENOTDIR} {
		config := mount.Config{FileSystem: openFileSystem(t, cluster), MountPoint: t.TempDir(), Subdirectory: subdirectory}
		require.ErrorIs(t, getError(mount.Start(t.Context(), config)), expectedError)
	}
	projectPath, boundPath := mountDirectory("/projects/a", ""), t.TempDir()
	require.NoError(t, getError(namedsnapshot.NewCatalog(cluster.NewClient()).Create(t.Context(), "first")))

	// The mount follows its directory, and keeps a bind mount through a remote rename below it.
	writeFile(t, boundPath+"/marker", nil)
	require.NoError(t, unix.Mount(boundPath, projectPath+"/old", "", unix.MS_BIND, ""))
	require.NoError(t, errors.Join(unix.Rename(wholePath+"/projects/a", wholePath+"/b"), unix.Rename(wholePath+"/b/old", wholePath+"/b/new")))
	assert.ErrorIs(t, repeatCall(t, func() error { return unix.Access(projectPath+"/old", unix.F_OK) }), unix.ENOENT)
	assert.FileExists(t, projectPath+"/new/marker")
	require.NoError(t, unix.Rename(wholePath+"/b/new", wholePath+"/outside"))
	assert.ErrorIs(t, repeatCall(t, func() error { return unix.Access(projectPath+"/new", unix.F_OK) }), unix.ENOENT)

	assert.DirExists(t, projectPath+"/.snapshots/first/old")
	assert.DirExists(t, mountDirectory("/projects/a", "first")+"/old")
	require.NoError(t, unix.Rmdir(wholePath+"/b"))
	assert.ErrorIs(t, unix.Mkdir(projectPath+"/child", 0o755), unix.ENOENT)
}
