package caller

// A read of a caller's memory can fault on a file of this process's own mount. The
// reading thread then waits for a reply, even after SIGKILL. If it shared the table of
// descriptors, the FUSE device would stay open, and the kernel would never end that wait.

import (
	"fmt"
	"math"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// idleThreadTimeout ends an unused isolated thread.
const idleThreadTimeout = 10 * time.Second

// isolatedTask is a function and the receiver of its result.
type isolatedTask struct {
	run    func() error
	result chan error
}

var (
	// isolatedTasks has one receiver for each idle thread.
	isolatedTasks = make(chan isolatedTask)
	// hasServedPages reports that memory which the kernel has just read may be a page of a mount of this process.
	hasServedPages atomic.Bool
)

// RecordPageRead must be called before this process fills a page of the kernel's cache.
func RecordPageRead() { hasServedPages.Store(true) }

// runWithoutDescriptors runs function on a thread that holds no file of this process open.
func runWithoutDescriptors(function func() error) error {
	task := isolatedTask{run: function, result: make(chan error, 1)}
	select {
	case isolatedTasks <- task:
	default:
		go serveIsolatedTasks(task)
	}
	return <-task.result
}

func serveIsolatedTasks(task isolatedTask) {
	// The goroutine stays locked, so the thread and its descriptor table end with it.
	runtime.LockOSThread()
	if unix.Gettid() == unix.Getpid() {
		// The runtime never ends the main thread. Occupy it so that another is used.
		defer runtime.UnlockOSThread()
		task.result <- runWithoutDescriptors(task.run)
		return
	}
	timer := time.NewTimer(idleThreadTimeout)
	if err := dropDescriptors(); err != nil {
		task.result <- fmt.Errorf("isolate a thread: %v", err) //nolint:errorlint // The errno must not reach the caller.
		return
	}
	for {
		task.result <- task.run()
		timer.Reset(idleThreadTimeout)
		select {
		case task = <-isolatedTasks:
		case <-timer.C:
			return
		}
	}
}

// dropDescriptors gives this thread its own descriptor table, with only those that the Go runtime uses on any thread.
func dropDescriptors() error {
	retained, err := listRuntimeDescriptors()
	if err != nil {
		return err
	}
	lastRetained := slices.Max(retained)
	if err := unix.CloseRange(uint(lastRetained+1), math.MaxUint32, unix.CLOSE_RANGE_UNSHARE); err != nil {
		return err
	}
	for descriptor := range lastRetained {
		if !slices.Contains(retained, descriptor) {
			_ = unix.Close(descriptor) // It need not be open.
		}
	}
	return nil
}

// listRuntimeDescriptors returns standard error and the descriptors of the network poller.
var listRuntimeDescriptors = sync.OnceValues(func() ([]int, error) {
	time.AfterFunc(time.Hour, func() {}).Stop() // The first timer starts the poller.
	descriptors := []int{unix.Stderr}
	entries, err := os.ReadDir("/proc/self/fd")
	for _, entry := range entries {
		if target, _ := os.Readlink("/proc/self/fd/" + entry.Name()); target == "anon_inode:[eventpoll]" || target == "anon_inode:[eventfd]" {
			descriptor, _ := strconv.Atoi(entry.Name())
			descriptors = append(descriptors, descriptor)
		}
	}
	return descriptors, err
})
