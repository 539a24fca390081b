package mount

import (
	"cmp"
	"context"
	"fmt"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/snapshotdir"
)

// findRoot returns the directory that config mounts. snapshotRoot is nil for a mount of the live filesystem.
func findRoot(ctx context.Context, config Config) (inode uint64, snapshotRoot *snapshotdir.Root, err error) {
	var root snapshotdir.Root
	path := cmp.Or(config.Subdirectory, "/")
	if config.SnapshotName == "" {
		root.Attributes, err = config.FileSystem.ResolvePath(ctx, superuserCredentials, path, true)
	} else if root.Snapshot, err = config.FileSystem.OpenSnapshot(ctx, config.SnapshotName); err != nil {
		return 0, nil, err
	} else {
		snapshotRoot = &root
		root.Attributes, err = root.Snapshot.ResolvePath(ctx, superuserCredentials, fs.RootInode, path, true)
	}
	if err == nil && !root.Attributes.IsDirectory() {
		err = syscall.ENOTDIR
	}
	if err != nil {
		return 0, nil, fmt.Errorf("read the root directory %q: %w", path, err)
	}
	return root.Attributes.Inode, snapshotRoot, nil
}
