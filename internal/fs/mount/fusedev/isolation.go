package fusedev

import (
	"fmt"
	"os"
	"runtime"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

// openDevices holds the descriptors of devicePath in this process. Its lock orders their opening and closing with each copy of the descriptor table.
var openDevices = struct {
	sync.RWMutex
	descriptors map[int]struct{}
}{descriptors: map[int]struct{}{}}

func openDevice() (int, error) {
	openDevices.Lock()
	defer openDevices.Unlock()
	descriptor, err := unix.Open(devicePath, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, fmt.Errorf("open %s (load the fuse module; a container needs --device %[1]s): %w", devicePath, err)
	}
	openDevices.descriptors[descriptor] = struct{}{}
	return descriptor, nil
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

// dropInheritedFiles keeps a permanent isolated thread from holding the files and sockets of the process open.
// The Go scheduler uses the descriptors of its poller on any thread, so those stay.
func dropInheritedFiles() error {
	const directory = "/proc/thread-self/fd/"
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		target, _ := os.Readlink(directory + entry.Name())
		isOfPoller := target == "anon_inode:[eventpoll]" || target == "anon_inode:[eventfd]"
		if descriptor, _ := strconv.Atoi(entry.Name()); descriptor > unix.Stderr && !isOfPoller {
			_ = unix.Close(descriptor)
		}
	}
	return err
}
