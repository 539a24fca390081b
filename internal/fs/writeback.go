package fs

import (
	"bytes"
	"context"
	"errors"

	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// More than maxUnmergedRunCount runs are worth a read, which joins them into one extent.
	maxUnmergedRunCount  = 16
	maxMergeAttemptCount = 3
	// One commit holds at most maxBatchRunCount runs, of which all but the first have maxBatchBytes together.
	maxBatchRunCount = 256
	maxBatchBytes    = 128 << 10
)

// errFileChanged means that a conditional write had no effect.
var errFileChanged = errors.New("file changed before the write")

// byteRun is the interval [start, end) of a buffer.
type byteRun struct {
	start, end int64
}

// changedBytes is the runs of data, which belongs at offset of a file.
type changedBytes struct {
	data   []byte
	offset int64
	runs   []byteRun
}

// WriteChanges writes the bytes of data that differ from the bytes of base, which has the same length.
// It never changes another byte or the size, so the writeback of a mapped page undoes no other
// client's write or truncation. It is durable, but not atomic.
//
// The bytes can be those of any user of this client, so it fails while any that could have stored them has lost a lock that fences the inode.
// Concurrent calls on the inode can share a commit, so their contexts must have the same PendingChange.
func (file *File) WriteChanges(ctx context.Context, credentials Credentials, data, base []byte, offset int64) error {
	file, err := file.fenceByHolders(lockHolder.mayGuardStores).fenceByOpeners(ctx, func(*opener) bool { return true })
	if err != nil {
		return err
	}
	defer file.fileSystem.RetainLocksUntilSettled(file.GetInode())
	return file.writeRuns(ctx, credentials, &changedBytes{data: data, offset: offset, runs: findChangedRuns(data, base)})
}

func (file *File) writeRuns(ctx context.Context, credentials Credentials, changes *changedBytes) error {
	for attemptCount := 0; len(changes.runs) > maxUnmergedRunCount && attemptCount < maxMergeAttemptCount; attemptCount++ {
		if err := file.writeMerged(ctx, credentials, changes); !errors.Is(err, errFileChanged) {
			return err
		}
	}
	// Another client keeps writing between these runs. Merges still take the runs that are far from its bytes.
	if runCount := len(changes.runs); runCount > maxBatchRunCount {
		if err := file.writeRuns(ctx, credentials, changes.sliceRuns(0, runCount/2)); err != nil {
			return err
		}
		return file.writeRuns(ctx, credentials, changes.sliceRuns(runCount/2, runCount))
	}
	for len(changes.runs) > 0 {
		err := file.writeBatch(ctx, credentials, changes)
		if errors.Is(err, errFileChanged) {
			var attributes *Attributes
			if attributes, err = file.fileSystem.GetAttributes(ctx, file.GetInode()); err == nil {
				changes.clipRuns(attributes.Size)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func findChangedRuns(data, base []byte) (runs []byteRun) {
	for index := range int64(len(data)) {
		switch {
		case data[index] == base[index]:
		case len(runs) > 0 && runs[len(runs)-1].end == index:
			runs[len(runs)-1].end++
		default:
			runs = append(runs, byteRun{index, index + 1})
		}
	}
	return runs
}

// sliceRuns returns the runs with indexes in [firstIndex, endIndex), and only the data that they span.
func (c *changedBytes) sliceRuns(firstIndex, endIndex int) *changedBytes {
	start := c.runs[firstIndex].start
	part := &changedBytes{data: c.data[start:c.runs[endIndex-1].end], offset: c.offset + start}
	for _, run := range c.runs[firstIndex:endIndex] {
		part.runs = append(part.runs, byteRun{run.start - start, run.end - start})
	}
	return part
}

// clipRuns drops the bytes beyond the end of a file of size bytes.
func (c *changedBytes) clipRuns(size int64) {
	for ; len(c.runs) > 0; c.runs = c.runs[:len(c.runs)-1] {
		if last := &c.runs[len(c.runs)-1]; c.offset+last.start < size {
			last.end = min(last.end, size-c.offset)
			return
		}
	}
}

// commitScope is equal for the writebacks that can share a commit.
type commitScope struct {
	fenceSessionID      uint64
	clearsPrivilegeBits bool
}

func (file *File) getCommitScope(credentials Credentials) commitScope {
	return commitScope{file.getLockSession(), credentials.clearsPrivilegeBits()}
}

// buildInlineWrite keeps data, which must not change afterwards.
func (file *File) buildInlineWrite(data []byte, offset int64) *wire.Operation {
	extent := &wire.Extent{Offset: offset, Length: int64(len(data)), Data: data}
	return kvclient.WriteExtent(file.GetInode(), schema.StatKey(), &wire.WriteExtent{Extent: extent})
}

// writeConditionally returns errFileChanged if a condition of operations fails.
func (file *File) writeConditionally(ctx context.Context, credentials Credentials, data []byte, offset int64, operations ...*wire.Operation) error {
	_, err := file.write(ctx, credentials, content.WriteRequest{
		Offset: offset, Data: bytes.NewReader(data), Length: int64(len(data)), Operations: operations,
	})
	if isConditionError(err) {
		return errFileChanged
	}
	return err
}
