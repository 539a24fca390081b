package fs

import (
	"fmt"
	"syscall"
	"time"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// Entry is a name in a directory.
type Entry struct {
	Name  string
	Inode uint64
	// Type holds the S_IFMT bits of the inode's mode.
	Type uint32
	// nameGroupID is schema.EntryFieldNameGroupID.
	nameGroupID int64
}

// decodeEntry returns an Entry with Inode 0 if value is nil.
func decodeEntry(name string, value *wire.Value) Entry {
	return Entry{
		Name:  name,
		Inode: uint64(value.GetField(schema.EntryFieldInode)),
		Type:  uint32(value.GetField(schema.EntryFieldType)),

		nameGroupID: value.GetField(schema.EntryFieldNameGroupID),
	}
}

func (e Entry) encode() *wire.Value {
	fields := []int64{schema.EntryFieldInode: int64(e.Inode), schema.EntryFieldType: int64(e.Type)}
	if e.nameGroupID != 0 {
		fields = append(fields, e.nameGroupID)
	}
	return &wire.Value{Fields: fields}
}

func (e Entry) exists() bool { return e.Inode != 0 }

func (e Entry) isDirectory() bool { return e.Type == syscall.S_IFDIR }

// getSubdirectoryCount returns what the entry adds to its directory's link count.
func (e Entry) getSubdirectoryCount() int64 {
	if e.isDirectory() {
		return 1
	}
	return 0
}

// locatedEntry is a name, which may be unused, in a directory that the caller may search.
type locatedEntry struct {
	Entry
	directory accessRecord
}

func (e locatedEntry) newError(errno syscall.Errno) error {
	return newEntryError(e.directory.inode, e.Name, errno)
}

// decodeSearchableDirectory returns the access record of a directory in which the caller may look up names.
func decodeSearchableDirectory(credentials Credentials, inode uint64, value *wire.Value) (accessRecord, error) {
	directory := decodeAccess(inode, value)
	if value != nil && !directory.isDirectory() {
		return directory, newInodeError(inode, syscall.ENOTDIR)
	}
	if directory.parent == 0 {
		return directory, newRemovedError(inode)
	}
	return directory, credentials.checkPermission(directory, MayExecute)
}

func (a *attempt) getDirectory(credentials Credentials, inode uint64) (accessRecord, error) {
	value, err := a.getValue(makeAccessKey(inode))
	if err != nil {
		return accessRecord{}, err
	}
	return decodeSearchableDirectory(credentials, inode, value)
}

func (a *attempt) getEntry(credentials Credentials, parent uint64, name string) (locatedEntry, error) {
	if err := validateName(name); err != nil {
		return locatedEntry{}, err
	}
	if err := a.loadValues(makeAccessKey(parent), makeEntryKey(parent, name)); err != nil {
		return locatedEntry{}, err
	}
	directory, err := a.getDirectory(credentials, parent)
	if err != nil {
		return locatedEntry{}, err
	}
	value, err := a.getValue(makeEntryKey(parent, name))
	return locatedEntry{Entry: decodeEntry(name, value), directory: directory}, err
}

// checkNewName treats the unlisted SnapshotDirectoryName as an entry of root, which a sticky directory protects.
// Any user could otherwise replace the snapshots of the root directory with a tree of their own.
func (c Credentials) checkNewName(entry locatedEntry) error {
	if entry.Name != SnapshotDirectoryName || !c.isRestrictedIn(entry.directory) {
		return nil
	}
	if err := c.checkStickyOwner(entry.directory, accessRecord{}); err != nil {
		return entry.newError(syscall.EPERM)
	}
	return nil
}

// checkReplaceable checks that the caller may remove or create entry. If entry
// exists, it must be a directory exactly if expectsDirectory is set.
func (a *attempt) checkReplaceable(credentials Credentials, entry locatedEntry, expectsDirectory bool) error {
	if err := credentials.checkPermission(entry.directory, MayWrite); err != nil {
		return err
	}
	if !entry.exists() {
		return credentials.checkNewName(entry)
	}
	if credentials.isRestrictedIn(entry.directory) {
		access, err := a.getAccess(entry.Inode)
		if err != nil {
			return err
		}
		if err := credentials.checkStickyOwner(entry.directory, access); err != nil {
			return fmt.Errorf("directory %#x is sticky: %w", entry.directory.inode, err)
		}
	}
	switch {
	case expectsDirectory && !entry.isDirectory():
		return entry.newError(syscall.ENOTDIR)
	case !expectsDirectory && entry.isDirectory():
		return entry.newError(syscall.EISDIR)
	}
	return nil
}

// checkNotMoved fails with ESTALE if directory is not 0, is not at entry, and still has a name.
func (a *attempt) checkNotMoved(directory uint64, entry locatedEntry) error {
	if directory == 0 || directory == entry.Inode {
		return nil
	}
	value, err := a.getValue(makeAccessKey(directory))
	if err == nil && decodeAccess(directory, value).parent != 0 {
		return entry.newError(syscall.ESTALE)
	}
	return err
}

// setEntry makes the name of entry refer to the inode of target, or removes it
// if target is the zero value. The directory's counters and times change by
// commuting updates.
func (a *attempt) setEntry(entry locatedEntry, target Entry) {
	directory, key := entry.directory.inode, schema.EntryKey(entry.Name)
	var entryDelta int64
	if entry.exists() {
		entryDelta--
	}
	if target.exists() {
		entryDelta++
		a.addLeasedMutations(kvclient.Put(directory, key, target.encode()))
	} else {
		a.addMutations(kvclient.Delete(directory, key))
	}
	a.addMutations(buildStatUpdate(directory,
		kvclient.AddToField(schema.StatFieldEntryCount, entryDelta),
		kvclient.AddToField(schema.StatFieldLinkCount, target.getSubdirectoryCount()-entry.getSubdirectoryCount()),
		kvclient.SetFieldToTimestamp(schema.StatFieldModifyTime)))
}

// dropLink records that the inode of entry, if there is one, loses that name.
//
// It always writes an orphan record, so it needs no read of the link count and
// takes constant time. Maintenance discards the record if other links remain.
func (a *attempt) dropLink(entry locatedEntry) error {
	if !entry.exists() {
		return nil
	}
	linkChange := kvclient.AddToField(schema.StatFieldLinkCount, -1)
	if entry.isDirectory() {
		isEmpty, err := a.isDirectoryEmpty(entry.Inode)
		if err != nil {
			return err
		}
		if !isEmpty {
			return entry.newError(syscall.ENOTEMPTY)
		}
		linkChange = kvclient.SetField(schema.StatFieldLinkCount, 0)
		// This fails the conditions of every transaction that would add an entry.
		a.addMutations(kvclient.Update(entry.Inode, schema.AccessKey(), kvclient.SetField(schema.AccessFieldParent, 0)))
	} else if err := a.unlinkFromProject(entry); err != nil {
		return err
	}
	var ancestorChanges []*wire.FieldChange
	if entry.Type == syscall.S_IFREG {
		ancestorChanges = a.buildAncestorChanges(entry.directory)
	}
	a.addMutations(buildStatUpdate(entry.Inode, linkChange), buildOrphanRecord(entry.Inode, 0, ancestorChanges...))
	return nil
}

// isDirectoryEmpty reads a stat key that is not cached. Programs remove directories
// with entries routinely, and a failed commit would hold the kernel's lock of the parent much longer.
func (a *attempt) isDirectoryEmpty(inode uint64) (bool, error) {
	if a.allowsSpeculation {
		if err := a.loadValues(makeStoreKey(inode, schema.StatKey())); err != nil {
			return false, err
		}
	}
	return a.isStatFieldWithin(inode, schema.StatFieldEntryCount, 0, 0)
}

func buildOrphanRecord(inode uint64, retention time.Duration, changes ...*wire.FieldChange) *wire.Operation {
	changes = append(changes, kvclient.SetField(schema.OrphanFieldIsPassed, 0), kvclient.SetField(schema.OrphanFieldRetentionSeconds, int64(retention/time.Second)))
	return kvclient.Update(inode, schema.OrphanKey(), changes...).WithMark()
}

// ListInodes returns the inode of each of entries.
func ListInodes(entries []Entry) []uint64 {
	inodes := make([]uint64, len(entries))
	for index, entry := range entries {
		inodes[index] = entry.Inode
	}
	return inodes
}
