package mount_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// A killed thread with both groups could wait in the end of one for a call that the other blocks.
func TestThreadOfSpliceBarrierClosesTheGroupOfTheFilesystem(t *testing.T) {
	requireSpliceBarriers(t)
	file := startRemoteFile(t)
	openFile(t, file.path, unix.O_RDONLY)
	descriptions := file.mount.DescribeBarrierDescriptors(t, "file")
	lacksFilesystemMark := func(description string) bool { return !strings.Contains(description, "fanotify sdev:") }
	require.True(t, slices.ContainsFunc(descriptions, lacksFilesystemMark), descriptions)
}

func TestSpliceBarrierIsNotTrustedForAFileOpenedBeforeTheMark(t *testing.T) {
	requireSpliceBarriers(t)
	file := startRemoteFile(t)
	openFile(t, file.path, unix.O_RDONLY)
	require.True(t, file.mount.BlockSplices("file"))
	wasEnabled := file.mount.SetSpliceBarriers(false)
	openFile(t, file.path, unix.O_RDONLY)
	file.mount.SetSpliceBarriers(wasEnabled)
	require.False(t, file.mount.BlockSplices("file"))
}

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
