package fs_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
)

func TestPathObeysProtectedSymlinks(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client, ctx, owner := cluster.openClient(), t.Context(), makeUser(1000, 1000)
		client.makeDirectory("target")
		client.writeFile("target/file", nil)
		client.makeSymlink("trusted", "target")
		plainDirectory, err := client.MakeDirectory(ctx, owner, fs.RootInode, "plain", 0o777)
		require.NoError(t, err)
		for _, parent := range []uint64{fs.RootInode, plainDirectory.Inode} {
			require.NoError(t, getError(client.MakeSymlink(ctx, owner, parent, "planted", "/target")))
		}
		resolve := func(user fs.Credentials, path string) error {
			user.ProtectsSymlinks = true
			return getError(client.ResolvePath(ctx, user, path, true))
		}
		for _, path := range []string{"/planted", "/planted/"} {
			assertErrno(t, syscall.EACCES, resolve(superuser, path))
			assert.NoError(t, resolve(owner, path))
			assert.NoError(t, getError(client.ResolvePath(ctx, superuser, path, true)))
		}
		for _, path := range []string{"/trusted", "/plain/planted", "/planted/file"} {
			assert.NoError(t, resolve(makeUser(2000, 2000), path), path)
		}
	})
}

func TestTrailingSlashNeedsNoSearchPermission(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client, ctx, user := cluster.openClient(), t.Context(), makeUser(1000, 1000)
		private, err := client.MakeDirectory(ctx, superuser, fs.RootInode, "private", 0o700)
		require.NoError(t, err)
		client.writeFile("file", nil)
		client.makeSymlink("link", "private/")
		for _, followsSymlink := range []bool{false, true} {
			for _, path := range []string{"/private/", "/private//", "/link/"} {
				attributes, err := client.ResolvePath(ctx, user, path, followsSymlink)
				require.NoError(t, err, path)
				assert.Equal(t, private.Inode, attributes.Inode, path)
			}
			for path, expected := range map[string]syscall.Errno{
				"/private/.": syscall.EACCES, "/link/name": syscall.EACCES, "/file/": syscall.ENOTDIR, "/absent/": syscall.ENOENT,
			} {
				assertErrno(t, expected, getError(client.ResolvePath(ctx, user, path, followsSymlink)))
			}
		}
	})
}

func TestOpenWithDirectoryFlagCreatesNoFile(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		_, _, err := client.OpenPath(t.Context(), superuser, "/name", syscall.O_CREAT|syscall.O_DIRECTORY, 0o644)
		assertErrno(t, syscall.EINVAL, err)
		assertErrno(t, syscall.ENOENT, getError(client.ResolvePath(t.Context(), superuser, "/name", false)))
	})
}
