package wire

import (
	"cmp"
	"slices"
)

// QuotaGroup is the system group of the Quota records. Only nodes and administrators may change it.
const QuotaGroup uint64 = 9

// CountedKey is the key of each metadata group that counts as one inode with ExtentFieldCoveredBytes.
const CountedKey = "s"

// The fields of a CountedKey that select its account.
const (
	// UsageFieldOwner is the user ID plus 1. A value with 0 is not counted.
	UsageFieldOwner = 11
	// UsageFieldProject is UsageCounter.Project.
	UsageFieldProject = 12
)

// Account is the inodes of one user in one project.
type Account struct {
	Project uint64
	UserID  uint32
}

// Usage is an amount of storage, or a difference of two.
type Usage struct {
	ByteCount, InodeCount int64
}

// Add returns the sum of u and other.
func (u Usage) Add(other Usage) Usage {
	return Usage{u.ByteCount + other.ByteCount, u.InodeCount + other.InodeCount}
}

// Negate returns the difference that cancels u.
func (u Usage) Negate() Usage { return Usage{-u.ByteCount, -u.InodeCount} }

// IsCountedKey reports whether the store counts the usage of key.
func IsCountedKey(group uint64, key []byte) bool {
	return string(key) == CountedKey && GetSpace(group) == SpaceMetadata
}

// GetCharge returns what the value of a CountedKey adds to an account. The result is zero if v is nil or has no owner.
func (v *Value) GetCharge() (Account, Usage) {
	owner := v.GetField(UsageFieldOwner)
	if owner == 0 {
		return Account{}, Usage{}
	}
	return Account{uint64(v.GetField(UsageFieldProject)), uint32(owner - 1)}, Usage{v.GetField(ExtentFieldCoveredBytes), 1}
}

// GetAccount returns the account of the counter.
func (c *UsageCounter) GetAccount() Account { return Account{c.Project, c.UserId} }

// GetUsage returns the value of the counter.
func (c *UsageCounter) GetUsage() Usage { return Usage{c.ByteCount, c.InodeCount} }

// AddUsage changes the value of the counter by difference.
func (c *UsageCounter) AddUsage(difference Usage) {
	c.ByteCount, c.InodeCount = c.ByteCount+difference.ByteCount, c.InodeCount+difference.InodeCount
}

// UsageTable holds the accounts whose usage is not zero.
type UsageTable map[Account]Usage

// AddUsage changes the usage of account by difference.
func (t UsageTable) AddUsage(account Account, difference Usage) {
	if sum := t[account].Add(difference); sum == (Usage{}) {
		delete(t, account)
	} else {
		t[account] = sum
	}
}

// AddCounters adds each of counters to its account.
func (t UsageTable) AddCounters(counters []*UsageCounter) {
	for _, counter := range counters {
		t.AddUsage(counter.GetAccount(), counter.GetUsage())
	}
}

// ListCounters returns one counter for each account, in order of project and user.
func (t UsageTable) ListCounters() []*UsageCounter {
	counters := make([]*UsageCounter, 0, len(t))
	for account, usage := range t {
		counters = append(counters, &UsageCounter{Project: account.Project, UserId: account.UserID, ByteCount: usage.ByteCount, InodeCount: usage.InodeCount})
	}
	slices.SortFunc(counters, func(a, b *UsageCounter) int {
		return cmp.Or(cmp.Compare(a.Project, b.Project), cmp.Compare(a.UserId, b.UserId))
	})
	return counters
}

// SumProjects returns the usage of each project, and the usage of all accounts.
func (t UsageTable) SumProjects() (projects map[uint64]Usage, total Usage) {
	projects = map[uint64]Usage{}
	for account, usage := range t {
		projects[account.Project], total = projects[account.Project].Add(usage), total.Add(usage)
	}
	return projects, total
}

// IsAtByteLimit reports whether the project may get no more bytes.
func (q *Quota) IsAtByteLimit() bool { return q.MaxByteCount > 0 && q.ByteCount >= q.MaxByteCount }

// IsAtInodeLimit reports whether the project may get no more inodes.
func (q *Quota) IsAtInodeLimit() bool { return q.MaxInodeCount > 0 && q.InodeCount >= q.MaxInodeCount }
