package mount_test

import (
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount"
)

// T550
func TestConcurrentLookupsSeeRemoteChangeAfterLocalRename(t *testing.T) {
	requireKernelStacks(t)
	mounts, scheduler := startScheduledPair(t)
	var afterRead atomic.Pointer[func()]
	mount.InterceptLookupsOf(scheduler.RawFileSystem, func(name string) {
		if name != "name" {
			return
		}
		if hook := afterRead.Swap(nil); hook != nil {
			(*hook)()
		}
	})
	for parentName, moveDirectory := range map[string]func(parent int){
		"/renamed": func(parent int) {
			require.NoError(t, unix.Mkdirat(parent, "temporary", 0o755))
			require.NoError(t, unix.Renameat(parent, "temporary", parent, "name"))
		},
		"/returned": func(parent int) {
			require.NoError(t, unix.Mkdirat(parent, "name", 0o755))
			require.NoError(t, unix.Renameat(parent, "name", parent, "temporary"))
			require.NoError(t, unix.Mkdirat(parent, "name", 0o755))
			require.NoError(t, unix.Renameat2(parent, "temporary", parent, "name", unix.RENAME_EXCHANGE))
		},
	} {
		localPath, remotePath := mounts[0]+parentName, mounts[1]+parentName
		require.NoError(t, os.Mkdir(localPath, 0o755))
		moveDirectory(openFile(t, localPath, unix.O_PATH))
		require.NoError(t, os.Rename(remotePath+"/name", remotePath+"/previous"))
		require.NoError(t, os.Mkdir(remotePath+"/name", 0o755))
		expectedInode, err := resolveInode(remotePath + "/name")
		require.NoError(t, err)

		checkInode := func() {
			inode, err := resolveInode(localPath + "/name")
			assert.NoError(t, err)
			assert.Equal(t, expectedInode, inode, parentName)
		}
		afterRead.Store(&checkInode)
		checkInode()
		require.Nil(t, afterRead.Load())
	}
}
