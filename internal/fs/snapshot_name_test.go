package fs_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
)

// A real entry hides the snapshots from a backup, even if it predates the first one.
func TestOnlyRootCreatesTheSnapshotDirectoryNameInTheRoot(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		const root, name = fs.RootInode, fs.SnapshotDirectoryName
		ctx, client, user := t.Context(), cluster.openClient(), fs.Credentials{UserID: 1000, GroupID: 1000}
		file, err := client.MakeNode(ctx, user, root, "file", 0o644, 0)
		require.NoError(t, err)

		_, err = client.MakeDirectory(ctx, user, root, name, 0o755)
		require.ErrorIs(t, err, syscall.EPERM)
		_, err = client.MakeSymlink(ctx, user, root, name, "file")
		require.ErrorIs(t, err, syscall.EPERM)
		_, err = client.Link(ctx, user, file.Inode, root, name)
		require.ErrorIs(t, err, syscall.EPERM)
		_, err = client.Rename(ctx, user, root, "file", root, name, 0)
		require.ErrorIs(t, err, syscall.EPERM)

		_, err = client.MakeDirectory(ctx, superuser, root, name, 0o755)
		require.NoError(t, err)
	})
}
