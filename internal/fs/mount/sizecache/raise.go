package sizecache

// The notification of a raise sets the cached size, and then waits for the lock of the last page. A page read can
// hold that lock while it waits for the refresh of another mount, or for a lowering. Both can depend on the end of
// the raise. So the raise ends once its thread waits for the page, and the rest of the notification has no effect.

import (
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

const (
	// blockedRaiseInterval separates the inspections of a notification that has not returned.
	blockedRaiseInterval = time.Millisecond
	// maxBlockedRaiseCount bounds the threads of the notifications whose raises have ended.
	maxBlockedRaiseCount = 1024
)

// raiseSize returns once the kernel has raised its cached size to size. It returns false if the kernel has no inode.
func (c *Cache) raiseSize(size int64) bool {
	config, result := &c.table.config, make(chan bool, 1)
	if !c.table.raiseSlots.TryAcquire(1) {
		return config.Connection.RaiseSize(c.nodeID, size)
	}
	var threadID atomic.Uint32
	if !config.Tasks.StartTask(func() {
		defer c.table.raiseSlots.Release(1)
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		threadID.Store(uint32(unix.Gettid()))
		result <- config.Connection.RaiseSize(c.nodeID, size)
	}) {
		c.table.raiseSlots.Release(1)
		return false
	}
	for isWaiting := false; ; isWaiting = caller.IsWaitingForPage(threadID.Load(), unix.SYS_WRITEV) {
		// The thread can have returned, and be running another notification.
		if isWaiting && len(result) == 0 {
			return true
		}
		select {
		case isRaised := <-result:
			return isRaised
		case <-time.After(blockedRaiseInterval):
		}
	}
}
