package delegation

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/base/slowlog"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

func getRecordBytes(record *wire.LogRecord) int64 {
	return int64(len(record.Data)) + wire.LogRecordOverheadBytes
}

// raiseBufferLimit follows a commit at which the inode's replicas have withheld the space of bufferLimit.
func (h *holder) raiseBufferLimit(bufferLimit int64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if bufferLimit > h.bufferLimit {
		h.budget.Release(bufferLimit - h.bufferLimit)
		h.bufferLimit = bufferLimit
	}
}

// reserveMemory returns errNotApplied if the delegation ends first, or in an outage.
func (h *holder) reserveMemory(ctx context.Context, byteCount int64) error {
	if !h.budget.TryAcquire(byteCount) {
		h.blockedCount.Add(1)
		err := h.waitForBudget(ctx, h.budget, byteCount)
		if h.blockedCount.Add(-1); err != nil {
			return err
		}
	}
	if shared := h.manager.budget; !shared.TryAcquire(byteCount) {
		if err := h.waitForBudget(ctx, shared, byteCount); err != nil {
			h.budget.Release(byteCount)
			return err
		}
	}
	h.manager.bufferedBytes.Add(byteCount)
	return nil
}

func (h *holder) waitForBudget(ctx context.Context, budget *semaphore.Weighted, byteCount int64) error {
	m := h.manager
	h.wakeUp()
	defer slowlog.BeginStep().End(ctx, "wait for a checkpoint")
	ctx, cancel := h.withProgressTimeout(ctx)
	defer cancel()
	waitContext, cancelWait := m.cancelInOutage(ctx, func() time.Time { return *m.checkpointTime.Load() })
	defer cancelWait()
	defer context.AfterFunc(h.accepting, cancelWait)()
	switch {
	case budget.Acquire(waitContext, byteCount) == nil:
		return nil
	case ctx.Err() != nil:
		return fmt.Errorf("wait for a checkpoint of inode %#x: %w: %w", h.grant.GetGroup(), kvclient.ErrUnavailable, ctx.Err())
	default:
		return errNotApplied
	}
}

// withProgressTimeout limits a wait for the commits of the holder. The time in which they wait in a queue that advances does not count.
func (h *holder) withProgressTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	kv := h.manager.kv
	ctx, cancel := clock.WithCallTimeout(ctx, kv.GetTimeout())
	endWait := clock.BeginQueueWait(ctx, func() time.Time {
		if h.getEnding() == endByRevocation {
			return time.Time{}
		}
		return h.manager.store.GetChunkClient().GetLastTransferTime()
	})
	endCallWait := clock.BeginCallWait(ctx, func() *clock.CallProgress { return h.progress })
	return ctx, func() {
		endCallWait()
		endWait()
		cancel()
	}
}

func (h *holder) releaseMemory(byteCount int64) {
	h.manager.bufferedBytes.Add(-byteCount)
	h.manager.budget.Release(byteCount)
	h.budget.Release(byteCount)
}
