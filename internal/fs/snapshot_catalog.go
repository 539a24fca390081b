package fs

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/namedsnapshot"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// SnapshotDirectoryName is the unlisted name under which a directory offers its versions, unless an entry has that name.
const SnapshotDirectoryName = ".snapshots"

// ErrSnapshotDamaged reports a read of a range whose recovery has lost the versions of the snapshot.
var ErrSnapshotDamaged = kvclient.ErrNamedSnapshotDamaged

// ListSnapshots returns the snapshots that have been created and not deleted, the oldest first.
func (f *FileSystem) ListSnapshots(ctx context.Context) ([]*Snapshot, error) {
	records, err := namedsnapshot.NewCatalog(f.kv).List(ctx)
	return buildSnapshots(f.kv, f.content, records), err
}

// buildSnapshots omits the records that are not readable. Without store, the snapshots can read only metadata.
func buildSnapshots(client *kvclient.Client, store *content.Store, records []*wire.NamedSnapshot) (snapshots []*Snapshot) {
	for _, record := range records {
		if record.IsReadable() {
			snapshots = append(snapshots, &Snapshot{
				Name: record.Name, CreationTime: time.Unix(0, record.CreationTime), Timestamp: record.Timestamp,
				readStore: kvclient.NewNamedSnapshotReader(client, record.Timestamp), content: store,
			})
		}
	}
	return snapshots
}

// OpenSnapshot returns the snapshot with name, or ENOENT.
func (f *FileSystem) OpenSnapshot(ctx context.Context, name string) (*Snapshot, error) {
	snapshots, err := f.ListSnapshots(ctx)
	if err != nil {
		return nil, err
	}
	if index := slices.IndexFunc(snapshots, func(snapshot *Snapshot) bool { return snapshot.Name == name }); index >= 0 {
		return snapshots[index], nil
	}
	return nil, fmt.Errorf("snapshot %q: %w", name, syscall.ENOENT)
}

// ResolveSnapshotPath is ResolvePath that also follows DIRECTORY/.snapshots/NAME, as a mount does. The Snapshot is nil for a live inode.
func (f *FileSystem) ResolveSnapshotPath(ctx context.Context, credentials Credentials, path string, followsSymlink bool) (*Snapshot, *Attributes, error) {
	walk, err := f.walkPath(ctx, credentials, path, followsSymlink)
	if !walk.isAtSnapshotName(err) {
		return nil, walk.attributes, err
	}
	snapshot, err := f.OpenSnapshot(ctx, walk.names[0])
	if err != nil {
		return nil, nil, err
	}
	attributes, err := snapshot.continueWalk(ctx, walk)
	return snapshot, attributes, err
}

// continueWalk takes a walk for which isAtSnapshotName holds, with the name of s.
func (s *Snapshot) continueWalk(ctx context.Context, walk *pathWalk) (*Attributes, error) {
	directory, err := s.GetAttributes(ctx, walk.parent)
	if err != nil {
		return nil, err
	}
	ancestors, err := s.ListAncestors(ctx, directory)
	if err != nil {
		return nil, err
	}
	if err := walk.credentials.CheckAccess(MayExecute, ancestors...); err != nil {
		return nil, err
	}
	walk.inode, walk.names = directory.Inode, walk.names[1:]
	return s.runWalk(ctx, walk)
}

// isAtSnapshotName reports whether the walk has ended with err because w.names[0] follows the unlisted SnapshotDirectoryName.
func (w *pathWalk) isAtSnapshotName(err error) bool {
	return errors.Is(err, syscall.ENOENT) && w.name == SnapshotDirectoryName && len(w.names) > 0
}

// convertChangeError returns EROFS if the walk for a change has ended with walkErr because it leads into a snapshot.
func (f *FileSystem) convertChangeError(ctx context.Context, walk *pathWalk, walkErr error) error {
	if !walk.isAtSnapshotName(walkErr) {
		return walkErr
	}
	if _, err := f.OpenSnapshot(ctx, walk.names[0]); err != nil {
		return err
	}
	return fmt.Errorf("snapshot %q: %w", walk.names[0], syscall.EROFS)
}
