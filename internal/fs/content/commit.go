package content

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// A write that leaves more than CompactionBytes or CompactionCount inline marks the header for a compaction.
	CompactionBytes = 256 << 10
	CompactionCount = 512
	// A file with more than backlogBytes or backlogCount inline accepts no inline write.
	backlogBytes = 32 << 20
	backlogCount = 64 << 10
	// A write waits backlogTimeout for a compaction, and is then staged instead.
	backlogTimeout      = time.Second
	backlogPollInterval = 20 * time.Millisecond
)

// errBacklog means that an inline write did not commit, because compaction is behind.
var errBacklog = errors.New("inline extents exceed the backlog limit")

// Result is the outcome of a committed write.
type Result struct {
	// Header is the value of the stat key after the write, and before the caller's operations.
	Header *wire.Value
	// Values holds one element for each of the caller's operations with ReturnsValue.
	Values []*wire.Value
	// Outcome describes the delegation that the commit has asked for or checkpointed.
	Outcome *wire.Outcome
}

// change is the commit of one write, or of one Transaction.
type change struct {
	inode uint64
	// mutations change the extent map.
	mutations []*wire.Operation
	// appendLength is the number of bytes that mutations append.
	appendLength int64
	// mayShareCommand is the field of the same name in wire.Transaction.
	mayShareCommand bool
	// callerOperations run last.
	callerOperations []*wire.Operation
}

// commitInline commits a change whose extents are all inline. It returns
// errBacklog if the file had no room for them within backlogTimeout.
func (s *Store) commitInline(ctx context.Context, write change) (*Result, error) {
	deadline := time.Now().Add(backlogTimeout)
	for {
		result, err := s.attemptInline(ctx, nil, write)
		if !errors.Is(err, errBacklog) {
			return result, err
		}
		if err := s.waitForCompaction(ctx, write.inode, deadline); err != nil {
			return nil, err
		}
	}
}

// attemptInline returns errBacklog at once if the file has no room. id may be nil.
func (s *Store) attemptInline(ctx context.Context, id *wire.RequestID, write change) (*Result, error) {
	write.mutations = append(slices.Clip(write.mutations), buildCompactionMarks(write.inode)...)
	return s.commitChange(ctx, id, write,
		kvclient.FieldAtMost(wire.ExtentFieldInlineBytes, backlogBytes), kvclient.FieldAtMost(wire.ExtentFieldInlineCount, backlogCount))
}

// buildCompactionMarks returns the operations that follow the insertion of inline extents.
func buildCompactionMarks(inode uint64) []*wire.Operation {
	return []*wire.Operation{
		kvclient.Check(inode, schema.StatKey()).WithGuards(kvclient.FieldAtLeast(wire.ExtentFieldInlineBytes, CompactionBytes+1)).WithMark(),
		kvclient.Check(inode, schema.StatKey()).WithGuards(kvclient.FieldAtLeast(wire.ExtentFieldInlineCount, CompactionCount+1)).WithMark(),
	}
}

// HasBacklog reports whether the file of header accepts no inline write, because compaction is behind.
func HasBacklog(header *wire.Value) bool {
	return header.GetField(wire.ExtentFieldInlineBytes) > backlogBytes || header.GetField(wire.ExtentFieldInlineCount) > backlogCount
}

// waitForCompaction polls with reads, so that waiting writers add no log entries.
func (s *Store) waitForCompaction(ctx context.Context, inode uint64, deadline time.Time) error {
	for time.Now().Before(deadline) {
		if !clock.Sleep(ctx, backlogPollInterval) {
			return ctx.Err()
		}
		header, err := s.kv.Get(ctx, inode, schema.StatKey())
		if err != nil {
			return err
		}
		if !HasBacklog(header) {
			return nil
		}
	}
	return errBacklog
}

// commitStaged commits a change after its intents are durable. Its mutations
// must insert each intent that stage staged entirely or not at all.
func (s *Store) commitStaged(ctx context.Context, stage *staging, write change) (*Result, error) {
	if err := stage.waitForPieces(ctx); err != nil {
		return nil, err
	}
	write.mutations = stage.completeMutations(write.mutations)
	return s.commitChange(stage.withRecoveryCheck(ctx), stage.id, write)
}

// completeMutations divides each source extent that mutations write by the location of
// its bytes, and adds the commit record. It must follow waitForPieces.
func (s *staging) completeMutations(mutations []*wire.Operation) (completed []*wire.Operation) {
	s.hasCommit = true
	var record wire.CommitRecord
	for _, mutation := range mutations {
		write := mutation.GetWriteExtent()
		if write == nil || write.Extent.IsInline() {
			completed = append(completed, mutation)
			continue
		}
		for _, part := range s.stored.locateExtent(write.Extent) {
			partMutation := mutation.CloneVT()
			partMutation.GetWriteExtent().Extent = part
			completed, record.Extents = append(completed, partMutation), append(record.Extents, part)
		}
	}
	return append(completed, kvclient.Put(s.inode, schema.CommitRecordKey(s.id), &wire.Value{Data: encodeMessage(&record)}).WithMark())
}

// commitChange reports a failed condition of the caller with an index into callerOperations.
func (s *Store) commitChange(ctx context.Context, id *wire.RequestID, write change, backlogConditions ...*wire.Condition) (*Result, error) {
	const aliveConditionIndex, sizeConditionIndex, mutableConditionIndex = 0, 1, 2
	touch := buildTouch(write.inode).WithReturnedValue().
		WithConditions(kvclient.FieldAtMost(wire.ExtentFieldLength, MaxFileSize-write.appendLength), RequireMutable()).
		WithConditions(backlogConditions...)
	operations := slices.Concat(write.mutations, []*wire.Operation{touch}, write.callerOperations)

	outcome, err := s.kv.Commit(ctx, &wire.Transaction{Id: id, AnchorGroup: write.inode, Operations: operations, MayShareCommand: write.mayShareCommand})
	if err == nil {
		return &Result{Outcome: outcome, Header: outcome.Values[0], Values: outcome.Values[1:]}, nil
	}
	failure, isConditionFailure := errors.AsType[*kvclient.ConditionError](err)
	switch {
	case !isConditionFailure:
		return nil, err
	case failure.OperationIndex > len(write.mutations):
		return nil, &kvclient.ConditionError{OperationIndex: failure.OperationIndex - len(write.mutations) - 1, ConditionIndex: failure.ConditionIndex}
	case failure.ConditionIndex == aliveConditionIndex:
		return nil, fmt.Errorf("write to inode %#x: %w", write.inode, ErrInodeGone)
	case failure.ConditionIndex == sizeConditionIndex:
		return nil, fmt.Errorf("append %d bytes to inode %#x: %w", write.appendLength, write.inode, ErrTooLarge)
	case failure.ConditionIndex == mutableConditionIndex:
		return nil, fmt.Errorf("write to inode %#x: %w", write.inode, ErrImmutable)
	default:
		return nil, errBacklog
	}
}
