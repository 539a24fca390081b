package schema

import (
	"encoding/binary"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// RootInode is the inode of the root directory.
const RootInode = wire.FirstMetadataGroup

const counterBitCount = 46

// MaxInodeCounter is the highest counter that fits in an inode number.
const MaxInodeCounter = 1<<counterBitCount - 1

// MakeInode returns the inode number with the given locality prefix and counter.
func MakeInode(localityPrefix uint16, counter uint64) uint64 {
	return wire.FirstMetadataGroup | uint64(localityPrefix)<<counterBitCount | counter
}

// GetLocalityPrefix returns the bits of inode that decide its range.
func GetLocalityPrefix(inode uint64) uint16 {
	return uint16(inode >> counterBitCount)
}

// IsInode reports whether group is the group of an inode.
func IsInode(group uint64) bool {
	return wire.FirstMetadataGroup <= group && group < wire.FirstDataGroup
}

// The fields of the access key. Its data is the target of a symbolic link, or else the encoding of fs.ACLs.
const (
	// AccessFieldType holds the S_IFMT bits of the mode.
	AccessFieldType = iota
	// AccessFieldPermissions holds the mode bits that are in neither
	// AccessFieldType nor AccessFieldPrivilegeBits.
	AccessFieldPermissions
	// AccessFieldPrivilegeBits holds the set-user-ID and set-group-ID bits that an
	// unprivileged write clears. A write can reset this field without reading it.
	AccessFieldPrivilegeBits
	AccessFieldUserID
	AccessFieldGroupID
	// AccessFieldParent is the parent of a directory. It is 0 for a removed
	// directory and for every other type. The root is its own parent.
	AccessFieldParent
	AccessFieldDevice
	// AccessFieldProject is the inode of the root directory of the inode's project, or 0.
	AccessFieldProject
	// AccessFieldConversionID is random, and not 0, while an entry of a directory may lack the directory's project.
	AccessFieldConversionID
	// AccessFieldIsImmutable is 1 while the inode permits no change but that of this field.
	AccessFieldIsImmutable
	AccessFieldCount
)

// The fields of the stat key, after wire.ExtentFieldLength (the size) and the
// other fields that the store maintains. Times are nanoseconds since the Unix epoch.
const (
	StatFieldLinkCount = wire.ExtentFieldCount + iota
	StatFieldModifyTime
	StatFieldChangeTime
	StatFieldAccessTime
	StatFieldBirthTime
	// StatFieldEntryCount is the number of entries in a directory.
	StatFieldEntryCount
	// StatFieldXattrCount is the number of extended attributes.
	StatFieldXattrCount
	// StatFieldOwner and StatFieldProject repeat the access key for the store, which counts the usage of
	// each pair. The former is the user ID plus 1, or 0 in an inode of disk formats 1 to 3 that is not counted yet.
	StatFieldOwner
	StatFieldProject
	// StatFieldMaySpanProjects is 1 in a file with a NameCountsKey. Earlier releases set it, without
	// that key, in a file that had several links when its project changed.
	StatFieldMaySpanProjects
	// StatFieldIsImmutable repeats AccessFieldIsImmutable.
	StatFieldIsImmutable
	// StatFieldWritableCacheCount is at least the number of clients whose mappings of the file can take stores.
	StatFieldWritableCacheCount
)

// The fields of a directory entry.
const (
	EntryFieldInode = iota
	// EntryFieldType equals the AccessFieldType of the inode, which never changes.
	EntryFieldType
	// EntryFieldNameGroupID selects the element of the inode's NameCountsKey that counts the entry. Most entries omit it.
	EntryFieldNameGroupID
)

// The fields of an orphan record.
const (
	// OrphanFieldTimestamp is set by every change of the inode's pins, which
	// gives the record a new version.
	OrphanFieldTimestamp = iota
	// OrphanFieldIsPassed is 1 if every session has passed the removal of the
	// last link, so that only pins keep the inode alive.
	OrphanFieldIsPassed
	// OrphanFieldRetentionSeconds delays the reclamation of the new file of a transaction,
	// which must outlast the session of an isolated client for as long as the transaction does.
	OrphanFieldRetentionSeconds
	// OrphanFieldFirstAncestor is the directory of a file's last removed name, or in which it was created without one.
	// The further fields are the known ancestors of that directory, from the nearest, until one is 0.
	OrphanFieldFirstAncestor
)

// MaxOrphanAncestorCount bounds the directories in an orphan record.
const MaxOrphanAncestorCount = 16

// AccessKey returns the key of an inode's type, permissions and owner.
func AccessKey() []byte { return []byte{'a'} }

// CommitRecordPrefix returns the prefix of the commit records of chunk writes.
func CommitRecordPrefix() []byte { return []byte{'c'} }

// EntryPrefix returns the prefix of a directory's entries.
func EntryPrefix() []byte { return []byte{'d'} }

// EntryKey returns the key of the directory entry name.
func EntryKey(name string) []byte { return append(EntryPrefix(), name...) }

// LockTableKey returns the key of an inode's file locks.
func LockTableKey() []byte { return []byte{'l'} }

// NameCountsKey returns the key that counts the names of a file by project, while they are in several.
// Its fields are the project of the names without a group, and then the ID, project and count of each group.
func NameCountsKey() []byte { return []byte{'n'} }

// OrphanKey returns the key that asks maintenance to reclaim an inode if it has no link and no pin.
func OrphanKey() []byte { return []byte{'o'} }

// PinPrefix returns the prefix of an inode's pins.
func PinPrefix() []byte { return []byte{'p'} }

// PinKey returns the key with which sessionID keeps an inode from being reclaimed.
func PinKey(sessionID uint64) []byte { return binary.BigEndian.AppendUint64(PinPrefix(), sessionID) }

// StatKey returns the key of an inode's size, link count and times, which is
// also the header of its extent map.
func StatKey() []byte { return []byte{'s'} }

// XattrFieldIsRemoved is 1 in the key of an extended attribute that a write has removed.
// The key still counts in StatFieldXattrCount, so the write need not read it.
const XattrFieldIsRemoved = 0

// CapabilityKey returns the key of a program's capabilities, which every change of its bytes removes.
func CapabilityKey() []byte { return XattrKey("security.capability") }

// SubscriberKey returns the key with which sessionID registers its subscription to an inode's stat key.
func SubscriberKey(sessionID uint64) []byte {
	return binary.BigEndian.AppendUint64(wire.SubscriberPrefix(), sessionID)
}

// XattrPrefix returns the prefix of an inode's extended attributes.
func XattrPrefix() []byte { return []byte{'x'} }

// XattrKey returns the key of the extended attribute name.
func XattrKey(name string) []byte { return append(XattrPrefix(), name...) }

// ParseName returns the name in an EntryKey or an XattrKey.
func ParseName(key []byte) string { return string(key[1:]) }
