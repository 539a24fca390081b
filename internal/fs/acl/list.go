package acl

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"syscall"
)

// The names of the extended attributes whose values are Lists.
const (
	AccessName  = "system.posix_acl_access"
	DefaultName = "system.posix_acl_default"
)

// IsName reports whether name is AccessName or DefaultName.
func IsName(name string) bool { return name == AccessName || name == DefaultName }

// MaxEntryCount fills the 4 KiB in which the kernel fetches an ACL from a FUSE mount.
const MaxEntryCount = (4096 - len(versionHeader)) / entryLength

const (
	versionHeader = "\x02\x00\x00\x00"
	entryLength   = 8
	undefinedID   = math.MaxUint32
)

// Tag is the kind of an Entry.
type Tag uint16

// The tags, in the order of a List.
const (
	TagOwner Tag = 1 << iota
	TagUser
	TagOwningGroup
	TagGroup
	TagMask
	TagOther

	namedTags    = TagUser | TagGroup
	requiredTags = TagOwner | TagOwningGroup | TagOther
)

// Entry gives Permissions, the three bits of access(2), to a user or a group. Only TagUser and TagGroup have an ID.
type Entry struct {
	Tag             Tag
	Permissions, ID uint32
}

// List is an ACL in the encoding of its extended attribute. It is empty if there is none.
type List string

// Encode returns the List of entries, which it does not validate.
func Encode(entries ...Entry) List {
	encoded := []byte(versionHeader)
	for _, entry := range entries {
		if entry.Tag&namedTags == 0 {
			entry.ID = undefinedID
		}
		encoded = binary.LittleEndian.AppendUint64(encoded, uint64(entry.Tag)|uint64(entry.Permissions)<<16|uint64(entry.ID)<<32)
	}
	return List(encoded)
}

// Parse validates the value of an extended attribute. A value without entries gives the empty List.
func Parse(value string) (List, error) {
	switch {
	case value == "" || value == versionHeader:
		return "", nil
	case len(value)%entryLength != len(versionHeader):
		return "", fmt.Errorf("an ACL of %d bytes has a partial entry: %w", len(value), syscall.EINVAL)
	case value[:len(versionHeader)] != versionHeader:
		return "", fmt.Errorf("the ACL has version %q, expected %q: %w", value[:len(versionHeader)], versionHeader, syscall.EOPNOTSUPP)
	case len(value)/entryLength > MaxEntryCount:
		return "", fmt.Errorf("%d ACL entries exceed %d: %w", len(value)/entryLength, MaxEntryCount, syscall.E2BIG)
	}
	var entries []Entry
	var previousTag, tags Tag
	for entry := range List(value).iterateEntries() {
		isKnown := entry.Tag <= TagOther && entry.Tag&(entry.Tag-1) == 0
		isNamed := entry.Tag&namedTags != 0
		isInOrder := entry.Tag > previousTag || entry.Tag == previousTag && isNamed
		lacksID := isNamed && entry.ID == undefinedID
		if !isKnown || !isInOrder || entry.Permissions > 7 || lacksID {
			return "", fmt.Errorf("ACL entry %d, %+v, is invalid or out of order: %w", len(entries), entry, syscall.EINVAL)
		}
		entries, previousTag, tags = append(entries, entry), entry.Tag, tags|entry.Tag
	}
	if lacksMask := tags&namedTags != 0 && tags&TagMask == 0; lacksMask || tags&requiredTags != requiredTags {
		return "", fmt.Errorf("an ACL with the tags %#x lacks a required entry: %w", tags, syscall.EINVAL)
	}
	return Encode(entries...), nil
}

func (l List) iterateEntries() iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for offset := len(versionHeader); offset < len(l); offset += entryLength {
			word := binary.LittleEndian.Uint64([]byte(l[offset : offset+entryLength]))
			if !yield(Entry{Tag: Tag(word), Permissions: uint32(word) >> 16, ID: uint32(word >> 32)}) {
				return
			}
		}
	}
}

// modeShifts locates in a mode the permissions that an Extension omits.
var modeShifts = map[Tag]int{TagOwner: 6, TagMask: 3, TagOther: 0}

// Split divides an access ACL, which is not empty, into the permission bits of a mode and the rest.
func (l List) Split() (permissionBits uint32, _ Extension) {
	var entries []Entry
	for entry := range l.iterateEntries() {
		if shift, isInMode := modeShifts[entry.Tag]; isInMode {
			permissionBits, entry.Permissions = permissionBits|entry.Permissions<<shift, 0
		}
		entries = append(entries, entry)
	}
	if beforeOther := entries[len(entries)-2]; beforeOther.Tag == TagOwningGroup {
		return permissionBits | beforeOther.Permissions<<3, ""
	}
	return permissionBits, Extension(Encode(entries...))
}
