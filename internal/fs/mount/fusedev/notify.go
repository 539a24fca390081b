package fusedev

import (
	"errors"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// InvalidateAttributes makes the kernel discard the attributes in the replies
// to all requests on nodeID that it has already sent. It returns false if the kernel has no inode for nodeID.
func (c *Connection) InvalidateAttributes(nodeID uint64) bool {
	return c.InvalidatePages(nodeID, -1, 0)
}

// InvalidatePages is InvalidateAttributes, and also writes back and drops the pages of length bytes from
// offset. A length of 0 has no end. It waits for the page reads and writes in progress.
func (d Device) InvalidatePages(nodeID uint64, offset, length int64) bool {
	return d.sendInvalidation(nodeID, offset, length) == nil
}

// AcceptsNotifications reports false after the end of the connection, on the newest kernels.
func (d Device) AcceptsNotifications() bool {
	const absentNodeID = 0
	return errors.Is(d.sendInvalidation(absentNodeID, -1, 0), unix.ENOENT)
}

func (d Device) sendInvalidation(nodeID uint64, offset, length int64) error {
	var message struct {
		header       fuse.OutHeader
		invalidation fuse.NotifyInvalInodeOut
	}
	const messageLength = unsafe.Sizeof(message)
	message.header = fuse.OutHeader{Length: uint32(messageLength), Status: -fuse.NOTIFY_INVAL_INODE}
	message.invalidation = fuse.NotifyInvalInodeOut{Ino: nodeID, Off: offset, Length: length}
	_, err := unix.Write(d.descriptor, unsafe.Slice((*byte)(unsafe.Pointer(&message)), messageLength))
	return err
}

// InvalidateEntry drops the kernel's entry for name in parentID. It waits for the lock of that directory.
func (c *Connection) InvalidateEntry(parentID uint64, name string) {
	var message struct {
		header       fuse.OutHeader
		invalidation fuse.NotifyInvalEntryOut
	}
	const messageLength = unsafe.Sizeof(message)
	message.header = fuse.OutHeader{Length: uint32(messageLength) + uint32(len(name)) + 1, Status: -fuse.NOTIFY_INVAL_ENTRY}
	message.invalidation = fuse.NotifyInvalEntryOut{Parent: parentID, NameLen: uint32(len(name))}
	_, _ = unix.Writev(c.descriptor, [][]byte{unsafe.Slice((*byte)(unsafe.Pointer(&message)), messageLength), []byte(name + "\x00")})
}

// PruneNodes makes the kernel forget the nodes in nodeIDs that nothing uses, as memory pressure would. nodeIDs is not empty.
// It takes no lock of a directory, and detaches no mount. It returns false if the kernel lacks the notification.
func (c *Connection) PruneNodes(nodeIDs []uint64) bool {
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

// RaiseSize raises the kernel's cached size of nodeID to at least size, which is
// positive, with a NOTIFY_STORE of the last byte from a null pointer. The kernel
// raises the size, and then fails to copy the byte. The true byte would cost a
// read, and would overwrite a store to it in a dirty shared mapping. An empty store
// has no effect. The self-test of a mount checks that this works.
//
// It returns false if the kernel has no inode for nodeID.
func (d Device) RaiseSize(nodeID uint64, size int64) bool {
	return d.sendStore(nodeID, size-1, unix.Iovec{Base: nil, Len: 1}) != unix.ENOENT
}
