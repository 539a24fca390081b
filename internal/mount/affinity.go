package mount

import (
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/mount/caller"
)

const (
	// maxAffineHandlerDuration excludes the requests that wait for a node. A pinned worker is slow to resume.
	maxAffineHandlerDuration = 150 * time.Microsecond
	// affinityInterval is the number of consecutive fast requests before a worker
	// pins itself, and between two checks of the caller's processor.
	affinityInterval = 32
	// A reply that takes over maxAffineReplyDuration has waited for the caller's
	// computation or for another thread. No worker is then pinned for pauseFactor times as long.
	maxAffineReplyDuration = watchdogInterval
	pauseFactor            = 20
	// failurePause follows a failed attempt to pin a worker.
	failurePause = time.Second
)

// affinityControl is what the workers of one connection share.
type affinityControl struct {
	// isPermitted reports that a thread can return from SCHED_IDLE, which needs CAP_SYS_NICE.
	isPermitted bool
	// isTaken admits one pinned worker.
	isTaken atomic.Bool
	// These fields belong to the worker that has set isTaken.
	resumeTime time.Time
	inspector  *caller.Inspector
}

// callerAffinity runs a worker on the processor of the sole caller, so that neither
// thread wakes an idle processor. See journal/fuse-transport.md.
//
// Pinning alone is not enough, because the scheduler wakes the caller on another processor
// if its own is busy. It counts a processor that runs only SCHED_IDLE threads as
// idle, so the worker has that policy while it writes the reply, and only then.
type callerAffinity struct {
	control          *affinityControl
	fastRequestCount int
	isPinned         bool
	// processor and previousSet are valid if isPinned.
	processor   int
	previousSet unix.CPUSet
}

// canLeaveIdlePolicy reports whether the threads of this process have the default policy and can return to it.
func canLeaveIdlePolicy() bool {
	attributes, err := unix.SchedGetAttr(0, 0)
	return err == nil && attributes.Policy == unix.SCHED_NORMAL && caller.HasCapability(unix.CAP_SYS_NICE)
}

// update precedes each reply to threadID. isFast reports a fast request of the sole caller.
func (a *callerAffinity) update(threadID uint32, isFast bool) {
	if !isFast || !a.control.isPermitted {
		a.unpin()
		return
	}
	// The kernel itself sends requests with threadID 0.
	if threadID == 0 {
		return
	}
	if a.fastRequestCount++; a.fastRequestCount%affinityInterval != 0 {
		return
	}
	if !a.isPinned {
		if !a.control.isTaken.CompareAndSwap(false, true) {
			return
		}
		if time.Now().Before(a.control.resumeTime) || unix.SchedGetaffinity(0, &a.previousSet) != nil {
			a.control.isTaken.Store(false)
			return
		}
		runtime.LockOSThread()
		a.isPinned, a.processor = true, -1
	}
	processor, err := a.control.inspector.ReadProcessor(threadID)
	if err == nil && processor == a.processor {
		return
	}
	var set unix.CPUSet
	set.Set(processor)
	if a.processor = processor; err != nil || !a.previousSet.IsSet(processor) || unix.SchedSetaffinity(0, &set) != nil {
		a.pause(failurePause)
	}
}

func (a *callerAffinity) pause(duration time.Duration) {
	a.control.resumeTime = time.Now().Add(duration)
	a.unpin()
}

func (a *callerAffinity) unpin() {
	a.fastRequestCount = 0
	if !a.isPinned {
		return
	}
	a.isPinned = false
	// This fails only if the process may no longer use any of those processors, and the kernel has then reset the set.
	_ = unix.SchedSetaffinity(0, &a.previousSet)
	runtime.UnlockOSThread()
	a.control.isTaken.Store(false)
}

// writeReply ignores errors, because a write fails only if the request or the connection no longer exists.
func (a *callerAffinity) writeReply(descriptor int, reply []byte) {
	if !a.isPinned {
		_, _ = unix.Write(descriptor, reply)
		return
	}
	startTime := time.Now()
	writeWithIdlePolicy(uintptr(descriptor), &reply[0], uintptr(len(reply)))
	if duration := time.Since(startTime); duration > maxAffineReplyDuration {
		a.pause(pauseFactor * duration)
	}
}

// schedulingPriority is the struct sched_param of both policies.
var schedulingPriority int32

// writeWithIdlePolicy makes its three system calls as one for the Go scheduler. On a busy
// processor the thread can starve between them, and must not delay a collection meanwhile.
//
//go:nosplit
//go:norace
func writeWithIdlePolicy(descriptor uintptr, data *byte, length uintptr) {
	enterSystemCall()
	_, _, _ = syscall.RawSyscall(unix.SYS_SCHED_SETSCHEDULER, 0, unix.SCHED_IDLE, uintptr(unsafe.Pointer(&schedulingPriority)))
	_, _, _ = syscall.RawSyscall(unix.SYS_WRITE, descriptor, uintptr(unsafe.Pointer(data)), length)
	_, _, _ = syscall.RawSyscall(unix.SYS_SCHED_SETSCHEDULER, 0, unix.SCHED_NORMAL, uintptr(unsafe.Pointer(&schedulingPriority)))
	exitSystemCall()
}

//go:linkname enterSystemCall runtime.entersyscall
func enterSystemCall()

//go:linkname exitSystemCall runtime.exitsyscall
func exitSystemCall()
