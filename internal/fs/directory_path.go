package fs

import (
	"context"
	"fmt"
	"path"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// FindDirectoryPath returns the path of a directory from the root. It lists each ancestor, and a concurrent rename can fail it with EAGAIN or outdate the result.
func (t *transactor) FindDirectoryPath(ctx context.Context, inode uint64) (string, error) {
	return t.FindPathBelow(ctx, RootInode, inode)
}

// FindPathBelow is FindDirectoryPath from the directory ancestor. It gives ENOENT if inode is not below ancestor.
func (t *transactor) FindPathBelow(ctx context.Context, ancestor, inode uint64) (directoryPath string, _ error) {
	for inode != ancestor {
		if inode == RootInode {
			return "", fmt.Errorf("directory /%s is not below directory %#x: %w", directoryPath, ancestor, syscall.ENOENT)
		}
		value, err := t.kv.Get(ctx, inode, schema.AccessKey())
		access := decodeAccess(inode, value)
		if err != nil {
			return "", err
		} else if access.parent == 0 {
			return "", newRemovedError(inode)
		}
		var name string
		if err := t.kv.VisitPrefix(ctx, access.parent, schema.EntryPrefix(), func(rows []*wire.Row) error {
			for _, row := range rows {
				if entry := decodeEntry(schema.ParseName(row.Key), row.Value); entry.Inode == inode {
					name = entry.Name
				}
			}
			return nil
		}); err != nil {
			return "", err
		} else if name == "" {
			return "", fmt.Errorf("directory %#x has left directory %#x: %w", inode, access.parent, syscall.EAGAIN)
		}
		directoryPath, inode = path.Join(name, directoryPath), access.parent
	}
	return directoryPath, nil
}
