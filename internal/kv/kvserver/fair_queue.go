package kvserver

import (
	"slices"
	"sync"
	"time"
)

const (
	// sharedCommitCount commits of busy senders can be ahead of that of a quiet one. They take about as long to apply as it takes to replicate.
	sharedCommitCount = 64
	// minSenderCommitCount is the least share of a sender.
	minSenderCommitCount = 8
	// quietSenderDuration is how long the shares apply after a commit of a quiet sender.
	quietSenderDuration = 250 * time.Millisecond
	// maxFairDelay bounds the wait of a commit. Slower commits wait for a disk or a link, where a share would only shrink the batches.
	maxFairDelay = 100 * time.Millisecond
)

// fairQueue keeps the backlog of busy senders out of a range's log, where no commit can pass another.
//
// A sender is quiet if its commits do not overlap. Only while there are such senders does each have a share
// of the commits in progress, because longer batches give busy ones more throughput. The zero value is ready for use.
type fairQueue struct {
	mutex   sync.Mutex
	senders map[uint64]*senderQueue
	// quietTime is the time of the last commit of a quiet sender beside the commits of another.
	quietTime time.Time
}

// senderQueue exists while runningCount is positive.
type senderQueue struct {
	runningCount int
	// isBusy reports that two of its commits have overlapped.
	isBusy bool
	// Each of waiters is closed when its commit may run.
	waiters []chan struct{}
}

// beginCommit returns when a commit of senderID may be proposed. endCommit must follow.
// senderID is 0 for the idempotent commits of all senders, such as heartbeats, which never wait.
func (q *fairQueue) beginCommit(senderID uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	sender := q.findOrAddSenderLocked(senderID)
	sender.isBusy = sender.runningCount > 0
	if senderID == 0 || len(sender.waiters) == 0 && q.hasRoomLocked(sender) {
		sender.runningCount++
		return
	}
	admitted := make(chan struct{})
	sender.waiters = append(sender.waiters, admitted)
	q.mutex.Unlock()
	select {
	case <-admitted:
	case <-time.After(maxFairDelay):
	}
	q.mutex.Lock()
	if index := slices.Index(sender.waiters, admitted); index >= 0 {
		sender.waiters, sender.runningCount = slices.Delete(sender.waiters, index, index+1), sender.runningCount+1
	}
}

func (q *fairQueue) endCommit(senderID uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	sender := q.senders[senderID]
	for sender.runningCount--; len(sender.waiters) > 0 && q.hasRoomLocked(sender); sender.runningCount++ {
		close(sender.waiters[0])
		sender.waiters = sender.waiters[1:]
	}
	if sender.runningCount == 0 {
		if delete(q.senders, senderID); !sender.isBusy && senderID != 0 && len(q.senders) > 0 {
			q.quietTime = time.Now()
		}
	}
}

func (q *fairQueue) findOrAddSenderLocked(senderID uint64) *senderQueue {
	if q.senders == nil {
		q.senders = map[uint64]*senderQueue{}
	}
	if q.senders[senderID] == nil {
		q.senders[senderID] = &senderQueue{}
	}
	return q.senders[senderID]
}

func (q *fairQueue) hasRoomLocked(sender *senderQueue) bool {
	return sender.runningCount < max(minSenderCommitCount, sharedCommitCount/len(q.senders)) || time.Since(q.quietTime) > quietSenderDuration
}
