package mount_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/verify/knownbug"
)

func TestPruningDropsOnlyUnusedNodes(t *testing.T) {
	file := startRemoteFile(t)
	openFile(t, file.path, unix.O_PATH)
	unusedPath := file.path + ".unused"
	writeFile(t, unusedPath, []byte("content"))
	var status unix.Stat_t
	require.NoError(t, unix.Stat(unusedPath, &status))
	if !file.mount.PruneNodes() {
		knownbug.ExpectFailure(t, "T204", func() error { return errors.New("the kernel lacks FUSE_NOTIFY_PRUNE") })
		return
	}
	waitUntil(t, "the unused node is forgotten", func() bool { return file.mount.PruneNodes() && !file.mount.HasNodeOf(status.Ino) })
	require.True(t, file.mount.HasNodeOf(file.writer.GetInode()))
	requireContent(t, unusedPath, []byte("content"))
}
