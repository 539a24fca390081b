package credit

import "time"

// AllowanceLifetime is how long an allowance lasts unless another transfer renews it.
const AllowanceLifetime = 5 * time.Second

// allowanceWindowCount is the size of the pool in windows. It lets a sole sender fill one window without asking.
const allowanceWindowCount = 2

// allowancePool holds the bytes that senders may have in flight without a credit.
type allowancePool struct {
	bySender map[uint64]allowance
	// byteCount is the sum over bySender.
	byteCount int64
}

type allowance struct {
	byteCount int64
	expiry    time.Time
}

// renewAllowance returns the new allowance of senderID. A sender gets at most half of what the
// others leave of capacityBytes, so that small demands are met beside large ones.
func (p *allowancePool) renewAllowance(senderID uint64, demandBytes, capacityBytes int64, now time.Time) int64 {
	otherBytes := p.byteCount - p.bySender[senderID].byteCount
	byteCount := max(min(demandBytes, (capacityBytes-otherBytes)/2), 0)
	p.bySender[senderID], p.byteCount = allowance{byteCount, now.Add(AllowanceLifetime)}, otherBytes+byteCount
	return byteCount
}

func (p *allowancePool) expireAllowances(now time.Time) {
	for senderID, held := range p.bySender {
		if !now.Before(held.expiry) {
			p.byteCount -= held.byteCount
			delete(p.bySender, senderID)
		}
	}
}
