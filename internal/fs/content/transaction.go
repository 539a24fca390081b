package content

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/randomid"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// maxTransactionIntervalCount limits the discontiguous intervals and truncations
// of a Transaction, so that its commit fits in one log entry.
const maxTransactionIntervalCount = 16384

// Transaction is a sequence of writes and truncations of one file that takes
// effect atomically at Commit. It holds no lock and has no size limit. After any
// of its calls has failed, it can only abort. It is safe for concurrent use.
type Transaction struct {
	store *Store
	inode uint64
	// semaphore is held by the running method. It is a channel because its holder waits for the network.
	semaphore chan struct{}

	// failure is returned by every later call.
	failure error
	// stage is nil until the first bytes are staged.
	stage *staging
	// layers are applied in order at the commit.
	layers                          []*layer
	intervalCount, maxIntervalCount int
	// minSize is the highest size given to Extend since the last truncation, or 0.
	minSize int64
	// pending holds the latest bytes, which begin at pendingOffset and cross no chunk boundary.
	pending       []byte
	pendingOffset int64
	// run is the interval of the latest consecutive writes.
	run Span
	// effect is set by Commit.
	effect Effect
	// memory is what the transaction has in the account of userID. It is zero without ChargeUser, and after the end.
	memory transactionMemory
	userID uint32
	// checkCommit is nil unless SetCommitCheck has set it.
	checkCommit func(context.Context, Effect) error
}

// Effect describes a transaction without its bytes: the truncations to each of Sizes in turn, and then the writes of Intervals.
type Effect struct {
	Sizes []int64
	// Intervals have only an offset and a length. They may overlap.
	Intervals []*wire.Extent
	// MinSize is the size to which Extend raises the file after the truncations, or 0.
	MinSize int64
}

// layer is a truncation, or a set of writes under one source.
type layer struct {
	// sourceID is 0 for a truncation to size.
	sourceID uint64
	size     int64
	extents  intervalSet
}

// Begin returns a Transaction on inode. The caller must call Commit or Abort.
func (s *Store) Begin(inode uint64) *Transaction {
	return &Transaction{store: s, inode: inode, semaphore: make(chan struct{}, 1), maxIntervalCount: maxTransactionIntervalCount}
}

// SetCommitCheck must precede every other call. Commit calls check when all bytes are staged,
// just before it sends a commit, and fails with its error. check must not call the transaction.
func (t *Transaction) SetCommitCheck(check func(context.Context, Effect) error) {
	t.checkCommit = check
}

// runStep runs step exclusively, and makes its error permanent.
func (t *Transaction) runStep(step func() error) error {
	t.semaphore <- struct{}{}
	defer func() { <-t.semaphore }()
	if t.failure != nil {
		return t.failure
	}
	err := step()
	if err != nil {
		t.end(err)
	}
	return err
}

func (t *Transaction) end(failure error) {
	t.failure, t.layers, t.pending = failure, nil, nil
	if t.stage != nil {
		t.stage.end()
	}
	// A failed transaction can stay open, and keeps nothing.
	t.stage, _ = nil, t.changeMemory(transactionMemory{})
}

// WriteAt adds a write, which may overlap earlier ones. It does not retain data.
func (t *Transaction) WriteAt(ctx context.Context, data []byte, offset int64) error {
	return t.runStep(func() error {
		if err := ValidateSpan(offset, int64(len(data))); err != nil {
			return err
		}
		return t.addBytes(ctx, data, offset)
	})
}

// WriteFrom is WriteAt of the first length bytes of source. A concurrent Commit includes all of them or none.
func (t *Transaction) WriteFrom(ctx context.Context, source io.ReaderAt, offset, length int64) error {
	return t.runStep(func() error {
		if err := ValidateSpan(offset, length); err != nil {
			return err
		}
		piece := buffer.Allocate(int(min(length, PieceSize)))
		defer piece.Release()
		for position := int64(0); position < length; {
			data := piece.Bytes()[:min(length-position, GetNextBoundary(offset+position, PieceSize)-offset-position)]
			if readLength, err := source.ReadAt(data, position); readLength < len(data) {
				return err
			}
			if err := t.addBytes(ctx, data, offset+position); err != nil {
				return err
			}
			position += int64(len(data))
		}
		return nil
	})
}

// extendRun records a write, and returns the alignment at which to stage it. A long run is staged
// in whole chunks, which need a quarter of the keys and syncs. Any other write buffers at most a piece.
func (t *Transaction) extendRun(offset, length int64) (alignment int64) {
	if offset != t.run.EndOffset {
		t.run.Offset = offset
	}
	if t.run.EndOffset = offset + length; offset-t.run.Offset >= schema.ChunkSize {
		return schema.ChunkSize
	}
	return PieceSize
}

func (t *Transaction) addBytes(ctx context.Context, data []byte, offset int64) error {
	alignment := t.extendRun(offset, int64(len(data)))
	for len(data) > 0 {
		if offset != t.pendingOffset+int64(len(t.pending)) || offset%alignment == 0 {
			if err := t.stagePending(ctx); err != nil {
				return err
			}
			t.pendingOffset = offset
		}
		length := min(int64(len(data)), GetNextBoundary(offset, alignment)-offset)
		var err error
		if length < alignment {
			err = t.bufferBytes(ctx, data[:length], offset, alignment)
		} else {
			length = int64(len(data) - len(data)%int(alignment))
			err = t.stageBytes(ctx, data[:length], offset)
		}
		if err != nil {
			return err
		}
		data, offset = data[length:], offset+length
	}
	return nil
}

// bufferBytes takes the bytes that follow t.pending. Without memory for them, it stages the former, or both.
func (t *Transaction) bufferBytes(ctx context.Context, data []byte, offset, alignment int64) error {
	if !t.growPending(len(data), int(alignment)) {
		if err := t.stagePending(ctx); err != nil {
			return err
		}
		if t.pendingOffset = offset; len(data) > cap(t.pending) {
			return t.stageBytes(ctx, data, offset)
		}
	}
	t.pending = append(t.pending, data...)
	return nil
}

// Extend adds a raise of the size to at least size.
func (t *Transaction) Extend(size int64) error {
	return t.runStep(func() error {
		t.minSize = max(t.minSize, size)
		return ValidateSpan(size, 0)
	})
}

// Truncate adds a change of the size, which applies to the file and to the earlier writes.
func (t *Transaction) Truncate(ctx context.Context, size int64) error {
	return t.runStep(func() error {
		if err := ValidateSpan(size, 0); err != nil {
			return err
		}
		if err := t.stagePending(ctx); err != nil {
			return err
		}
		t.layers, t.minSize = append(t.layers, &layer{size: size}), 0
		return t.addIntervalCount(1)
	})
}

// Commit applies the writes and truncations, sets mtime and ctime, and then
// runs operations, all atomically. A *kv.ConditionError indexes operations. The
// transaction has ended when Commit returns, whatever the result. An empty
// transaction changes nothing, does not run operations, and has a nil result.
func (t *Transaction) Commit(ctx context.Context, operations ...*wire.Operation) (result *Result, err error) {
	err = t.runStep(func() error {
		t.effect = t.describeEffect()
		if result, err = t.commitLayers(ctx, operations); err == nil {
			t.end(ErrTransactionEnded)
		}
		return err
	})
	return result, err
}

// GetEffect is valid after Commit has succeeded.
func (t *Transaction) GetEffect() Effect { return t.effect }

func (t *Transaction) describeEffect() (effect Effect) {
	effect.MinSize = t.minSize
	lowestSize := int64(math.MaxInt64)
	addInterval := func(offset, endOffset int64) {
		if length := min(endOffset, lowestSize) - offset; length > 0 {
			effect.Intervals = append(effect.Intervals, &wire.Extent{Offset: offset, Length: length})
		}
	}
	addInterval(t.pendingOffset, t.pendingOffset+int64(len(t.pending)))
	for _, layer := range slices.Backward(t.layers) {
		if layer.sourceID == 0 && layer.size < lowestSize {
			lowestSize = layer.size
			// Only the lowest size and the last one have an effect.
			effect.Sizes = append([]int64{lowestSize}, effect.Sizes[max(len(effect.Sizes)-1, 0):]...)
		}
		for _, extent := range layer.extents {
			addInterval(extent.Offset, extent.GetEndOffset())
		}
	}
	return effect
}

// Abort discards the transaction, unless it has committed.
func (t *Transaction) Abort() { t.Fail(ErrTransactionEnded) }

// Fail discards the transaction, unless it has ended. Later calls return cause.
func (t *Transaction) Fail(cause error) {
	_ = t.runStep(func() error { return cause })
}

func (t *Transaction) commitLayers(ctx context.Context, operations []*wire.Operation) (*Result, error) {
	if len(t.layers) == 0 && len(t.pending) == 0 && t.minSize == 0 {
		return nil, nil
	}
	if t.stage == nil && len(t.pending) <= maxInlineLength {
		if err := t.runCommitCheck(ctx); err != nil {
			return nil, err
		}
		write := t.buildChange(operations)
		if len(t.pending) == 0 {
			return t.store.commitChange(ctx, nil, write)
		}
		extent := &wire.Extent{Offset: t.pendingOffset, Length: int64(len(t.pending)), Data: t.pending}
		write.mutations = append(write.mutations, buildWriteExtent(t.inode, &wire.WriteExtent{Extent: extent}))
		if result, err := t.store.commitInline(ctx, write); !errors.Is(err, errBacklog) {
			return result, err
		}
	}
	if err := t.stagePending(ctx); err != nil {
		return nil, err
	}
	if err := t.stage.waitForPieces(ctx); err != nil {
		return nil, err
	}
	if err := t.runCommitCheck(ctx); err != nil {
		return nil, err
	}
	return t.store.commitStaged(ctx, t.stage, t.buildChange(operations))
}

func (t *Transaction) runCommitCheck(ctx context.Context) error {
	if t.checkCommit == nil {
		return nil
	}
	return t.checkCommit(ctx, t.effect)
}

// buildChange clips the map only once, at the lowest size, and releases the bytes that a later truncation
// removes without inserting them. Each further clip would step over the tombstones of all earlier ones.
func (t *Transaction) buildChange(operations []*wire.Operation) change {
	// mutations is built in reverse order.
	var mutations []*wire.Operation
	const noTruncation = math.MaxInt64
	lowestSize := int64(noTruncation)
	for _, layer := range slices.Backward(t.layers) {
		if layer.sourceID == 0 {
			if lowestSize == noTruncation {
				mutations = append(mutations, kvclient.Update(t.inode, schema.StatKey(), kvclient.RaiseField(wire.ExtentFieldLength, layer.size)))
			}
			lowestSize = min(lowestSize, layer.size)
		}
		for _, extent := range slices.Backward(layer.extents) {
			if extent.Offset < lowestSize {
				mutations = append(mutations, buildWriteExtent(t.inode, &wire.WriteExtent{Extent: extent.Slice(0, lowestSize)}))
			}
			if endOffset := extent.GetEndOffset(); endOffset > lowestSize {
				mutations = append(mutations, buildWriteExtent(t.inode, &wire.WriteExtent{Mode: wire.WriteExtent_RELEASE, Extent: extent.Slice(lowestSize, endOffset)}))
			}
		}
	}
	slices.Reverse(mutations)
	if t.minSize > 0 {
		mutations = append(mutations, kvclient.Update(t.inode, schema.StatKey(), kvclient.RaiseField(wire.ExtentFieldLength, t.minSize)))
	}
	if lowestSize != noTruncation {
		mutations = append(buildResize(t.inode, lowestSize), mutations...)
	}
	return change{inode: t.inode, mutations: mutations, callerOperations: operations}
}

func (t *Transaction) stagePending(ctx context.Context) error {
	if len(t.pending) == 0 {
		return nil
	}
	err := t.stageBytes(ctx, t.pending, t.pendingOffset)
	t.pending = t.pending[:0]
	return err
}

func (t *Transaction) stageBytes(ctx context.Context, data []byte, offset int64) error {
	if t.stage == nil {
		stage, err := t.store.beginStaging(ctx, t.inode)
		if err != nil {
			return err
		}
		t.stage = stage
		t.store.tasks.StartTask(func() { t.runEvacuation(stage) })
	}
	length := int64(len(data))
	target := t.chooseLayer(offset, offset+length)
	extent := &wire.Extent{Offset: offset, Length: length, SourceId: target.sourceID, SourceOffset: offset}
	if err := t.addIntervalCount(target.extents.insertExtent(extent.CloneVT())); err != nil {
		return err
	}
	return t.stage.stageExtent(ctx, extent, bytes.NewReader(data))
}

// chooseLayer returns the lowest layer that is above every truncation and every
// overlapping write. That layer's source has not staged [offset, endOffset).
func (t *Transaction) chooseLayer(offset, endOffset int64) *layer {
	index := len(t.layers)
	for index > 0 && t.layers[index-1].sourceID != 0 && len(FindOverlapping(t.layers[index-1].extents, offset, endOffset)) == 0 {
		index--
	}
	if index == len(t.layers) {
		t.layers = append(t.layers, &layer{sourceID: randomid.Generate()})
	}
	return t.layers[index]
}

func (t *Transaction) addIntervalCount(increase int) error {
	if t.intervalCount += increase; t.intervalCount > t.maxIntervalCount {
		t.dropOverwrittenIntervals()
	}
	if t.intervalCount > t.maxIntervalCount {
		return fmt.Errorf("transaction has more than %d discontiguous intervals: %w", t.maxIntervalCount, ErrTooLarge)
	}
	return t.chargeIntervals()
}

// dropOverwrittenIntervals abandons each interval that later writes cover. It consists of whole intents,
// which stay marked. The later writes keep chooseLayer from staging its offsets under the same source again.
func (t *Transaction) dropOverwrittenIntervals() {
	var covered intervalSet
	for _, layer := range slices.Backward(t.layers) {
		previousCount := len(layer.extents)
		layer.extents = slices.DeleteFunc(layer.extents, func(extent *wire.Extent) bool {
			overlapping := FindOverlapping(covered, extent.Offset, extent.GetEndOffset())
			return len(overlapping) == 1 && overlapping[0].Offset <= extent.Offset && extent.GetEndOffset() <= overlapping[0].GetEndOffset()
		})
		t.intervalCount -= previousCount - len(layer.extents)
		for _, extent := range layer.extents {
			covered.insertExtent(&wire.Extent{Offset: extent.Offset, Length: extent.Length})
		}
	}
	t.layers = slices.DeleteFunc(t.layers, func(layer *layer) bool { return layer.sourceID != 0 && len(layer.extents) == 0 })
}
