package replication

import "golang.org/x/time/rate"

const (
	transferBurstCount = 16
	// A transfer is urgent if requests or an operator wait for it. An idle range can wait, and stays if the fault ends first.
	urgentTransfersPerSecond = 200
	idleTransfersPerSecond   = 10
)

// transferLimiter limits the rate at which leadership leaves a node that avoids it. Each transfer costs
// syncs at every voter and a redirection for every client, and hundreds at once would overload the peers.
type transferLimiter struct {
	urgent, idle *rate.Limiter
}

func newTransferLimiter() transferLimiter {
	return transferLimiter{rate.NewLimiter(urgentTransfersPerSecond, transferBurstCount), rate.NewLimiter(idleTransfersPerSecond, transferBurstCount)}
}

func (l transferLimiter) allowTransfer(isUrgent bool) bool {
	if isUrgent {
		return l.urgent.Allow()
	}
	return l.idle.Allow()
}
