package mapping

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
)

// progressTime is the time of the last progress of some work, or zero. It is safe for concurrent use.
type progressTime struct{ last atomic.Pointer[time.Time] }

func (p *progressTime) recordProgress() { p.last.Store(new(time.Now())) }

func (p *progressTime) getTime() time.Time {
	if last := p.last.Load(); last != nil {
		return *last
	}
	return time.Time{}
}

// recordCommit follows each commit that has succeeded.
func (f *mappedFile) recordCommit() {
	f.commitProgress.recordProgress()
	f.server.commitProgress.recordProgress()
}

// beginCommitWait makes each commit of the file restart the timeouts of ctx, until endWait. While the
// file has none running, so does that of any file, because all share the kernel's slots for writebacks.
func (f *mappedFile) beginCommitWait(ctx context.Context) (endWait func()) {
	return clock.BeginQueueWait(ctx, func() time.Time {
		if f.runningCommitCount.Load() == 0 {
			return f.server.commitProgress.getTime()
		}
		return f.commitProgress.getTime()
	})
}
