package client

import (
	"context"
	iofs "io/fs"
	"strings"
	"time"

	"github.com/nereidfs/nereid/internal/fs"
)

// Snapshot is the whole filesystem at one instant, as 'nereid snapshot create' has recorded it. Its methods are
// the methods of Client that change nothing, and check the permissions of that instant. After the deletion of the snapshot,
// they give [syscall.ESTALE]. It holds no resources, and is safe for concurrent use.
type Snapshot struct {
	client   *Client
	snapshot *fs.Snapshot
}

// ListSnapshots returns the snapshots, the oldest first.
func (c *Client) ListSnapshots(ctx context.Context) (snapshots []*Snapshot, _ error) {
	listed, err := c.fileSystem.ListSnapshots(ctx)
	for _, snapshot := range listed {
		snapshots = append(snapshots, &Snapshot{client: c, snapshot: snapshot})
	}
	return snapshots, newPathError("readdir", "/"+fs.SnapshotDirectoryName, err)
}

// OpenSnapshot returns the snapshot with name.
func (c *Client) OpenSnapshot(ctx context.Context, name string) (*Snapshot, error) {
	snapshot, err := c.fileSystem.OpenSnapshot(ctx, name)
	if err != nil {
		return nil, newPathError("open snapshot", name, err)
	}
	return &Snapshot{client: c, snapshot: snapshot}, nil
}

// OpenVersion is Open for a path that may contain /.snapshots/NAME, as in a mount. The result is a [*File] or a [*SnapshotFile].
func (c *Client) OpenVersion(ctx context.Context, path string) (iofs.File, error) {
	if strings.Contains(path, fs.SnapshotDirectoryName+"/") {
		snapshot, attributes, err := c.fileSystem.ResolveSnapshotPath(ctx, c.credentials, path, true)
		if err != nil {
			return nil, newPathError("open", path, err)
		}
		if snapshot != nil {
			return convertFile((&Snapshot{client: c, snapshot: snapshot}).openInode(ctx, path, attributes))
		}
	}
	return convertFile(c.Open(ctx, path))
}

// Name returns the name of the snapshot.
func (s *Snapshot) Name() string { return s.snapshot.Name }

// CreationTime returns the time of the snapshot.
func (s *Snapshot) CreationTime() time.Time { return s.snapshot.CreationTime }

func (s *Snapshot) resolvePath(ctx context.Context, path string, followsSymlink bool) (*fs.Attributes, error) {
	return s.snapshot.ResolvePath(ctx, s.client.credentials, fs.RootInode, path, followsSymlink)
}

// newFileInfo reports the inode number that .snapshots does in a mount.
func (s *Snapshot) newFileInfo(operation, path string, attributes *fs.Attributes, err error) (iofs.FileInfo, error) {
	if err == nil {
		attributes = new(*attributes)
		attributes.Inode = fs.GetSnapshotInodeNumber(s.snapshot.Timestamp, attributes.Inode)
	}
	return newFileInfo(operation, path, attributes, err)
}

// Stat describes the file at path, following a symbolic link.
func (s *Snapshot) Stat(ctx context.Context, path string) (iofs.FileInfo, error) {
	attributes, err := s.resolvePath(ctx, path, true)
	return s.newFileInfo("stat", path, attributes, err)
}

// Lstat describes the file at path. It does not follow a symbolic link in the last component.
func (s *Snapshot) Lstat(ctx context.Context, path string) (iofs.FileInfo, error) {
	attributes, err := s.resolvePath(ctx, path, false)
	return s.newFileInfo("lstat", path, attributes, err)
}

// ReadLink returns the target of the symbolic link at path.
func (s *Snapshot) ReadLink(ctx context.Context, path string) (target string, err error) {
	attributes, err := s.resolvePath(ctx, path, false)
	if err == nil {
		target, err = s.snapshot.ReadSymlink(ctx, attributes.Inode)
	}
	return target, newPathError("readlink", path, err)
}

// Open opens a file or a directory for reading.
func (s *Snapshot) Open(ctx context.Context, path string) (*SnapshotFile, error) {
	attributes, err := s.resolvePath(ctx, path, true)
	if err != nil {
		return nil, newPathError("open", path, err)
	}
	return s.openInode(ctx, path, attributes)
}

func (s *Snapshot) openInode(ctx context.Context, path string, attributes *fs.Attributes) (*SnapshotFile, error) {
	if err := s.client.credentials.CheckReadOpen(attributes); err != nil {
		return nil, newPathError("open", path, err)
	}
	return &SnapshotFile{ctx: ctx, owner: s, path: path, attributes: attributes, reader: s.snapshot.NewReader(attributes)}, nil
}

// ReadDir returns the entries of the directory at path, sorted by name.
func (s *Snapshot) ReadDir(ctx context.Context, path string) ([]iofs.DirEntry, error) {
	directory, err := s.Open(ctx, path)
	if err != nil {
		return nil, err
	}
	return directory.ReadDir(-1)
}

// ReadFile returns the content of the file at path.
func (s *Snapshot) ReadFile(ctx context.Context, path string) ([]byte, error) {
	return readWholeFile(s.Open(ctx, path))
}

// FS returns the tree below the directory root. A symbolic link can lead out of root, but not out of the snapshot.
func (s *Snapshot) FS(ctx context.Context, root string) FS {
	return newFS(ctx, s, root)
}
