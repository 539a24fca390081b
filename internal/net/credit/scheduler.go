package credit

import (
	"slices"
	"time"
)

// Class selects the queue of a request.
type Class uint8

const (
	// Foreground is for the calls of clients.
	Foreground Class = iota
	// Background is for backfill, moves and recoding.
	Background
	// Urgent is for the repair of a payload that the next failure would destroy.
	Urgent
	classCount
)

const (
	// Background gets the window divided by backgroundDivisor within TargetDelay of a transfer of another class.
	backgroundDivisor = 8
	// minRequestBytes accounts for the cost of a transfer that does not depend on its length.
	minRequestBytes = 16 << 10
)

// ID identifies a request.
type ID struct{ SenderID, Sequence uint64 }

// Request asks for one credit.
type Request struct {
	ID        ID
	ByteCount int64
	Class     Class
	// Rank precedes ID.Sequence in the order of one sender's requests. The lowest is first.
	Rank int
	// IsLocal marks work of the node itself, which always ends its credit. That credit does not expire.
	IsLocal bool
}

type state uint8

const (
	stateWaiting state = iota
	stateGranted
	stateExpired
)

type entry struct {
	Request
	flow                   *flow
	state                  state
	arrivalTime, grantTime time.Time
}

// Scheduler holds the credits for one resource of a node. It is not safe for concurrent use.
// After each change, and periodically, the caller collects the result with GrantCredits.
type Scheduler struct {
	window     window
	allowances allowancePool
	queues     [classCount]fairQueue
	entries    map[ID]*entry
	// deliveryCount rises with each transfer that completes.
	deliveryCount uint64
}

// NewScheduler returns a scheduler without requests.
func NewScheduler() *Scheduler {
	s := &Scheduler{window: window{byteCount: initialWindowBytes}, entries: map[ID]*entry{}}
	s.allowances.bySender = map[uint64]allowance{}
	for class := range s.queues {
		s.queues[class].flows = map[uint64]*flow{}
	}
	return s
}

// AddRequest queues request, unless its ID is known. It reports whether that ID already has its credit.
func (s *Scheduler) AddRequest(request Request, now time.Time) (isGranted bool) {
	if known := s.entries[request.ID]; known != nil {
		return known.state != stateWaiting
	}
	request.ByteCount = max(request.ByteCount, minRequestBytes)
	added, queue := &entry{Request: request, arrivalTime: now}, &s.queues[request.Class]
	s.entries[request.ID], queue.activeTime = added, now
	queue.addWaiter(added)
	return false
}

// GrantCredits returns the requests that have got their credits in this call.
func (s *Scheduler) GrantCredits(now time.Time) (grantedIDs []ID) {
	for class := range classCount {
		queue := &s.queues[class]
		for queue.grantedBytes < s.getLimit(class, now) {
			next := queue.takeWaiter()
			if next == nil {
				break
			}
			next.state, next.grantTime = stateGranted, now
			next.flow.grantedCount++
			queue.grantedBytes += next.ByteCount
			grantedIDs = append(grantedIDs, next.ID)
		}
	}
	return grantedIDs
}

func (s *Scheduler) getLimit(class Class, now time.Time) int64 {
	isActive := func(queue *fairQueue) bool { return queue.grantedBytes > 0 || now.Sub(queue.activeTime) < TargetDelay }
	if class == Background && (isActive(&s.queues[Foreground]) || isActive(&s.queues[Urgent])) {
		return s.window.byteCount / backgroundDivisor
	}
	return s.window.byteCount
}

// RecordForegroundWork makes Background yield to work of a client that has no credit of this scheduler.
func (s *Scheduler) RecordForegroundWork(now time.Time) {
	s.queues[Foreground].activeTime = now
}

// CompleteRequest ends the credit of id, if there is one, because its bytes are stored.
func (s *Scheduler) CompleteRequest(id ID, now time.Time) {
	s.deliveryCount++
	if completed := s.entries[id]; completed != nil && completed.state != stateWaiting {
		queue := &s.queues[completed.Class]
		queue.activeTime = now
		s.window.recordDelivery(completed.ByteCount, now.Sub(completed.grantTime), queue.waitingBytes > 0 && queue.grantedBytes >= s.window.byteCount)
	}
	s.CancelRequest(id)
}

// CancelRequest forgets id, if it is known.
func (s *Scheduler) CancelRequest(id ID) {
	canceled := s.entries[id]
	if canceled == nil {
		return
	}
	delete(s.entries, id)
	queue, sender := &s.queues[canceled.Class], canceled.flow
	switch canceled.state {
	case stateWaiting:
		queue.removeWaiter(canceled)
	case stateGranted:
		sender.grantedCount--
		queue.grantedBytes -= canceled.ByteCount
	case stateExpired:
		sender.expiredIDs = removeElement(sender.expiredIDs, id)
		queue.expiredBytes -= canceled.ByteCount
	}
	if len(sender.waiters)+sender.grantedCount+len(sender.expiredIDs) == 0 {
		delete(queue.flows, id.SenderID)
	}
}

// CancelAbandonedRequests forgets the expired credits of senderID whose sequences are not in openSequences.
func (s *Scheduler) CancelAbandonedRequests(senderID uint64, openSequences []uint64) {
	for class := range s.queues {
		if sender := s.queues[class].flows[senderID]; sender != nil {
			for _, id := range slices.Clone(sender.expiredIDs) {
				if !slices.Contains(openSequences, id.Sequence) {
					s.CancelRequest(id)
				}
			}
		}
	}
}

// HasRequest reports whether id waits for a credit, or has one whose bytes may still arrive.
func (s *Scheduler) HasRequest(id ID) bool { return s.entries[id] != nil }

// RenewAllowance returns the bytes that senderID may have in flight without credits during AllowanceLifetime.
// It is 0 while clients queue, because those bytes would pass them. The previous allowance
// then stays in the pool until it expires, since bytes that were sent under it may still arrive.
func (s *Scheduler) RenewAllowance(senderID uint64, demandBytes int64, now time.Time) int64 {
	for _, sender := range s.queues[Foreground].waitingFlows {
		if !sender.isLate() && now.Sub(sender.waiters[0].arrivalTime) > TargetDelay {
			return 0
		}
	}
	return s.allowances.renewAllowance(senderID, demandBytes, allowanceWindowCount*s.window.byteCount, now)
}

// Tick expires credits and allowances. nodeDelay is the longest of the node's scheduler delay and sync latency, on which Raft depends.
func (s *Scheduler) Tick(nodeDelay time.Duration, now time.Time) {
	s.window.recordNodeDelay(nodeDelay)
	s.allowances.expireAllowances(now)
	lifetime := s.window.getLifetime()
	for id, held := range s.entries {
		switch age := now.Sub(held.grantTime); {
		case held.state == stateExpired && age >= lifetime+maxLifetime:
			s.CancelRequest(id)
		case held.state == stateGranted && !held.IsLocal && age >= lifetime:
			held.state = stateExpired
			held.flow.grantedCount--
			held.flow.expiredIDs = append(held.flow.expiredIDs, id)
			s.queues[held.Class].grantedBytes -= held.ByteCount
			s.queues[held.Class].expiredBytes += held.ByteCount
			s.window.recordExpiry(held.ByteCount)
		}
	}
}

// GetDeliveryCount returns the number of completed transfers. The queue advances as long as it rises.
func (s *Scheduler) GetDeliveryCount() uint64 { return s.deliveryCount }

// Statistics is the state of a Scheduler.
type Statistics struct {
	WindowBytes, GrantedBytes, AllowanceBytes, WaitingBytes int64
	// ExpiredBytes were granted, no longer count against the window, and may still arrive.
	ExpiredBytes int64
	// QueueDelay is the average time for which the next request of each of WaitingSenderCount clients
	// has waited. On a node whose deliveries are timely, both omit the clients whose own bytes are late.
	QueueDelay          time.Duration
	WaitingSenderCount  int
	AverageDeliveryTime time.Duration
}

// GetStatistics takes time in proportion to the waiting senders.
func (s *Scheduler) GetStatistics(now time.Time) Statistics {
	statistics := Statistics{WindowBytes: s.window.byteCount, AllowanceBytes: s.allowances.byteCount, AverageDeliveryTime: s.window.averageDeliveryTime}
	for class := range s.queues {
		statistics.GrantedBytes += s.queues[class].grantedBytes
		statistics.ExpiredBytes += s.queues[class].expiredBytes
		statistics.WaitingBytes += s.queues[class].waitingBytes
	}
	for _, sender := range s.queues[Foreground].waitingFlows {
		if !sender.isLate() || s.window.averageDeliveryTime > TargetDelay {
			statistics.QueueDelay += now.Sub(sender.waiters[0].arrivalTime)
			statistics.WaitingSenderCount++
		}
	}
	statistics.QueueDelay /= time.Duration(max(statistics.WaitingSenderCount, 1))
	return statistics
}
