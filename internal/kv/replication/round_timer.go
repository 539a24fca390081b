package replication

import (
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
)

// roundTimer schedules the rounds that no message causes. It requires Replica.mutex.
type roundTimer struct {
	clock   clock.Clock
	mailbox *mailbox
	timer   *time.Timer
	// deadline is 0 if the timer is not running.
	deadline time.Duration
}

// setDeadline leaves an earlier timer running, because a needless round is cheaper than a reset in each round.
func (t *roundTimer) setDeadline(deadline time.Duration) {
	if deadline == noDeadline || t.deadline != 0 && t.deadline <= deadline {
		return
	}
	t.deadline = deadline
	delay := max(deadline-t.clock.ReadMonotonic(), minTimerDelay)
	if t.timer == nil {
		t.timer = time.AfterFunc(delay, t.handleExpiry)
	} else {
		t.timer.Reset(delay)
	}
}

func (t *roundTimer) stopTimer() {
	if t.timer != nil {
		t.timer.Stop()
	}
}

func (t *roundTimer) handleExpiry() {
	t.mailbox.post(func(inbox *inbox) { inbox.hasTimerFired = true })
}
