package fs

// The immutable flag is in the access key, on which the changes of names and attributes depend.
// The stat key repeats it, because the changes of bytes depend only on that key. See journal/design/immutable-files.md.

import (
	"context"
	"fmt"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

func newImmutableError(inode uint64) error {
	return fmt.Errorf("inode %#x: %w", inode, content.ErrImmutable)
}

// requireMutableInodes makes the commit depend on the flag of each inode whose change time the mutations set.
// It assumes the flag of an inode that the plan has not read to be clear, unless readsFlags is set.
func (a *attempt) requireMutableInodes(readsFlags bool) error {
	for _, mutation := range a.mutations {
		if !setsChangeTime(mutation) {
			continue
		}
		inode := mutation.Group
		key := makeAccessKey(inode)
		if loaded := a.values[key]; readsFlags && !a.putsAccess(inode) || loaded != nil && loaded.isChecked {
			if value, err := a.getValue(key); err != nil {
				return err
			} else if value.GetField(schema.AccessFieldIsImmutable) != 0 && !a.changesImmutability {
				return newImmutableError(inode)
			}
		} else if !a.putsAccess(inode) {
			a.addCheck(readSnapshotID{}, kvclient.Check(inode, schema.AccessKey(), kvclient.FieldEquals(schema.AccessFieldIsImmutable, 0)))
		}
	}
	return nil
}

// isFlagCheck reports whether the operation at index is an assumption of requireMutableInodes.
func (a *attempt) isFlagCheck(index int) bool {
	return index < len(a.checks) && string(a.checks[index].Key) == string(schema.AccessKey()) &&
		a.checks[index].Conditions[0].FieldIndex == schema.AccessFieldIsImmutable
}

func setsChangeTime(mutation *wire.Operation) bool {
	return string(mutation.Key) == string(schema.StatKey()) && slices.ContainsFunc(mutation.GetUpdate().GetChanges(), func(change *wire.FieldChange) bool {
		return change.FieldIndex == schema.StatFieldChangeTime
	})
}

// putsAccess reports whether the mutations put the access key of inode.
func (a *attempt) putsAccess(inode uint64) bool {
	return slices.ContainsFunc(a.mutations, func(mutation *wire.Operation) bool {
		return mutation.Group == inode && mutation.GetPut() != nil && string(mutation.Key) == string(schema.AccessKey())
	})
}

// SetImmutable sets or clears the flag that makes every other change of a regular file or a directory fail with EPERM.
func (f *FileSystem) SetImmutable(ctx context.Context, credentials Credentials, inode uint64, isImmutable bool) error {
	_, err := f.runFencedTransaction(ctx, credentials, inode, func(a *attempt) error {
		access, err := a.getAccess(inode)
		if err != nil {
			return err
		}
		if err := credentials.checkOwner(access); err != nil || access.isImmutable == isImmutable {
			return err
		}
		if !credentials.isCapable(unix.CAP_LINUX_IMMUTABLE, CapabilityScope{}) {
			return fmt.Errorf("user %d lacks CAP_LINUX_IMMUTABLE: %w", credentials.UserID, syscall.EPERM)
		}
		access.isImmutable, a.changesImmutability = isImmutable, true
		a.putAccess(access)
		a.addMutations(buildStatUpdate(inode, kvclient.SetField(schema.StatFieldIsImmutable, access.encode().GetField(schema.AccessFieldIsImmutable))))
		return nil
	})
	return err
}
