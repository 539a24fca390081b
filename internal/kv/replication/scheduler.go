package replication

import (
	"context"
	"runtime"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// minWorkerCount keeps a small machine responsive while some workers wait for the disk.
	minWorkerCount       = 8
	maxInboxMessageCount = 4096
)

// scheduler runs the replicas that have work, in arrival order, on a fixed set of workers.
type scheduler struct {
	mutex   sync.Mutex
	hasWork sync.Cond
	// queue holds each replica at most once.
	queue     []*Replica
	isStopped bool
}

func newScheduler() *scheduler {
	s := &scheduler{}
	s.hasWork.L = &s.mutex
	return s
}

// run returns when ctx has ended and the workers have stopped.
func (s *scheduler) run(ctx context.Context) {
	var workers sync.WaitGroup
	for range max(runtime.GOMAXPROCS(0), minWorkerCount) {
		workers.Go(func() {
			for replica := s.dequeue(nil); replica != nil; replica = s.dequeue(replica) {
				replica.process()
			}
		})
	}
	<-ctx.Done()
	s.mutex.Lock()
	s.isStopped = true
	s.mutex.Unlock()
	s.hasWork.Broadcast()
	workers.Wait()
}

func (s *scheduler) enqueue(replica *Replica) {
	s.mutex.Lock()
	s.queue = append(s.queue, replica)
	s.mutex.Unlock()
	s.hasWork.Signal()
}

// dequeue waits for a replica, and returns nil after a stop. processed, if it
// has received more work, joins the queue without waking another worker.
func (s *scheduler) dequeue(processed *Replica) *Replica {
	hasMoreWork := processed != nil && processed.mailbox.finishRound()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if hasMoreWork {
		s.queue = append(s.queue, processed)
	}
	for len(s.queue) == 0 && !s.isStopped {
		s.hasWork.Wait()
	}
	if s.isStopped {
		return nil
	}
	replica := s.queue[0]
	s.queue[0], s.queue = nil, s.queue[1:]
	return replica
}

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

type mailbox struct {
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
func (r *Replica) post(update func(*inbox)) bool {
	m := &r.mailbox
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
		r.host.scheduler.enqueue(r)
	}
	return true
}

func (r *Replica) scheduleRound() {
	r.post(func(*inbox) {})
}

// postMessage drops message if a limit is reached. The leader repeats what is lost.
func (r *Replica) postMessage(message *wire.RaftMessage) {
	byteCount := int64(measureEntries(message))
	r.post(func(inbox *inbox) {
		if len(inbox.messages) < maxInboxMessageCount && (byteCount == 0 || r.host.inboundBytes.Load() < maxInboundBytes) {
			r.host.inboundBytes.Add(byteCount)
			inbox.messageBytes += byteCount
			inbox.messages = append(inbox.messages, message)
		}
	})
}

// takeInbox empties the mailbox. If isLast, later posts fail.
func (r *Replica) takeInbox(isLast bool) inbox {
	m := &r.mailbox
	m.mutex.Lock()
	defer m.mutex.Unlock()
	taken := m.inbox
	m.inbox, m.hasWork, m.isClosed = inbox{}, false, m.isClosed || isLast
	r.host.inboundBytes.Add(-taken.messageBytes)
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
