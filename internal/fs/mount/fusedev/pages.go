package fusedev

import (
	"bytes"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// StorePages copies data into the cached pages of nodeID, and raises its cached size to their end. It waits for the lock
// of each page, and leaves a dirty page dirty. It gives ENOENT if the kernel has no inode for nodeID.
func (c *Connection) StorePages(nodeID uint64, offset int64, data []byte) error {
	if errno := c.sendStore(nodeID, offset, unix.Iovec{Base: unsafe.SliceData(data), Len: uint64(len(data))}); errno != 0 {
		return errno
	}
	return nil
}

func (d Device) sendStore(nodeID uint64, offset int64, data unix.Iovec) unix.Errno {
	var message struct {
		header fuse.OutHeader
		store  fuse.NotifyStoreOut
	}
	const messageLength = unsafe.Sizeof(message)
	message.header = fuse.OutHeader{Length: uint32(messageLength) + uint32(data.Len), Status: -fuse.NOTIFY_STORE_CACHE}
	message.store = fuse.NotifyStoreOut{Nodeid: nodeID, Offset: uint64(offset), Size: uint32(data.Len)}
	segments := [...]unix.Iovec{{Base: (*byte)(unsafe.Pointer(&message)), Len: uint64(messageLength)}, data}
	_, _, errno := unix.Syscall(unix.SYS_WRITEV, uintptr(d.descriptor), uintptr(unsafe.Pointer(&segments)), uintptr(len(segments)))
	return errno
}

// RetrievePages returns the cached bytes of nodeID from offset. They end at length, at the cached size, at the
// first page that is not cached, or at the limit of a request. It takes no lock of a page, and cleans none.
func (c *Connection) RetrievePages(nodeID uint64, offset, length int64) []byte {
	retrievalID, reply := c.retrievals.lastID.Add(1), make(chan []byte, 1)
	c.retrievals.replies.Store(retrievalID, reply)
	defer c.retrievals.replies.Delete(retrievalID)
	var message struct {
		header   fuse.OutHeader
		retrieve fuse.NotifyRetrieveOut
	}
	const messageLength = unsafe.Sizeof(message)
	message.header = fuse.OutHeader{Length: uint32(messageLength), Status: -fuse.NOTIFY_RETRIEVE_CACHE}
	message.retrieve = fuse.NotifyRetrieveOut{
		NotifyUnique: retrievalID, Nodeid: nodeID, Offset: uint64(offset), Size: uint32(min(length, int64(c.options.MaxRequestLength))),
	}
	if _, err := unix.Write(c.descriptor, unsafe.Slice((*byte)(unsafe.Pointer(&message)), messageLength)); err != nil {
		return nil
	}
	select {
	case data := <-reply:
		return data
	case <-c.ended:
		return nil
	}
}

// retrievalTable holds the calls of RetrievePages that wait.
type retrievalTable struct {
	lastID atomic.Uint64
	// replies maps the ID of a retrieval to its chan []byte.
	replies sync.Map
}

// deliverReply takes a NOTIFY_REPLY message, which needs no answer.
func (r *retrievalTable) deliverReply(message []byte) {
	if reply, isWaiting := r.replies.LoadAndDelete(getHeader(message).Unique); isWaiting {
		reply.(chan []byte) <- bytes.Clone(message[unsafe.Sizeof(fuse.NotifyRetrieveIn{}):])
	}
}
