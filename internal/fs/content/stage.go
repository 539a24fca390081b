package content

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/base/slowlog"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// maxPiecesInFlight limits one staging, so that it leaves part of the store's budget to others.
const maxPiecesInFlight = 32

// discardTimeout limits each of the two steps after ErrNoSpace: finishing the pieces in flight, and deleting the intents.
const discardTimeout = 500 * time.Millisecond

// staging sends the intents of one commit. One goroutine at a time may use it.
type staging struct {
	store     *Store
	inode     uint64
	id        *wire.RequestID
	encodedID []byte
	// isCheckpoint says that the staged bytes are those of a log's records.
	isCheckpoint bool
	// hasCommit says that the commit has been built. Its sender then decides the request.
	hasCommit bool
	// ctx ends with the first failure as its cause, and then the staging can only abort.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// pieceContext ends with ctx, or discardTimeout later if the cause is ErrNoSpace.
	pieceContext context.Context
	cancelPieces context.CancelFunc
	// The pieces announce the extensions of their timeouts in extensionContext. A call that waits for them shares extensions.
	extensionContext context.Context
	extensions       *clock.CallProgress
	// slots counts the pieces in flight.
	slots *semaphore.Weighted
	// overdraftSlot is held by the one piece that may be outside the store's budget.
	overdraftSlot *semaphore.Weighted
	pieces        sync.WaitGroup
	attempts      attemptList
	stored        sourceMap
	groups        stagedGroups
}

// beginStaging starts the heartbeats of a new request. The caller must call end.
func (s *Store) beginStaging(ctx context.Context, inode uint64) (*staging, error) {
	id, err := s.kv.NewRequestID(ctx)
	if err != nil {
		return nil, err
	}
	id.CallTimeoutSeconds = uint32(s.kv.GetTimeout() / time.Second)
	stage := &staging{store: s, inode: inode, id: id, encodedID: encodeMessage(id), slots: semaphore.NewWeighted(maxPiecesInFlight)}
	stage.overdraftSlot = semaphore.NewWeighted(1)
	stage.ctx, stage.cancel = context.WithCancelCause(s.lifetime)
	stage.pieceContext, stage.cancelPieces = context.WithCancel(s.lifetime)
	stage.extensionContext, stage.extensions = clock.WithSeparateCallProgress(s.lifetime)
	context.AfterFunc(stage.ctx, stage.endPieces)
	s.tasks.StartTask(stage.sendHeartbeats)
	return stage, nil
}

// end stops the heartbeats and the pieces in flight. Maintenance deletes the
// intents unless the request committed.
//
// That takes seconds, in which a caller that retries after ErrNoSpace would keep
// the disks full. A staging that failed never sends its commit, so it deletes them itself.
func (s *staging) end() {
	s.cancel(ErrTransactionEnded)
	s.pieces.Wait()
	s.cancelPieces()
	if !s.hasCommit {
		// If this abort fails, the anchor aborts the request once its heartbeats are overdue.
		s.store.tasks.StartTask(func() { _, _ = s.store.kv.Settle(s.store.lifetime, s.inode, s.id, false) })
	}
	if errors.Is(context.Cause(s.ctx), kvclient.ErrNoSpace) {
		ctx, cancel := context.WithTimeout(s.store.lifetime, discardTimeout)
		defer cancel()
		_ = s.store.DeleteIntents(ctx, s.inode, s.attempts.listExtents()) // Maintenance deletes what remains.
	}
}

// endPieces follows the end of s.ctx. A canceled piece could still commit, after end has deleted the others.
func (s *staging) endPieces() {
	if errors.Is(context.Cause(s.ctx), kvclient.ErrNoSpace) {
		clock.Sleep(s.pieceContext, discardTimeout)
	}
	s.cancelPieces()
}

func (s *staging) sendHeartbeats() {
	ticker := time.NewTicker(kvclient.HeartbeatInterval)
	defer ticker.Stop()
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-ticker.C:
		}
		// After any other error the request may still commit, and the commit reports the truth.
		if err := s.store.kv.Heartbeat(s.ctx, s.inode, s.id); errors.Is(err, kvclient.ErrAborted) {
			s.cancel(err)
		}
	}
}

// stageExtent stages the source interval of extent. It reads the bytes from
// data at [0, extent.Length), with parallel calls, and returns once it has read
// them all, which is before they are durable.
func (s *staging) stageExtent(ctx context.Context, extent *wire.Extent, data io.ReaderAt) error {
	defer context.AfterFunc(ctx, func() { s.cancel(ctx.Err()) })()
	defer slowlog.BeginStep().End(ctx, "start to stage the pieces")
	defer clock.BeginQueueWait(ctx, s.getProgressTime)()
	var reads sync.WaitGroup
	var hasSlowRead atomic.Bool
	for intent := range s.planIntents(extent) {
		if hasSlowRead.Swap(false) {
			reads.Wait() // The memory of a slow read is outside the budget.
		}
		memory, isReserved := s.reserveMemory(intent.Length)
		if !isReserved {
			break
		}
		payload := buffer.Allocate(int(intent.Length))
		reads.Add(1)
		s.pieces.Go(func() {
			defer s.releaseMemory(payload, memory)
			err := ReadWithinBudget(memory.semaphore, data, payload.Bytes(), intent.Offset-extent.Offset, func() { hasSlowRead.Store(true) })
			if err != nil {
				s.cancel(err)
			}
			reads.Done()
			if err == nil && intent.IsCoded {
				s.commitCodedChunk(intent, payload)
			} else if err == nil {
				s.commitPiece(intent, payload)
			}
		})
	}
	reads.Wait()
	return context.Cause(s.ctx)
}

// getProgressTime returns the time from which the timeouts of a call that waits for the pieces count.
func (s *staging) getProgressTime() time.Time {
	return clock.SelectLaterTime(s.store.chunks.GetLastTransferTime(), s.extensions.GetLastTime())
}

func (s *staging) commitPiece(piece *wire.Extent, payload *buffer.Buffer) {
	if err := s.storeIntent(piece, payload); err != nil {
		s.failIntent(piece, err)
		return
	}
	s.store.counters.replicatedBytes.Add(piece.Length)
}

func (s *staging) failIntent(intent *wire.Extent, err error) {
	s.cancel(fmt.Errorf("stage %d bytes at source offset %d of inode %#x: %w", intent.Length, intent.SourceOffset, s.inode, err))
}

func countPieces(length int64) int64 { return (length + PieceSize - 1) / PieceSize }

// reserveMemory waits for slots and for the budget. It reports false if the staging has failed.
func (s *staging) reserveMemory(length int64) (_ reservation, isReserved bool) {
	if s.slots.Acquire(s.ctx, countPieces(length)) != nil {
		return reservation{}, false
	}
	memory, err := s.store.stagingBudget.reserve(s.ctx, int64(buffer.GetCapacity(int(length))))
	if err != nil || memory.isOverdraft() && s.overdraftSlot.Acquire(s.ctx, 1) != nil {
		s.slots.Release(countPieces(length))
		return reservation{}, false
	}
	return memory, true
}

func (s *staging) releaseMemory(payload *buffer.Buffer, memory reservation) {
	length := int64(len(payload.Bytes()))
	payload.Release()
	if memory.release(s.ctx.Err() == nil); memory.isOverdraft() {
		s.overdraftSlot.Release(1)
	}
	s.slots.Release(countPieces(length))
}

// buildIntent is guarded, so that a retry changes neither the timestamp nor the mark of the intent.
func (s *staging) buildIntent(intent *wire.Extent) *wire.Operation {
	key := wire.AppendOffset(schema.IntentPrefix(s.inode, intent.SourceId, intent.SourceOffset), intent.GetSourceEndOffset())
	operation := kvclient.Put(schema.GetExtentGroup(s.inode, intent), key, &wire.Value{Data: s.encodedID}).WithGuards(kvclient.IsAbsent()).WithMark()
	operation.RepeatsRecords = s.isCheckpoint
	return operation
}

// waitForPieces returns nil only if every intent is acknowledged.
func (s *staging) waitForPieces(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { s.cancel(ctx.Err()) })()
	defer slowlog.BeginStep().End(ctx, "wait for the staged pieces")
	defer clock.BeginQueueWait(ctx, s.getProgressTime)()
	s.pieces.Wait()
	return context.Cause(s.ctx)
}
