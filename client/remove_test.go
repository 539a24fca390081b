package client_test

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// hookContext calls hook whenever a request derives its timeout, which places hook between two requests of a call.
type hookContext struct {
	context.Context
	hook func()
}

func (c hookContext) Done() <-chan struct{} {
	c.hook()
	return c.Context.Done()
}

func TestRemoveAllFollowsNoSymlinkThatAppearsMeanwhile(t *testing.T) {
	cleaner, other, directory := setUpTest(t)
	ctx := t.Context()
	const childCount = 3
	for index := range childCount {
		require.NoError(t, other.MkdirAll(ctx, fmt.Sprint(directory, "/scratch/run/", index), 0o755))
		require.NoError(t, other.MkdirAll(ctx, fmt.Sprint(directory, "/archive/", index), 0o755))
	}
	var mutex sync.Mutex
	isReplaced := false
	replaceAfterFirstRemoval := func() {
		mutex.Lock()
		defer mutex.Unlock()
		if _, err := other.Lstat(ctx, directory+"/scratch/run/0"); err != nil && !isReplaced {
			isReplaced = true
			assert.NoError(t, other.Rename(ctx, directory+"/scratch/run", directory+"/moved"))
			assert.NoError(t, other.Symlink(ctx, "../archive", directory+"/scratch/run"))
		}
	}
	require.NoError(t, cleaner.RemoveAll(hookContext{ctx, replaceAfterFirstRemoval}, directory+"/scratch"))

	entries, err := other.ReadDir(ctx, directory+"/archive")
	require.NoError(t, err)
	assert.Len(t, entries, childCount)
	_, err = other.Lstat(ctx, directory+"/moved")
	assert.NoError(t, err, "the directory was not replaced")
	_, err = other.Lstat(ctx, directory+"/scratch")
	assert.ErrorIs(t, err, fs.ErrNotExist)
}

func TestRemoveAllExceedsThePathLimit(t *testing.T) {
	cluster, _, directory := setUpTest(t)
	ctx, subpath := t.Context(), strings.Repeat("/"+strings.Repeat("n", 250), 10)
	require.NoError(t, cluster.MkdirAll(ctx, directory+"/tree"+subpath, 0o755))
	require.NoError(t, cluster.MkdirAll(ctx, directory+"/lower"+subpath, 0o755))
	require.NoError(t, cluster.Rename(ctx, directory+"/lower", directory+"/tree"+subpath+"/lower"))
	require.NoError(t, cluster.RemoveAll(ctx, directory+"/tree"))
	assert.NoError(t, cluster.Remove(ctx, directory))
}

func TestTrailingSlashMatchesLocalFilesystem(t *testing.T) {
	cluster, _, directory := setUpTest(t)
	ctx := t.Context()
	calls := map[string][2]func(first, second string) error{
		"rename":     {syscall.Rename, func(first, second string) error { return cluster.Rename(ctx, first, second) }},
		"link":       {os.Link, func(first, second string) error { return cluster.Link(ctx, first, second) }},
		"symlink":    {func(_, path string) error { return os.Symlink("a", path) }, func(_, path string) error { return cluster.Symlink(ctx, "a", path) }},
		"remove":     {func(_, path string) error { return os.Remove(path) }, func(_, path string) error { return cluster.Remove(ctx, path) }},
		"remove all": {func(_, path string) error { return os.RemoveAll(path) }, func(_, path string) error { return cluster.RemoveAll(ctx, path) }},
	}
	for name, call := range calls {
		for index, names := range [][2]string{
			{"file", "absent/"}, {"file", "other/"}, {"file/", "absent"}, {"file", "link/"}, {"link/", "absent"}, {"empty/", "absent/"}, {"absent", "empty/"},
		} {
			local, remote := t.TempDir()+"/", fmt.Sprint(directory, "/", name, index, "/")
			require.NoError(t, os.Mkdir(local+"empty", 0o755))
			require.NoError(t, cluster.MkdirAll(ctx, remote+"empty", 0o755))
			require.NoError(t, os.Symlink("empty", local+"link"))
			require.NoError(t, cluster.Symlink(ctx, "empty", remote+"link"))
			for _, fileName := range []string{"file", "other"} {
				require.NoError(t, os.WriteFile(local+fileName, nil, 0o644))
				require.NoError(t, cluster.WriteFile(ctx, remote+fileName, nil, 0o644))
			}
			var expected, actual syscall.Errno
			if err := call[0](local+names[0], local+names[1]); err != nil {
				require.ErrorAs(t, err, &expected)
			}
			if err := call[1](remote+names[0], remote+names[1]); err != nil {
				require.ErrorAs(t, err, &actual)
			}
			assert.Equal(t, expected, actual, "%s %q", name, names)
			expectedNames, _ := fs.Glob(os.DirFS(local), "*")
			actualNames, _ := fs.Glob(cluster.FS(ctx, remote), "*")
			assert.Equal(t, expectedNames, actualNames, "%s %q", name, names)
		}
	}
}

func TestRemoveAllContinuesAfterARefusal(t *testing.T) {
	owner, user, directory := setUpTest(t)
	ctx := t.Context()
	user.SetUser(uint32(os.Geteuid()) + 1)
	require.NoError(t, owner.MkdirAll(ctx, directory+"/tree/later/child", 0o777))
	require.NoError(t, owner.MkdirAll(ctx, directory+"/tree/forbidden/child", 0o755))
	assert.Equal(t, &fs.PathError{Op: "remove", Path: directory + "/tree/forbidden/child", Err: syscall.EACCES}, user.RemoveAll(ctx, directory+"/tree"))
	names, err := fs.Glob(owner.FS(ctx, directory), "tree/*")
	require.NoError(t, err)
	assert.Equal(t, []string{"tree/forbidden"}, names)
}
