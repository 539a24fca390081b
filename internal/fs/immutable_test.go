package fs_test

import (
	"bytes"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
)

func (c *testClient) setImmutable(inode uint64, isImmutable bool) error {
	return c.SetImmutable(c.t.Context(), superuser, inode, isImmutable, 0)
}

// openAndSeal returns the file even if Seal has failed.
func (c *testClient) openAndSeal(inode uint64) (*fs.File, error) {
	file, attributes, err := c.OpenFile(c.t.Context(), superuser, inode, syscall.O_RDONLY)
	require.NoError(c.t, err)
	return file, file.Seal(c.t.Context(), attributes)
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
			assertErrno(t, syscall.EPERM, client.SetImmutable(t.Context(), owner, inode, isImmutable, 0))
			require.NoError(t, client.setImmutable(inode, isImmutable))
		}
	})
}

func TestSealLastsUntilItsLastCloseOrTheEndOfItsSession(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		administrator, reader := cluster.openClient(), cluster.openClient()
		inode := administrator.writeFile("/file", []byte("old"))
		openSealed := func() *fs.File {
			require.NoError(t, administrator.setImmutable(inode, true))
			file, err := reader.openAndSeal(inode)
			require.NoError(t, err)
			return file
		}
		for _, file := range []*fs.File{openSealed(), openSealed()} {
			assertErrno(t, syscall.EBUSY, administrator.setImmutable(inode, false))
			assertErrno(t, syscall.EBUSY, reader.setImmutable(inode, false))
			require.Equal(t, "old", string(readAll(t, file)))
			require.NoError(t, file.Close(t.Context()))
		}
		require.NoError(t, administrator.setImmutable(inode, false))

		file := openSealed()
		cluster.Network.Isolate(reader.process.Name)
		cluster.WaitUntil("the seal has ended", func() bool { return administrator.setImmutable(inode, false) == nil })
		administrator.writeFile("/file", []byte("new"))
		cluster.Heal()
		require.Equal(t, "new", string(readAll(t, openSealed())))
		assertErrno(t, syscall.ESTALE, getError(file.ReadAt(t.Context(), make([]byte, 1), 0)))
	})
}

func TestSealAndRemovalOfTheFlagNeverBothSucceed(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		administrator, reader := cluster.openClient(), cluster.openClient()
		inode, outcomes := administrator.writeFile("/file", []byte("old")), map[bool]bool{}
		cluster.Network.SetAddedLatency(administrator.process.Name, 2*time.Millisecond)
		for delay := time.Duration(0); delay < 60*time.Millisecond; delay += 3 * time.Millisecond {
			require.NoError(t, administrator.setImmutable(inode, true))
			removalErrors := make(chan error)
			go func() { removalErrors <- administrator.setImmutable(inode, false) }()
			time.Sleep(delay)
			file, sealError := reader.openAndSeal(inode)
			require.NotEqual(t, sealError == nil, <-removalErrors == nil, "after %v", delay)
			outcomes[sealError == nil] = true
			require.NoError(t, file.Close(t.Context()))
		}
		assert.Len(t, outcomes, 2)
	})
}
