package fusedev

// This file is the mount's side of handover.go.

import (
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// handover passes the entries of the guard's log to the workers of a connection.
type handover struct {
	// root is a copy of Connection.detachedRoot.
	root *os.File

	// mutex guards the other fields, and the changes of startOffset.
	mutex   sync.Mutex
	changed sync.Cond
	// log is nil after close.
	log       *handoverLog
	freeSlots []*requestSlot
	// queuedWrites is the set of the unique IDs of the requests in service that have had MarkWriteQueued.
	queuedWrites map[uint64]struct{}
	// awaitedUnique is the WRITE at the start of the log.
	awaitedUnique uint64
	isEnded       bool
}

func newHandover(detachedRoot int) (*handover, error) {
	root, err := unix.FcntlInt(uintptr(detachedRoot), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("duplicate the root of a detached mount: %w", err)
	}
	h := &handover{root: os.NewFile(uintptr(root), "root"), queuedWrites: map[uint64]struct{}{}}
	if h.log, err = createHandoverLog(); err != nil {
		_ = h.root.Close()
		return nil, err
	}
	h.changed.L = &h.mutex
	for index := range handoverSlotCount {
		h.freeSlots = append(h.freeSlots, &h.log.state.slots[handoverSlotCount-1-index])
	}
	return h, nil
}

// close follows the end of all workers.
func (h *handover) close() {
	if h == nil {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.log.close()
	_ = h.root.Close()
	h.log, h.isEnded = nil, true
}

// end follows the end of the connection.
func (h *handover) end() {
	if h == nil {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isEnded = true
	h.changed.Broadcast()
	h.log.wakeMount()
}

// GetHandoverFiles returns the argument of NewStandby. It requires Options.HasHandover.
func (c *Connection) GetHandoverFiles() []*os.File {
	return []*os.File{c.handover.log.file, c.handover.log.event, c.handover.root}
}

// WaitForHandover returns once each WRITE that the guard has answered has had MarkWriteQueued.
// The caller holds no lock that their handlers need until then.
func (c *Connection) WaitForHandover() { c.handover.waitForEntries(0) }

// HasPendingHandover reports whether WaitForHandover would wait.
func (c *Connection) HasPendingHandover() bool {
	h := c.handover
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return !h.isEnded && h.log.state.startOffset.Load() < h.log.state.endOffset.Load()
}

// MarkWriteQueued reports that no later request can overtake the WRITE with header, which is in service.
func (c *Connection) MarkWriteQueued(header *fuse.InHeader) {
	h := c.handover
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.queuedWrites[header.Unique] = struct{}{}
	h.changed.Broadcast()
}

// waitForEntries waits for the current entries, but only for those before the entry of the request with unique, if that is not 0.
func (h *handover) waitForEntries(unique uint64) {
	if h == nil {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isEnded {
		return
	}
	state := h.log.state
	endOffset := state.endOffset.Load()
	if state.startOffset.Load() < endOffset {
		h.log.wakeMount() // The guard can have ended before it did.
	}
	for !h.isEnded && state.startOffset.Load() < endOffset && (unique == 0 || h.awaitedUnique != unique) {
		h.changed.Wait()
	}
}

// acquireSlot returns nil if there is none.
func (h *handover) acquireSlot() (slot *requestSlot) {
	if h == nil {
		return nil
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if last := len(h.freeSlots) - 1; last >= 0 {
		slot, h.freeSlots = h.freeSlots[last], h.freeSlots[:last]
	}
	return slot
}

// endRequest follows the service of the request with header, or a failed read, and frees its slot, which may be nil.
func (h *handover) endRequest(slot *requestSlot, header *fuse.InHeader) {
	if h == nil {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	// The mount itself chooses the ID of a NOTIFY_REPLY.
	if header.Opcode == opcodeWrite {
		if delete(h.queuedWrites, header.Unique); h.awaitedUnique == header.Unique {
			h.awaitedUnique = 0
		}
	}
	if slot != nil {
		*slot = requestSlot{}
		h.freeSlots = append(h.freeSlots, slot)
	}
	h.changed.Broadcast()
}

// readRequest reads a request into buffer, and its start also into slot, which may be nil.
func readRequest(descriptor int, buffer []byte, slot *requestSlot) (int, error) {
	if slot == nil {
		clear(buffer[:slotLength]) // endRequest gets the header also after an error.
		return unix.Read(descriptor, buffer)
	}
	length, err := unix.Readv(descriptor, [][]byte{viewBytes(slot), buffer[slotLength:]})
	copy(buffer, viewBytes(slot))
	return length, err
}

// runHandover takes the entries of the log until the connection ends.
func (t *transport) runHandover() {
	h := t.connection.handover
	log, state := h.log, h.log.state
	for !t.hasEnded() {
		offset := state.startOffset.Load()
		if offset == state.endOffset.Load() {
			// The guard may be writing behind offset, which a punched hole does not touch.
			_ = unix.Fallocate(int(log.file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, logOffset, offset) // A failure only keeps the pages.
			_, _ = log.event.Read(viewBytes(new(uint64)))
			continue
		}
		var entry logEntry
		_, _ = log.file.ReadAt(viewBytes(&entry), logOffset+offset) // No read of a memfd fails.
		if entry.requestLength == 0 {
			h.awaitSlot(&state.slots[entry.slotIndex], entry.unique)
		} else if !t.startLoggedRequest(logOffset+offset+entryLength, int(entry.requestLength)) {
			time.Sleep(allocationRetryInterval)
			continue
		}
		h.finishEntry(offset + entryLength + int64(entry.requestLength))
	}
}

// awaitSlot makes finishEntry wait for the WRITE with unique, if that is still in slot.
func (h *handover) awaitSlot(slot *requestSlot, unique uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if atomic.LoadUint64(&slot.Unique) == unique {
		h.awaitedUnique = unique
		h.changed.Broadcast()
	}
}

// startLoggedRequest starts a worker for the request of length bytes at offset of the memfd. It reports false without a buffer.
func (t *transport) startLoggedRequest(offset int64, length int) bool {
	h := t.connection.handover
	buffer, err := t.buffers.large.acquireBuffer()
	if err != nil {
		return false
	}
	_, _ = h.log.file.ReadAt(buffer.memory[:length], offset)
	if header := getHeader(buffer.memory); header.Opcode == opcodeWrite {
		h.mutex.Lock()
		h.awaitedUnique = header.Unique
		h.mutex.Unlock()
	}
	t.readerCount.Add(1)
	t.workers.Go(func() {
		if t.serveRequest(buffer, length, nil) {
			t.runWorker()
		}
	})
	return true
}

// finishEntry waits until the awaited WRITE has been queued or has ended, and then moves the start of the log to nextOffset.
func (h *handover) finishEntry(nextOffset int64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for ; h.awaitedUnique != 0 && !h.isEnded; h.changed.Wait() {
		if _, isQueued := h.queuedWrites[h.awaitedUnique]; isQueued {
			break
		}
	}
	h.awaitedUnique = 0
	h.log.state.startOffset.Store(nextOffset)
	h.changed.Broadcast()
}
