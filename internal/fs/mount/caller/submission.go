package caller

// The arguments of an asynchronous write are in the submitter's memory. Those of
// Linux AIO are there while the thread is in io_submit, which the kernel does not
// leave during a write that extends the file. Those of io_uring stay in the ring
// until the program reuses the entry. See journal/design/asynchronous-appends.md.

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// entryLength is the size of struct iocb and of struct io_uring_sqe.
	entryLength = 64
	// maxEntryCount is the default of fs.aio-max-nr, and also covers the largest ring.
	maxEntryCount = 65536

	// maxTruncationWaitCount is the timeout of FindTruncationSource, in multiples of blockedAccessDelay.
	maxTruncationWaitCount = 6

	aioWrite       = 1
	aioWriteVector = 8

	ringReadVector       = 1
	ringWriteVector      = 2
	ringReadFixed        = 4
	ringWriteFixed       = 5
	ringRead             = 22
	ringWrite            = 23
	ringTruncate         = 55
	ringWriteVectorFixed = 61
	// ringFixedFile is IOSQE_FIXED_FILE, and ringEntriesOffset is IORING_OFF_SQES.
	ringFixedFile     = 1
	ringEntriesOffset = 0x10000000
	ringPathname      = "anon_inode:[io_uring]"
)

// submission is an asynchronous read, write or truncation, which may have completed or not yet begun.
type submission struct {
	isRead, isTruncation bool
	// descriptor is an index in the ring's own table of files if hasFixedFile.
	descriptor   int32
	hasFixedFile bool
	// address and length are those of the buffer, or of the array of struct iovec if isVector.
	address, length    uint64
	isVector, isCompat bool
	// offset is the size of a truncation.
	offset int64
	flags  uint32
	// laterEntryCount is the number of entries that have been submitted since to the ring with ringInode.
	laterEntryCount uint32
	ringInode       uint64
	ringTail        uint32
	entryIndex      int
}

// listSubmissions returns those that a thread in blockedCall may be running. usesRing
// reports that the thread can also run one whose entry has been reused or is not readable.
func listSubmissions(threadID uint32, blockedCall systemCall) (_ []submission, usesRing bool, _ error) {
	switch blockedCall.number {
	case unix.SYS_IO_GETEVENTS, unix.SYS_IO_PGETEVENTS, unix.SYS_FTRUNCATE:
		return nil, false, nil
	case unix.SYS_IO_SUBMIT:
		submissions, err := listAIOSubmissions(threadID, blockedCall)
		return submissions, false, err
	}
	submissions, ringInodes, err := listRingSubmissions(threadID)
	return submissions, len(ringInodes) > 0 || blockedCall.isRingWorker || blockedCall.number == unix.SYS_IO_URING_ENTER, err
}

func listAIOSubmissions(threadID uint32, call systemCall) (submissions []submission, _ error) {
	order := binary.NativeEndian
	pointer, entry := make([]byte, getWordLength(call.isCompat)), make([]byte, entryLength)
	for index := range min(call.arguments[1], maxEntryCount) {
		err := readMemory(threadID, call.arguments[2]+index*uint64(len(pointer)), pointer)
		if err == nil {
			err = readMemory(threadID, decodeWord(pointer), entry)
		}
		if errors.Is(err, ErrBadAddress) {
			continue // The program may free the entries that have completed.
		} else if err != nil {
			return nil, err
		}
		if opcode := order.Uint16(entry[16:]); opcode == aioWrite || opcode == aioWriteVector {
			submissions = append(submissions, submission{
				flags: order.Uint32(entry[12:]), descriptor: int32(order.Uint32(entry[20:])),
				address: order.Uint64(entry[24:]), length: order.Uint64(entry[32:]), offset: int64(order.Uint64(entry[40:])),
				isVector: opcode == aioWriteVector, isCompat: call.isCompat,
			})
		}
	}
	return submissions, nil
}

func listRingSubmissions(threadID uint32) (submissions []submission, ringInodes []uint64, _ error) {
	mappings, err := listMappings(threadID)
	if err != nil {
		return nil, nil, classifyError("mappings", err)
	}
	for _, mapping := range mappings {
		if mapping.Pathname != ringPathname || mapping.Offset != ringEntriesOffset {
			continue
		}
		ringInodes = append(ringInodes, mapping.Inode)
		// An entry that is written after this read counts as the oldest.
		order := readRingOrder(threadID, mappings, mapping.Inode)
		entries := make([]byte, min(mapping.EndAddr-mapping.StartAddr, maxEntryCount*entryLength))
		if err := readMemory(threadID, uint64(mapping.StartAddr), entries); err == nil {
			submissions = append(submissions, decodeRingEntries(entries, order)...)
		} else if !errors.Is(err, ErrBadAddress) {
			return nil, ringInodes, err
		}
	}
	return submissions, ringInodes, nil
}

func decodeRingEntries(entries []byte, ring ringOrder) (submissions []submission) {
	ring.detectEntryLength(entries)
	order := binary.NativeEndian
	for index := range len(entries) / entryLength {
		entry := entries[index*entryLength:]
		switch opcode := entry[0]; opcode {
		case ringRead, ringReadFixed, ringReadVector, ringWrite, ringWriteFixed, ringWriteVector, ringWriteVectorFixed, ringTruncate:
			submissions = append(submissions, submission{
				hasFixedFile: entry[1]&ringFixedFile != 0, descriptor: int32(order.Uint32(entry[4:])), offset: int64(order.Uint64(entry[8:])),
				address: order.Uint64(entry[16:]), length: uint64(order.Uint32(entry[24:])), flags: order.Uint32(entry[28:]),
				isVector: opcode == ringReadVector || opcode == ringWriteVector || opcode == ringWriteVectorFixed,
				isRead:   opcode == ringRead || opcode == ringReadFixed || opcode == ringReadVector, isTruncation: opcode == ringTruncate,
				laterEntryCount: ring.countLaterEntries(index * entryLength), ringInode: ring.inode, ringTail: ring.tail, entryIndex: index,
			})
		}
	}
	return submissions
}

// listSegments returns the buffer of a write, or nothing if the program has freed its vector.
func (s submission) listSegments(threadID uint32) ([]unix.RemoteIovec, error) {
	if !s.isVector {
		return []unix.RemoteIovec{newSegment(s.address, s.length)}, nil
	}
	segments, err := readVector(threadID, s.address, s.length, s.isCompat)
	return segments, ignoreNotInspectable(err)
}

// TruncationSource is the origin of a truncation through an open file.
type TruncationSource int

// The origins of a truncation.
const (
	// TruncatedByCaller is a call of the program.
	TruncatedByCaller TruncationSource = iota
	// TruncatedByKernel is, as far as the submissions show, the kernel's rollback of a failed asynchronous write.
	TruncatedByKernel
	// TruncatedByEither means that a call of the program is possible but not proven.
	TruncatedByEither
)

// FindTruncationSource returns the origin of the truncation to size in which a thread is blocked.
func (i *Inspector) FindTruncationSource(threadID uint32, size int64) (TruncationSource, error) {
	blockedCall, err := i.readSystemCall(threadID)
	if err != nil {
		return TruncatedByEither, ignoreNotInspectable(err)
	}
	switch blockedCall.number {
	case unix.SYS_FTRUNCATE:
		return TruncatedByCaller, nil
	case unix.SYS_IO_SUBMIT:
		return TruncatedByKernel, nil
	}
	result := make(chan func() (TruncationSource, error), 1)
	go func() {
		source, err := searchTruncation(threadID, blockedCall, size)
		result <- func() (TruncationSource, error) { return source, err }
	}()
	// The search needs mmap_lock, whose holder can be waiting for a writeback that the truncation holds back.
	// Counting the waits omits a pause of this process.
	for range maxTruncationWaitCount {
		select {
		case getResult := <-result:
			return getResult()
		case <-time.After(blockedAccessDelay):
		}
	}
	return TruncatedByEither, nil
}

func searchTruncation(threadID uint32, blockedCall systemCall, size int64) (TruncationSource, error) {
	submissions, usesRing, err := listSubmissions(threadID, blockedCall)
	switch {
	case err != nil || slices.ContainsFunc(submissions, func(s submission) bool { return s.isTruncation && s.offset == size }):
		return TruncatedByEither, ignoreNotInspectable(err)
	case usesRing:
		return TruncatedByKernel, nil
	}
	return TruncatedByCaller, nil
}
