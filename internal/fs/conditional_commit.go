package fs

// The conditions and the metadata that `nereid write` and `nereid cp -r --update` add to a Transaction.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/acl"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// The errors of a commit whose condition does not hold. A mount reports only their errno.
var (
	ErrSizeAboveMaximum = fmt.Errorf("the file is longer than the transaction allows: %w", syscall.ERANGE)
	ErrInodeChanged     = fmt.Errorf("the inode has changed since the transaction read it: %w", syscall.EAGAIN)
)

// MetadataChange is the metadata that a regular file gets together with the bytes of a transaction.
type MetadataChange struct {
	// ExpectedChangeTime is the ctime of the state from which the other fields were derived.
	ExpectedChangeTime time.Time
	// UserID and GroupID are nil if they stay.
	UserID, GroupID        *uint32
	Mode                   uint32
	AccessTime, ModifyTime time.Time
	// Xattrs has at most one element for each name. security.capability is removed unless it is set here.
	Xattrs []XattrChange
}

// XattrChange sets or removes an extended attribute. Name need not be UTF-8, and so is no string for encoding/json.
type XattrChange struct {
	Name, Value []byte
	IsRemoved   bool
}

// commitConditions holds what a Transaction commits after its own operations.
type commitConditions struct {
	mutex sync.Mutex
	// maxSize is nil unless RequireMaxSize has set it.
	maxSize            *int64
	metadataOperations []*wire.Operation
}

// RequireMaxSize makes Commit fail with ErrSizeAboveMaximum if the file has more than maxSize bytes before it.
func (t *Transaction) RequireMaxSize(ctx context.Context, maxSize int64) error {
	t.conditions.mutex.Lock()
	t.conditions.maxSize = &maxSize
	t.conditions.mutex.Unlock()
	// An empty transaction commits nothing, so this read is its only check.
	attributes, err := t.file.fileSystem.GetAttributes(ctx, t.file.GetInode())
	if err == nil && attributes.Size > maxSize {
		err = ErrSizeAboveMaximum
	}
	if err != nil {
		t.Fail(err)
	}
	return err
}

// ChangeMetadata adds change to a transaction that is not empty, with the permission checks of the separate calls.
// Commit then fails with ErrInodeChanged if anything has changed the inode or its names since change.ExpectedChangeTime.
func (t *Transaction) ChangeMetadata(ctx context.Context, credentials Credentials, change MetadataChange) error {
	f := t.file.fileSystem
	a := &attempt{ctx: ctx, transactor: f.transactor, values: map[storeKey]*loadedValue{}}
	err := validateModifyTime(change.ModifyTime)
	if err == nil && change.ChangesACL() {
		err = f.checkACLsEnabled(ctx)
	}
	if err == nil {
		err = a.addMetadataChange(credentials, t.file.GetInode(), change)
	}
	if err != nil {
		t.Fail(err)
		return err
	}
	t.conditions.mutex.Lock()
	defer t.conditions.mutex.Unlock()
	t.conditions.metadataOperations = slices.Concat(a.checks, a.mutations)
	return nil
}

// ChangesACL reports whether c sets or removes an ACL.
func (c MetadataChange) ChangesACL() bool {
	return slices.ContainsFunc(c.Xattrs, func(xattr XattrChange) bool { return acl.IsName(string(xattr.Name)) })
}

func (a *attempt) addMetadataChange(credentials Credentials, inode uint64, change MetadataChange) error {
	oldAccess, err := a.getAccess(inode)
	if err != nil {
		return err
	}
	access, xattrCountDelta, err := a.addXattrChanges(credentials, oldAccess, change.Xattrs)
	if err != nil {
		return err
	}
	changes := AttributeChanges{UserID: change.UserID, GroupID: change.GroupID, Mode: &change.Mode}
	if access, err = changes.applyOwner(credentials, access); err != nil {
		return err
	}
	if access, err = changes.applyMode(credentials, access); err != nil { // Its check covers the times too.
		return err
	} else if access.mode&permissionMask != change.Mode&permissionMask {
		return fmt.Errorf("user %d may not give inode %#x the mode %#o: %w", credentials.UserID, inode, change.Mode&permissionMask, syscall.EPERM)
	}
	a.putAccess(access) // Even an equal record must follow the removal of the set-ID bits by the write.
	a.chargeOwner(access, oldAccess.userID)
	fieldChanges := []*wire.FieldChange{kvclient.AddToField(schema.StatFieldXattrCount, xattrCountDelta)}
	fieldChanges = appendTimeChange(fieldChanges, schema.StatFieldAccessTime, &change.AccessTime, false)
	a.addMutations(buildStatUpdate(inode, appendTimeChange(fieldChanges, schema.StatFieldModifyTime, &change.ModifyTime, false)...).
		WithConditions(kvclient.FieldEquals(schema.StatFieldChangeTime, change.ExpectedChangeTime.UnixNano())))
	return nil
}

// addXattrChanges returns access with its new ACL.
func (a *attempt) addXattrChanges(credentials Credentials, access accessRecord, changes []XattrChange) (_ accessRecord, countDelta int64, err error) {
	oldAccess, changedNames := access, map[string]bool{}
	for _, change := range changes {
		name := string(change.Name)
		if err := cmp.Or(validateXattrName(name), validateXattrLength(len(change.Value))); err != nil {
			return access, 0, err
		} else if changedNames[name] || change.IsRemoved && len(change.Value) > 0 {
			return access, 0, newXattrError(access.inode, name, syscall.EINVAL)
		}
		if changedNames[name] = true; acl.IsName(name) {
			if access, err = access.applyACL(credentials, name, string(change.Value)); err != nil {
				return access, 0, err
			}
			continue
		}
		if err := credentials.checkXattrPermission(oldAccess, name, MayWrite); err != nil {
			return access, 0, err
		} else if string(schema.XattrKey(name)) == string(schema.CapabilityKey()) && !credentials.isCapable(unix.CAP_SETFCAP, CapabilityScope{}) {
			return access, 0, newXattrError(access.inode, name, syscall.EPERM)
		}
		stored, err := a.getValue(makeStoreKey(access.inode, schema.XattrKey(name)))
		switch {
		case err != nil:
			return access, 0, err
		case !change.IsRemoved:
			a.addMutations(kvclient.Put(access.inode, schema.XattrKey(name), &wire.Value{Data: change.Value}).WithSpaceCheck())
			if stored == nil {
				countDelta++
			}
		case stored != nil:
			a.addMutations(kvclient.Delete(access.inode, schema.XattrKey(name)))
			countDelta--
		}
	}
	if countDelta > 0 {
		if isBelowLimit, err := a.isStatFieldWithin(access.inode, schema.StatFieldXattrCount, 0, MaxXattrCount-countDelta); err != nil {
			return access, 0, err
		} else if !isBelowLimit {
			return access, 0, fmt.Errorf("inode %#x would have more than %d extended attributes: %w", access.inode, MaxXattrCount, syscall.E2BIG)
		}
	}
	return access, countDelta, nil
}

// appendOperations returns operations with the conditions on inode, and a function that converts the failure of one of those.
func (c *commitConditions) appendOperations(operations []*wire.Operation, inode uint64) (_ []*wire.Operation, convertError func(error) error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	sizeIndex := len(operations)
	if c.maxSize != nil {
		operations = append(operations, kvclient.Check(inode, schema.StatKey(), kvclient.FieldAtMost(wire.ExtentFieldLength, *c.maxSize)))
	}
	metadataIndex := len(operations)
	return append(operations, c.metadataOperations...), func(err error) error {
		switch failure, isFailure := errors.AsType[*kvclient.ConditionError](err); {
		case !isFailure || failure.OperationIndex < sizeIndex:
			return err
		case failure.OperationIndex < metadataIndex:
			return ErrSizeAboveMaximum
		default:
			return ErrInodeChanged
		}
	}
}

// copyMaxSize gives the condition of RequireMaxSize to replay.
func (c *commitConditions) copyMaxSize(ctx context.Context, replay *Transaction) error {
	c.mutex.Lock()
	maxSize := c.maxSize
	c.mutex.Unlock()
	if maxSize == nil {
		return nil
	}
	return replay.RequireMaxSize(ctx, *maxSize)
}
