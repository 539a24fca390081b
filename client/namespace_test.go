package client_test

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"syscall"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/client"
)

func TestFSConformsToStandardLibrary(t *testing.T) {
	writer, reader, directory := setUpTest(t)
	ctx := t.Context()
	require.NoError(t, writer.MkdirAll(ctx, directory+"/a/b/empty", 0o755))
	names := []string{"top", "a/zero", "a/b/file"}
	for index, size := range []int{300, 0, 7} {
		require.NoError(t, writer.WriteFile(ctx, directory+"/"+names[index], generateBytes(size), 0o644))
	}
	require.NoError(t, writer.Symlink(ctx, "b/file", directory+"/a/link"))
	assert.NoError(t, fstest.TestFS(reader.FS(ctx, directory), append(names, "a/link", "a/b/empty")...))
}

func TestErrorsMatchThoseOfPackageOS(t *testing.T) {
	cluster, _, directory := setUpTest(t)
	ctx, path := t.Context(), directory+"/file"
	require.NoError(t, cluster.WriteFile(ctx, path, nil, 0o644))

	_, err := cluster.Open(ctx, directory+"/absent")
	assert.Equal(t, &fs.PathError{Op: "open", Path: directory + "/absent", Err: syscall.ENOENT}, err)
	_, err = cluster.FS(ctx, directory).Stat("absent")
	assert.Equal(t, &fs.PathError{Op: "stat", Path: "absent", Err: syscall.ENOENT}, err)
	_, err = cluster.OpenFile(ctx, path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o644)
	assert.ErrorIs(t, err, fs.ErrExist)
	_, err = cluster.ReadDir(ctx, path)
	assert.ErrorIs(t, err, syscall.ENOTDIR)
	_, err = cluster.ReadFile(ctx, directory)
	assert.ErrorIs(t, err, syscall.EISDIR)
	_, err = cluster.ReadLink(ctx, path)
	assert.ErrorIs(t, err, syscall.EINVAL)
	assert.ErrorIs(t, cluster.Remove(ctx, directory), syscall.ENOTEMPTY)
	assert.ErrorIs(t, cluster.MkdirAll(ctx, path, 0o755), fs.ErrExist)
	assert.ErrorIs(t, cluster.MkdirAll(ctx, path+"/a/b", 0o755), syscall.ENOTDIR)
	assert.ErrorIs(t, cluster.RemoveAll(ctx, "/"), syscall.EINVAL)
	assert.Equal(t, &os.LinkError{Op: "rename", Old: directory + "/absent", New: path, Err: syscall.ENOENT}, cluster.Rename(ctx, directory+"/absent", path))
}

func TestNamespaceChangesAreVisibleToAnotherClient(t *testing.T) {
	writer, reader, directory := setUpTest(t)
	ctx, modifyTime := t.Context(), time.Unix(1_000_000, 123)
	require.NoError(t, writer.WriteFile(ctx, directory+"/old", []byte("content"), 0o600))
	require.NoError(t, writer.Rename(ctx, directory+"/old", directory+"/new"))
	require.NoError(t, writer.Link(ctx, directory+"/new", directory+"/link"))
	require.NoError(t, writer.Truncate(ctx, directory+"/new", 3))
	require.NoError(t, writer.Chown(ctx, directory+"/new", -1, os.Getegid()))
	require.NoError(t, writer.Chmod(ctx, directory+"/new", fs.ModeSetuid|0o751))
	require.NoError(t, writer.Chtimes(ctx, directory+"/new", time.Time{}, modifyTime))

	info, err := reader.Stat(ctx, directory+"/link")
	require.NoError(t, err)
	assert.Equal(t, fs.ModeSetuid|0o751, info.Mode())
	assert.True(t, modifyTime.Equal(info.ModTime()))
	attributes := info.Sys().(*client.Attributes)
	assert.EqualValues(t, 2, attributes.LinkCount)
	assert.EqualValues(t, os.Geteuid(), attributes.UserID)
	assert.Equal(t, "con", readText(t, reader, directory+"/link"))
	_, err = reader.Lstat(ctx, directory+"/old")
	assert.ErrorIs(t, err, fs.ErrNotExist)
}

func TestRemoveAllFollowsNoSymlink(t *testing.T) {
	writer, reader, directory := setUpTest(t)
	ctx := t.Context()
	require.NoError(t, writer.MkdirAll(ctx, directory+"/kept/child", 0o755))
	require.NoError(t, writer.MkdirAll(ctx, directory+"/tree/a/b", 0o755))
	require.NoError(t, writer.Symlink(ctx, "../kept", directory+"/tree/link"))
	for index := range 70 {
		require.NoError(t, writer.WriteFile(ctx, fmt.Sprint(directory, "/tree/a/", index), nil, 0o644))
	}
	for range 2 {
		require.NoError(t, writer.RemoveAll(ctx, directory+"/tree"))
	}
	for pattern, expected := range map[string][]string{"*": {"kept"}, "*/*": {"kept/child"}} {
		actual, err := fs.Glob(reader.FS(ctx, directory), pattern)
		require.NoError(t, err)
		assert.Equal(t, expected, actual)
	}
}

func TestWaitEndsWithContext(t *testing.T) {
	cluster, _, directory := setUpTest(t)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	assert.ErrorIs(t, cluster.Wait(ctx, directory, directory+"/absent"), context.DeadlineExceeded)
}

func TestEntryInfoDescribesTheCurrentFileOfItsName(t *testing.T) {
	writer, reader, directory := setUpTest(t)
	ctx := t.Context()
	require.NoError(t, writer.WriteFile(ctx, directory+"/file", nil, 0o644))
	entries, err := reader.ReadDir(ctx, directory)
	require.NoError(t, err)
	require.NoError(t, writer.WriteFile(ctx, directory+"/file", []byte("new"), 0o644))
	info, err := entries[0].Info()
	require.NoError(t, err)
	assert.EqualValues(t, 3, info.Size())
	require.NoError(t, writer.RemoveAll(ctx, directory))
	_, err = entries[0].Info()
	assert.ErrorIs(t, err, fs.ErrNotExist)
}
