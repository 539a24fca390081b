package fusedev

import (
	"fmt"
	"math"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// openDevices holds the descriptors of devicePath in this process. Its lock orders their opening and closing with each copy of the descriptor table.
var openDevices = struct {
	sync.RWMutex
	descriptors map[int]struct{}
}{descriptors: map[int]struct{}{}}

func openDevice() (int, error) {
	listPollerDescriptors()
	startInitialThreads()
	openDevices.Lock()
	defer openDevices.Unlock()
	descriptor, err := unix.Open(devicePath, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, fmt.Errorf("open %s (load the fuse module; a container needs --device %[1]s): %w", devicePath, err)
	}
	openDevices.descriptors[descriptor] = struct{}{}
	return descriptor, nil
}

// duplicateDevice returns a copy of descriptor, and the function that closes it.
func duplicateDevice(descriptor int) (_ *os.File, closeCopy func(), _ error) {
	openDevices.Lock()
	defer openDevices.Unlock()
	duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, nil, fmt.Errorf("duplicate the descriptor of %s: %w", devicePath, err)
	}
	openDevices.descriptors[duplicate] = struct{}{}
	file := os.NewFile(uintptr(duplicate), devicePath)
	return file, func() {
		openDevices.Lock()
		defer openDevices.Unlock()
		delete(openDevices.descriptors, duplicate)
		_ = file.Close()
	}, nil
}

func closeDevice(descriptor int) {
	openDevices.Lock()
	defer openDevices.Unlock()
	delete(openDevices.descriptors, descriptor)
	_ = unix.Close(descriptor)
}

// RunIsolated runs function, which makes system calls on a mount of this process, on a temporary thread that
// holds no connection open. The thread has a copy of the descriptor table, so no other thread can use what
// function opens, and function can neither notify the kernel nor register a backing file.
func RunIsolated(function func() error) error {
	result := make(chan error, 1)
	go func() {
		// The goroutine stays locked, so the thread and its descriptor table end with it.
		runtime.LockOSThread()
		if unix.Gettid() == unix.Getpid() {
			// The runtime never ends the main thread. Occupy it so that another is used.
			defer runtime.UnlockOSThread()
			result <- RunIsolated(function)
			return
		}
		if err := dropDevices(); err != nil {
			result <- err
			return
		}
		result <- function()
		dropInheritedFiles()
	}()
	return <-result
}

// dropDevices gives the calling thread a descriptor table of its own, without openDevices.
func dropDevices() error {
	openDevices.RLock()
	defer openDevices.RUnlock()
	if err := unix.Unshare(unix.CLONE_FILES); err != nil {
		return fmt.Errorf("unshare the descriptor table: %w", err)
	}
	for descriptor := range openDevices.descriptors {
		_ = unix.Close(descriptor)
	}
	return nil
}

// droppingThreads is the set of the IDs of the threads in dropInheritedFiles.
var droppingThreads sync.Map

// IsDroppingFiles reports whether a FLUSH of threadID only closes an isolated thread's copy of a descriptor, and so needs no work.
func IsDroppingFiles(threadID uint32) bool {
	_, isDropping := droppingThreads.Load(threadID)
	return isDropping
}

// dropInheritedFiles closes the descriptors of an isolated thread, except the standard ones and the descriptors of the poller.
func dropInheritedFiles() {
	threadID := uint32(unix.Gettid())
	droppingThreads.Store(threadID, nil)
	defer droppingThreads.Delete(threadID)
	first := uint(unix.Stderr + 1)
	for _, kept := range listPollerDescriptors() {
		_ = unix.CloseRange(first, kept-1, 0) // Only an empty range fails.
		first = kept + 1
	}
	_ = unix.CloseRange(first, math.MaxUint32, 0)
}

// listPollerDescriptors returns, in order, descriptors that include the descriptors of the Go scheduler, which uses them on any thread.
// openDevice makes the first call, before a mount has descriptors of the same types.
var listPollerDescriptors = sync.OnceValue(func() (descriptors []uint) {
	time.Sleep(time.Nanosecond) // The first timer creates the poller.
	const directory = "/proc/self/fd/"
	entries, _ := os.ReadDir(directory) // No mount starts without /proc.
	for _, entry := range entries {
		if target, _ := os.Readlink(directory + entry.Name()); target == "anon_inode:[eventpoll]" || target == "anon_inode:[eventfd]" {
			descriptor, _ := strconv.Atoi(entry.Name())
			descriptors = append(descriptors, uint(descriptor))
		}
	}
	slices.Sort(descriptors)
	return descriptors
})
