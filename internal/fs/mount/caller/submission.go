package caller

// The arguments of an asynchronous call are in the submitter's memory. The arguments of Linux AIO are
// there while the thread is in io_submit, which it does not leave during a request. The arguments of
// io_uring stay in the ring until the program reuses the entry, which can be before the request.

import (
	"encoding/binary"
	"errors"

	"golang.org/x/sys/unix"
)

const (
	// entryLength is the size of struct iocb and of struct io_uring_sqe.
	entryLength = 64
	// maxEntryCount is the default of fs.aio-max-nr, and also covers the largest ring.
	maxEntryCount = 65536

	aioRead        = 0
	aioWrite       = 1
	aioReadVector  = 7
	aioWriteVector = 8

	ringReadVector       = 1
	ringWriteVector      = 2
	ringReadFixed        = 4
	ringWriteFixed       = 5
	ringRead             = 22
	ringWrite            = 23
	ringReadVectorFixed  = 60
	ringWriteVectorFixed = 61
	// ringFixedFile is IOSQE_FIXED_FILE, and ringEntriesOffset is IORING_OFF_SQES.
	ringFixedFile     = 1
	ringEntriesOffset = 0x10000000
	ringPathname      = "anon_inode:[io_uring]"
)

// submission is an asynchronous read or write, which may have completed or not yet begun.
type submission struct {
	isWrite bool
	// descriptor is an index in the ring's own table of files if hasFixedFile.
	descriptor   int32
	hasFixedFile bool
	// address and length are the address and the length of the buffer, or of the array of struct iovec if isVector.
	address, length    uint64
	isVector, isCompat bool
	offset             int64
	flags              uint32
}

// listSubmissions returns the writes of blockedCall if that is io_submit, and otherwise the entries of the thread's rings.
func listSubmissions(threadID uint32, blockedCall systemCall) ([]submission, error) {
	if blockedCall.number == unix.SYS_IO_SUBMIT {
		return listAIOSubmissions(threadID, blockedCall, true)
	}
	return listRingSubmissions(threadID)
}

// listAIOSubmissions returns the writes of call, which is io_submit, or its reads unless isWrite.
func listAIOSubmissions(threadID uint32, call systemCall, isWrite bool) (submissions []submission, _ error) {
	plainOpcode, vectorOpcode := uint16(aioRead), uint16(aioReadVector)
	if isWrite {
		plainOpcode, vectorOpcode = aioWrite, aioWriteVector
	}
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
		if opcode := order.Uint16(entry[16:]); opcode == plainOpcode || opcode == vectorOpcode {
			submissions = append(submissions, submission{
				flags: order.Uint32(entry[12:]), descriptor: int32(order.Uint32(entry[20:])),
				address: order.Uint64(entry[24:]), length: order.Uint64(entry[32:]), offset: int64(order.Uint64(entry[40:])),
				isWrite: isWrite, isVector: opcode == vectorOpcode, isCompat: call.isCompat,
			})
		}
	}
	return submissions, nil
}

func listRingSubmissions(threadID uint32) (submissions []submission, _ error) {
	mappings, err := listMappings(threadID)
	if err != nil {
		return nil, classifyError("mappings", err)
	}
	for _, mapping := range mappings {
		if mapping.Pathname != ringPathname || mapping.Offset != ringEntriesOffset {
			continue
		}
		entries := make([]byte, min(mapping.EndAddr-mapping.StartAddr, maxEntryCount*entryLength))
		if err := readMemory(threadID, uint64(mapping.StartAddr), entries); err == nil {
			submissions = append(submissions, decodeRingEntries(entries)...)
		} else if !errors.Is(err, ErrBadAddress) {
			return nil, err
		}
	}
	return submissions, nil
}

func decodeRingEntries(entries []byte) (submissions []submission) {
	order := binary.NativeEndian
	for index := range len(entries) / entryLength {
		entry := entries[index*entryLength:]
		decoded := submission{
			hasFixedFile: entry[1]&ringFixedFile != 0, descriptor: int32(order.Uint32(entry[4:])), offset: int64(order.Uint64(entry[8:])),
			address: order.Uint64(entry[16:]), length: uint64(order.Uint32(entry[24:])), flags: order.Uint32(entry[28:]),
		}
		switch entry[0] {
		case ringRead, ringReadFixed:
		case ringReadVector, ringReadVectorFixed:
			decoded.isVector = true
		case ringWrite, ringWriteFixed:
			decoded.isWrite = true
		case ringWriteVector, ringWriteVectorFixed:
			decoded.isWrite, decoded.isVector = true, true
		default:
			continue
		}
		submissions = append(submissions, decoded)
	}
	return submissions
}

// listSegments returns the buffer of s. Its error matches ErrNotInspectable if the program has freed the vector.
func (s submission) listSegments(threadID uint32) ([]unix.RemoteIovec, error) {
	if !s.isVector {
		return []unix.RemoteIovec{newSegment(s.address, s.length)}, nil
	}
	return readVector(threadID, s.address, s.length, s.isCompat)
}
