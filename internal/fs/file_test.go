package fs_test

import (
	"bytes"
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
)

func TestAccessModeLimitsTheCalls(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client, ctx, user := cluster.openClient(), t.Context(), makeUser(1, 1)
		// The creator may write although the mode forbids it.
		writeOnly, _, err := client.Create(ctx, user, fs.RootInode, "file", syscall.O_WRONLY, 0o500)
		require.NoError(t, err)
		inode := writeOnly.GetInode()
		assert.NoError(t, getError(client.SetAttributes(ctx, user, inode, fs.AttributeChanges{Size: new(int64(5)), File: writeOnly})))
		assertErrno(t, syscall.EACCES, getError(client.SetAttributes(ctx, user, inode, fs.AttributeChanges{Size: new(int64(5))})))
		assertErrno(t, syscall.EBADF, getError(writeOnly.ReadAt(ctx, make([]byte, 1), 0)))

		readOnly, _, err := client.OpenFile(ctx, user, inode, fs.OpenForExecution)
		require.NoError(t, err)
		assertErrno(t, syscall.EBADF, writeAt(t, readOnly, []byte("x"), 0))
		assertErrno(t, syscall.EBADF, getError(readOnly.Begin(ctx, user)))
		count, err := readOnly.ReadAt(ctx, make([]byte, 9), 2)
		require.NoError(t, err)
		assert.Equal(t, 3, count)
		assertErrno(t, syscall.EACCES, getOpenError(client.OpenFile(ctx, makeUser(2, 2), inode, fs.OpenForExecution)))

		require.NoError(t, readOnly.Close(ctx))
		assertErrno(t, syscall.EBADF, readOnly.Close(ctx))
		assertErrno(t, syscall.EBADF, getError(readOnly.ReadAt(ctx, make([]byte, 1), 0)))
	})
}

func TestAllocateAndSeek(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client, ctx := cluster.openClient(), t.Context()
		file := client.openFile("file")
		require.NoError(t, writeAt(t, file, []byte("0123456789"), 0))
		require.NoError(t, file.Allocate(ctx, superuser, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 2, 3))
		require.NoError(t, file.Allocate(ctx, superuser, unix.FALLOC_FL_KEEP_SIZE, 0, 100))
		require.NoError(t, file.Allocate(ctx, superuser, 0, 0, 4))
		assert.Equal(t, "01\x00\x00\x0056789", string(readAll(t, file)))
		require.NoError(t, file.Allocate(ctx, superuser, unix.FALLOC_FL_ZERO_RANGE, 8, 3))
		require.NoError(t, file.Allocate(ctx, superuser, 0, 11, 1))
		assert.Equal(t, "01\x00\x00\x00567\x00\x00\x00\x00", string(readAll(t, file)))
		assert.EqualValues(t, 5, client.statPath("file").AllocatedBytes)

		for _, seek := range []struct {
			whence           int
			offset, expected int64
		}{{unix.SEEK_HOLE, 0, 2}, {unix.SEEK_DATA, 2, 5}, {unix.SEEK_HOLE, 5, 8}, {unix.SEEK_DATA, 6, 6}} {
			offset, err := file.Seek(ctx, seek.offset, seek.whence)
			require.NoError(t, err)
			assert.Equal(t, seek.expected, offset)
		}
		assertErrno(t, syscall.ENXIO, getError(file.Seek(ctx, 8, unix.SEEK_DATA)))
		assertErrno(t, syscall.EOPNOTSUPP, file.Allocate(ctx, superuser, unix.FALLOC_FL_PUNCH_HOLE, 0, 1))
		assertErrno(t, syscall.EOPNOTSUPP, file.Allocate(ctx, superuser, unix.FALLOC_FL_COLLAPSE_RANGE, 0, 1))
		assertErrno(t, syscall.EINVAL, file.Allocate(ctx, superuser, 0, 0, 0))
		assertErrno(t, syscall.EFBIG, file.Allocate(ctx, superuser, 0, fs.MaxFileSize, 1))
	})
}

func TestWriteChangesNeverExtends(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		file := cluster.openClient().openFile("file")
		require.NoError(t, writeAt(t, file, []byte("01234"), 0))
		require.NoError(t, file.WriteChanges(t.Context(), superuser, []byte("abcdef"), make([]byte, 6), 3))
		require.NoError(t, file.WriteChanges(t.Context(), superuser, []byte("abcdef"), make([]byte, 6), 4096))
		assert.Equal(t, "012ab", string(readAll(t, file)))
	})
}

func TestCopyRangeStopsAtTheEndOfTheSource(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client, data := cluster.openClient(), makeRandomBytes(1, 3<<20)
		client.writeFile("source", data)
		source, destination := client.openFile("source"), client.openFile("destination")
		count, err := destination.CopyRange(t.Context(), superuser, source, 100, 1, 1<<40)
		require.NoError(t, err)
		assert.EqualValues(t, len(data)-100, count)
		count, err = destination.CopyRange(t.Context(), superuser, source, 4<<20, 5<<20, 10)
		require.NoError(t, err)
		assert.Zero(t, count)
		assert.True(t, bytes.Equal(append([]byte{0}, data[100:]...), readAll(t, destination)))
	})
}

func TestCopyRangeRejectsOverlapWithinOneFile(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		client.writeFile("file", []byte("abcd"))
		source, destination := client.openFile("file"), client.openFile("file")
		assertErrno(t, syscall.EINVAL, getError(destination.CopyRange(t.Context(), superuser, source, 0, 1, 2)))
		assertErrno(t, syscall.EINVAL, getError(destination.CopyRange(t.Context(), superuser, source, 1, 0, 2)))
		require.NoError(t, getError(destination.CopyRange(t.Context(), superuser, source, 2, 0, 100)))
		require.NoError(t, getError(destination.CopyRange(t.Context(), superuser, source, 0, 4, 100)))
		assert.Equal(t, "cdcdcdcd", string(readAll(t, destination)))
	})
}

func TestBeginWriteShowsNothingBeforeCommit(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client, reader, ctx := cluster.openClient(), cluster.openClient(), t.Context()
		beginWrite := func(data []byte, replaces bool) *fs.Transaction {
			transaction, err := client.BeginWrite(ctx, superuser, "/file", 0o640, replaces)
			require.NoError(t, err)
			require.NoError(t, transaction.WriteAt(ctx, data, 0))
			return transaction
		}
		data := makeRandomBytes(1, 2<<20)
		beginWrite(data, false).Abort()
		creation := beginWrite(data, false)
		assert.Empty(t, reader.listNames(fs.RootInode))
		require.NoError(t, creation.Commit(ctx))
		assert.True(t, bytes.Equal(data, reader.readFile("file")))
		first := reader.statPath("file")
		assert.EqualValues(t, syscall.S_IFREG|0o640, first.Mode)
		assert.Error(t, creation.Commit(ctx))

		require.NoError(t, beginWrite([]byte("patch"), false).Commit(ctx))
		copy(data, "patch")
		replacement := beginWrite([]byte("replacement"), true)
		assert.True(t, bytes.Equal(data, reader.readFile("file")))
		assert.Equal(t, first.Inode, reader.statPath("file").Inode)
		require.NoError(t, replacement.Commit(ctx))
		assert.Equal(t, "replacement", string(reader.readFile("file")))
		cluster.waitUntilReclaimed(first.Inode)

		assertErrno(t, syscall.EISDIR, getError(client.BeginWrite(ctx, superuser, "/", 0o644, true)))
		assertErrno(t, syscall.ENOENT, getError(client.BeginWrite(ctx, superuser, "/absent/file", 0o644, false)))
	})
}

func TestBeginWriteAppliesToAFileCreatedMeanwhile(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client, other, ctx := cluster.openClient(), cluster.openClient(), t.Context()
		for path, expected := range map[string]string{"written": "0ab3456c89", "truncated": "0ab34\x00\x00c"} {
			transaction, err := client.BeginWrite(ctx, superuser, path, 0o644, false)
			require.NoError(t, err)
			require.NoError(t, transaction.WriteAt(ctx, []byte("ab"), 1))
			if path == "truncated" {
				require.NoError(t, transaction.Truncate(ctx, 5))
			}
			require.NoError(t, transaction.WriteAt(ctx, []byte("c"), 7))
			inode := other.writeFile(path, []byte("0123456789"))
			require.NoError(t, transaction.Commit(ctx))
			assert.Equal(t, expected, string(other.readFile(path)))
			assert.Equal(t, inode, other.statPath(path).Inode)
		}
	})
}

func TestXattrNamespacesAndLimits(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client, ctx, user := cluster.openClient(), t.Context(), makeUser(1, 1)
		inode := client.writeFile("file", nil)
		value := makeRandomBytes(1, fs.MaxXattrValueLength)
		for _, name := range []string{"user.name", "trusted.name", "security.name"} {
			require.NoError(t, client.SetXattr(ctx, superuser, inode, name, value, unix.XATTR_CREATE))
		}
		stored, err := client.GetXattr(ctx, user, inode, "security.name")
		require.NoError(t, err)
		assert.Equal(t, value, stored)
		names, err := client.ListXattrs(ctx, user, inode)
		require.NoError(t, err)
		assert.Equal(t, []string{"security.name", "user.name"}, names)
		assertErrno(t, syscall.ENODATA, getError(client.GetXattr(ctx, user, inode, "trusted.name")))
		assertErrno(t, syscall.EPERM, client.RemoveXattr(ctx, user, inode, "security.name"))
		assertErrno(t, syscall.EOPNOTSUPP, client.SetXattr(ctx, superuser, inode, "system.posix_acl_access", nil, 0))
		assertErrno(t, syscall.E2BIG, client.SetXattr(ctx, superuser, inode, "user.name", append(value, 0), 0))
		assertErrno(t, syscall.ERANGE, client.SetXattr(ctx, superuser, inode, "user."+strings.Repeat("n", 251), nil, 0))

		for index := 3; index < fs.MaxXattrCount; index++ {
			require.NoError(t, client.SetXattr(ctx, user, inode, fmt.Sprint("user.", index), nil, 0))
		}
		assertErrno(t, syscall.ENOSPC, client.SetXattr(ctx, user, inode, "user.excess", nil, 0))
		assert.NoError(t, client.SetXattr(ctx, user, inode, "user.name", nil, unix.XATTR_REPLACE))
		assert.NoError(t, client.RemoveXattr(ctx, user, inode, "user.name"))
		assert.NoError(t, client.SetXattr(ctx, user, inode, "user.excess", nil, 0))
	})
}
