package fs

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"syscall"
	"time"

	"github.com/nereidfs/nereid/internal/fs/acl"
	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// MaxImportedFileSize bounds the data of a regular file in an Import. A longer write must be able to take the staged path when its range is busy.
const MaxImportedFileSize = 32 << 10

// Import describes a complete inode that is no directory.
type Import struct {
	// Attributes supplies the mode, the owner, the device, the size, and the access and modification times.
	Attributes *Attributes
	Target     string
	Xattrs     map[string]string
	// InheritsACL applies the default ACL of the directory, as a create does, unless Xattrs has an access ACL.
	InheritsACL bool
	// DataByOffset holds the disjoint intervals of a regular file that are no holes.
	DataByOffset map[int64][]byte
}

// Replacement says which file may lose its name. The zero value allows any that is no directory.
type Replacement struct {
	// MaxModifyTime, if not nil, makes the call fail with EEXIST if the file was modified later.
	MaxModifyTime *time.Time
	// IsForbidden makes the call fail with EEXIST for every file, and KeepsRegularFile for a regular one.
	IsForbidden, KeepsRegularFile bool
}

func (a *attempt) checkReplacement(credentials Credentials, entry locatedEntry, replacement Replacement) error {
	if entry.exists() && (replacement.IsForbidden || replacement.KeepsRegularFile && entry.Type == syscall.S_IFREG) {
		return entry.newError(syscall.EEXIST)
	}
	if err := a.checkReplaceable(credentials, entry, false); err != nil || !entry.exists() || replacement.MaxModifyTime == nil {
		return err
	}
	isOldEnough, err := a.isStatFieldWithin(entry.Inode, schema.StatFieldModifyTime, math.MinInt64, replacement.MaxModifyTime.UnixNano())
	if err == nil && !isOldEnough {
		return entry.newError(syscall.EEXIST)
	}
	return err
}

// NamedImport is an Import with its entry.
type NamedImport struct {
	Import
	Name        string
	Replacement Replacement
}

// ImportEntry is ImportEntries for one entry.
func (f *FileSystem) ImportEntry(ctx context.Context, credentials Credentials, parent uint64, name string, imported Import, replacement Replacement) (*Attributes, error) {
	created, err := f.ImportEntries(ctx, credentials, parent, []NamedImport{{imported, name, replacement}})
	if err != nil {
		return nil, err
	}
	return created[0], nil
}

// ImportEntries creates imports in parent, all or none, with the permission checks of the separate calls. The names must differ.
func (f *FileSystem) ImportEntries(ctx context.Context, credentials Credentials, parent uint64, imports []NamedImport) ([]*Attributes, error) {
	modes := make([]uint32, len(imports))
	for index, imported := range imports {
		if err := imported.validate(credentials); err != nil {
			return nil, err
		}
		if _, hasACL := imported.Xattrs[acl.AccessName]; hasACL {
			if err := f.checkACLsEnabled(ctx); err != nil {
				return nil, err
			}
		}
		modes[index] = imported.Attributes.Mode
	}
	var records []accessRecord
	var outcome *wire.Outcome
	if err := f.allocator.createWithNewInodes(ctx, parent, modes, func(inodes []uint64) (err error) {
		outcome, err = f.runTransaction(ctx, parent, func(a *attempt) (err error) {
			records, err = a.addImportedEntries(credentials, parent, inodes, imports)
			return err
		})
		return err
	}); err != nil {
		return nil, err
	}
	created := make([]*Attributes, len(imports))
	for index, imported := range imports {
		attributes, source := makeNewAttributes(records[index], 1, outcome), imported.Attributes
		attributes.Size, attributes.AccessTime, attributes.ModifyTime = source.Size, source.AccessTime, source.ModifyTime
		created[index] = attributes
	}
	return created, nil
}

func (a *attempt) addImportedEntries(credentials Credentials, parent uint64, inodes []uint64, imports []NamedImport) ([]accessRecord, error) {
	keys := []storeKey{makeAccessKey(parent)}
	for _, imported := range imports {
		if err := validateName(imported.Name); err != nil {
			return nil, err
		}
		keys = append(keys, makeEntryKey(parent, imported.Name))
	}
	if err := a.loadValues(keys...); err != nil {
		return nil, err
	}
	records := make([]accessRecord, len(imports))
	for index, imported := range imports {
		entry, err := a.getEntry(credentials, parent, imported.Name)
		if err != nil {
			return nil, err
		}
		if err := a.checkReplacement(credentials, entry, imported.Replacement); err != nil {
			return nil, err
		}
		if records[index], err = a.addImportedInode(credentials, entry.directory, inodes[index], imported.Import); err != nil {
			return nil, err
		}
		a.setEntry(entry, Entry{Inode: inodes[index], Type: records[index].getType()})
		if err := a.dropLink(entry); err != nil {
			return nil, err
		}
	}
	return records, nil
}

func (i Import) countDataBytes() (byteCount int) {
	for _, data := range i.DataByOffset {
		byteCount += len(data)
	}
	return byteCount
}

func validateModifyTime(modifyTime time.Time) error {
	if !time.Unix(0, modifyTime.UnixNano()).Equal(modifyTime) {
		return fmt.Errorf("modification time %v is outside the years 1678 to 2262: %w", modifyTime, syscall.ERANGE)
	}
	return nil
}

func (i Import) validate(credentials Credentials) error {
	if err := validateModifyTime(i.Attributes.ModifyTime); err != nil {
		return err
	}
	if len(i.Xattrs) > MaxXattrCount {
		return fmt.Errorf("%d extended attributes exceed %d: %w", len(i.Xattrs), MaxXattrCount, syscall.E2BIG)
	}
	switch fileType := i.Attributes.Mode & syscall.S_IFMT; {
	case fileType == syscall.S_IFLNK:
		return validatePath(i.Target)
	case fileType == syscall.S_IFDIR || i.countDataBytes() > MaxImportedFileSize:
		return fmt.Errorf("cannot import mode %#o with %d bytes in one transaction: %w", i.Attributes.Mode, i.countDataBytes(), syscall.EINVAL)
	case fileType == syscall.S_IFCHR || fileType == syscall.S_IFBLK:
		return credentials.checkDeviceCreation()
	default:
		return content.ValidateSpan(i.Attributes.Size, 0)
	}
}

func (a *attempt) addImportedInode(credentials Credentials, directory accessRecord, inode uint64, imported Import) (accessRecord, error) {
	source := imported.Attributes
	template := accessRecord{inode: inode, mode: source.Mode&syscall.S_IFMT | 0o777, device: source.Device, target: imported.Target}
	access, err := a.addInode(credentials, directory, template, 1)
	if err != nil {
		return access, err
	}
	if !imported.InheritsACL {
		access.acls.Access = ""
	}
	var xattrCount int64
	for name, value := range imported.Xattrs {
		if acl.IsName(name) {
			if access, err = access.applyACL(credentials, name, value); err != nil {
				return access, err
			}
			continue
		}
		xattrCount++
		access.mode |= syscall.S_IWUSR // An ACL can have removed it. The final mode is set below.
		if err := cmp.Or(validateXattrName(name), validateXattrLength(len(value)), credentials.checkXattrPermission(access, name, MayWrite)); err != nil {
			return access, err
		}
		a.addMutations(kvclient.Put(inode, schema.XattrKey(name), &wire.Value{Data: []byte(value)}))
	}
	changes := AttributeChanges{UserID: &source.UserID, GroupID: &source.GroupID}
	if !source.IsSymlink() {
		changes.Mode = &source.Mode
	}
	if access, err = changes.applyOwner(credentials, access); err != nil {
		return access, err
	}
	if access, err = changes.applyMode(credentials, access); err != nil {
		return access, err
	}
	a.putAccess(access)
	a.chargeOwner(access, credentials.UserID)
	if err := a.admitGrowth(a.ctx, access.project, growth{addsBytes: len(imported.DataByOffset) > 0}); err != nil {
		return access, err
	}
	for offset, data := range imported.DataByOffset {
		extent := &wire.Extent{Offset: offset, Length: int64(len(data)), Data: data}
		a.addMutations(kvclient.WriteExtent(inode, schema.StatKey(), &wire.WriteExtent{Mode: wire.WriteExtent_AT_OFFSET, Extent: extent}))
	}
	fieldChanges := []*wire.FieldChange{kvclient.SetField(schema.StatFieldXattrCount, xattrCount)}
	if source.IsRegular() {
		fieldChanges = append(fieldChanges, kvclient.SetField(wire.ExtentFieldLength, source.Size))
	}
	fieldChanges = appendTimeChange(fieldChanges, schema.StatFieldAccessTime, &source.AccessTime, false)
	a.addMutations(buildStatUpdate(inode, appendTimeChange(fieldChanges, schema.StatFieldModifyTime, &source.ModifyTime, false)...))
	return access, nil
}

// LinkReplacing is Link that takes name from an entry that replacement allows.
func (f *FileSystem) LinkReplacing(ctx context.Context, credentials Credentials, inode, parent uint64, name string, replacement Replacement) error {
	_, err := f.linkInode(ctx, credentials, inode, parent, name, true, replacement)
	return err
}
