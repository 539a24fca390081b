package fs

import (
	"context"
	"strings"
)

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
	walk := pathWalk{transactor: f.transactor, credentials: credentials, inode: RootInode, names: names, stopsAtParent: true}
	err = f.convertChangeError(ctx, &walk, walk.run(ctx))
	return walk.parent, walk.name, err
}

func (t *transactor) walkPath(ctx context.Context, credentials Credentials, path string, followsSymlink bool) (*pathWalk, error) {
	walk := &pathWalk{transactor: t, credentials: credentials, inode: RootInode, followsSymlink: followsSymlink}
	if err := validatePath(path); err != nil {
		return walk, err
	}
	walk.names = splitPath(path)
	return walk, walk.run(ctx)
}

// trailingSlash is a component that requires a directory, as "." does, but no permission to search it.
const trailingSlash = "/"

// splitPath returns the components of path.
func splitPath(path string) []string {
	names := strings.FieldsFunc(path, func(character rune) bool { return character == '/' })
	if len(names) > 0 && strings.HasSuffix(path, "/") {
		names = append(names, trailingSlash)
	}
	return names
}
