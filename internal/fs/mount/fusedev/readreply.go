package fusedev

import (
	"sync"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/buffer"
)

// deferredCopyTable passes the copies of each READ from its handler to its worker, because go-fuse would
// make them. Its keys are the unique IDs of the requests.
type deferredCopyTable struct {
	mutex  sync.Mutex
	copies map[uint64]*buffer.DeferredCopies
}

// DeferReplyCopies returns the copies into the data of the reply to the READ with header, which is
// in progress. The kernel reads their sources directly, and the connection then discards them.
func (c *Connection) DeferReplyCopies(header *fuse.InHeader) *buffer.DeferredCopies {
	table, copies := &c.deferredCopies, &buffer.DeferredCopies{}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.copies == nil {
		table.copies = map[uint64]*buffer.DeferredCopies{}
	}
	table.copies[header.Unique] = copies
	return copies
}

// takeCopies returns nil if the handler of the request with header has not called DeferReplyCopies.
func (t *deferredCopyTable) takeCopies(header *fuse.InHeader) *buffer.DeferredCopies {
	if header.Opcode != opcodeRead {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	defer delete(t.copies, header.Unique)
	return t.copies[header.Unique]
}

// writeReply sends reply, which may be empty. A write fails only if the request with header or the connection no longer exists.
func (c *Connection) writeReply(header *fuse.InHeader, reply []byte) {
	copies := c.deferredCopies.takeCopies(header)
	defer copies.Discard()
	if c.isRefusing.Load() {
		c.refuseRequest(header)
	} else if hasData := len(reply) > int(unsafe.Sizeof(fuse.OutHeader{})); hasData && copies != nil {
		_, _ = unix.Writev(c.descriptor, copies.ListSegments(reply))
	} else if len(reply) > 0 {
		_, _ = unix.Write(c.descriptor, reply)
	}
}
