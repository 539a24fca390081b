package locktable

import "slices"

// mappingClaim is the Type of the entry that names the one writable shared mapping whose
// users may hold record locks. Its Owner.ID identifies the mapping, and it covers no byte.
// It lasts while its session has a record lock.
const mappingClaim = Write + 1

// abandonedMappingID replaces the Owner.ID of a claim that its session has passed on by ending. No mapping has it.
const abandonedMappingID = 0

func makeClaim(sessionID, mappingID uint64) Lock {
	return Lock{Owner: Owner{SessionID: sessionID, ID: mappingID}, Type: mappingClaim, FirstOffset: -1, LastOffset: -1}
}

// ClaimMapping returns the table with a claim of mappingID in sessionID, or false if another mapping has the claim.
func (t Table) ClaimMapping(sessionID, mappingID uint64) (Table, bool) {
	t, claim := t.RemoveUnusedClaims(), makeClaim(sessionID, mappingID)
	if index := slices.IndexFunc(t, Lock.isClaim); index >= 0 {
		return t, t[index] == claim
	}
	return append(slices.Clip(t), claim), true
}

// SharesLockWithOtherMapping reports whether request, or a lock that its owner already has, overlaps
// a record lock of a session in which another mapping than mappingID has a claim.
func (t Table) SharesLockWithOtherMapping(request Lock, mappingID uint64) bool {
	locks := t.RemoveOwners(func(owner Owner) bool { return owner != request.Owner }).SetLock(request)
	return slices.ContainsFunc(t, func(claim Lock) bool {
		return claim.isClaim() && claim != makeClaim(request.Owner.SessionID, mappingID) && t.sharesRecordLock(claim.Owner.SessionID, locks...)
	})
}

// sharesRecordLock reports whether one of locks is a record lock that overlaps a record lock of sessionID.
func (t Table) sharesRecordLock(sessionID uint64, locks ...Lock) bool {
	return slices.ContainsFunc(t, func(held Lock) bool {
		return held.isRecordLockOf(sessionID) && slices.ContainsFunc(locks, func(lock Lock) bool { return lock.isRecordLockOf(lock.Owner.SessionID) && lock.overlaps(held) })
	})
}

// RemoveSession returns the table without the locks of sessionID. If that had a claim, it may have committed only a part of its stores.
// A program repairs that only if it finds no other user, so each session that shared one of its locks gets a claim that admits no mapping.
func (t Table) RemoveSession(sessionID uint64) Table {
	remaining := t.RemoveOwners(func(owner Owner) bool { return owner.SessionID == sessionID })
	if !slices.ContainsFunc(t, func(held Lock) bool { return held.isClaimOf(sessionID) && held.Owner.ID != abandonedMappingID }) {
		return remaining
	}
	for _, held := range remaining {
		if claim := makeClaim(held.Owner.SessionID, abandonedMappingID); t.sharesRecordLock(sessionID, held) && !slices.Contains(remaining, claim) {
			remaining = append(remaining, claim)
		}
	}
	return remaining
}

// HasClaim reports whether sessionID has a claim.
func (t Table) HasClaim(sessionID uint64) bool {
	return slices.ContainsFunc(t, func(held Lock) bool { return held.isClaimOf(sessionID) })
}

func (l Lock) isClaim() bool { return l.Type == mappingClaim }

func (l Lock) isClaimOf(sessionID uint64) bool { return l.isClaim() && l.Owner.SessionID == sessionID }

func (l Lock) isRecordLockOf(sessionID uint64) bool {
	return l.isGranted() && !l.Owner.IsFlock && l.Owner.SessionID == sessionID
}

// RemoveUnusedClaims returns the table without the claims whose sessions have no record lock.
func (t Table) RemoveUnusedClaims() Table {
	return slices.DeleteFunc(slices.Clone(t), func(claim Lock) bool {
		return claim.isClaim() && !slices.ContainsFunc(t, func(held Lock) bool { return held.isRecordLockOf(claim.Owner.SessionID) })
	})
}
