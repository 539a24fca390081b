package fs

import (
	"context"
	"fmt"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// GetAttributes returns the attributes of inode, or ESTALE if it has been reclaimed.
func (f *FileSystem) GetAttributes(ctx context.Context, inode uint64) (*Attributes, error) {
	if attributes := f.GetLeasedAttributes(inode); attributes != nil {
		return attributes, nil
	}
	attributes, err := f.ListAttributes(ctx, []uint64{inode})
	if err != nil {
		return nil, err
	}
	if attributes[0] == nil {
		return nil, newStaleError(inode)
	}
	return attributes[0], nil
}

// ListAttributes returns the latest attributes of each of inodes, with one
// request per range. The element of a reclaimed inode is nil.
func (f *FileSystem) ListAttributes(ctx context.Context, inodes []uint64) ([]*Attributes, error) {
	return listAttributes(ctx, f.kv.ReadCached, inodes, f.cache.recordValue)
}

func listAttributes(ctx context.Context, read kvclient.ReadFunc, inodes []uint64, recordAccess func(storeKey, *wire.Value)) ([]*Attributes, error) {
	const batchLength = 1024
	attributes := make([]*Attributes, 0, len(inodes))
	for len(attributes) < len(inodes) {
		batch := inodes[len(attributes):min(len(attributes)+batchLength, len(inodes))]
		reads := make([]*wire.Read, 0, 2*len(batch))
		for _, inode := range batch {
			reads = append(reads, kvclient.ReadKey(inode, schema.AccessKey()), kvclient.ReadKey(inode, schema.StatKey()))
		}
		results, err := read(ctx, reads...)
		if err != nil {
			return nil, err
		}
		for index, inode := range batch {
			var element *Attributes
			if access := results[2*index].Value; access != nil {
				recordAccess(makeAccessKey(inode), access)
				element = makeAttributes(decodeAccess(inode, access), results[2*index+1].Value)
			}
			attributes = append(attributes, element)
		}
	}
	return attributes, nil
}

// readWithAccess returns the access record of inode and the results of reads in its group, from one snapshot.
func (f *FileSystem) readWithAccess(ctx context.Context, inode uint64, reads ...*wire.Read) (accessRecord, []*wire.ReadResult, error) {
	results, err := f.kv.ReadCached(ctx, append(reads, kvclient.ReadKey(inode, schema.AccessKey()))...)
	if err != nil {
		return accessRecord{}, nil, err
	}
	value := results[len(reads)].Value
	if value == nil {
		return accessRecord{}, nil, newStaleError(inode)
	}
	f.cache.recordValue(makeAccessKey(inode), value)
	return decodeAccess(inode, value), results, nil
}

// RefreshPermissions returns previous with the current mode and owner of its inode. See RepeatLookup.
func (f *FileSystem) RefreshPermissions(ctx context.Context, previous *Attributes) (*Attributes, error) {
	var leased [1]*wire.Value
	if f.kv.GetLeased(previous.Inode, leased[:], schema.AccessKey()) && leased[0] != nil {
		return previous.withAccess(decodeAccess(previous.Inode, leased[0])), nil
	}
	access, _, err := f.readWithAccess(ctx, previous.Inode)
	if err != nil {
		return nil, err
	}
	return previous.withAccess(access), nil
}

// CheckAccess fails with EACCES unless the caller has every permission in mask.
func (f *FileSystem) CheckAccess(ctx context.Context, credentials Credentials, inode uint64, mask uint32) error {
	access, _, err := f.readWithAccess(ctx, inode)
	if err != nil {
		return err
	}
	return credentials.checkPermission(access, mask&(MayRead|MayWrite|MayExecute))
}

// ReadSymlink returns the target of a symbolic link.
func (f *FileSystem) ReadSymlink(ctx context.Context, inode uint64) (string, error) {
	access, _, err := f.readWithAccess(ctx, inode)
	if err != nil {
		return "", err
	}
	return access.getTarget()
}

func (r accessRecord) getTarget() (string, error) {
	if r.getType() != syscall.S_IFLNK {
		return "", fmt.Errorf("inode %#x is not a symbolic link: %w", r.inode, syscall.EINVAL)
	}
	return r.target, nil
}

// WatchInode returns once the Attributes.Version of inode differs from version,
// or the inode has been reclaimed. It outlasts outages, and fails only when ctx ends.
func (f *FileSystem) WatchInode(ctx context.Context, inode uint64, version int64) error {
	return f.kv.Watch(ctx, inode, schema.StatKey(), version)
}
