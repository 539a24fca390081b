package fusedev

// This file is the guard's side of handover.go.

import (
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	// standbyInterval separates the scans of the slots, and bounds a wait for a request.
	standbyInterval = 2 * time.Millisecond
	// idleDuration is the time without a writeback after which none is expected.
	idleDuration   = 20 * time.Millisecond
	flushPassCount = 3
)

// PageRequest is a READ or WRITE request of [Offset, EndOffset) of a node.
type PageRequest struct {
	NodeID            uint64
	Offset, EndOffset int64
	// IsLogged reports that the mount has not seen the request yet.
	IsLogged bool
	// entryOffset is the offset of its entry in the log.
	entryOffset int64
}

func describeRequest(request *requestSlot) PageRequest {
	return PageRequest{NodeID: request.NodeId, Offset: int64(request.Offset), EndOffset: int64(request.Offset) + int64(request.Size)}
}

// Standby answers the writebacks of a connection in its guard process.
type Standby struct {
	device    Device
	log       handoverLog
	mayAnswer func(PageRequest) bool
	// root is nil until the mount has answered the open of the root directory.
	root atomic.Pointer[os.File]
	// answerTime is nil, or the time of the last reply to a writeback.
	answerTime atomic.Pointer[time.Time]

	// mutex guards the other fields, the end of the log and the calls of mayAnswer.
	mutex       sync.Mutex
	activated   sync.Cond
	userCount   int
	loggedReads []PageRequest
}

// NewStandby returns the inactive standby of device. files is the result of GetHandoverFiles. It answers only the writebacks for which mayAnswer is true.
func NewStandby(device Device, files []*os.File, mayAnswer func(PageRequest) bool) (*Standby, error) {
	s := &Standby{device: device, log: handoverLog{file: files[0], event: files[1]}, mayAnswer: mayAnswer}
	if err := s.log.mapState(); err != nil {
		return nil, err
	}
	s.activated.L = &s.mutex
	s.logStagedRequest()
	go func() {
		// os.Open would provoke a POLL.
		if root, err := reopenDescriptor(int(files[2].Fd()), unix.O_RDONLY|unix.O_DIRECTORY); err == nil {
			s.root.Store(os.NewFile(uintptr(root), "root"))
		}
	}()
	go s.readRequests()
	go s.scanSlots()
	return s, nil
}

// Activate makes s serve the connection until each result has been called.
func (s *Standby) Activate() (deactivate func()) {
	addCount := func(delta int) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.userCount += delta
		s.activated.Broadcast()
	}
	addCount(1)
	return func() { addCount(-1) }
}

func (s *Standby) waitUntilActive() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.userCount == 0 {
		s.activated.Wait()
	}
}

// FlushPages writes back the dirty pages, in large and concurrent requests. An invalidation writes back one page at a time.
func (s *Standby) FlushPages() {
	root := s.root.Load()
	if root == nil {
		return
	}
	defer s.Activate()()
	initialOffset := s.log.state.endOffset.Load()
	// The kernel skips a file while the connection is congested, as by the writebacks that the mount has left.
	for range flushPassCount {
		_ = unix.Syncfs(int(root.Fd())) // The invalidations write back what remains.
		// That call does not wait for the replies.
		for time.Sleep(idleDuration); s.IsBusy(); time.Sleep(idleDuration) {
			if s.log.state.startOffset.Load() > initialOffset {
				return // The mount is running.
			}
		}
	}
}

// IsBusy reports whether an active s has writebacks to answer.
func (s *Standby) IsBusy() bool {
	answerTime := s.answerTime.Load()
	return answerTime != nil && time.Since(*answerTime) < idleDuration || s.device.hasQueuedRequest(0)
}

// answerWrite reports whether the reply has succeeded.
func (s *Standby) answerWrite(request *requestSlot) bool {
	isAnswered := s.device.AnswerWrite(request) == nil
	if isAnswered {
		s.answerTime.Store(new(time.Now()))
	}
	return isAnswered
}

// ListReads returns the unanswered READ requests of nodeID that s knows, by offset. Each holds the locks of its pages.
func (s *Standby) ListReads(nodeID uint64) (reads []PageRequest) {
	s.mutex.Lock()
	s.forgetTakenReadsLocked()
	for _, read := range s.loggedReads {
		if read.NodeID == nodeID {
			reads = append(reads, read)
		}
	}
	s.mutex.Unlock()
	for index := range s.log.state.slots {
		if request, isFound := s.readSlot(index, opcodeRead); isFound && request.NodeId == nodeID {
			reads = append(reads, describeRequest(&request))
		}
	}
	slices.SortFunc(reads, func(a, b PageRequest) int { return int(a.Offset - b.Offset) })
	return reads
}

func (s *Standby) forgetTakenReadsLocked() {
	startOffset := s.log.state.startOffset.Load()
	s.loggedReads = slices.DeleteFunc(s.loggedReads, func(read PageRequest) bool { return read.entryOffset < startOffset })
}

// readSlot returns the request in a slot, if it has opcode and is not being changed.
func (s *Standby) readSlot(index int, opcode uint32) (request requestSlot, isFound bool) {
	slot := &s.log.state.slots[index]
	if atomic.LoadUint32(&slot.Opcode) != opcode {
		return request, false
	}
	request = *slot
	return request, request.Opcode == opcode && request.Unique != 0 && request.Size != 0 && request.Unique == atomic.LoadUint64(&slot.Unique)
}

// readRequests can stay in a read after the deactivation, if the mount has taken its request. It then logs one more.
func (s *Standby) readRequests() {
	state := s.log.state
	for {
		s.waitUntilActive()
		if !s.device.hasQueuedRequest(standbyInterval) {
			continue
		}
		_ = unix.Madvise(viewBytes(state), unix.MADV_POPULATE_WRITE) // See population.go.
		_, err := unix.Read(s.device.descriptor, state.staged[:])
		if err == nil {
			s.logStagedRequest()
			continue
		}
		if clear(state.staged[:slotLength]); hasConnectionEnded(err) {
			return
		}
	}
}

// logStagedRequest does nothing if there is none, or if a former guard has logged it.
func (s *Standby) logStagedRequest() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := s.log.state
	header, request := getHeader(state.staged[:]), (*requestSlot)(unsafe.Pointer(&state.staged))
	defer state.stagedEndOffset.Store(0)
	defer atomic.StoreUint32(&header.Length, 0)
	if stagedEndOffset := state.stagedEndOffset.Load(); header.Length == 0 || stagedEndOffset != 0 && stagedEndOffset <= state.endOffset.Load() {
		return
	}
	message := state.staged[:header.Length]
	state.stagedEndOffset.Store(state.endOffset.Load() + entryLength + int64(len(message)))
	isAnswered := header.Opcode == opcodeWrite && s.mayAnswer(describeRequest(request))
	if isAnswered {
		request.WriteFlags |= WriteFlagAnswered
	}
	entryOffset := s.appendEntryLocked(logEntry{requestLength: int32(len(message))}, message)
	if isAnswered {
		s.answerWrite(request) // It fails if the mount has been faster.
	} else if header.Opcode == opcodeRead {
		read := describeRequest(request)
		read.IsLogged, read.entryOffset = true, entryOffset
		s.forgetTakenReadsLocked()
		s.loggedReads = append(s.loggedReads, read)
	}
}

// scanSlots answers the writebacks that the mount has read.
func (s *Standby) scanSlots() {
	var loggedUniques, answeredUniques [handoverSlotCount]uint64
	for ; ; time.Sleep(standbyInterval) {
		s.waitUntilActive()
		for index := range handoverSlotCount {
			request, isFound := s.readSlot(index, opcodeWrite)
			if !isFound || request.Unique == answeredUniques[index] {
				continue
			}
			s.mutex.Lock()
			if s.mayAnswer(describeRequest(&request)) {
				if loggedUniques[index] != request.Unique {
					loggedUniques[index] = request.Unique
					s.appendEntryLocked(logEntry{unique: request.Unique, slotIndex: int32(index)}, nil)
				}
				// The reply fails until the mount has read the whole request.
				if s.answerWrite(&request) {
					answeredUniques[index] = request.Unique
				}
			}
			s.mutex.Unlock()
		}
	}
}

// appendEntryLocked returns the offset of the entry. It waits for memory, because nothing else can answer a request that it has read.
func (s *Standby) appendEntryLocked(entry logEntry, message []byte) (offset int64) {
	offset, length := s.log.state.endOffset.Load(), entryLength+int64(len(message))
	for {
		if count, _ := unix.Pwritev(int(s.log.file.Fd()), [][]byte{viewBytes(&entry), message}, logOffset+offset); int64(count) == length {
			break
		}
		time.Sleep(allocationRetryInterval)
	}
	s.log.state.endOffset.Store(offset + length)
	s.log.wakeMount()
	return offset
}

// AnswerWrite reports that all bytes of request have been written.
func (d Device) AnswerWrite(request *fuse.WriteIn) error {
	var reply struct {
		header fuse.OutHeader
		result fuse.WriteOut
	}
	reply.header, reply.result.Size = fuse.OutHeader{Length: uint32(unsafe.Sizeof(reply)), Unique: request.Unique}, request.Size
	if _, err := unix.Write(d.descriptor, viewBytes(&reply)); err != nil {
		return fmt.Errorf("answer WRITE %d: %w", request.Unique, err)
	}
	return nil
}
