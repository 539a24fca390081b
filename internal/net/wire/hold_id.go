package wire

import "time"

// The two highest bits of HoldRequest.hold_id give its kind.
//
// A range has room for few holds, and each client needs some for each large directory that it lists. A leader
// with many holds therefore replaces the shareable ones of a group with a common hold, which only it can name.
const (
	commonHoldBit    = 1 << 63
	shareableHoldBit = 1 << 62
)

// holdEpochDuration is the period in which new snapshots alternate between the two common holds of a group.
// Each can therefore expire, although the snapshots always overlap. The lowest bit of an ID selects one.
const holdEpochDuration = 5 * time.Minute

// MakeHoldID returns the ID of a hold that only its client uses.
func MakeHoldID(randomBits uint64) uint64 { return randomBits &^ (commonHoldBit | shareableHoldBit) }

// MakeShareableHoldID returns the ID of a hold on one group that begins at timestamp, and that a common hold may replace.
func MakeShareableHoldID(randomBits uint64, timestamp int64) uint64 {
	return MakeHoldID(randomBits)&^1 | shareableHoldBit | uint64(timestamp/int64(holdEpochDuration))&1
}

// IsCommonHoldID reports whether no client may send holdID.
func IsCommonHoldID(holdID uint64) bool { return holdID&commonHoldBit != 0 }

// FindCommonHoldID returns the ID of the hold that may replace that of a request for group.
func (r *HoldRequest) FindCommonHoldID(group uint64) (commonID uint64, isShareable bool) {
	return commonHoldBit | group<<1 | r.HoldId&1, r.HoldId&shareableHoldBit != 0 && r.LastGroup == group
}
