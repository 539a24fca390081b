package mount_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func TestBindMountOnFileSurvivesRenameAfterMoveToItsCurrentName(t *testing.T) {
	requireFUSE(t)
	cluster, mounts := testcluster.Start(t, testcluster.Config{NodeCount: 3}), mountPair{createMountPoint(t), createMountPoint(t)}
	localMount := startMount(t, openFileSystem(t, cluster), mounts[0])
	startMount(t, openFileSystem(t, cluster), mounts[1])
	localPath, remotePath := mounts.getPaths("file")
	source := t.TempDir() + "/source"
	writeFile(t, source, []byte("source"))
	writeFile(t, localPath, []byte("beneath"))
	require.NoError(t, unix.Mount(source, localPath, "", unix.MS_BIND, ""))
	waitUntil(t, "the move has ended", localMount.StartMoveToCurrentName("file"))

	require.NoError(t, unix.Rename(remotePath, remotePath+"-renamed"))
	require.NoError(t, repeatCall(t, func() error { return unix.Access(localPath+"-renamed", unix.F_OK) }))
	requireContent(t, localPath+"-renamed", []byte("source"))
}
