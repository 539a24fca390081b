package fs

// A merge depends on the bytes between its runs, so this client's merges of one page
// would fail each other. They take turns instead, and those that have waited share a commit.

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// maxMergedLength is the length from which a batch takes no further adjacent merge.
const maxMergedLength = 16 << 20

// queuedMerge is a call of writeMerged.
type queuedMerge struct {
	*changedBytes
	file  *File
	scope commitScope
	// mergeQueue.commitSlot guards isDone and err.
	isDone bool
	err    error
}

func (m *queuedMerge) getEndOffset() int64 { return m.offset + int64(len(m.data)) }

// mergeQueue holds the merges of one inode.
type mergeQueue struct {
	// commitSlot has a capacity of 1. It is full from the reads of a batch until its commit.
	commitSlot chan struct{}
	mutex      sync.Mutex
	waiting    []*queuedMerge
}

// mergeBatch is the merges of one commit. No two overlap.
type mergeBatch struct {
	merges []*queuedMerge
	// The first adjacentCount merges cover [offset, endOffset). The others have at most maxBatchBytes together.
	adjacentCount     int
	offset, endOffset int64
}

func (q *mergeQueue) addMerge(merge *queuedMerge) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.waiting = append(q.waiting, merge)
}

// takeBatch removes first and the waiting merges that can share its commit.
func (q *mergeQueue) takeBatch(first *queuedMerge) *mergeBatch {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batch := &mergeBatch{offset: first.offset, endOffset: first.getEndOffset()}
	takeMerge := func(matches func(*queuedMerge) bool) *queuedMerge {
		for index, merge := range q.waiting {
			if merge.scope == first.scope && matches(merge) && !batch.overlapsMerge(merge) {
				batch.merges, q.waiting = append(batch.merges, merge), slices.Delete(q.waiting, index, index+1)
				return merge
			}
		}
		return nil
	}
	isAdjacent := func(merge *queuedMerge) bool {
		return batch.endOffset-batch.offset < maxMergedLength && (merge.offset == batch.endOffset || merge.getEndOffset() == batch.offset)
	}
	for merge := takeMerge(func(merge *queuedMerge) bool { return merge == first }); merge != nil; merge = takeMerge(isAdjacent) {
		batch.offset, batch.endOffset = min(batch.offset, merge.offset), max(batch.endOffset, merge.getEndOffset())
	}
	batch.adjacentCount = len(batch.merges)
	freeBytes := maxBatchBytes
	fitsInline := func(merge *queuedMerge) bool { return len(merge.data) <= freeBytes }
	for merge := takeMerge(fitsInline); merge != nil; merge = takeMerge(fitsInline) {
		freeBytes -= len(merge.data)
	}
	return batch
}

func (b *mergeBatch) overlapsMerge(merge *queuedMerge) bool {
	return slices.ContainsFunc(b.merges, func(other *queuedMerge) bool {
		return other.offset < merge.getEndOffset() && merge.offset < other.getEndOffset()
	})
}

// writeMerged writes all runs and the current bytes between them, on condition that the current bytes have not changed since it read them.
func (file *File) writeMerged(ctx context.Context, credentials Credentials, changes *changedBytes) error {
	queue := &file.open.merges
	merge := &queuedMerge{changedBytes: changes, file: file, scope: file.getCommitScope(credentials)}
	queue.addMerge(merge)
	// ctx cannot end this wait, because another call's batch may be using changes.
	queue.commitSlot <- struct{}{}
	defer func() { <-queue.commitSlot }()
	if !merge.isDone {
		batch := queue.takeBatch(merge)
		err := file.commitMerges(ctx, credentials, batch)
		for _, member := range batch.merges {
			member.isDone, member.err = true, err
		}
	}
	return merge.err
}

func (file *File) commitMerges(ctx context.Context, credentials Credentials, batch *mergeBatch) error {
	adjacentBytes := make([]byte, batch.endOffset-batch.offset)
	buffers, sizes, conditions := make([][]byte, len(batch.merges)), make([]int64, len(batch.merges)), make([]*wire.Condition, len(batch.merges))
	var readers errgroup.Group
	for index, merge := range batch.merges {
		if index < batch.adjacentCount {
			buffers[index] = adjacentBytes[merge.offset-batch.offset:][:len(merge.data)]
		} else {
			buffers[index] = make([]byte, len(merge.data))
		}
		readers.Go(func() (err error) {
			sizes[index], conditions[index], err = merge.readMerged(ctx, buffers[index])
			return err
		})
	}
	if err := readers.Wait(); err != nil {
		return err
	}
	size := slices.Min(sizes)
	clipToSize := func(data []byte, offset int64) []byte { return data[:max(0, min(int64(len(data)), size-offset))] }
	data, offset := clipToSize(adjacentBytes, batch.offset), batch.offset
	endOffset := slices.MaxFunc(batch.merges, func(a, b *queuedMerge) int { return cmp.Compare(a.offset, b.offset) }).getEndOffset()
	isWithinFile := kvclient.FieldAtLeast(wire.ExtentFieldLength, min(size, endOffset))
	operations := []*wire.Operation{kvclient.Check(file.GetInode(), schema.StatKey(), isWithinFile).WithConditions(conditions...)}
	for index, merge := range batch.merges {
		switch clipped := clipToSize(buffers[index], merge.offset); {
		case index < batch.adjacentCount || len(clipped) == 0:
		case len(data) == 0:
			data, offset = clipped, merge.offset
		default:
			operations = append(operations, file.buildInlineWrite(clipped, merge.offset))
		}
	}
	if len(data) == 0 {
		return nil
	}
	return file.writeConditionally(ctx, credentials, data, offset, operations...)
}

// readMerged fills destination with the file's bytes and then the runs. It returns the size
// in that snapshot, and the condition that those bytes are unchanged.
func (m *queuedMerge) readMerged(ctx context.Context, destination []byte) (int64, *wire.Condition, error) {
	view, err := m.file.OpenViewWithoutReadahead(ctx, m.offset, int64(len(destination)))
	if err != nil {
		return 0, nil, err
	}
	defer view.Close()
	if _, err := view.ReadAt(ctx, destination, m.offset); err != nil {
		return 0, nil, err
	}
	for _, run := range m.runs {
		copy(destination[run.start:], m.data[run.start:run.end])
	}
	return view.GetSize(), view.BuildUnchangedCondition(), nil
}
