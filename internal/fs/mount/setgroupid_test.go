package mount_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestChangeByNonMemberClearsSetGroupIDBit(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		for name, change := range map[string]func(descriptor int) error{
			"write":     func(descriptor int) error { return getError(unix.Write(descriptor, []byte("data"))) },
			"truncate":  func(descriptor int) error { return unix.Ftruncate(descriptor, 1) },
			"fallocate": func(descriptor int) error { return unix.Fallocate(descriptor, 0, 0, 1) },
		} {
			for groupID, expectedMode := range map[int]uint32{testGroupID: 0o2666, 0: 0o666} {
				localPath, remotePath := mounts.getPaths(name)
				writeFile(t, remotePath, nil)
				require.NoError(t, os.Chown(remotePath, 0, groupID))
				require.NoError(t, unix.Chmod(remotePath, 0o2666))
				runAsUser(t, testUserID, []int{testUserID, testGroupID}, func() {
					assert.NoError(t, openAndCall(unix.O_WRONLY, change)(localPath), name)
				})
				require.Equal(t, unix.S_IFREG|expectedMode, getStatus(t, remotePath).Mode, "%s with group %d", name, groupID)
			}
		}
	})
}
