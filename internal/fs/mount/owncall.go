package mount

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
)

// ownCall describes how the GETATTR requests of a call by the mount on itself are answered.
// The zero value repeats the last reply without waiting, and makes the kernel discard it.
type ownCall struct {
	// readsAttributes makes the kernel cache the current attributes instead.
	readsAttributes bool
	// setsSize makes the kernel cache the last reply, with size, which was read at resizeSequence.
	setsSize       atomic.Bool
	size           int64
	resizeSequence uint64
	// holdInodeLock, if set, runs while waitForInodeLock holds that lock.
	holdInodeLock func()
	// maySeek, if set, decides whether the GETATTR of an lseek is served like that of a program.
	maySeek func() bool
	// placeholder is set in the call of insertPlaceholder.
	placeholder *placeholder
	// fileMove is set in the call of startFileMove.
	fileMove *fileMove
	// resolvesAlias is set in the call of resolveAlias.
	resolvesAlias bool
}

// newSizingCall returns a call in which a stat sets the cached size to size.
func newSizingCall(size int64, resizeSequence uint64) *ownCall {
	call := &ownCall{size: size, resizeSequence: resizeSequence}
	call.setsSize.Store(true)
	return call
}

func (c nodeCache) answerOwnCall(ctx context.Context, call *ownCall) (*fs.Attributes, error) {
	if call.readsAttributes {
		attributes, err := c.server.fileSystem.GetAttributes(ctx, c.node.inode)
		if err != nil {
			return nil, err
		}
		return c.prepareLookupReply(ctx, attributes)
	}
	if c.answerSizingStat(call) {
		c.sizes.RecordSize(call.size)
		return replaceSize(c.lastAttributes.Load(), call.size), nil
	}
	c.server.connection.invalidateAttributes(c.node.id)
	return c.lastAttributes.Load(), nil
}

// callOwnMount opens the node with flags, passes the descriptor to function, and reports whether both
// succeeded. A failure is only logged: it leaves the cached size too high, which matters only if calls race.
// function cannot notify the kernel, because its thread lacks the FUSE descriptor.
func (c nodeCache) callOwnMount(call *ownCall, flags int, function func(descriptor int) error) bool {
	s := c.server
	err := s.runAsOwnCall(call, func() error {
		descriptor, err := c.openNode(call, flags)
		if err != nil {
			return err
		}
		defer unix.Close(descriptor)
		return function(descriptor)
	})
	// ESTALE means that the kernel has dropped the inode, and its size with it.
	if err != nil && !errors.Is(err, unix.ESTALE) && s.ctx.Err() == nil {
		s.countAndLog(&s.failedOwnCallCount, "cannot correct the kernel's cache of a file", err)
	}
	return err == nil
}

// runAsOwnCall is runIsolated for a function whose requests belong to call.
func (s *server) runAsOwnCall(call *ownCall, function func() error) error {
	return s.connection.runIsolated(func() error {
		threadID := uint32(unix.Gettid())
		s.ownThreads.Store(threadID, call)
		defer s.ownThreads.Delete(threadID)
		return function()
	})
}

func statDescriptor(descriptor int) error {
	return unix.Fstat(descriptor, new(unix.Stat_t))
}

// ownFile keeps the O_PATH descriptor of one callOwnMount open for a caller on another thread.
type ownFile struct {
	functions chan func(descriptor int) error
	// isReady receives a value after the open and after each function. It is closed when the call has ended.
	isReady chan bool
}

// openOwnFile returns nil if the mount cannot call itself. Otherwise the caller must close the file.
func (c nodeCache) openOwnFile(call *ownCall) *ownFile {
	file := &ownFile{functions: make(chan func(int) error), isReady: make(chan bool)}
	go func() {
		defer close(file.isReady)
		c.callOwnMount(call, unix.O_PATH, func(descriptor int) (err error) {
			file.isReady <- true
			for function := range file.functions {
				err = cmp.Or(err, function(descriptor))
				file.isReady <- true
			}
			return err
		})
	}()
	if !<-file.isReady {
		return nil
	}
	return file
}

func (f *ownFile) run(function func(descriptor int) error) {
	f.functions <- function
	<-f.isReady
}

// getCachedSize returns 0 if the connection has ended.
func (f *ownFile) getCachedSize() int64 {
	var status unix.Statx_t
	f.run(func(descriptor int) error {
		return unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &status)
	})
	return int64(status.Size)
}

func (f *ownFile) close() {
	close(f.functions)
	<-f.isReady
}

// findOwnCall returns the call that threadID is making in callOwnMount, or nil.
func (s *server) findOwnCall(threadID uint32) *ownCall {
	value, _ := s.ownThreads.Load(threadID)
	call, _ := value.(*ownCall)
	return call
}

// isOwnThread reports whether a request results from callOwnMount. It is answered with handle ID 0.
func (s *server) isOwnThread(header *fuse.InHeader) bool {
	return s.findOwnCall(header.Pid) != nil
}

// readCachedSize returns the kernel's cached size, or estimate if the mount cannot open the node.
func (c nodeCache) readCachedSize(estimate int64) (size int64, isExact bool) {
	var status unix.Statx_t
	if !c.callOwnMount(&ownCall{}, unix.O_PATH, func(descriptor int) error {
		return unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &status)
	}) {
		return estimate, false
	}
	return int64(status.Size), true
}
