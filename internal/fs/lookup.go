package fs

import (
	"context"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// Lookup returns the attributes of the inode that has name in parent. name may be "." or "..".
func (f *FileSystem) Lookup(ctx context.Context, credentials Credentials, parent uint64, name string) (*Attributes, error) {
	return f.RepeatLookup(ctx, credentials, parent, name, nil)
}

// RepeatLookup is Lookup for a caller that needs only the identity, mode and owner
// of a directory to be current. If name still leads to the directory of previous,
// which may be nil, the other attributes are those of previous. They change with
// every entry, so no lease on them lasts.
func (f *FileSystem) RepeatLookup(ctx context.Context, credentials Credentials, parent uint64, name string, previous *Attributes) (*Attributes, error) {
	attributes := f.lookUpLeased(credentials, parent, name, previous)
	if attributes == nil && f.prefetcher.prefetchListed(ctx, parent, name) {
		attributes = f.lookUpLeased(credentials, parent, name, previous)
	}
	isHit := attributes != nil
	if !isHit {
		walk := pathWalk{transactor: f.transactor, credentials: credentials, inode: parent, names: []string{name}}
		if previous != nil {
			walk.inodeWithoutStat = previous.Inode
		}
		if err := walk.run(ctx); err != nil {
			return nil, err
		}
		if attributes = walk.attributes; walk.inode == walk.inodeWithoutStat {
			attributes = previous.withAccess(walk.access)
		}
	}
	if f.kv.UsesLeases() && !attributes.IsDirectory() {
		f.prefetcher.recordLookup(parent, name, isHit)
	}
	return attributes, nil
}

// lookUpLeased returns the result of a lookup that succeeds under read leases, or
// nil. It runs for each component of each path, so it avoids a walk's allocations.
func (f *FileSystem) lookUpLeased(credentials Credentials, parent uint64, name string, previous *Attributes) *Attributes {
	var values [2]*wire.Value
	if !f.kv.GetLeased(parent, values[:], schema.AccessKey(), schema.EntryKey(name)) {
		entry, version := f.subdirectories.findEntry(parent, name)
		if entry == nil || !f.kv.GetLeased(parent, values[:], schema.AccessKey(), schema.StatKey()) || values[1].GetTimestamp() != version {
			return nil
		}
		values[1] = entry
	} else if values[1] == nil {
		return nil
	}
	if _, err := decodeSearchableDirectory(credentials, parent, values[0]); err != nil {
		return nil
	}
	inode := decodeEntry(name, values[1]).Inode
	if previous == nil || previous.Inode != inode {
		return f.getLeasedAttributes(inode)
	}
	if !f.kv.GetLeased(inode, values[:], schema.AccessKey()) || values[0] == nil {
		return nil
	}
	return previous.withAccess(decodeAccess(inode, values[0]))
}

// getLeasedAttributes returns nil unless read leases show that inode is alive.
func (f *FileSystem) getLeasedAttributes(inode uint64) *Attributes {
	var values [2]*wire.Value
	if !f.kv.GetLeased(inode, values[:], schema.AccessKey(), schema.StatKey()) || values[0] == nil {
		return nil
	}
	return makeAttributes(decodeAccess(inode, values[0]), values[1])
}

// withAccess returns a with the mode and the owner of access.
func (a *Attributes) withAccess(access accessRecord) *Attributes {
	if a.Mode == access.mode && a.UserID == access.userID && a.GroupID == access.groupID {
		return a
	}
	changed := *a
	changed.Mode, changed.UserID, changed.GroupID = access.mode, access.userID, access.groupID
	return &changed
}
