package mount

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs"
)

// watchRetryInterval separates the attempts to watch a file while the cluster is unavailable.
const watchRetryInterval = time.Second

// pageCache tracks the pages that the kernel caches for a node's mappings,
// programs and splices. From the first page read until the last handle closes,
// a goroutine watches the file and drops the pages after each change. Every
// open drops them too, which covers the time without a watch.
type pageCache struct {
	mutex sync.Mutex
	// handleCount is the number of open handles. A mapping keeps its handle open.
	handleCount int
	// mayBeDirty reports that a handle has been open for reading and writing, as a
	// writable shared mapping requires, since handleCount was last 0.
	mayBeDirty bool
	// stopWatch is nil while the file is not watched.
	stopWatch context.CancelFunc
	// version is an inode version than which no cached page is older. It is valid during a watch.
	version int64
}

func (p *pageCache) addHandle(isReadWrite bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.mayBeDirty = isReadWrite || (p.mayBeDirty && p.handleCount > 0)
	p.handleCount++
}

func (p *pageCache) removeHandle() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.handleCount--
	if p.handleCount == 0 && p.stopWatch != nil {
		p.stopWatch()
		p.stopWatch = nil
	}
}

func (p *pageCache) getState() (version int64, isWatched, mayBeDirty bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.version, p.stopWatch != nil, p.mayBeDirty
}

// readPages serves a read that fills the page cache.
func (s *server) readPages(ctx context.Context, handle *fileHandle, destination []byte, offset int64) (int, error) {
	if err := s.startWatch(ctx, handle.node); err != nil {
		return 0, err
	}
	length, err := handle.file.ReadAt(ctx, destination, offset)
	if err == nil && length < len(destination) {
		// The kernel lowers its cached size to the end of a short read.
		handle.node.recordSize(offset + int64(length))
	}
	return length, err
}

func (s *server) startWatch(ctx context.Context, target *node) error {
	pages := &target.pages
	if _, isWatched, _ := pages.getState(); isWatched {
		return nil
	}
	attributes, err := s.fileSystem.GetAttributes(ctx, target.inode)
	if err != nil {
		return err
	}
	pages.mutex.Lock()
	defer pages.mutex.Unlock()
	if pages.stopWatch == nil {
		watchContext, stopWatch := context.WithCancel(s.ctx)
		pages.stopWatch, pages.version = stopWatch, attributes.Version
		s.background.Go(func() { s.watchFile(watchContext, target, attributes.Version) })
	}
	return nil
}

func (s *server) watchFile(ctx context.Context, target *node, version int64) {
	for ctx.Err() == nil {
		var attributes *fs.Attributes
		err := s.fileSystem.WatchInode(ctx, target.inode, version)
		if err == nil {
			// The size is raised because a fault or a splice beyond it does not ask for it.
			attributes, err = s.refreshCache(ctx, target, true)
		}
		if err == nil {
			version = attributes.Version
			continue
		}
		clock.Sleep(ctx, watchRetryInterval)
	}
}

// dropOutdatedPages drops the cached pages of target unless they have the
// version of attributes. The caller holds target.sizeLock, and has not yet
// raised the cached size, which would expose the zeros after the old end.
func (s *server) dropOutdatedPages(target *node, attributes *fs.Attributes) {
	pages := &target.pages
	version, isWatched, mayBeDirty := pages.getState()
	if !isWatched || version == attributes.Version {
		return
	}
	if mayBeDirty {
		// The invalidation would write each dirty page in a commit of its own.
		s.callOwnMount(target, unix.O_RDONLY, attributes, func(descriptor int) error {
			return unix.SyncFileRange(descriptor, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
		})
	}
	s.connection.invalidatePages(target.id)
	pages.mutex.Lock()
	defer pages.mutex.Unlock()
	pages.version = attributes.Version
}
