package replication

import (
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// inbox is the input of one round of a replica.
type inbox struct {
	messages     []*wire.RaftMessage
	messageBytes int64
	proposals    []*proposal
	// read is shared by the reads that began since the last round.
	read                *readBatch
	completedWriteCount int
	localResponses      []*raftpb.Message
	// hasPeerChange asks the replica to recheck the other members at once.
	hasPeerChange bool
	hasTimerFired bool
	// blocksSnapshot means that the replica overlaps a snapshot, so it is behind or has been removed.
	blocksSnapshot bool
	// isRemoved means that a committed descriptor excludes the replica.
	isRemoved bool
}

// mailbox collects the input of the next round of replica. It is safe for concurrent use.
type mailbox struct {
	replica *Replica

	mutex sync.Mutex
	inbox inbox
	// hasWork is true from a post until the next take. isScheduled is true while
	// the replica is in the scheduler's queue or on a worker.
	hasWork     bool
	isScheduled bool
	isClosed    bool
}

// post lets update change the inbox, and schedules a round. It never blocks. It
// returns false, without a call of update, if the replica has shut down.
func (m *mailbox) post(update func(*inbox)) bool {
	m.mutex.Lock()
	if m.isClosed {
		m.mutex.Unlock()
		return false
	}
	update(&m.inbox)
	wasScheduled := m.isScheduled
	m.hasWork, m.isScheduled = true, true
	m.mutex.Unlock()
	if !wasScheduled {
		m.replica.host.scheduler.enqueue(m.replica)
	}
	return true
}

func (r *Replica) scheduleRound() {
	r.mailbox.post(func(*inbox) {})
}

// postMessage drops message if a limit is reached. The leader repeats what is lost.
func (m *mailbox) postMessage(message *wire.RaftMessage) {
	byteCount := int64(measureEntries(message))
	m.post(func(inbox *inbox) {
		if len(inbox.messages) < maxInboxMessageCount && (byteCount == 0 || m.replica.host.inboundBytes.Load() < maxInboundBytes) {
			m.replica.host.inboundBytes.Add(byteCount)
			inbox.messageBytes += byteCount
			inbox.messages = append(inbox.messages, message)
		}
	})
}

// takeInbox empties the mailbox. If isLast, later posts fail.
func (m *mailbox) takeInbox(isLast bool) inbox {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	taken := m.inbox
	m.inbox, m.hasWork, m.isClosed = inbox{}, false, m.isClosed || isLast
	m.replica.host.inboundBytes.Add(-taken.messageBytes)
	return taken
}

// hasInput reports whether another round is certain to follow.
func (m *mailbox) hasInput() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.hasWork
}

// finishRound reports whether the replica needs another round.
func (m *mailbox) finishRound() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isScheduled = m.hasWork
	return m.hasWork
}
