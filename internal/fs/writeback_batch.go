package fs

// The kernel writes back each isolated page in a request of its own. Requests that wait for a commit slot share a commit.

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// batchSlotCount bounds the concurrent commits of the queued batches of one inode.
	batchSlotCount = 8
	// A batch of more than maxQueuedBatchBytes would share its commit with too few others.
	maxQueuedBatchBytes = maxBatchBytes / 16
)

// runBatch is runs that commit together.
type runBatch struct {
	changedBytes
	scope     commitScope
	byteCount int64
	// done is closed once err is set.
	done chan struct{}
	err  error
}

// batchQueue holds the batches of one inode that no commit has taken.
type batchQueue struct {
	// commitSlots has a capacity of batchSlotCount.
	commitSlots chan struct{}
	mutex       sync.Mutex
	waiting     []*runBatch
}

func (q *batchQueue) addBatch(batch *runBatch) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.waiting = append(q.waiting, batch)
}

// takeBatches removes first and the batches that can share its commit. It returns nil if another commit has taken first.
func (q *batchQueue) takeBatches(first *runBatch) []*runBatch {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !slices.Contains(q.waiting, first) {
		return nil
	}
	taken, runCount, byteCount := []*runBatch{first}, len(first.runs), first.byteCount
	q.waiting = slices.DeleteFunc(q.waiting, func(batch *runBatch) bool {
		if batch == first || batch.scope != first.scope || runCount+len(batch.runs) > maxBatchRunCount || byteCount+batch.byteCount > maxBatchBytes {
			return batch == first
		}
		taken, runCount, byteCount = append(taken, batch), runCount+len(batch.runs), byteCount+batch.byteCount
		return true
	})
	return taken
}

// writeBatch writes and removes the first runs, on condition that they are within the file.
func (file *File) writeBatch(ctx context.Context, credentials Credentials, changes *changedBytes) (err error) {
	runCount, firstLength, byteCount := 1, changes.runs[0].end-changes.runs[0].start, int64(0)
	for _, run := range changes.runs[1:min(len(changes.runs), maxBatchRunCount)] {
		if byteCount+run.end-run.start > maxBatchBytes {
			break
		}
		runCount, byteCount = runCount+1, byteCount+run.end-run.start
	}
	batch := &runBatch{
		changedBytes: changedBytes{changes.data, changes.offset, changes.runs[:runCount]},
		scope:        file.getCommitScope(credentials), byteCount: firstLength + byteCount, done: make(chan struct{}),
	}
	if batch.byteCount > maxQueuedBatchBytes {
		err = file.commitBatches(ctx, credentials, []*runBatch{batch})
	} else {
		err = file.commitQueuedBatch(ctx, credentials, batch)
	}
	if err == nil {
		changes.runs = changes.runs[runCount:]
	}
	return err
}

func (file *File) commitQueuedBatch(ctx context.Context, credentials Credentials, batch *runBatch) error {
	queue := &file.open.batches
	queue.addBatch(batch)
	// ctx cannot end these waits, because another call's commit may be using the batch.
	select {
	case <-batch.done:
	case queue.commitSlots <- struct{}{}:
		if taken := queue.takeBatches(batch); taken != nil {
			err := file.commitBatches(ctx, credentials, taken)
			for _, member := range taken {
				member.err = err
				close(member.done)
			}
		}
		<-queue.commitSlots
		<-batch.done
	}
	return batch.err
}

// commitBatches writes all runs of batches. Only the first may be long.
func (file *File) commitBatches(ctx context.Context, credentials Credentials, batches []*runBatch) error {
	var operations []*wire.Operation
	var endOffset int64
	for batchIndex, batch := range batches {
		for runIndex, run := range batch.runs {
			if endOffset = max(endOffset, batch.offset+run.end); batchIndex > 0 || runIndex > 0 {
				operations = append(operations, file.buildInlineWrite(bytes.Clone(batch.data[run.start:run.end]), batch.offset+run.start))
			}
		}
	}
	operations = append(operations, kvclient.Check(file.GetInode(), schema.StatKey(), kvclient.FieldAtLeast(wire.ExtentFieldLength, endOffset)))
	first, run := batches[0], batches[0].runs[0]
	return file.writeConditionally(ctx, credentials, first.data[run.start:run.end], first.offset+run.start, operations...)
}
