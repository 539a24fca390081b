package fs

import (
	"context"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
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
	attributes := f.LookUpLeased(credentials, parent, name, previous)
	if attributes == nil && f.prefetcher.prefetchListed(ctx, parent, name) {
		attributes = f.LookUpLeased(credentials, parent, name, previous)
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

// ReadEntry returns the entry of name in parent, with Inode 0 if there is none. It reads nothing of that inode, and checks no permission.
func (f *FileSystem) ReadEntry(ctx context.Context, parent uint64, name string) (Entry, error) {
	_, results, err := f.readWithAccess(ctx, parent, kvclient.ReadKey(parent, schema.EntryKey(name)))
	if err != nil {
		return Entry{}, err
	}
	return decodeEntry(name, results[0].Value), nil
}

// HasLeasedEntry reports whether a read lease shows that name in parent leads to inode.
func (f *FileSystem) HasLeasedEntry(parent uint64, name string, inode uint64) bool {
	entry := f.cache.findValue(parent, schema.EntryKey(name))
	return entry.isCurrent && decodeEntry(name, entry.value).Inode == inode
}

// LookUpLeased returns the result of a lookup that succeeds under read leases, or
// nil. It runs for each component of each path, so it avoids a walk's allocations.
func (f *FileSystem) LookUpLeased(credentials Credentials, parent uint64, name string, previous *Attributes) *Attributes {
	parentAccess, _ := f.cache.findLeasedValue(parent, schema.AccessKey())
	entry := f.cache.findValue(parent, schema.EntryKey(name))
	if parentAccess == nil || !entry.isCurrent || entry.value == nil {
		return nil
	}
	// The permissions are the same before and after, so they held together with the entry.
	if laterAccess, _ := f.cache.findLeasedValue(parent, schema.AccessKey()); laterAccess.GetTimestamp() != parentAccess.Timestamp {
		return nil
	}
	if _, err := decodeSearchableDirectory(credentials, parent, parentAccess); err != nil {
		return nil
	}
	inode := decodeEntry(name, entry.value).Inode
	if previous == nil || previous.Inode != inode {
		return f.GetLeasedAttributes(inode)
	}
	access, _ := f.cache.findLeasedValue(inode, schema.AccessKey())
	if access == nil {
		return nil
	}
	return previous.withAccess(decodeAccess(inode, access))
}

// HasLeasedAttributes reports whether GetAttributes needs no round trip for inode.
func (f *FileSystem) HasLeasedAttributes(inode uint64) bool {
	var values [2]*wire.Value
	return f.kv.GetLeased(inode, values[:], schema.AccessKey(), schema.StatKey())
}

// GetLeasedAttributes returns nil unless read leases show that inode is alive.
func (f *FileSystem) GetLeasedAttributes(inode uint64) *Attributes {
	var values [2]*wire.Value
	if !f.kv.GetLeased(inode, values[:], schema.AccessKey(), schema.StatKey()) || values[0] == nil {
		return nil
	}
	return makeAttributes(decodeAccess(inode, values[0]), values[1])
}

// withAccess returns a with the mode and the owner of access.
func (a *Attributes) withAccess(access accessRecord) *Attributes {
	if a.Mode == access.mode && a.UserID == access.userID && a.GroupID == access.groupID && a.Parent == access.parent && a.ACLs == access.acls {
		return a
	}
	changed := *a
	changed.Mode, changed.UserID, changed.GroupID, changed.Parent, changed.ACLs = access.mode, access.userID, access.groupID, access.parent, access.acls
	return &changed
}
