package treecopy

import (
	"context"
	"fmt"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs"
)

// snapshotDirectory implements directory.
type snapshotDirectory struct {
	snapshot    *fs.Snapshot
	credentials fs.Credentials
	number      uint64
}

func (d snapshotDirectory) listEntries(ctx context.Context) (map[string]*entry, error) {
	listed, err := d.snapshot.ListEntries(ctx, d.number)
	if err != nil {
		return nil, err
	}
	entries, err := describeEntries(ctx, d.snapshot, listed)
	if err == nil && len(entries) < len(listed) {
		err = fmt.Errorf("snapshot %q lacks the inodes of %d entries: %w", d.snapshot.Name, len(listed)-len(entries), syscall.EIO)
	}
	return entries, err
}

func (d snapshotDirectory) findEntry(ctx context.Context, name string) (*entry, error) {
	attributes, err := d.snapshot.ResolvePath(ctx, d.credentials, d.number, name, false)
	return &entry{name: name, Attributes: attributes}, err
}

func (d snapshotDirectory) openDirectory(_ context.Context, child *entry) (directory, error) {
	return snapshotDirectory{d.snapshot, d.credentials, child.Inode}, d.credentials.CheckAccess(fs.MayRead|fs.MayExecute, child.Attributes)
}

func (d snapshotDirectory) openInode(_ context.Context, child *entry) (inode, error) {
	return clusterInode{d.snapshot, d.credentials, child.Inode, child.GetOrigin(true)}, nil
}

func (d snapshotDirectory) openFile(_ context.Context, child *entry) (file, error) {
	return snapshotFile{d.snapshot.NewReader(child.Attributes)}, d.credentials.CheckReadOpen(child.Attributes)
}

func (snapshotDirectory) close() {}

type snapshotFile struct{ *fs.SnapshotReader }

func (snapshotFile) Close(context.Context) error { return nil }
