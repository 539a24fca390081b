package fs

import (
	"context"
	"maps"
	"slices"
	"sync"
)

// unlockBarrier holds the commits that programs take for complete. Nothing tells which lock guards them, on which file.
type unlockBarrier struct {
	mutex   sync.Mutex
	pending map[chan struct{}]struct{}
	// hook is nil, or the argument of SetUnlockHook.
	hook func()
}

// SetUnlockHook makes hook precede each release of a lock by this client. It waits for the commits that DelayUnlocks cannot have been told of.
func (f *FileSystem) SetUnlockHook(hook func()) {
	f.unlocks.mutex.Lock()
	defer f.unlocks.mutex.Unlock()
	f.unlocks.hook = hook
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
	if file.findFenceSession(isSelected) == 0 {
		return
	}
	b := &file.fileSystem.unlocks
	b.mutex.Lock()
	hook, pending := b.hook, slices.Collect(maps.Keys(b.pending))
	if b.mutex.Unlock(); hook != nil {
		hook()
	}
	for _, done := range pending {
		<-done
	}
}

// RetainLocksUntilSettled follows a call that changes inode, and precedes its return. If its commit may still take effect,
// each lock that this client holds now outlasts that commit, as a lock on inode itself does: an unlock waits and can time
// out, and a close leaves its release scheduled. DelayUnlocks does not suffice, because the outage can be of any duration.
func (f *FileSystem) RetainLocksUntilSettled(inode uint64) {
	if !f.kv.HasUnknownOutcome(inode) {
		return
	}
	f.openTable.mutex.Lock()
	defer f.openTable.mutex.Unlock()
	for _, open := range f.openTable.inodes {
		if len(open.holders) > 0 && !slices.Contains(open.guardedInodes, inode) {
			open.guardedInodes = append(open.guardedInodes, inode)
		}
	}
}

// waitForGuardedChanges precedes each change of this client's locks on open.
func (f *FileSystem) waitForGuardedChanges(ctx context.Context, open *openInode) error {
	f.openTable.mutex.Lock()
	open.guardedInodes = slices.DeleteFunc(open.guardedInodes, func(inode uint64) bool { return !f.kv.HasUnknownOutcome(inode) })
	inodes := slices.Clone(open.guardedInodes)
	f.openTable.mutex.Unlock()
	for _, inode := range inodes {
		if err := f.kv.WaitForUnknownOutcomes(ctx, inode); err != nil {
			return err
		}
	}
	return nil
}
