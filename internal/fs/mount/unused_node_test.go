package mount_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/verify/knownbug"
)

func TestNodeOfARemotelyRemovedFileIsForgotten(t *testing.T) {
	file, otherMountPoint := startRemoteFile(t), createMountPoint(t)
	startMount(t, openFileSystem(t, file.cluster), otherMountPoint)
	require.NoError(t, unix.Stat(file.path, &unix.Stat_t{}))
	require.NoError(t, unix.Unlink(otherMountPoint+"/file"))
	knownbug.ExpectIntermittentFailure(t, "T204", func() error {
		if file.mount.HasNodeOf(file.writer.GetInode()) {
			return errors.New("the mount still has the node of the removed file")
		}
		return nil
	})
}
