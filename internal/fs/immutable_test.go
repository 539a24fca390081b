package fs_test

import (
	"bytes"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
)

func (c *testClient) setImmutable(inode uint64, isImmutable bool) error {
	return c.SetImmutable(c.t.Context(), superuser, inode, isImmutable)
}

func TestImmutableInodeRefusesEveryChangeOfAClientWithOutdatedCaches(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		ctx, administrator, client, root := t.Context(), cluster.openClient(), cluster.openClient(), fs.RootInode
		inode, directory := client.writeFile("/file", []byte("old")), client.makeDirectory("/directory")
		client.writeFile("/other", nil)
		client.writeFile("/directory/child", nil)
		file := client.openFile("/file")
		rename := func(oldName string, newParent uint64, newName string, flags uint32) func() error {
			return func() error { return getError(client.Rename(ctx, superuser, root, oldName, newParent, newName, flags)) }
		}
		setAttributes := func(changes fs.AttributeChanges) func() error {
			return func() error { return getError(client.SetAttributes(ctx, superuser, inode, changes)) }
		}
		for name, makeChange := range map[string]func() error{
			"write":        func() error { return writeAt(t, file, []byte("new"), 0) },
			"staged write": func() error { return writeAt(t, file, make([]byte, 200<<10), 0) },
			"append":       func() error { return getError(file.Append(ctx, superuser, bytes.NewReader([]byte("!")), 1)) },
			"writeback":    func() error { return file.WriteChanges(ctx, superuser, []byte("new"), []byte("old"), 0) },
			"fallocate":    func() error { return file.Allocate(ctx, superuser, unix.FALLOC_FL_ZERO_RANGE, 0, 10) },
			"transaction": func() error {
				transaction, err := file.Begin(ctx, superuser)
				require.NoError(t, err)
				require.NoError(t, transaction.Truncate(ctx, 1))
				return transaction.Commit(ctx)
			},
			"open":             func() error { return getOpenError(client.OpenPath(ctx, superuser, "/file", syscall.O_WRONLY, 0)) },
			"ftruncate":        setAttributes(fs.AttributeChanges{Size: new(int64), File: file}),
			"chmod":            setAttributes(fs.AttributeChanges{Mode: new(uint32)}),
			"utimes":           setAttributes(fs.AttributeChanges{SetsModifyTimeToNow: true}),
			"setxattr":         func() error { return client.SetXattr(ctx, superuser, inode, "trusted.name", nil, 0) },
			"link":             func() error { return getError(client.Link(ctx, superuser, inode, root, "link")) },
			"unlink":           func() error { return client.Unlink(ctx, superuser, root, "file") },
			"batched unlink":   func() error { return client.UnlinkNames(ctx, superuser, root, []string{"other", "file"}) },
			"rename":           rename("file", root, "new", 0),
			"replacement":      rename("other", root, "file", 0),
			"exchange":         rename("other", root, "file", unix.RENAME_EXCHANGE),
			"directory rename": rename("directory", root, "new", 0),
			"entry move":       rename("other", directory, "new", 0),
			"entry creation":   func() error { return getError(client.MakeDirectory(ctx, superuser, directory, "new", 0o755)) },
			"entry removal":    func() error { return client.Unlink(ctx, superuser, directory, "child") },
		} {
			setFlags := func(isImmutable bool) {
				require.NoError(t, administrator.setImmutable(inode, isImmutable))
				require.NoError(t, administrator.setImmutable(directory, isImmutable))
			}
			setFlags(true)
			assert.ErrorIs(t, makeChange(), syscall.EPERM, name)
			setFlags(false)
			require.Equal(t, "old", string(client.readFile("/file")), name)
			require.False(t, client.statPath("/directory").IsImmutable)
		}
		require.NoError(t, writeAt(t, file, []byte("new"), 0))
		client.unlinkPath("/file")
	})
}

func TestImmutableFlagEndsADelegatedStream(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		writer := cluster.openClient()
		for path, administrator := range map[string]*testClient{"/local": writer, "/remote": cluster.openClient()} {
			file := writer.openFile(path)
			for offset := range int64(30) {
				require.NoError(t, writeAt(t, file, []byte("!"), offset))
			}
			require.NoError(t, administrator.setImmutable(file.GetInode(), true))
			for range 30 {
				assertErrno(t, syscall.EPERM, writeAt(t, file, []byte("?"), 0))
			}
			assert.Equal(t, bytes.Repeat([]byte("!"), 30), administrator.readFile(path))
		}
	})
}

func TestOwnerCannotChangeTheImmutableFlag(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client, owner := cluster.openClient(), makeUser(1000, 1000)
		inode := client.writeFile("/file", nil)
		require.NoError(t, getError(client.SetAttributes(t.Context(), superuser, inode, fs.AttributeChanges{UserID: &owner.UserID})))
		for _, isImmutable := range []bool{true, false} {
			assertErrno(t, syscall.EPERM, client.SetImmutable(t.Context(), owner, inode, isImmutable))
			require.NoError(t, client.setImmutable(inode, isImmutable))
		}
	})
}
