package credit

import (
	"cmp"
	"slices"
	"time"
)

// fairQueue orders the requests of one class by weighted fair queueing. Virtual time counts the bytes that each
// waiting sender would have got from a node that serves all at once. The request that would end first there is next.
type fairQueue struct {
	// flows holds each sender that has a request in any state.
	flows map[uint64]*flow
	// waitingFlows holds the flows with waiters, in order of arrival.
	waitingFlows []*flow
	virtualTime  int64

	waitingBytes, grantedBytes, expiredBytes int64
	// activeTime is when a transfer of the class last began or ended.
	activeTime time.Time
}

// flow is the state of one sender in one class.
type flow struct {
	// waiters ascends by rank, and then by sequence.
	waiters []*entry
	// startTime is the virtual time at which the service of the first waiter begins.
	startTime    int64
	grantedCount int
	expiredIDs   []ID
}

func (f *flow) getFinishTime() int64 {
	return f.startTime + f.waiters[0].ByteCount
}

// isLate is true for a sender with an expired credit, which gets no further one.
func (f *flow) isLate() bool { return len(f.expiredIDs) > 0 }

func (q *fairQueue) addWaiter(waiter *entry) {
	sender := q.flows[waiter.ID.SenderID]
	if sender == nil {
		sender = &flow{}
		q.flows[waiter.ID.SenderID] = sender
	}
	if len(sender.waiters) == 0 {
		sender.startTime, q.waitingFlows = max(sender.startTime, q.virtualTime), append(q.waitingFlows, sender)
	}
	index, _ := slices.BinarySearchFunc(sender.waiters, waiter, func(a, b *entry) int {
		return cmp.Or(cmp.Compare(a.Rank, b.Rank), cmp.Compare(a.ID.Sequence, b.ID.Sequence))
	})
	waiter.flow, sender.waiters = sender, slices.Insert(sender.waiters, index, waiter)
	q.waitingBytes += waiter.ByteCount
}

func (q *fairQueue) removeWaiter(waiter *entry) {
	sender := waiter.flow
	if sender.waiters = removeElement(sender.waiters, waiter); len(sender.waiters) == 0 {
		q.waitingFlows = removeElement(q.waitingFlows, sender)
	}
	q.waitingBytes -= waiter.ByteCount
}

// takeWaiter removes and returns the next request, or nil.
func (q *fairQueue) takeWaiter() *entry {
	var next *flow
	for _, candidate := range q.waitingFlows {
		if !candidate.isLate() && (next == nil || candidate.getFinishTime() < next.getFinishTime()) {
			next = candidate
		}
	}
	if next == nil {
		return nil
	}
	waiter := next.waiters[0]
	q.virtualTime = max(q.virtualTime+waiter.ByteCount/int64(len(q.waitingFlows)), next.startTime)
	next.startTime = next.getFinishTime()
	q.removeWaiter(waiter)
	return waiter
}

func removeElement[T comparable](elements []T, element T) []T {
	index := slices.Index(elements, element)
	return slices.Delete(elements, index, index+1)
}
