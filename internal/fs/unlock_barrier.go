package fs

import (
	"maps"
	"slices"
	"sync"
)

// unlockBarrier holds the commits that programs take for complete. Nothing tells which lock guards them, on which file.
type unlockBarrier struct {
	mutex   sync.Mutex
	pending map[chan struct{}]struct{}
}

// DelayUnlocks makes each later release of a lock by this client wait for end, which must follow within a timeout.
// The next holder could otherwise miss a commit whose caller has already returned, or be overwritten by it.
func (f *FileSystem) DelayUnlocks() (end func()) {
	b, done := &f.unlocks, make(chan struct{})
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.pending == nil {
		b.pending = map[chan struct{}]struct{}{}
	}
	b.pending[done] = struct{}{}
	return func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		delete(b.pending, done)
		close(done)
	}
}

// waitBeforeUnlock precedes the release of the locks of the selected holders. Not even the end of its caller may shorten it.
// It must not hold the inode's semaphore, which a commit can need.
func (file *File) waitBeforeUnlock(isSelected func(lockHolder) bool) {
	b := &file.fileSystem.unlocks
	b.mutex.Lock()
	pending := slices.Collect(maps.Keys(b.pending))
	if b.mutex.Unlock(); len(pending) == 0 || file.findFenceSession(isSelected) == 0 {
		return
	}
	for _, done := range pending {
		<-done
	}
}
