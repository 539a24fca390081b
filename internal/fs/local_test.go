package fs_test

import (
	"os"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
)

// localTree is a directory of the kernel's own filesystem, which the model test uses as its oracle.
type localTree struct {
	t *testing.T
	// calls reaches a thread whose working directory, umask and credentials are its own.
	calls chan func()
}

func newLocalTree(t *testing.T) *localTree {
	tree := &localTree{t: t, calls: make(chan func())}
	directory := t.TempDir()
	require.NoError(t, os.Chmod(directory, 0o777))
	go func() {
		// The thread is never unlocked, so it ends with the goroutine.
		runtime.LockOSThread()
		for call := range tree.calls {
			call()
		}
	}()
	t.Cleanup(func() { close(tree.calls) })
	require.NoError(t, tree.runOnThread(func() error {
		if err := unix.Unshare(unix.CLONE_FS); err != nil {
			return err
		}
		unix.Umask(0)
		return unix.Chdir(directory)
	}))
	return tree
}

func (l *localTree) runOnThread(call func() error) error {
	result := make(chan error)
	l.calls <- func() { result <- call() }
	return <-result
}

// runAs makes the system calls of call with credentials, which needs a root process.
func (l *localTree) runAs(credentials fs.Credentials, call func() error) error {
	var groups []int
	if credentials.ListGroups != nil {
		for _, group := range credentials.ListGroups() {
			groups = append(groups, int(group))
		}
	}
	// Unlike their counterparts in package syscall, these change only the calling thread.
	require.NoError(l.t, l.runOnThread(func() error { return unix.Setgroups(groups) }))
	require.NoError(l.t, l.runOnThread(func() error { return unix.Setfsgid(int(credentials.GroupID)) }))
	require.NoError(l.t, l.runOnThread(func() error { return unix.Setfsuid(int(credentials.UserID)) }))
	return l.runOnThread(call)
}

// inodeState is the part of an inode that both filesystems must agree on.
type inodeState struct {
	Mode, UserID, GroupID uint32
	// LinkCount and Content, the bytes of a file or the target of a link, are empty for a directory.
	LinkCount uint32
	Content   string
	Xattrs    []string
}

func (l *localTree) readState() map[string]inodeState {
	states := map[string]inodeState{}
	require.NoError(l.t, l.runAs(superuser, func() error { return addLocalStates(states, ".") }))
	return states
}

func addLocalStates(states map[string]inodeState, directory string) error {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		path := directory + "/" + entry.Name()
		var stat unix.Stat_t
		if err := unix.Lstat(path, &stat); err != nil {
			return err
		}
		state := inodeState{Mode: stat.Mode, UserID: stat.Uid, GroupID: stat.Gid, LinkCount: uint32(stat.Nlink)}
		switch stat.Mode & syscall.S_IFMT {
		case syscall.S_IFDIR:
			state.LinkCount, err = 0, addLocalStates(states, path)
		case syscall.S_IFLNK:
			state.Content, err = os.Readlink(path)
		case syscall.S_IFREG:
			var data []byte
			data, err = os.ReadFile(path)
			state.Content = string(data)
		}
		if err != nil {
			return err
		}
		names := make([]byte, 4096)
		length, err := unix.Llistxattr(path, names)
		if err != nil {
			return err
		}
		for name := range strings.SplitSeq(string(names[:length]), "\x00") {
			if strings.HasPrefix(name, "user.") {
				state.Xattrs = append(state.Xattrs, name)
			}
		}
		slices.Sort(state.Xattrs)
		states[path] = state
	}
	return nil
}

func (c *testClient) addStates(states map[string]inodeState, directory string) {
	for _, name := range c.listNames(c.statPath(directory).Inode) {
		path := directory + "/" + name
		attributes := c.statPath(path)
		state := inodeState{Mode: attributes.Mode, UserID: attributes.UserID, GroupID: attributes.GroupID, LinkCount: attributes.LinkCount}
		var err error
		switch {
		case attributes.IsDirectory():
			state.LinkCount = 0
			c.addStates(states, path)
		case attributes.IsSymlink():
			state.Content, err = c.ReadSymlink(c.t.Context(), attributes.Inode)
		case attributes.IsRegular():
			state.Content = string(c.readFile(path))
		}
		require.NoError(c.t, err)
		state.Xattrs, err = c.ListXattrs(c.t.Context(), superuser, attributes.Inode)
		require.NoError(c.t, err)
		states[path] = state
	}
}
