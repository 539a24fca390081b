package content

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// maxWriteAttemptCount limits how often a write is staged again after an abort.
const maxWriteAttemptCount = 4

// minStagedLength is the shortest inline extent that is staged instead while its range is busy. The key of an intent costs more than fewer bytes.
const minStagedLength = 32 << 10

// WriteRequest describes one atomic write.
type WriteRequest struct {
	// Offset is ignored if IsAppend is set.
	Offset   int64
	IsAppend bool
	// Data is read at [0, Length), by parallel calls, and possibly more than once.
	Data   io.ReaderAt
	Length int64
	// Operations commit with the write, and run after it. A *kv.ConditionError indexes them.
	Operations []*wire.Operation
	// MayShareCommit lets an append commit together with concurrent ones that have
	// equal Operations, which then run once for all of them.
	MayShareCommit bool
}

// Writer writes through one open handle of a file, so that sequential writes
// join into few extents. It is safe for concurrent use, and holds no resources.
type Writer struct {
	store   *Store
	inode   uint64
	sources SourceAllocator
}

// NewWriter returns a Writer for inode.
func (s *Store) NewWriter(inode uint64) *Writer {
	return &Writer{store: s, inode: inode}
}

// Write applies request atomically and durably, and sets mtime and ctime. After
// an append, the length in Result.Header is the end offset of the appended bytes.
// An empty request changes nothing, and does not run its operations.
func (w *Writer) Write(ctx context.Context, request WriteRequest) (*Result, error) {
	if request.IsAppend {
		request.Offset = 0
	}
	if err := ValidateSpan(request.Offset, request.Length); err != nil {
		return nil, err
	}
	for attemptCount := 1; ; attemptCount++ {
		result, err := w.attemptWrite(ctx, request)
		if errors.Is(err, kvclient.ErrNoSpace) {
			w.store.space.refusalTime.Store(new(time.Now()))
		}
		if !errors.Is(err, kvclient.ErrAborted) || attemptCount == maxWriteAttemptCount {
			return result, err
		}
	}
}

func (w *Writer) attemptWrite(ctx context.Context, request WriteRequest) (*Result, error) {
	if request.Length == 0 {
		header, err := w.store.kv.Get(ctx, w.inode, schema.StatKey())
		return &Result{Header: header}, err
	}
	if request.Length <= maxInlineLength {
		if result, err := w.writeInline(ctx, request); !errors.Is(err, errBacklog) && !errors.Is(err, kvclient.ErrInlineLimit) {
			return result, err
		}
	}
	return w.writeStaged(ctx, request)
}

func (w *Writer) writeInline(ctx context.Context, request WriteRequest) (_ *Result, err error) {
	memory, err := w.store.inlineBudget.reserve(ctx, request.Length)
	if err != nil {
		return nil, err
	}
	defer func() { memory.release(err == nil) }()
	extent := &wire.Extent{Offset: request.Offset, Length: request.Length, Data: make([]byte, request.Length)}
	if err := ReadWithinBudget(memory.semaphore, request.Data, extent.Data, 0, func() {}); err != nil {
		return nil, err
	}
	if request.IsAppend && request.MayShareCommit && request.Length <= maxSharedAppendLength {
		return w.store.appendInline(ctx, w.inode, request, extent)
	}
	return w.store.commitInline(ctx, buildChange(w.inode, request, extent))
}

func (w *Writer) writeStaged(ctx context.Context, request WriteRequest) (*Result, error) {
	if err := w.store.space.checkLength(ctx, w.store.kv, request.Length); err != nil {
		return nil, err
	}
	sourceOffset, err := w.chooseSourceOffset(ctx, request)
	if err != nil {
		return nil, err
	}
	stage, err := w.store.beginStaging(ctx, w.inode)
	if err != nil {
		return nil, err
	}
	defer stage.end()
	extent := w.sources.allocateAt(sourceOffset, request.Length)
	if err := stage.stageExtent(ctx, extent, request.Data); err != nil {
		return nil, err
	}
	return w.store.commitStaged(ctx, stage, buildChange(w.inode, request, extent))
}

// chooseSourceOffset guesses where an append will land. Any guess is correct,
// and a good one keeps pieces aligned and spreads a growing file over stripes.
func (w *Writer) chooseSourceOffset(ctx context.Context, request WriteRequest) (int64, error) {
	if !request.IsAppend {
		return request.Offset, nil
	}
	guess := w.sources.getEndOffset()
	if guess == 0 {
		header, err := w.store.kv.Get(ctx, w.inode, schema.StatKey())
		if err != nil {
			return 0, err
		}
		guess = header.GetField(wire.ExtentFieldLength)
	}
	return min(guess, MaxFileSize-request.Length), nil
}

func buildChange(inode uint64, request WriteRequest, extent *wire.Extent) change {
	write := change{inode: inode, callerOperations: request.Operations}
	mode := wire.WriteExtent_AT_OFFSET
	if request.IsAppend {
		mode, write.appendLength = wire.WriteExtent_APPEND, request.Length
	}
	write.mutations = []*wire.Operation{buildWriteExtent(inode, &wire.WriteExtent{Mode: mode, Extent: extent, CanBeStaged: len(extent.Data) >= minStagedLength})}
	return write
}
