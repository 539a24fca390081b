package mount

import (
	"errors"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// invalidateAttributes makes the kernel discard the attributes in the replies
// to all requests on nodeID that it has already sent. Like the other
// notifications, it fails only if the kernel holds no state to correct.
func (c *connection) invalidateAttributes(nodeID uint64) {
	c.invalidateNode(nodeID, -1, 0)
}

// invalidatePages also writes back the dirty pages of nodeID and drops its pages
// from offset. It waits for the page reads and writes in progress.
func (c *connection) invalidatePages(nodeID uint64, offset int64) {
	c.invalidateNode(nodeID, offset, 0)
}

// invalidateInterval is invalidatePages for interval only.
func (c *connection) invalidateInterval(nodeID uint64, interval pageInterval) {
	c.invalidateNode(nodeID, interval.offset, interval.endOffset-interval.offset)
}

// invalidateNode invalidates the attributes and, unless offset is negative, the pages of length bytes from offset. A length of 0 has no end.
// It returns false if the kernel has no inode for nodeID.
func (c *connection) invalidateNode(nodeID uint64, offset, length int64) bool {
	var message struct {
		header       fuse.OutHeader
		invalidation fuse.NotifyInvalInodeOut
	}
	const messageLength = unsafe.Sizeof(message)
	message.header = fuse.OutHeader{Length: uint32(messageLength), Status: -fuse.NOTIFY_INVAL_INODE}
	message.invalidation = fuse.NotifyInvalInodeOut{Ino: nodeID, Off: offset, Length: length}
	_, err := unix.Write(c.descriptor, unsafe.Slice((*byte)(unsafe.Pointer(&message)), messageLength))
	return err == nil
}

// invalidateEntry drops the kernel's entry for name in parentID. It waits for the lock of that directory.
func (c *connection) invalidateEntry(parentID uint64, name string) {
	var message struct {
		header       fuse.OutHeader
		invalidation fuse.NotifyInvalEntryOut
	}
	const messageLength = unsafe.Sizeof(message)
	message.header = fuse.OutHeader{Length: uint32(messageLength) + uint32(len(name)) + 1, Status: -fuse.NOTIFY_INVAL_ENTRY}
	message.invalidation = fuse.NotifyInvalEntryOut{Parent: parentID, NameLen: uint32(len(name))}
	_, _ = unix.Writev(c.descriptor, [][]byte{unsafe.Slice((*byte)(unsafe.Pointer(&message)), messageLength), []byte(name + "\x00")})
}

// pruneNodes makes the kernel forget those of nodeIDs that nothing uses, as memory pressure would. nodeIDs is not empty.
// It takes no lock of a directory, and detaches no mount. It returns false if the kernel lacks the notification.
func (c *connection) pruneNodes(nodeIDs []uint64) bool {
	var message struct {
		header fuse.OutHeader
		prune  fuse.NotifyPruneOut
	}
	const messageLength = unsafe.Sizeof(message)
	payload := unsafe.Slice((*byte)(unsafe.Pointer(&nodeIDs[0])), len(nodeIDs)*int(unsafe.Sizeof(nodeIDs[0])))
	message.header = fuse.OutHeader{Length: uint32(messageLength) + uint32(len(payload)), Status: -fuse.NOTIFY_PRUNE}
	message.prune.Count = uint32(len(nodeIDs))
	_, err := unix.Writev(c.descriptor, [][]byte{unsafe.Slice((*byte)(unsafe.Pointer(&message)), messageLength), payload})
	return !errors.Is(err, unix.EINVAL)
}

// raiseSize raises the kernel's cached size of nodeID to at least size, which is
// positive, with a NOTIFY_STORE of the last byte from a null pointer. The kernel
// raises the size, and then fails to copy the byte. The true byte would cost a
// read, and would overwrite a store to it in a dirty shared mapping. An empty store
// has no effect. runSelfTest checks that this works.
//
// It returns false if the kernel has no inode for nodeID.
func (c *connection) raiseSize(nodeID uint64, size int64) bool {
	var message struct {
		header fuse.OutHeader
		store  fuse.NotifyStoreOut
	}
	const messageLength = unsafe.Sizeof(message)
	message.header = fuse.OutHeader{Length: uint32(messageLength) + 1, Status: -fuse.NOTIFY_STORE_CACHE}
	message.store = fuse.NotifyStoreOut{Nodeid: nodeID, Offset: uint64(size - 1), Size: 1}
	segments := [...]unix.Iovec{{Base: (*byte)(unsafe.Pointer(&message)), Len: uint64(messageLength)}, {Base: nil, Len: 1}}
	_, _, errno := unix.Syscall(unix.SYS_WRITEV, uintptr(c.descriptor), uintptr(unsafe.Pointer(&segments)), uintptr(len(segments)))
	return errno != unix.ENOENT
}
