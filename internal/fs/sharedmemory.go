package fs

// Each client has its own copy of the pages of a mapped file, so the users of only one copy may hold record locks.
// The lock table names that copy in a claim. A lock call of an owner with a writable mapping makes the claim.
//
// The owner of an attachment (Lock.IsAttachment) may map the file later, and never lock again. Nothing reports the
// mapping or its use of a cached page. The invariant therefore depends on neither: a client that holds an attachment
// has the claim, or has read no page of the file. Whichever of the lock call and the page read is later makes the claim.
//
// Such an owner would also never notice the end of its session. That drops the pages, and fails later page reads.

import (
	"context"
	"fmt"
	"math"
	"slices"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs/locktable"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// minLMDBLockFileSize is the size of LMDB's lock file with one reader slot.
const minLMDBLockFileSize = 192

// sharedMemoryState is the part of openInode that orders its attachments, page reads and changes.
type sharedMemoryState struct {
	// pageCache is nil before the first page read.
	pageCache Cache
	// mappingID is 0 before the first attempt of an attachment, and then its Lock.MappingID.
	mappingID uint64
	// readWriteOpeners has an element for each File with O_RDWR and an opener. See process_fence.go.
	readWriteOpeners []*opener
	// dependentSessionID is 0, or the session whose pin has schema.PinIndexFieldIsDependent.
	dependentSessionID uint64
}

// admitMappingUser returns table with the claim that lock needs, or ENOLCK. request has no conflict in table.
func (file *File) admitMappingUser(a *attempt, table locktable.Table, request locktable.Lock, lock Lock) (_ locktable.Table, err error) {
	if lock.MappingID == 0 || lock.Type == LockUnlock || lock.IsFlock {
		return table, nil
	}
	needsClaim := !lock.IsMappingPending
	if lock.IsAttachment {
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
	if hasPageReads := file.fileSystem.openTable.recordAttachment(file.open, lock.MappingID); hasPageReads || !lock.IsMappingPending {
		return true, nil
	}
	// A refused page read gives SIGBUS. LMDB always maps the file after its lock of byte 0, so it is refused earlier.
	if lock.LastOffset != 0 {
		return false, nil
	}
	return a.isStatFieldWithin(file.GetInode(), wire.ExtentFieldLength, minLMDBLockFileSize, math.MaxInt64)
}

// AdmitPageRead precedes each read of a page into pageCache, which the mappings of all processes share. If this client holds an
// attachment, it fails with ENOLCK while another copy has the claim. If it has lost one, it fails with ErrSessionExpired until that file is closed.
func (file *File) AdmitPageRead(ctx context.Context, pageCache Cache) error {
	f := file.fileSystem
	mappingID := f.openTable.recordPageRead(file.open, pageCache)
	if mappingID == 0 {
		return nil
	}
	ctx, cancel := detachFromCall(ctx)
	defer cancel()
	return file.open.runExclusively(ctx, func(ctx context.Context) error {
		owners, sessionID := f.openTable.listAttachedOwners(file.open), f.session.id.Load()
		if len(owners) == 0 {
			return nil
		}
		if slices.ContainsFunc(owners, func(owner locktable.Owner) bool { return owner.SessionID != sessionID }) {
			return ErrSessionExpired
		}
		_, _, err := f.updateOwnLocks(ctx, file.open, sessionID, func(_ *attempt, table locktable.Table) (locktable.Table, error) {
			if !slices.ContainsFunc(owners, table.HasOwner) {
				return table, nil
			}
			return file.claimMapping(table, sessionID, mappingID)
		})
		return err
	})
}

// dropAttachedPages follows the replacement of an expired session.
func (f *FileSystem) dropAttachedPages() {
	for _, pageCache := range f.openTable.listAttachedCaches() {
		pageCache.Expire()
	}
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

func (t *openTable) recordAttachment(open *openInode, mappingID uint64) (hasPageReads bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	open.sharedMemory.mappingID = mappingID
	return open.sharedMemory.pageCache != nil
}

func (t *openTable) recordPageRead(open *openInode, pageCache Cache) (mappingID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	open.sharedMemory.pageCache = pageCache
	return open.sharedMemory.mappingID
}

// listAttachedOwners includes the owners whose session has ended.
func (t *openTable) listAttachedOwners(open *openInode) (owners []locktable.Owner) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, holder := range open.holders {
		if holder.isAttached {
			owners = append(owners, holder.owner)
		}
	}
	return owners
}

func (t *openTable) listAttachedCaches() (pageCaches []Cache) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, open := range t.inodes {
		if open.sharedMemory.pageCache != nil && slices.ContainsFunc(open.holders, func(holder lockHolder) bool { return holder.isAttached }) {
			pageCaches = append(pageCaches, open.sharedMemory.pageCache)
		}
	}
	return pageCaches
}
