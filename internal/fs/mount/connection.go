package mount

import (
	"log/slog"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount/caller"
	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
)

const (
	maxRequestLength = caller.MaxRequestLength
	// maxBackgroundRequestCount bounds concurrent writeback, asynchronous I/O and RELEASE requests.
	maxBackgroundRequestCount = 128
)

// connection is the FUSE connection that programs use.
type connection struct {
	*fusedev.Connection
	device          uint64
	backgroundSlots backgroundSlots
	// heldPageSlots bounds the pages of all held writebacks, each of which takes two threads.
	heldPageSlots  *semaphore.Weighted
	replyCallbacks struct {
		Store func(requestID uint64, callback func())
	}
	// disabledCapabilities must be set before serve.
	disabledCapabilities uint64
}

// openConnection mounts a connection, on which calls block until it is served.
func openConnection(mountPoint, subtype string, flags fusedev.Flags, logger *slog.Logger) (*connection, error) {
	mounted, err := fusedev.Mount(mountPoint, fusedev.Options{Subtype: subtype, Flags: flags, MaxRequestLength: maxRequestLength, Logger: logger})
	if err != nil {
		return nil, err
	}
	c := &connection{Connection: mounted, device: mounted.GetDevice(), heldPageSlots: semaphore.NewWeighted(maxHeldPageCount)}
	c.replyCallbacks.Store = mounted.RunAfterReply
	caller.RecordMount(c.device)
	return c, nil
}

// serve is Serve with the capabilities of a mount.
func (c *connection) serve(handler fuse.RawFileSystem, cancelRequests, stopUsers func()) {
	c.Serve(handler, fuse.MountOptions{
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
	}, cancelRequests, stopUsers)
}

func (c *connection) runIsolated(function func() error) error { return fusedev.RunIsolated(function) }

func (c *connection) openRoot(flags int) (int, error) { return c.OpenRoot(flags) }

func (c *connection) resolvePath(path string) (int, error) { return c.OpenPath(path, unix.O_PATH) }

func (c *connection) invalidateAttributes(nodeID uint64) { c.InvalidateAttributes(nodeID) }

func (c *connection) invalidatePages(nodeID uint64, offset int64) {
	c.InvalidatePages(nodeID, offset, 0)
}

func (c *connection) invalidateInterval(nodeID uint64, interval pageInterval) {
	c.InvalidatePages(nodeID, interval.offset, interval.endOffset-interval.offset)
}

func (c *connection) invalidateNode(nodeID uint64, offset, length int64) bool {
	return c.InvalidatePages(nodeID, offset, length)
}

func (c *connection) pruneNodes(nodeIDs []uint64) bool { return c.PruneNodes(nodeIDs) }

func (c *connection) raiseSize(nodeID uint64, size int64) bool { return c.RaiseSize(nodeID, size) }

func discardPages(memory []byte) { fusedev.DiscardPages(memory) }

func (c *connection) isConnected() bool { return c.IsConnected() }

var openControlFile = fusedev.OpenControlFile
