package fs

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// Snapshot reads the whole filesystem as it was at one instant. Its values never change, so it uses no lease, pin
// or subscription, and holds no resources. After its deletion, every call gives ESTALE. It is safe for concurrent use.
//
// Inodes have their live numbers. A call without Credentials checks no permission.
type Snapshot struct {
	Name         string
	CreationTime time.Time
	// Timestamp identifies the snapshot, because a later one can reuse Name.
	Timestamp int64

	readStore kvclient.ReadFunc
	content   *content.Store
}

// SnapshotReader reads the bytes of a regular file in a Snapshot.
type SnapshotReader = content.SnapshotReader

func (s *Snapshot) readValues(ctx context.Context, reads ...*wire.Read) ([]*wire.ReadResult, error) {
	results, err := s.readStore(ctx, reads...)
	if errors.Is(err, kvclient.ErrNamedSnapshotDeleted) {
		return nil, fmt.Errorf("%q: %w: %w", s.Name, kvclient.ErrNamedSnapshotDeleted, syscall.ESTALE)
	}
	return results, err
}

// GetSnapshotInodeNumber returns the st_ino of inode in the snapshot with timestamp. It is no live inode's number, because
// cp refuses to copy a file onto itself. Two inodes never share one in a snapshot, and across snapshots with a probability of 2^-62.
func GetSnapshotInodeNumber(timestamp int64, inode uint64) uint64 {
	const oddMultiplier = 0x9e3779b97f4a7c15
	return (inode + uint64(timestamp)*oddMultiplier) % RootInode
}

// ListAttributes is FileSystem.ListAttributes in the snapshot.
func (s *Snapshot) ListAttributes(ctx context.Context, inodes []uint64) ([]*Attributes, error) {
	return listAttributes(ctx, s.readValues, inodes, func(storeKey, *wire.Value) {})
}

// GetAttributes gives ENOENT unless inode had a name at the time of the snapshot.
func (s *Snapshot) GetAttributes(ctx context.Context, inode uint64) (*Attributes, error) {
	attributes, err := s.ListAttributes(ctx, []uint64{inode})
	if err != nil {
		return nil, err
	}
	if attributes[0] == nil || int32(attributes[0].LinkCount) <= 0 {
		return nil, fmt.Errorf("snapshot %q lacks inode %#x: %w", s.Name, inode, syscall.ENOENT)
	}
	return attributes[0], nil
}

// ListAncestors returns the directories from the parent of directory up to the root.
func (s *Snapshot) ListAncestors(ctx context.Context, directory *Attributes) (ancestors []*Attributes, err error) {
	for directory.Inode != RootInode {
		if directory, err = s.GetAttributes(ctx, directory.Parent); err != nil {
			return nil, err
		}
		ancestors = append(ancestors, directory)
	}
	return ancestors, nil
}

// ResolvePath is FileSystem.ResolvePath in the snapshot. path begins at directory, even if it is absolute.
func (s *Snapshot) ResolvePath(ctx context.Context, credentials Credentials, directory uint64, path string, followsSymlink bool) (*Attributes, error) {
	if err := validatePath(path); err != nil {
		return nil, err
	}
	return s.runWalk(ctx, &pathWalk{credentials: credentials, inode: directory, names: splitPath(path), followsSymlink: followsSymlink})
}

func (s *Snapshot) runWalk(ctx context.Context, walk *pathWalk) (*Attributes, error) {
	for {
		nextKey := schema.StatKey()
		if len(walk.names) > 0 && validateName(walk.names[0]) == nil {
			nextKey = schema.EntryKey(walk.names[0])
		}
		results, err := s.readValues(ctx, kvclient.ReadKey(walk.inode, schema.AccessKey()), kvclient.ReadKey(walk.inode, nextKey))
		if err != nil {
			return nil, err
		}
		if isFinished, err := walk.takeStep(pathStep{results[0].Value, results[1].Value}); isFinished || err != nil {
			return walk.attributes, err
		}
	}
}

// ReadEntries returns the next entries of directory after previousName, in byte order, without "." and "..".
// previousName is empty for the first page.
func (s *Snapshot) ReadEntries(ctx context.Context, directory uint64, previousName string) (entries []Entry, hasMore bool, _ error) {
	startKey := append(schema.EntryKey(previousName), 0)
	results, err := s.readValues(ctx, kvclient.ScanKeys(directory, startKey, wire.GetPrefixEnd(schema.EntryPrefix()), listingPageLength))
	if err != nil {
		return nil, false, err
	}
	for _, row := range results[0].Rows {
		entries = append(entries, decodeEntry(schema.ParseName(row.Key), row.Value))
	}
	return entries, results[0].IsTruncated, nil
}

// ListEntries returns all pages of ReadEntries.
func (s *Snapshot) ListEntries(ctx context.Context, directory uint64) (entries []Entry, _ error) {
	for previousName := ""; ; previousName = entries[len(entries)-1].Name {
		page, hasMore, err := s.ReadEntries(ctx, directory, previousName)
		if entries = append(entries, page...); !hasMore {
			return entries, err
		}
	}
}

// ReadSymlink returns the target of a symbolic link.
func (s *Snapshot) ReadSymlink(ctx context.Context, inode uint64) (string, error) {
	results, err := s.readValues(ctx, kvclient.ReadKey(inode, schema.AccessKey()))
	if err != nil {
		return "", err
	}
	return decodeAccess(inode, results[0].Value).getTarget()
}

// GetXattr is FileSystem.GetXattr in the snapshot.
func (s *Snapshot) GetXattr(ctx context.Context, credentials Credentials, inode uint64, name string) ([]byte, error) {
	if err := validateXattrName(name); err != nil {
		return nil, err
	}
	results, err := s.readValues(ctx, kvclient.ReadKey(inode, schema.AccessKey()), kvclient.ReadKey(inode, schema.XattrKey(name)))
	if err != nil {
		return nil, err
	}
	return credentials.decodeXattr(decodeAccess(inode, results[0].Value), name, results[1].Value)
}

// ListXattrs is FileSystem.ListXattrs in the snapshot.
func (s *Snapshot) ListXattrs(ctx context.Context, credentials Credentials, inode uint64) ([]string, error) {
	return listXattrs(ctx, s.readValues, credentials, inode)
}

// NewReader returns a reader of the regular file that has attributes in the snapshot. It sends no request.
func (s *Snapshot) NewReader(attributes *Attributes) *SnapshotReader {
	return s.content.NewSnapshotReader(s.readValues, attributes.Inode, attributes.Size)
}

// CopySnapshotRange is CopyRange from a file of a snapshot, which has length bytes at sourceOffset.
func (file *File) CopySnapshotRange(ctx context.Context, credentials Credentials, source *SnapshotReader, sourceOffset, offset, length int64) (int64, error) {
	length = min(length, maxCopyLength)
	if err := file.Write(ctx, credentials, &copySource{ctx, source.ReadWithoutReadahead, sourceOffset}, offset, length); err != nil {
		return 0, err
	}
	return length, nil
}
