package caller

// A read of a caller's memory can fault on a file of this process's own mount. The
// reading thread then waits for a reply, even after SIGKILL. If it shared the table of
// descriptors, the FUSE device would stay open, and the kernel would never end that wait.

import (
	"encoding/binary"
	"fmt"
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
	// servedDevices holds st_dev of each filesystem that this process has mounted.
	servedDevices sync.Map
)

// RecordMount must be called before this process serves the filesystem of device.
func RecordMount(device uint64) { servedDevices.Store(device, true) }

// RecordPageRead must be called before this process fills a page of the kernel's cache.
func RecordPageRead() { hasServedPages.Store(true) }

// isAnonymousMemory reports whether segments is one span of at most two resident pages that no file backs.
func isAnonymousMemory(threadID uint32, segments []unix.RemoteIovec) bool {
	const entryLength, presentBit, fileBit = 8, 1 << 63, 1 << 61 // See proc_pid_pagemap(5).
	var buffer [2 * entryLength]byte
	pageLength, address := uint64(os.Getpagesize()), uint64(segments[0].Base)
	length := (address%pageLength + uint64(segments[0].Len) + pageLength - 1) / pageLength * entryLength
	if len(segments) > 1 || length > uint64(len(buffer)) {
		return false
	}
	descriptor, err := unix.Open(threadFile{threadID, "pagemap"}.getPath(), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(descriptor)
	_, _ = unix.Pread(descriptor, buffer[:length], int64(address/pageLength*entryLength)) // An unread entry lacks presentBit.
	for entry := range slices.Chunk(buffer[:length], entryLength) {
		if binary.NativeEndian.Uint64(entry)&(presentBit|fileBit) != presentBit {
			return false
		}
	}
	return true
}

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
	holdsServedFile, err := dropDescriptors()
	if err != nil {
		task.result <- fmt.Errorf("isolate a thread: %v", err) //nolint:errorlint // The errno must not reach the caller.
		return
	}
	for {
		task.result <- task.run()
		if holdsServedFile {
			return
		}
		timer.Reset(idleThreadTimeout)
		select {
		case task = <-isolatedTasks:
		case <-timer.C:
			return
		}
	}
}

// dropDescriptors gives this thread its own descriptor table, with only the descriptors that the Go runtime uses on any thread.
// It also keeps the files that this process serves: on Linux 6.1, closing one waits for the write that needs this thread.
func dropDescriptors() (holdsServedFile bool, err error) {
	retained, err := listRuntimeDescriptors()
	if err != nil {
		return false, err
	}
	if err := unix.Unshare(unix.CLONE_FILES); err != nil {
		return false, err
	}
	entries, err := os.ReadDir("/proc/thread-self/fd")
	for _, entry := range entries {
		switch descriptor, _ := strconv.Atoi(entry.Name()); {
		case slices.Contains(retained, descriptor):
		case isServedFile(descriptor):
			holdsServedFile = true
		default:
			_ = unix.Close(descriptor) // That of the listing is closed already.
		}
	}
	return holdsServedFile, err
}

func isServedFile(descriptor int) bool {
	var status unix.Statx_t
	err := unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, 0, &status)
	_, isServed := servedDevices.Load(unix.Mkdev(status.Dev_major, status.Dev_minor))
	return err == nil && isServed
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
