package syncbarrier

// Without a writeback cache, only generic_file_direct_write makes a FUSE inode dirty: it does so if the cached size is below the
// end of the write. FUSE has raised the size by then, but an invalidation of the written pages comes in between. So a page read
// blocks that invalidation, and a GETATTR lowers the size meanwhile.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
)

const (
	pollInterval = 50 * time.Microsecond
	// An attempt needs only processor time. It times out if the kernel reclaims one of its pages.
	attemptTimeout  = 2 * time.Second
	maxAttemptCount = 10
)

var (
	pageLength = os.Getpagesize()
	// Every reply gives a hidden file fileLength, and the write has writeLength.
	fileLength, writeLength = 2 * pageLength, 3 * pageLength
)

// hiddenFile is a regular file without a name.
type hiddenFile struct {
	// attempt is nil unless markDirty is running.
	attempt atomic.Pointer[markingAttempt]
	// hasFailedWriteback is set by each failed SETATTR of failingThreadID.
	hasFailedWriteback atomic.Bool
	failingThreadID    atomic.Uint32
}

// writerThread gets the calls for a thread that has an O_RDWR descriptor of a hidden file. If the process is killed, the close
// of that descriptor follows the write that makes the inode dirty, and cleans it. The kernel warns if it evicts a dirty inode.
type writerThread chan func()

// serveCalls runs on that thread.
func (w writerThread) serveCalls(ended <-chan struct{}) {
	for {
		select {
		case call := <-w:
			call()
		case <-ended:
			return
		}
	}
}

func (w writerThread) runCall(function func() error) error {
	result := make(chan error, 1)
	w <- func() { result <- function() }
	return <-result
}

// markingAttempt orders the replies to the READ and WRITE requests of one attempt of markDirty.
type markingAttempt struct {
	path   string
	writer writerThread
	// ctx ends with the first error, or once the size has been lowered. No reply waits from then on.
	ctx    context.Context
	cancel context.CancelCauseFunc
	calls  sync.WaitGroup
	// requests gets the function that answers each request.
	requests chan func()
}

// markDirty makes the inode of f dirty. path leads to it without a request. The calls for one file must not overlap.
func (f *hiddenFile) markDirty(path string, writer writerThread) (err error) {
	defer f.attempt.Store(nil)
	for range maxAttemptCount {
		attempt := &markingAttempt{path: path, writer: writer, requests: make(chan func())}
		ctx, cancel := context.WithTimeout(context.Background(), attemptTimeout)
		attempt.ctx, attempt.cancel = context.WithCancelCause(ctx)
		f.attempt.Store(attempt)
		err = attempt.runCalls()
		if cancel(); err == nil {
			return nil
		}
	}
	return fmt.Errorf("make a hidden inode dirty: %w", err)
}

func (a *markingAttempt) runCalls() error {
	err := fusedev.RunPooled(a.lowerSizeDuringWrite)
	a.cancel(err)
	if a.calls.Wait(); err != nil {
		return err
	}
	// The kernel marks the inode where it raises the size again.
	if size, err := getSize(a.path, unix.AT_STATX_DONT_SYNC); err != nil || size != writeLength {
		return errors.Join(fmt.Errorf("the cached size is %d instead of %d after the write", size, writeLength), err)
	}
	return nil
}

// lowerSizeDuringWrite returns while the write waits in its last invalidation.
func (a *markingAttempt) lowerSizeDuringWrite() error {
	if err := a.waitForSize(unix.AT_STATX_FORCE_SYNC, fileLength); err != nil {
		return err
	}
	answerWrite := a.startCall(a.writer.runCall, unix.O_WRONLY|unix.O_DIRECT, func(descriptor int) error {
		_, err := unix.Pwrite(descriptor, make([]byte, writeLength), 0)
		return os.NewSyscallError("pwrite", err)
	})
	answerFirstRead := a.startCall(fusedev.RunPooled, unix.O_RDONLY, func(descriptor int) (err error) {
		for ; err == nil && a.ctx.Err() == nil; sleepThread() {
			err = readPage(descriptor, 0)
		}
		return err
	})
	answerFirstRead()
	answerSecondRead := a.startCall(fusedev.RunPooled, unix.O_RDONLY, func(descriptor int) error { return readPage(descriptor, 1) })
	answerWrite()
	// An invalidation has now dropped page 0, which is locked again, and waits for page 1.
	a.waitForRequest()
	// Linux 7.3 has another invalidation before it raises the size.
	if size, _ := getSize(a.path, unix.AT_STATX_DONT_SYNC); size != writeLength {
		answerSecondRead()
	}
	if err := a.waitForSize(unix.AT_STATX_DONT_SYNC, writeLength); err != nil {
		return err
	}
	return a.waitForSize(unix.AT_STATX_FORCE_SYNC, fileLength)
}

// startCall runs function on a descriptor with flags in the background, and then is waitForRequest.
func (a *markingAttempt) startCall(runOnThread func(func() error) error, flags int, function func(descriptor int) error) (answerRequest func()) {
	a.calls.Go(func() {
		if err := runOnFile(runOnThread, a.path, flags, function); err != nil {
			a.cancel(err)
		}
	})
	return a.waitForRequest()
}

// waitForRequest returns once a request has arrived, or the attempt has failed.
func (a *markingAttempt) waitForRequest() (answerRequest func()) {
	select {
	case answerRequest = <-a.requests:
		return answerRequest
	case <-a.ctx.Done():
		return func() {}
	}
}

// delayReply precedes the reply to each READ and WRITE of f.
func (f *hiddenFile) delayReply() {
	a := f.attempt.Load()
	if a == nil {
		return
	}
	ctx, answerRequest := context.WithCancel(a.ctx)
	defer answerRequest()
	select {
	case a.requests <- answerRequest:
	case <-ctx.Done():
	}
	<-ctx.Done()
}

// waitForSize repeats statx with flags until the cached size is expectedSize.
func (a *markingAttempt) waitForSize(flags, expectedSize int) error {
	for ; ; sleepThread() {
		_, syncError := getSize(a.path, flags)
		size, err := getSize(a.path, unix.AT_STATX_DONT_SYNC)
		if err = errors.Join(syncError, err, context.Cause(a.ctx)); err != nil {
			return fmt.Errorf("wait for a cached size of %d instead of %d: %w", expectedSize, size, err)
		}
		if size == expectedSize {
			return nil
		}
	}
}

// sleepThread is more precise than time.Sleep.
func sleepThread() { _ = unix.Nanosleep(&unix.Timespec{Nsec: pollInterval.Nanoseconds()}, nil) }

// readPage reads only the page with pageIndex.
func readPage(descriptor, pageIndex int) error {
	adviceError := unix.Fadvise(descriptor, 0, 0, unix.FADV_RANDOM)
	_, err := unix.Pread(descriptor, make([]byte, 1), int64(pageIndex*pageLength))
	return os.NewSyscallError("pread", errors.Join(adviceError, err))
}

func getSize(path string, flags int) (int, error) {
	var status unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, flags, unix.STATX_SIZE, &status)
	return int(status.Size), os.NewSyscallError("statx", err)
}

// setWritebackError makes the next syncfs of each open file description give EIO. path is as for markDirty.
func (f *hiddenFile) setWritebackError(path string) error {
	return runOnFile(fusedev.RunPooled, path, unix.O_RDWR, func(descriptor int) error {
		f.failingThreadID.Store(uint32(unix.Gettid()))
		defer f.failingThreadID.Store(0)
		f.hasFailedWriteback.Store(false)
		// The flusher can write the inode back first.
		for range maxAttemptCount {
			var err error
			writer, marked := make(writerThread), make(chan struct{})
			go func() {
				defer close(marked)
				err = f.markDirty(path, writer)
			}()
			if writer.serveCalls(marked); err != nil {
				return err
			}
			if err := unix.Fallocate(descriptor, unix.FALLOC_FL_KEEP_SIZE, 0, 1); err != nil || f.hasFailedWriteback.Load() {
				return os.NewSyscallError("fallocate", err)
			}
		}
		return fmt.Errorf("none of %d calls of fallocate has written a dirty inode back", maxAttemptCount)
	})
}

// runOnFile passes a descriptor of path to function, through runOnThread. Only the close of one with O_RDWR writes the inode back.
func runOnFile(runOnThread func(func() error) error, path string, flags int, function func(descriptor int) error) error {
	return runOnThread(func() error {
		descriptor, err := unix.Open(path, flags|unix.O_CLOEXEC, 0)
		if err != nil {
			return fmt.Errorf("open %s: %w", path, err)
		}
		defer unix.Close(descriptor)
		return function(descriptor)
	})
}
