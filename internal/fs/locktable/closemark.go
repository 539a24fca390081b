package locktable

import "slices"

// closeMark is the Type of an entry that announces a close after which the locks of its Owner may be released.
// Its ProcessID holds the number of that close, and it covers no byte. It lasts while its owner has a lock.
const closeMark = mappingClaim + 1

// MakeCloseMark returns the entry for the close of owner with closeNumber.
func MakeCloseMark(owner Owner, closeNumber uint32) Lock {
	return Lock{Owner: owner, Type: closeMark, FirstOffset: -1, LastOffset: -1, ProcessID: closeNumber}
}

func (l Lock) isCloseMark() bool { return l.Type == closeMark }

func (l Lock) isGranted() bool { return !l.isClaim() && !l.isCloseMark() }

// ReplaceCloseMarks returns the table in which the marks of sessionID are those of marks whose owner has a lock.
func (t Table) ReplaceCloseMarks(sessionID uint64, marks []Lock) Table {
	hasLock := func(mark Lock) bool {
		return slices.ContainsFunc(t, func(held Lock) bool { return held.isGranted() && held.Owner == mark.Owner })
	}
	result := slices.DeleteFunc(slices.Clone(t), func(held Lock) bool {
		return held.isCloseMark() && held.Owner.SessionID == sessionID && (!slices.Contains(marks, held) || !hasLock(held))
	})
	for _, mark := range marks {
		if hasLock(mark) && !slices.Contains(result, mark) {
			result = append(result, mark)
		}
	}
	return result
}

// ListDecidingMarks returns the marks of the owners whose locks exclude request, or nil if one of those owners has none.
func (t Table) ListDecidingMarks(request Lock) (marks []Lock) {
	for conflict := t.FindConflict(request); conflict != nil; conflict = t.FindConflict(request) {
		markCount := len(marks)
		for _, held := range t {
			if held.isCloseMark() && held.Owner == conflict.Owner {
				marks = append(marks, held)
			}
		}
		if len(marks) == markCount {
			return nil
		}
		t = t.RemoveOwners(func(owner Owner) bool { return owner == conflict.Owner })
	}
	return marks
}
