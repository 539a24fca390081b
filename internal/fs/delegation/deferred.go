package delegation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// deferredWrite is what a holder needs to repeat a write that returned before its record was durable.
type deferredWrite struct {
	record   *wire.LogRecord
	isAppend bool
	// operations fence a lock holder, and clear the privilege bits.
	operations []*wire.Operation
}

// replayKey marks the context of a holder's own repetitions, which must not wait for its end.
type replayKey struct{}

func (h *holder) isReplaying(ctx context.Context) bool {
	return h.manager.defersDurability && ctx.Value(replayKey{}) == h
}

// replayDeferredWrites repeats, in order, the deferred writes that the delegation has not committed.
// The client's other calls on the file wait meanwhile. After an error, the remaining writes are lost.
func (h *holder) replayDeferredWrites(ctx context.Context) error {
	h.mutex.Lock()
	writes, durableSequence := h.deferredWrites, max(h.lastSequence, h.durable.Sequence)
	h.mutex.Unlock()
	ctx = context.WithValue(ctx, replayKey{}, h)
	writer := h.manager.store.NewWriter(h.grant.GetGroup())
	for _, write := range writes {
		record, err := write.record, h.outcomeError
		if record.Sequence <= durableSequence {
			continue
		}
		if err == nil {
			_, err = writer.Write(ctx, content.WriteRequest{
				Offset: record.Offset, IsAppend: write.isAppend, Data: bytes.NewReader(record.Data), Length: int64(len(record.Data)), Operations: write.operations,
			})
		}
		if err != nil {
			h.manager.logger.Error("deferred writes were lost", "inode", h.grant.GetGroup(), "offset", record.Offset, "error", err)
			return newLossError(h.grant.GetGroup(), err)
		}
	}
	return nil
}

// newLossError wraps only an errno, because its callers would take cause for the result of their own request.
func newLossError(inode uint64, cause error) error {
	errno := syscall.EIO
	if errors.Is(cause, kvclient.ErrNoSpace) {
		errno = syscall.ENOSPC
	}
	return fmt.Errorf("a deferred write to inode %#x failed (%s): %w", inode, cause.Error(), errno)
}

// Sync returns once every write that has returned is durable, and fails if one was lost.
func (s *Stream) Sync(ctx context.Context) error {
	s.mutex.Lock()
	held := s.holder
	s.mutex.Unlock()
	if held == nil || !s.manager.defersDurability {
		return nil
	}
	if _, isHeld, err := held.WaitForRecords(ctx); isHeld || err != nil {
		return err
	}
	return held.lossError
}

// ForgetLoss lets the file be changed again after a deferred write was lost.
func (s *Stream) ForgetLoss() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.holder == nil {
		return
	}
	select {
	case <-s.holder.ended:
		s.manager.kv.RemoveHolder(s.holder)
		s.holder = nil
	default:
	}
}
