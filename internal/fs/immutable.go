package fs

// The immutable flag is in the access key, on which the changes of names and attributes depend.
// The stat key repeats it, because the changes of bytes depend only on that key. See journal/design/immutable-files.md.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// sealReleaseTimeout outlasts the removal of a seal after its close, for which no program waits.
	sealReleaseTimeout = 3 * time.Second
	sealPollInterval   = 50 * time.Millisecond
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
			a.addCheck(snapshotID{}, kvclient.Check(inode, schema.AccessKey(), kvclient.FieldEquals(schema.AccessFieldIsImmutable, 0)))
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
// Clearing it fails with EBUSY while the file has sealed Files, apart from ownSealCount of this client, which then fail.
func (f *FileSystem) SetImmutable(ctx context.Context, credentials Credentials, inode uint64, isImmutable bool, ownSealCount int) error {
	open := f.openTable.addHandle(inode)
	defer f.openTable.removeHandle(open)
	for startTime := time.Now(); ; {
		err := open.runExclusively(ctx, func(ctx context.Context) error {
			_, err := f.runTransaction(ctx, inode, func(a *attempt) error {
				return f.planImmutability(a, credentials, open, isImmutable, ownSealCount)
			})
			return err
		})
		if !errors.Is(err, syscall.EBUSY) || time.Since(startTime) >= sealReleaseTimeout || !clock.Sleep(ctx, sealPollInterval) {
			return err
		}
	}
}

func (f *FileSystem) planImmutability(a *attempt, credentials Credentials, open *openInode, isImmutable bool, ownSealCount int) error {
	a.allowsSpeculation, a.changesImmutability = false, true
	access, err := a.getAccess(open.inode)
	if err != nil {
		return err
	}
	if err := credentials.checkOwner(access); err != nil || access.isImmutable == isImmutable {
		return err
	}
	if !credentials.isCapable(unix.CAP_LINUX_IMMUTABLE, CapabilityScope{}) {
		return fmt.Errorf("user %d lacks CAP_LINUX_IMMUTABLE: %w", credentials.UserID, syscall.EPERM)
	}
	update := buildStatUpdate(open.inode, kvclient.SetField(schema.StatFieldImmutability, schema.Sealable))
	if !isImmutable {
		excludesSeals, err := f.excludeSeals(a.ctx, open, ownSealCount)
		if err != nil {
			return err
		}
		update = buildStatUpdate(open.inode, kvclient.SetField(schema.StatFieldImmutability, 0)).WithConditions(excludesSeals)
	}
	access.isImmutable = isImmutable
	a.putAccess(access)
	a.addMutations(update)
	return nil
}
