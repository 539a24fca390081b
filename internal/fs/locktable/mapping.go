package locktable

import "slices"

// mappingClaim is the Type of the entry that names the one writable shared mapping whose
// users may hold record locks. Its Owner.ID identifies the mapping, and it covers no byte.
// It lasts while its session has a record lock.
const mappingClaim = Write + 1

// ClaimMapping returns the table with a claim of mappingID in sessionID, or false if another mapping has the claim.
func (t Table) ClaimMapping(sessionID, mappingID uint64) (Table, bool) {
	t = t.RemoveUnusedClaim()
	claim := Lock{Owner: Owner{SessionID: sessionID, ID: mappingID}, Type: mappingClaim, FirstOffset: -1, LastOffset: -1}
	if index := slices.IndexFunc(t, Lock.isClaim); index >= 0 {
		return t, t[index] == claim
	}
	return append(slices.Clip(t), claim), true
}

// SharesLockWithOtherMapping reports whether request overlaps a record lock of a session in which another mapping than mappingID has the claim.
func (t Table) SharesLockWithOtherMapping(request Lock, mappingID uint64) bool {
	index := slices.IndexFunc(t, Lock.isClaim)
	if index < 0 || t[index].Owner == (Owner{SessionID: request.Owner.SessionID, ID: mappingID}) {
		return false
	}
	return slices.ContainsFunc(t, func(held Lock) bool {
		return held.Owner.SessionID == t[index].Owner.SessionID && !held.Owner.IsFlock && held.Owner != request.Owner && held.overlaps(request)
	})
}

// HasClaim reports whether a mapping of sessionID has the claim.
func (t Table) HasClaim(sessionID uint64) bool {
	return slices.ContainsFunc(t, func(held Lock) bool { return held.isClaim() && held.Owner.SessionID == sessionID })
}

func (l Lock) isClaim() bool { return l.Type == mappingClaim }

// RemoveUnusedClaim returns the table without a claim whose session has no record lock.
func (t Table) RemoveUnusedClaim() Table {
	index := slices.IndexFunc(t, Lock.isClaim)
	if index < 0 || slices.ContainsFunc(t, func(held Lock) bool {
		return !held.isClaim() && !held.Owner.IsFlock && held.Owner.SessionID == t[index].Owner.SessionID
	}) {
		return t
	}
	return slices.Delete(slices.Clone(t), index, index+1)
}
