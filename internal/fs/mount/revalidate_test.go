package mount_test

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/kv/replication/liveness"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func TestFailedLookupKeepsDirectoryAttached(t *testing.T) {
	requireFUSE(t)
	t.Parallel() // A forked child closes an O_PATH descriptor without a request.
	const nodeCount = 5
	cluster, mountPoint := testcluster.Start(t, testcluster.Config{NodeCount: nodeCount}), t.TempDir()
	startMount(t, openFileSystem(t, cluster), mountPoint)
	path := mountPoint + "/job"
	require.NoError(t, os.Mkdir(path, 0o755))
	descriptor, inode := openFile(t, path, unix.O_PATH), getStatus(t, path).Ino

	// Only the directory's own range loses its majority.
	cluster.SplitRange(inode)
	rootIndexes := cluster.ListReplicaNodes(fs.RootInode)
	var otherIndexes []int
	for index := range nodeCount {
		if !slices.Contains(rootIndexes, index) {
			if indexes := cluster.ListReplicaNodes(inode); !slices.Contains(indexes, index) {
				cluster.MoveReplica(inode, indexes[slices.IndexFunc(indexes, func(other int) bool { return slices.Contains(rootIndexes, other) })], index)
			}
			otherIndexes = append(otherIndexes, index)
		}
	}
	cluster.CrashNode(otherIndexes...)
	// The leader can grant a read lease until its own lease ends.
	leaseExpiry := time.Now().Add(2 * liveness.GrantDuration)
	waitUntil(t, "the leases have expired", func() bool { return time.Now().After(leaseExpiry) })
	require.ErrorIs(t, unix.Mkdir(path+"/child", 0o755), unix.EIO)

	attachedPath, err := os.Readlink(fmt.Sprintf("/proc/self/fd/%d", descriptor))
	require.NoError(t, err)
	require.Equal(t, path, attachedPath)
}
