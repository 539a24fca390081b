package mount

// The kernel asks for the attributes on every stat and lseek(SEEK_END), and
// then prefers its cached size to the reply in two cases.
//
// lseek always returns the cached size, and the kernel does not apply a reply
// to the cache if anything else updated the inode since the request was sent,
// even an older reply. readAttributesForSeek therefore makes the cached size
// right before it replies.
//
// On some kernels (server.clampsSize), stat returns at most the cached size
// while a growing truncate or fallocate is outstanding. The mount cannot know
// of one, because the kernel marks the inode before it sends the request. So
// every stat raises the cached size, after it has excluded what could lower it
// again: replies to older reads of the attributes, and older SETATTR replies.

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/fs"
)

// updateTimeout bounds the wait for the kernel to apply a SETATTR reply, which
// takes microseconds. The wait would not end if the waiter held the inode lock.
const updateTimeout = time.Second

// sizeState is what a node knows of the size that the kernel caches for it.
type sizeState struct {
	// sizeLock is shared from the read of a size until it has been stored in the
	// kernel, and for any invalidation. lseek holds it exclusively, so no older
	// size is stored later and no invalidation discards its correction.
	sizeLock sync.RWMutex
	// minSize and maxSize bound every size that the kernel has cached.
	minSize, maxSize atomic.Int64
	// lastUpdate is the last SETATTR request, or nil. It is set only if server.clampsSize.
	lastUpdate atomic.Pointer[attributeUpdate]
}

// recordSize must be called before the kernel can set its cached size to size.
func (s *sizeState) recordSize(size int64) {
	s.recordGrowth(size)
	concurrent.StoreMin(&s.minSize, size)
}

// recordGrowth must be called before the kernel can raise its cached size to size.
func (s *sizeState) recordGrowth(size int64) {
	concurrent.StoreMax(&s.maxSize, size)
}

// attributeUpdate is a SETATTR request. The kernel applies its reply
// unconditionally, and holds the inode lock until it has done so.
type attributeUpdate struct {
	threadID uint32
	// applied is closed by markApplied once the kernel has applied the reply.
	applied     chan struct{}
	markApplied func()
	// barrier starts the one call that queues behind the inode lock.
	barrier sync.Once
}

// beginUpdate records a SETATTR request, whose arrival proves that the previous one has been applied.
func (s *sizeState) beginUpdate(threadID uint32) *attributeUpdate {
	update := &attributeUpdate{threadID: threadID, applied: make(chan struct{})}
	update.markApplied = sync.OnceFunc(func() {
		s.lastUpdate.CompareAndSwap(update, nil)
		close(update.applied)
	})
	if previous := s.lastUpdate.Swap(update); previous != nil {
		previous.markApplied()
	}
	return update
}

// startTimeout is called just before the reply is sent.
func (u *attributeUpdate) startTimeout() {
	time.AfterFunc(updateTimeout, u.markApplied)
}

// recordRequest notes a request of threadID, which proves that its own SETATTR has been applied.
func (s *sizeState) recordRequest(threadID uint32) {
	if update := s.lastUpdate.Load(); update != nil && threadID != 0 && update.threadID == threadID {
		update.markApplied()
	}
}

// readAttributes returns the reply to a GETATTR or STATX request with getattrFlags.
func (s *server) readAttributes(ctx context.Context, threadID uint32, target *node, getattrFlags uint32) (*fs.Attributes, error) {
	ownAttributes, isOwnThread := s.ownThreads.Load(threadID)
	switch fixed, _ := ownAttributes.(*fs.Attributes); {
	case fixed != nil && target.id == fuse.FUSE_ROOT_ID:
		return target.directoryAttributes.Load(), nil // openNode opens the root.
	case target.directoryAttributes.Load() != nil:
		return s.readDirectoryAttributes(ctx, threadID, target)
	case fixed != nil && target.isRegular:
		return fixed, nil
	// A permission check can hold the inode lock, for which waitForUpdate waits.
	case isOwnThread || !target.isRegular || target.lastUpdate.Load() != nil && s.inspector.IsCheckingPermission(threadID):
		return s.fileSystem.GetAttributes(ctx, target.inode)
	}
	// Of the calls on a file with direct I/O, only lseek names its handle.
	if getattrFlags&fuse.FUSE_GETATTR_FH != 0 {
		return s.readAttributesForSeek(ctx, target)
	}
	target.recordRequest(threadID)
	s.waitForUpdate(target)
	return s.refreshCache(ctx, target, s.clampsSize)
}

// refreshCache reads the attributes of a regular file, drops its outdated pages
// and, with raisesSize, raises its cached size.
func (s *server) refreshCache(ctx context.Context, target *node, raisesSize bool) (*fs.Attributes, error) {
	target.sizeLock.RLock()
	defer target.sizeLock.RUnlock()
	attributes, err := s.fileSystem.GetAttributes(ctx, target.inode)
	if err != nil {
		return nil, err
	}
	s.dropOutdatedPages(target, attributes)
	if raisesSize {
		s.raiseCachedSize(target, attributes.Size)
	}
	return attributes, nil
}

// raiseCachedSize makes the cached size at least size, and keeps older replies from lowering it.
func (s *server) raiseCachedSize(target *node, size int64) {
	s.connection.invalidateAttributes(target.id)
	// A store allocates a page, so a file that has not grown gets none.
	if target.minSize.Load() < size {
		target.recordGrowth(size)
		s.connection.raiseSize(target.id, size)
	}
}

// waitForUpdate returns once the kernel has applied the SETATTR requests that have arrived.
func (s *server) waitForUpdate(target *node) {
	update := target.lastUpdate.Load()
	if update == nil {
		return
	}
	update.barrier.Do(func() {
		s.background.Go(func() {
			defer update.markApplied()
			s.callOwnMount(target, unix.O_RDONLY, nil, func(descriptor int) error {
				// SEEK_DATA takes the inode lock. Lseek answers ENXIO.
				if _, err := unix.Seek(descriptor, 0, unix.SEEK_DATA); !errors.Is(err, unix.ENXIO) {
					return err
				}
				return nil
			})
		})
	})
	<-update.applied
}

// readAttributesForSeek returns the attributes once the kernel caches their size, or a later one.
// Its caller holds the inode lock, which excludes SETATTR and synchronous writes.
func (s *server) readAttributesForSeek(ctx context.Context, target *node) (*fs.Attributes, error) {
	attributes, err := s.fileSystem.GetAttributes(ctx, target.inode)
	if err != nil {
		return nil, err
	}
	target.sizeLock.Lock()
	defer target.sizeLock.Unlock()
	s.dropOutdatedPages(target, attributes)
	if target.maxSize.Load() <= attributes.Size {
		s.raiseCachedSize(target, attributes.Size)
	}
	// maxSize is loaded again, because a reply may have been applied before the invalidation.
	if target.maxSize.Load() > attributes.Size {
		// Only a reply lowers the cached size. The first stat outdates every older
		// reply. The second is applied, or loses to a reply that is at least as recent.
		s.callOwnMount(target, unix.O_PATH, attributes, func(descriptor int) error {
			var status unix.Stat_t
			return errors.Join(unix.Fstat(descriptor, &status), unix.Fstat(descriptor, &status))
		})
	}
	return attributes, nil
}
