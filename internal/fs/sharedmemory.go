package fs

// Each client has its own copy of the pages of a mapped file, so the users of only one copy may hold record locks.
// The lock table names that copy in a claim. A lock call of an owner with a writable mapping makes the claim.
//
// An attachment (Lock.IsAttachment) precedes its mapping, and its owner may never lock again. Nothing reports the
// mapping or its use of a cached page. The invariant therefore depends on neither: a client that holds an attachment
// has the claim, or has read no page of the file. Whichever of the lock call and the page read is later makes the claim.

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs/locktable"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// minLMDBLockFileSize is the size of LMDB's lock file with one reader slot.
const minLMDBLockFileSize = 192

// sharedMemoryState is the part of openInode that orders its attachments and page reads.
type sharedMemoryState struct {
	hasPageReads bool
	// deferredMappingID, if not 0, is the Lock.MappingID of the attachments that have left the claim to a page read.
	deferredMappingID uint64
}

// admitMappingUser returns table with the claim that lock needs, or ENOLCK. request has no conflict in table.
func (file *File) admitMappingUser(a *attempt, table locktable.Table, request locktable.Lock, lock Lock) (_ locktable.Table, err error) {
	if lock.MappingID == 0 || lock.Type == LockUnlock || lock.IsFlock {
		return table, nil
	}
	needsClaim := !lock.IsMappingPending
	if lock.IsMappingPending && lock.IsAttachment {
		if needsClaim, err = file.beginAttachment(a, lock); err != nil {
			return nil, err
		}
	}
	if needsClaim {
		return file.claimMapping(table, request.Owner.SessionID, lock.MappingID)
	}
	if table.SharesLockWithOtherMapping(request, lock.MappingID) {
		return nil, file.newMappingConflict()
	}
	return table, nil
}

// beginAttachment reports whether lock must make the claim itself. The caller holds the inode's semaphore,
// so a page read that this call misses waits for the outcome of lock.
func (file *File) beginAttachment(a *attempt, lock Lock) (needsClaim bool, _ error) {
	if !file.fileSystem.openTable.deferClaim(file.open, lock.MappingID) {
		return true, nil
	}
	// A refused page read gives SIGBUS. LMDB always maps the file after its lock of byte 0, so it is refused earlier.
	if lock.LastOffset != 0 {
		return false, nil
	}
	return a.isStatFieldWithin(file.GetInode(), wire.ExtentFieldLength, minLMDBLockFileSize, math.MaxInt64)
}

// AdmitPageRead precedes each read of a page that a mapping can use, whichever process asks for it.
// It fails with ENOLCK if this client holds an attachment and the users of another copy have the claim,
// and with ErrSessionExpired if file has lost an attachment before it had the claim.
func (file *File) AdmitPageRead(ctx context.Context) error {
	f := file.fileSystem
	mappingID := f.openTable.recordPageRead(file.open)
	if mappingID == 0 {
		return nil
	}
	ctx, cancel := detachFromCall(ctx)
	defer cancel()
	return file.open.runExclusively(ctx, func(ctx context.Context) error {
		holders, sessionID := f.openTable.listAttachments(file.open), f.session.id.Load()
		isLost := func(holder lockHolder) bool { return holder.owner.SessionID != sessionID }
		if err := file.claimForHolders(ctx, holders, sessionID, mappingID); errors.Is(err, ErrSessionExpired) {
			sessionID = 0 // Every attachment has been lost.
		} else if err != nil {
			return err
		}
		if slices.ContainsFunc(holders, func(holder lockHolder) bool { return holder.file == file && isLost(holder) }) {
			return ErrSessionExpired
		}
		if !slices.ContainsFunc(holders, isLost) {
			f.openTable.finishDeferredClaim(file.open)
		}
		return nil
	})
}

// claimForHolders claims mappingID if any of holders still has a lock in sessionID. It needs the inode's semaphore.
func (file *File) claimForHolders(ctx context.Context, holders []lockHolder, sessionID, mappingID uint64) error {
	if !slices.ContainsFunc(holders, func(holder lockHolder) bool { return holder.owner.SessionID == sessionID }) {
		return nil
	}
	_, _, err := file.fileSystem.updateOwnLocks(ctx, file.open, sessionID, func(_ *attempt, table locktable.Table) (locktable.Table, error) {
		if !slices.ContainsFunc(holders, func(holder lockHolder) bool { return table.HasOwner(holder.owner) }) {
			return table, nil
		}
		return file.claimMapping(table, sessionID, mappingID)
	})
	return err
}

func (file *File) claimMapping(table locktable.Table, sessionID, mappingID uint64) (locktable.Table, error) {
	table, isClaimed := table.ClaimMapping(sessionID, mappingID)
	if !isClaimed {
		return nil, file.newMappingConflict()
	}
	return table, nil
}

func (file *File) newMappingConflict() error {
	return fmt.Errorf("inode %#x is locked as shared memory elsewhere: %w", file.GetInode(), syscall.ENOLCK)
}

// deferClaim leaves the claim of mappingID to the first page read, or reports false if that has begun.
func (t *openTable) deferClaim(open *openInode, mappingID uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !open.sharedMemory.hasPageReads {
		open.sharedMemory.deferredMappingID = mappingID
	}
	return !open.sharedMemory.hasPageReads
}

// recordPageRead returns the mapping whose claim has been deferred, or 0.
func (t *openTable) recordPageRead(open *openInode) (mappingID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	open.sharedMemory.hasPageReads = true
	return open.sharedMemory.deferredMappingID
}

func (t *openTable) finishDeferredClaim(open *openInode) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	open.sharedMemory.deferredMappingID = 0
}

func (t *openTable) listAttachments(open *openInode) []lockHolder {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(open.holders), func(holder lockHolder) bool { return !holder.isAttached })
}
