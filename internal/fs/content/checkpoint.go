package content

import (
	"context"
	"errors"
	"math"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// maxCommitBytes keeps a CommitExtents well within wire.MaxTransactionSize.
	maxCommitBytes = 2 << 20
	// operationBytes is the most that an operation adds to the data of its extent.
	operationBytes = 96
)

// ErrCommitTooLarge means that CommitExtents had no effect, and can succeed with fewer extents.
var ErrCommitTooLarge = errors.New("the extents do not fit in one commit")

// ExtentCommit is a set of writes that have already been acknowledged.
type ExtentCommit struct {
	Inode uint64
	// Extents are inline, sorted and disjoint.
	Extents []*wire.Extent
	// Timestamp becomes mtime and ctime, unless Extents is empty.
	Timestamp int64
	// Sources is nil to keep every byte inline, for which the replicas of Inode have withheld space.
	Sources *SourceAllocator
	// FirstOperation precedes the writes, and has the only conditions.
	FirstOperation *wire.Operation
	// Grant, if not nil, asks for a delegation. The commit then gives the header a new timestamp, also without Extents.
	Grant *wire.Operation
}

// CommitExtents applies commit atomically, and returns a Result without Values. It joins
// contiguous extents, and stages the runs that are too long for an inline write.
func (s *Store) CommitExtents(ctx context.Context, commit ExtentCommit) (*Result, error) {
	if commit.Sources == nil {
		return s.commitRuns(ctx, commit, math.MaxInt64)
	}
	result, err := s.commitRuns(ctx, commit, maxInlineLength+1)
	// The retry of a request that has met the limit gets only its abort.
	if errors.Is(err, kvclient.ErrInlineLimit) || errors.Is(err, kvclient.ErrAborted) {
		return s.commitRuns(ctx, commit, minStagedLength)
	}
	return result, err
}

// commitRuns stages the runs of at least stagedLength.
func (s *Store) commitRuns(ctx context.Context, commit ExtentCommit, stagedLength int64) (*Result, error) {
	inode := commit.Inode
	transaction := &wire.Transaction{AnchorGroup: inode, Operations: []*wire.Operation{commit.FirstOperation}}
	inlineSpans, stagedSpans, err := planRuns(commit.Extents, stagedLength)
	if err != nil {
		return nil, err
	}
	if len(stagedSpans) > 0 {
		stage, err := s.beginStaging(ctx, inode)
		if err != nil {
			return nil, err
		}
		defer stage.end()
		stage.isCheckpoint = true
		staged, err := stage.stageRuns(ctx, commit, stagedSpans)
		if err != nil {
			return nil, err
		}
		for _, extent := range staged {
			transaction.Operations = append(transaction.Operations, buildWriteExtent(inode, &wire.WriteExtent{Extent: extent}))
		}
		transaction.Id, transaction.Operations = stage.id, stage.completeMutations(transaction.Operations)
		ctx = stage.withRecoveryCheck(ctx)
	}
	for _, span := range inlineSpans {
		extent := &wire.Extent{Offset: span.Offset, Length: span.EndOffset - span.Offset, Data: make([]byte, span.EndOffset-span.Offset)}
		if err := s.ReadExtents(ctx, inode, commit.Extents, extent.Data, span.Offset); err != nil {
			return nil, err
		}
		write := &wire.WriteExtent{Extent: extent, CanBeStaged: commit.Sources != nil && extent.Length >= minStagedLength}
		transaction.Operations = append(transaction.Operations, buildWriteExtent(inode, write))
	}
	if len(inlineSpans) > 0 {
		transaction.Operations = append(transaction.Operations, buildCompactionMarks(inode)...)
	}
	if len(commit.Extents) > 0 {
		s.kv.ObserveTimestamp(commit.Timestamp)
		transaction.Operations = append(transaction.Operations, kvclient.Update(inode, schema.StatKey(),
			kvclient.SetFieldToTimeOf(schema.StatFieldModifyTime, commit.Timestamp), kvclient.SetFieldToTimeOf(schema.StatFieldChangeTime, commit.Timestamp)))
	}
	if commit.Grant == nil {
		transaction.Operations = append(transaction.Operations, kvclient.Check(inode, schema.StatKey()).WithReturnedValue())
	} else {
		renewal := kvclient.Update(inode, schema.StatKey(), kvclient.RaiseField(wire.ExtentFieldLength, 0))
		transaction.Operations = append(transaction.Operations, renewal, kvclient.Check(inode, schema.StatKey()).WithReturnedValue(), commit.Grant)
	}
	outcome, err := s.kv.Commit(ctx, transaction)
	if err != nil {
		return nil, err
	}
	return &Result{Header: outcome.Values[0], Outcome: outcome}, nil
}

// stageRuns is stageSpans within the budget of checkpoints.
func (s *staging) stageRuns(ctx context.Context, commit ExtentCommit, runs []Span) ([]*wire.Extent, error) {
	var byteCount int64
	for _, run := range runs {
		byteCount = min(byteCount+int64(buffer.GetCapacity(int(min(run.EndOffset-run.Offset, schema.ChunkSize)))), checkpointBytes)
	}
	memory, err := s.store.checkpointBudget.reserve(ctx, byteCount)
	if err != nil {
		return nil, err
	}
	extents, err := s.stageSpans(ctx, commit.Extents, runs, commit.Sources)
	memory.release(err == nil)
	return extents, err
}

// planRuns divides the bytes of extents into inline extents and staged runs.
func planRuns(extents []*wire.Extent, stagedLength int64) (inlineSpans, stagedSpans []Span, err error) {
	var runs []Span
	for _, extent := range extents {
		runs = AppendSpan(runs, Span{extent.Offset, extent.GetEndOffset()})
	}
	var inlineBytes int64
	for _, run := range runs {
		if run.EndOffset-run.Offset >= stagedLength {
			stagedSpans = append(stagedSpans, run)
			continue
		}
		inlineBytes += run.EndOffset - run.Offset
		for offset := run.Offset; offset < run.EndOffset; offset += maxInlineLength {
			inlineSpans = append(inlineSpans, Span{offset, min(offset+maxInlineLength, run.EndOffset)})
		}
	}
	if inlineBytes+operationBytes*int64(len(inlineSpans)+len(stagedSpans)) > maxCommitBytes {
		return nil, nil, ErrCommitTooLarge
	}
	return inlineSpans, stagedSpans, nil
}
