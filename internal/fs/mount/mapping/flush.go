package mapping

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// flushState is the part of mappedFile that lets concurrent flushes share a thread.
type flushState struct {
	startedFlushCount, endedFlushCount uint64
	// isSettling is set while settleUpdates has a flush running.
	isSettling bool
}

// flushStores is Server.FlushStores.
func (f *mappedFile) flushStores(ctx context.Context) error {
	if !f.mayHaveStores.Load() {
		return nil
	}
	defer f.beginCommitWait(ctx)()
	f.mutex.Lock()
	earlierCount := f.startedFlushCount
	f.mutex.Unlock()
	if err := f.flushSlot.Acquire(ctx, 1); err != nil {
		return fmt.Errorf("wait for a flush of the mapped pages of inode %#x: %w", f.inode, err)
	}
	var flushError error
	flushed := make(chan struct{})
	flush := func() {
		defer close(flushed)
		defer f.flushSlot.Release(1)
		flushError = f.writeBackPages(earlierCount)
	}
	if !f.server.tasks.StartTask(flush) {
		f.flushSlot.Release(1)
		return context.Canceled
	}
	if err := waitForAll(ctx, []chan struct{}{flushed}); err != nil {
		return err
	}
	return errors.Join(flushError, f.waitForWritebacks(ctx))
}

// flushWithoutCaller is flushStores for a background task. An outage starts one for every file, and each takes a thread.
func (f *mappedFile) flushWithoutCaller(ctx context.Context) error {
	defer f.beginCommitWait(ctx)()
	if err := f.server.flushSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer f.server.flushSlots.Release(1)
	return f.flushStores(ctx)
}

// writeBackPages returns once the writebacks of all dirty pages have been answered, unless a flush after the first earlierCount has ended.
func (f *mappedFile) writeBackPages(earlierCount uint64) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.endedFlushCount > earlierCount {
		return nil
	}
	f.startedFlushCount++
	sequence := f.pages.sequence
	f.mutex.Unlock()
	// The close does that (fuse_flush). Before Linux 6.16, sync_file_range returns before the requests have been sent.
	err := f.callKernel(unix.O_RDONLY, func(int) error { return nil })
	f.mutex.Lock()
	// ENOENT means that the last mapping has ended, which writes its pages back.
	if err != nil && !errors.Is(err, unix.ENOENT) {
		return describeKernelError("flush the pages", f.inode, err)
	}
	f.endedFlushCount = f.startedFlushCount
	f.pages.settleUpdates(sequence)
	return nil
}

// startFlush queues the dirty pages in large requests. An invalidation would write them back one at a time.
func (f *mappedFile) startFlush() {
	f.server.startStep(func(ctx context.Context) { _ = f.flushWithoutCaller(ctx) }) // The commits record their own failures.
}

// settleUpdates starts a flush if a flush ends the need for retrievals.
func (f *mappedFile) settleUpdates() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.pages.updatedCopies) == 0 {
		f.guardEntry.ForgetUpdates()
	}
	if len(f.pages.updatedCopies) == 0 || f.isSettling {
		return
	}
	f.isSettling = f.server.startStep(func(ctx context.Context) {
		_ = f.flushWithoutCaller(ctx) // watchFiles repeats it.
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.isSettling = false
	})
}

// describeKernelError hides the errno of err, which would be taken for the errno of the program's call.
func describeKernelError(action string, inode uint64, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s of the mapping inode of inode %#x: %v", action, inode, err) //nolint:errorlint // See above.
}
