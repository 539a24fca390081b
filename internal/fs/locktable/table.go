// Package locktable holds the advisory locks of one file, with the rules of
// fcntl(2) and flock(2). It does no I/O: the caller stores the encoded table
// and replaces it atomically.
//
// Record locks (POSIX and OFD) cover intervals of bytes. An flock lock is a
// lock on every byte in a class of its own, which never conflicts with a record lock.
package locktable

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
)

// Type is the mode of a lock.
type Type uint8

// The modes. A Table never contains Unlock.
const (
	Unlock Type = iota
	Read
	Write
)

// Owner identifies the locks that replace each other instead of conflicting.
type Owner struct {
	SessionID uint64
	// ID is unique within the session.
	ID      uint64
	IsFlock bool
}

// Lock covers the bytes [FirstOffset, LastOffset]. Its fields, in order and
// big-endian, are the stored format.
type Lock struct {
	Owner       Owner
	Type        Type
	FirstOffset int64
	LastOffset  int64
	// ProcessID is only reported, and has a meaning only on the owner's machine.
	ProcessID uint32
}

func (l Lock) overlaps(other Lock) bool {
	return l.FirstOffset <= other.LastOffset && other.FirstOffset <= l.LastOffset
}

func (l Lock) overlapsOrTouches(other Lock) bool {
	return l.FirstOffset-1 <= other.LastOffset && other.FirstOffset-1 <= l.LastOffset
}

// Table is a set of granted locks. The locks of one owner never overlap, and
// touch only if their types differ. No method changes its receiver.
type Table []Lock

// Decode parses the result of Encode.
func Decode(data []byte) (Table, error) {
	lockSize := binary.Size(Lock{})
	if len(data)%lockSize != 0 {
		return nil, fmt.Errorf("lock table has %d bytes, expected a multiple of %d", len(data), lockSize)
	}
	table := make(Table, len(data)/lockSize)
	_, err := binary.Decode(data, binary.BigEndian, table)
	return table, err
}

// Encode returns the stored form of the table.
func (t Table) Encode() []byte {
	data, _ := binary.Append(nil, binary.BigEndian, t) // Only a type of variable size fails.
	return data
}

// FindConflict returns the lowest lock of another owner that excludes request, or nil.
func (t Table) FindConflict(request Lock) *Lock {
	var conflict *Lock
	for _, held := range t {
		isExcluded := request.Type == Write || request.Type == Read && held.Type == Write
		if isExcluded && held.Owner != request.Owner && held.Owner.IsFlock == request.Owner.IsFlock &&
			held.overlaps(request) && (conflict == nil || held.FirstOffset < conflict.FirstOffset) {
			conflict = &held
		}
	}
	return conflict
}

// SetLock returns the table in which the owner of request holds its interval
// with its type. It splits and joins the owner's locks, and ignores conflicts.
func (t Table) SetLock(request Lock) Table {
	result := make(Table, 0, len(t)+2)
	joined := request
	for _, held := range t {
		switch {
		case held.Owner == request.Owner && held.Type == request.Type && held.overlapsOrTouches(request):
			joined.FirstOffset, joined.LastOffset = min(joined.FirstOffset, held.FirstOffset), max(joined.LastOffset, held.LastOffset)
		case held.Owner == request.Owner && held.overlaps(request):
			if held.FirstOffset < request.FirstOffset {
				before := held
				before.LastOffset = request.FirstOffset - 1
				result = append(result, before)
			}
			if held.LastOffset > request.LastOffset {
				held.FirstOffset = request.LastOffset + 1
				result = append(result, held)
			}
		default:
			result = append(result, held)
		}
	}
	if request.Type != Unlock {
		result = append(result, joined)
	}
	return result
}

// RemoveOwners returns the table without the locks of the owners that isRemoved selects.
func (t Table) RemoveOwners(isRemoved func(Owner) bool) Table {
	return slices.DeleteFunc(slices.Clone(t), func(held Lock) bool { return isRemoved(held.Owner) })
}

// RetainIntervals returns the table in which owner holds no byte outside the locks of retained, which are its own.
func (t Table) RetainIntervals(owner Owner, retained []Lock) Table {
	gaps := Table{{Owner: owner, Type: Write, LastOffset: math.MaxInt64}}
	return t.UnlockIntervals(gaps.UnlockIntervals(retained...)...)
}

// UnlockIntervals returns the table in which the owner of each of locks does not hold its interval.
func (t Table) UnlockIntervals(locks ...Lock) Table {
	for _, lock := range locks {
		lock.Type = Unlock
		t = t.SetLock(lock)
	}
	return t
}

// HasOwner reports whether owner holds any lock.
func (t Table) HasOwner(owner Owner) bool {
	return slices.ContainsFunc(t, func(held Lock) bool { return held.Owner == owner })
}
