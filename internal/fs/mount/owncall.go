package mount

import (
	"context"
	"errors"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
)

// ownCall describes how the requests of a call by the mount on itself are answered.
// For a GETATTR, the zero value repeats the last reply without waiting, and makes the kernel discard it.
type ownCall struct {
	// readsAttributes makes the kernel cache the current mode and owner instead.
	readsAttributes bool
	// getSize, if set, can make the kernel cache the last reply with another size.
	getSize func() (size int64, isValid bool)
	// holdInodeLock is set in the call of kernelInode.RunWithLock.
	holdInodeLock func()
}

// answerOwnStat returns the reply to the GETATTR of call on the regular file target.
func (s *server) answerOwnStat(ctx context.Context, call *ownCall, target *node) (*fs.Attributes, error) {
	if call.readsAttributes {
		attributes, err := s.fileSystem.GetAttributes(ctx, target.Inode)
		if err != nil {
			return nil, err
		}
		return replaceSize(attributes, s.getCache(target).GetUnchangedSize()), nil
	}
	if call.getSize != nil {
		if size, isValid := call.getSize(); isValid {
			return replaceSize(target.LastAttributes.Load(), size), nil
		}
	}
	s.connection.InvalidateAttributes(target.ID)
	return target.LastAttributes.Load(), nil
}

// answerGateStat reports whether it has answered the GETATTR with header, because the request comes from the read gate.
func (s *server) answerGateStat(header *fuse.InHeader, out *fuse.Attr) bool {
	if !s.gate.IsOwnThread(header.Pid) {
		return false
	}
	target := s.findNode(header.NodeId)
	if target == nil || target.LastAttributes.Load() == nil {
		return false // The gate is starting.
	}
	s.connection.InvalidateAttributes(target.ID)
	encodeAttributes(out, target, target.LastAttributes.Load())
	return true
}

// callOwnMount opens target with flags, passes the descriptor to function, and reports whether both succeeded.
// function cannot notify the kernel, because its thread lacks the FUSE descriptor.
func (s *server) callOwnMount(target *node, call *ownCall, flags int, function func(descriptor int) error) bool {
	err := fusedev.RunPooled(s.wrapOwnCall(call, func() error {
		descriptor, err := s.connection.OpenNode(target.ID, flags)
		if err != nil {
			return err
		}
		defer unix.Close(descriptor)
		return function(descriptor)
	}))
	// ESTALE means that the kernel has dropped the inode, and its caches with it.
	if err != nil && !errors.Is(err, unix.ESTALE) && s.ctx.Err() == nil {
		s.countAndLog(&s.failedOwnCallCount, "cannot correct the kernel's cache of a file", err)
	}
	return err == nil
}

// runAsOwnCall is fusedev.RunIsolated for a function whose requests belong to call.
func (s *server) runAsOwnCall(call *ownCall, function func() error) error {
	return fusedev.RunIsolated(s.wrapOwnCall(call, function))
}

// wrapOwnCall returns a function that runs function, and attributes the requests of its thread to call.
func (s *server) wrapOwnCall(call *ownCall, function func() error) func() error {
	return func() error {
		threadID := uint32(unix.Gettid())
		s.ownThreads.Store(threadID, call)
		defer s.ownThreads.Delete(threadID)
		return function()
	}
}

// findOwnCall returns the call that threadID is making on the mount's behalf, or nil.
func (s *server) findOwnCall(threadID uint32) *ownCall {
	value, _ := s.ownThreads.Load(threadID)
	call, _ := value.(*ownCall)
	return call
}

// isOwnThread reports whether a request results from such a call.
func (s *server) isOwnThread(header *fuse.InHeader) bool {
	return s.findOwnCall(header.Pid) != nil
}
