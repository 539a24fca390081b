package fs

import (
	"context"
	"errors"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/kv"
)

// Lookup returns the attributes of the inode that has name in parent. name may be "." or "..".
func (f *FileSystem) Lookup(ctx context.Context, credentials Credentials, parent uint64, name string) (*Attributes, error) {
	walk := pathWalk{fileSystem: f, credentials: credentials, inode: parent, names: []string{name}}
	err := walk.run(ctx)
	return walk.attributes, err
}

// ResolvePath returns the attributes of the inode at path. A relative path and
// the absolute target of a symbolic link begin at the root of this filesystem.
// followsSymlink applies to the last component only.
func (f *FileSystem) ResolvePath(ctx context.Context, credentials Credentials, path string, followsSymlink bool) (*Attributes, error) {
	walk, err := f.walkPath(ctx, credentials, path, followsSymlink)
	return walk.attributes, err
}

// ResolveParent returns the directory and the name of the last component of
// path, which need not exist. The name of the root is ".".
func (f *FileSystem) ResolveParent(ctx context.Context, credentials Credentials, path string) (parent uint64, name string, err error) {
	if err := validatePath(path); err != nil {
		return 0, "", err
	}
	names := splitPath(strings.TrimRight(path, "/"))
	if len(names) == 0 {
		return RootInode, ".", nil
	}
	walk := pathWalk{fileSystem: f, credentials: credentials, inode: RootInode, names: names, stopsAtParent: true}
	err = walk.run(ctx)
	return walk.parent, walk.name, err
}

// WaitForPath returns once path resolves. It sends nothing while the entries on
// the path are unchanged, and outlasts outages.
func (f *FileSystem) WaitForPath(ctx context.Context, credentials Credentials, path string) error {
	if err := validatePath(path); err != nil {
		return err
	}
	for ctx.Err() == nil {
		walk, err := f.walkPath(ctx, credentials, path, true)
		switch {
		case errors.Is(err, kv.ErrUnavailable), errors.Is(err, syscall.ESTALE):
		case errors.Is(err, syscall.ENOENT):
			f.waitForAnyChange(ctx, walk.entries)
		default:
			return err
		}
	}
	return ctx.Err()
}

// waitForAnyChange returns when one of entries has changed or ctx has ended.
func (f *FileSystem) waitForAnyChange(ctx context.Context, entries []entryVersion) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var watchers errgroup.Group
	for _, entry := range entries {
		watchers.Go(func() error {
			defer cancel()
			return f.kv.Watch(ctx, entry.key.group, []byte(entry.key.key), entry.timestamp)
		})
	}
	_ = watchers.Wait() // The only error is the end of ctx.
}

func (f *FileSystem) walkPath(ctx context.Context, credentials Credentials, path string, followsSymlink bool) (*pathWalk, error) {
	walk := &pathWalk{fileSystem: f, credentials: credentials, inode: RootInode, followsSymlink: followsSymlink}
	if err := validatePath(path); err != nil {
		return walk, err
	}
	walk.names = splitPath(path)
	return walk, walk.run(ctx)
}

// splitPath returns the components of path. A trailing slash becomes ".", which only a directory has.
func splitPath(path string) []string {
	names := strings.FieldsFunc(path, func(character rune) bool { return character == '/' })
	if len(names) > 0 && strings.HasSuffix(path, "/") {
		names = append(names, ".")
	}
	return names
}
