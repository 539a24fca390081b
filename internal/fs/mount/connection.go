package mount

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

const (
	maxRequestLength = caller.MaxRequestLength
	// maxBackgroundRequestCount bounds concurrent writeback, asynchronous I/O and RELEASE requests.
	maxBackgroundRequestCount = 128
	// pollProbeName is a file that go-fuse serves in the root directory.
	pollProbeName = ".go-fuse-epoll-hack"
	// nodeHandleType is the type of a FUSE file handle (FILEID_INO64_GEN).
	nodeHandleType = 0x81
)

// connection is one mounted FUSE connection.
type connection struct {
	mountPoint string
	// device is st_dev of the mount's files.
	device uint64
	// coveredDevice is st_dev of the stale mount beneath this one, or 0.
	coveredDevice uint64
	// descriptor is valid until serve returns.
	descriptor      int
	metrics         requestMetrics
	backgroundSlots backgroundSlots
	// heldPageSlots bounds the pages of all held writebacks, each of which takes two threads.
	heldPageSlots *semaphore.Weighted
	// replyCallbacks maps the ID of a SETATTR, READ or WRITE request to a func() that follows the write of its reply.
	replyCallbacks sync.Map
	// lacksMountPrivilege reports that the kernel has refused another mount of the connection.
	lacksMountPrivilege atomic.Bool
	// movedMountPoint is nil, or the last other path at which openRoot has found the root.
	movedMountPoint atomic.Pointer[string]
	// disabledCapabilities must be set before serve.
	disabledCapabilities uint64
}

// openConnection mounts a connection, on which calls block until it is served.
func openConnection(mountPoint, subtype string, flags Flags) (*connection, error) {
	descriptor, err := attach(mountPoint, subtype, flags)
	if err != nil {
		return nil, err
	}
	c := &connection{mountPoint: mountPoint, descriptor: descriptor, heldPageSlots: semaphore.NewWeighted(maxHeldPageCount)}
	if c.device, err = getDevice(unix.AT_FDCWD, mountPoint); err != nil {
		return nil, errors.Join(err, unix.Close(descriptor), Detach(mountPoint))
	}
	caller.RecordMount(c.device)
	return c, nil
}

// serve passes requests to handler until the connection ends. It then calls
// cancelRequests, waits for the requests, and calls stopUsers, after which no
// goroutine may use the connection except to unmount it.
func (c *connection) serve(handler fuse.RawFileSystem, logger *slog.Logger, cancelRequests, stopUsers func()) {
	protocol := fuse.NewProtocolServer(handler, &fuse.MountOptions{
		MaxWrite:      maxRequestLength,
		MaxBackground: maxBackgroundRequestCount,
		EnableLocks:   true,
		// Readahead would need a background slot, for which it waits unseen with its pages locked.
		SyncRead: true,
		// Otherwise a stat that lowers the cached size waits for every page, and limits the page reads that long. See lowering.go.
		ExplicitDataCacheControl: c.disabledCapabilities&fuse.CAP_AUTO_INVAL_DATA != 0,
		// With zero timeouts the kernel discards the attributes of a listing.
		DisableReadDirPlus: true,
		// Without ASYNC_DIO, an io_uring read past the end of a file repeats at one
		// offset. Without HANDLE_KILLPRIV_V2, the kernel sends GETATTR while it holds
		// the inode lock. ATOMIC_O_TRUNC stays off, because with it an open lowers
		// the cached size without that lock; see size.go.
		ExtraCapabilities:    fuse.CAP_ASYNC_DIO | fuse.CAP_HANDLE_KILLPRIV_V2 | fuse.CAP_DIRECT_IO_ALLOW_MMAP,
		DisabledCapabilities: fuse.CAP_PASSTHROUGH | c.disabledCapabilities,
		Logger:               slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	})
	(&transport{descriptor: c.descriptor, protocol: protocol, metrics: &c.metrics, replyCallbacks: &c.replyCallbacks, logger: logger, cancelRequests: cancelRequests}).serve()
	if err := c.detachCoveredMount(); err != nil {
		logger.Warn("cannot remove a stale mount", "error", err)
	}
	stopUsers()
	_ = unix.Close(c.descriptor)
}

// isConnected reports whether the kernel has yet to end the connection.
func (c *connection) isConnected() bool {
	for {
		if count, err := unix.Poll([]unix.PollFd{{Fd: int32(c.descriptor)}}, 0); !errors.Is(err, unix.EINTR) {
			return count == 0
		}
	}
}

// unmount detaches the connection, unless its mount point no longer leads to it.
func (c *connection) unmount() error {
	device, err := getDevice(unix.AT_FDCWD, c.mountPoint)
	if err != nil {
		return err
	}
	if device != c.device {
		return fmt.Errorf("mount point %q no longer holds this mount", c.mountPoint)
	}
	return Detach(c.mountPoint)
}

// runIsolated runs function, which makes system calls on this mount, on a
// temporary thread that does not hold the connection open. Even SIGKILL waits
// for the reply to a request, so an ordinary thread would keep the killed
// process, and with it the connection, alive forever.
func (c *connection) runIsolated(function func() error) error {
	result := make(chan error, 1)
	go func() {
		// The goroutine stays locked, so the thread and its descriptor table end with it.
		runtime.LockOSThread()
		if unix.Gettid() == unix.Getpid() {
			// The runtime never ends the main thread. Occupy it so that another is used.
			defer runtime.UnlockOSThread()
			result <- c.runIsolated(function)
			return
		}
		if err := unix.Unshare(unix.CLONE_FILES); err != nil {
			result <- fmt.Errorf("unshare the descriptor table: %w", err)
			return
		}
		_ = unix.Close(c.descriptor)
		result <- function()
	}()
	return <-result
}

// disablePolling provokes the one POLL request that the kernel sends before it
// learns that polling is unsupported. os.Open on this mount would provoke it
// from a system call that keeps the Go scheduler from serving it.
func (c *connection) disablePolling() {
	_ = c.runIsolated(func() error {
		descriptor, err := unix.Open(filepath.Join(c.mountPoint, pollProbeName), unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err != nil {
			return err
		}
		defer unix.Close(descriptor)
		_, err = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
		return err
	})
}

// openNode opens the kernel inode of nodeID, with or without a name. It needs
// CAP_DAC_READ_SEARCH, and must be called within runIsolated.
func (c *connection) openNode(nodeID uint64, flags int) (int, error) {
	root, err := c.openRoot(unix.O_RDONLY)
	if err != nil {
		return 0, err
	}
	defer unix.Close(root)
	descriptor, err := unix.OpenByHandleAt(root, unix.NewFileHandle(nodeHandleType, encodeNodeHandle(nodeID)), flags|unix.O_CLOEXEC)
	if err != nil {
		return 0, fmt.Errorf("open node %d by handle: %w", nodeID, err)
	}
	return descriptor, nil
}

func encodeNodeHandle(nodeID uint64) []byte {
	const generation = 0
	var handle []byte
	for _, word := range []uint32{uint32(nodeID >> 32), uint32(nodeID), generation} {
		handle = binary.NativeEndian.AppendUint32(handle, word)
	}
	return handle
}
