package mount

import (
	"log/slog"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount/caller"
	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
)

// maxBackgroundRequestCount bounds concurrent writeback and RELEASE requests.
const maxBackgroundRequestCount = 128

// connection is the FUSE connection that programs use.
type connection struct {
	*fusedev.Connection
	device uint64
	// heldPageSlots bounds the pages of all held writebacks, each of which takes two threads.
	heldPageSlots  *semaphore.Weighted
	replyCallbacks struct {
		Store func(requestID uint64, callback func())
	}
	// disabledCapabilities must be set before serve.
	disabledCapabilities uint64
}

// openConnection mounts a connection, on which calls block until it is served.
func openConnection(mountPoint string, flags fusedev.Flags, limits caller.RequestLimits, logger *slog.Logger) (*connection, error) {
	mounted, err := fusedev.Mount(mountPoint, fusedev.Options{Flags: flags, MaxRequestLength: limits.MaxLength, MaxPageCount: limits.MaxPageCount, Logger: logger})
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
		// ASYNC_DIO stays off, so that the sender of each direct request is blocked
		// (package transfer). Without HANDLE_KILLPRIV_V2, the kernel sends GETATTR while it holds
		// the inode lock. ATOMIC_O_TRUNC stays off, because with it an open lowers
		// the cached size without that lock; see size.go.
		ExtraCapabilities:    fuse.CAP_HANDLE_KILLPRIV_V2 | fuse.CAP_DIRECT_IO_ALLOW_MMAP,
		DisabledCapabilities: fuse.CAP_PASSTHROUGH | c.disabledCapabilities,
	}, cancelRequests, stopUsers)
}

func (c *connection) runIsolated(function func() error) error { return fusedev.RunIsolated(function) }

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

func (c *connection) openRoot(flags int) (int, error) { return c.OpenRoot(flags) }
