package caller

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// MaxCallLength is the most that Linux transfers in one call (MAX_RW_COUNT).
var MaxCallLength = 1<<31 - int64(os.Getpagesize())

const (
	// MinFragmentLength is the length of the shortest request that another of
	// the same call can follow: one byte in each of its 256 page slots.
	MinFragmentLength = 256
	// comparedLength bounds the bytes of a write request that are compared with the caller's buffer.
	comparedLength = 4096
	// currentPosition is the offset argument that selects the file position.
	currentPosition = -1
)

// Request describes a direct READ or WRITE request that continues no known call.
type Request struct {
	ThreadID uint32
	// Device and Inode identify the file, as st_dev and st_ino.
	Device, Inode uint64
	Offset        int64
	Length        int
	IsWrite       bool
	// Data is the payload of a write.
	Data []byte
	// IsAppend reports that the file of a write has the O_APPEND flag.
	IsAppend bool
	// DropsData asks for a Call that reads Data again from the caller, if that is possible.
	DropsData bool
}

// Call is a whole read or write system call.
type Call struct {
	// Length is the number of bytes that the kernel will request in total.
	Length int64
	// IsAppend reports that a write appends, given O_APPEND, RWF_APPEND and RWF_NOAPPEND.
	IsAppend bool
	// IsShortened reports that RLIMIT_FSIZE has reduced Length.
	IsShortened bool

	threadID uint32
	isWrite  bool
	// completedCallCount is the number of reads (or writes) that the thread had
	// completed before this one. It is set only if Length exceeds the first request.
	completedCallCount int64
	segments           []unix.RemoteIovec
	// firstData is the payload of the first request, a prefix of the segments, or nil if it was dropped.
	firstData []byte
}

// UsesRequestData reports whether ReadAt needs Request.Data.
func (c *Call) UsesRequestData() bool { return c.firstData != nil }

// transfer holds the decoded arguments of a read or write system call.
type transfer struct {
	isWrite    bool
	descriptor int32
	segments   []unix.RemoteIovec
	offset     int64
	flags      uint32
}

// NewSingleCall returns a call that consists of request alone.
func NewSingleCall(request Request) Call {
	return Call{Length: int64(request.Length), IsAppend: request.IsAppend, threadID: request.ThreadID, isWrite: request.IsWrite, firstData: request.Data}
}

// FindCall returns the call whose first request is request. With an error that
// matches ErrNotInspectable, the result describes a call of that request alone.
func (i *Inspector) FindCall(request Request) (Call, error) {
	single := NewSingleCall(request)
	// A write is inspected at any length, because RWF_APPEND shows only in its arguments.
	if !request.IsWrite && request.Length < MinFragmentLength {
		return single, nil
	}
	call, err := i.inspectCall(request, single)
	if err == nil && call.segments != nil {
		if err = i.waitUntilAsleep(request.ThreadID); err == nil {
			call, err = i.inspectCall(request, single)
		}
	}
	if errors.Is(err, ErrNotInspectable) {
		return single, err
	}
	return call, err
}

func (i *Inspector) inspectCall(request Request, call Call) (Call, error) {
	blockedCall, err := i.readSystemCall(request.ThreadID)
	if err != nil {
		return call, err
	}
	if blockedCall.number == unix.SYS_EXECVE || blockedCall.number == unix.SYS_EXECVEAT {
		return call, nil // The kernel reads the headers of a program.
	}
	if request.IsWrite && !request.IsAppend && isSpliceInto(request, blockedCall) {
		return call, ErrSplice
	}
	arguments, err := decodeTransfer(request.ThreadID, blockedCall)
	if err != nil {
		return call, err
	}
	length := sumLengths(arguments.segments)
	if arguments.isWrite != request.IsWrite || length < call.Length {
		return call, newUnrelatedCallError(request, "direction or length")
	}
	isAppend := isAppendWith(request, arguments.flags)
	if length == call.Length && isAppend == call.IsAppend {
		// Whether or not this system call issued the request, the request stands alone.
		if request.DropsData && verifySource(request, arguments, isAppend) == nil {
			call.segments, call.firstData = arguments.segments, nil
		}
		return call, nil
	}
	if err := verifySource(request, arguments, isAppend); err != nil {
		return call, err
	}
	if request.IsWrite {
		sizeLimit, err := i.readFileSizeLimit(request.ThreadID)
		if err != nil {
			return call, err
		}
		call.IsShortened = length > sizeLimit-request.Offset
		length = max(min(length, sizeLimit-request.Offset), call.Length)
	}
	call.Length, call.IsAppend, call.segments = length, isAppend, arguments.segments
	// An asynchronous request that is taken for the first of the call can differ from it after comparedLength.
	if request.DropsData || request.Length > comparedLength && length > int64(request.Length) {
		call.firstData = nil
	}
	call.completedCallCount, err = i.readCompletedCallCount(&call)
	return call, err
}

// isAppendWith reports whether request appends if its call has the RWF_* flags.
func isAppendWith(request Request, flags uint32) bool {
	return request.IsWrite && flags&unix.RWF_NOAPPEND == 0 && (request.IsAppend || flags&unix.RWF_APPEND != 0)
}

func decodeTransfer(threadID uint32, call systemCall) (transfer, error) {
	arguments := transfer{descriptor: int32(call.arguments[0]), offset: currentPosition}
	switch call.number {
	case unix.SYS_WRITE, unix.SYS_PWRITE64, unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_PWRITEV2:
		arguments.isWrite = true
	case unix.SYS_READ, unix.SYS_PREAD64, unix.SYS_READV, unix.SYS_PREADV, unix.SYS_PREADV2:
	default:
		return arguments, fmt.Errorf("%w: thread %d is in system call %d", ErrNotInspectable, threadID, call.number)
	}
	switch call.number {
	case unix.SYS_PREAD64, unix.SYS_PWRITE64, unix.SYS_PREADV, unix.SYS_PWRITEV:
		arguments.offset = int64(call.arguments[3])
	case unix.SYS_PREADV2, unix.SYS_PWRITEV2:
		arguments.offset, arguments.flags = int64(call.arguments[3]), uint32(call.arguments[5])
	}
	var err error
	switch call.number {
	case unix.SYS_READ, unix.SYS_WRITE, unix.SYS_PREAD64, unix.SYS_PWRITE64:
		arguments.segments = []unix.RemoteIovec{newSegment(call.arguments[1], call.arguments[2])}
	default:
		arguments.segments, err = readVector(threadID, call.arguments[1], call.arguments[2], call.isCompat)
	}
	return arguments, err
}

// readOffset returns the file offset at which the transfer of a thread starts.
func (t transfer) readOffset(threadID uint32) (int64, error) {
	if t.offset != currentPosition {
		return t.offset, nil
	}
	content, err := readFile(threadFile{threadID, "fdinfo/" + strconv.Itoa(int(t.descriptor))})
	if err != nil {
		return 0, err
	}
	return findNumber(content, "pos:")
}

// verifySource checks that request is the first request of the system call with these arguments.
func verifySource(request Request, arguments transfer, isAppend bool) error {
	if err := verifyFile(request, arguments.descriptor); err != nil {
		return err
	}
	// The offset of an append is the kernel's cached size, which no argument shows.
	if !isAppend {
		offset, err := arguments.readOffset(request.ThreadID)
		if err != nil {
			return err
		}
		if offset != request.Offset {
			return newUnrelatedCallError(request, "offset")
		}
	}
	return verifyData(request, arguments.segments, 0, comparedLength)
}

// verifyFile checks that the file of request has descriptor in its caller.
func verifyFile(request Request, descriptor int32) error {
	status, err := readFileStatus(request.ThreadID, descriptor)
	if err != nil {
		return err
	}
	// The device identifies the filesystem also through a bind mount, where the mount ID differs.
	if status.Ino != request.Inode || unix.Mkdev(status.Dev_major, status.Dev_minor) != request.Device {
		return newUnrelatedCallError(request, "file")
	}
	return nil
}

// verifyData checks that segments have the first maxLength bytes of request at position.
func verifyData(request Request, segments []unix.RemoteIovec, position int64, maxLength int) error {
	prefix := make([]byte, min(len(request.Data), maxLength))
	err := readSegments(request.ThreadID, sliceSegments(segments, position, len(prefix)), prefix)
	if errors.Is(err, ErrBadAddress) || (err == nil && !bytes.HasPrefix(request.Data, prefix)) {
		return newUnrelatedCallError(request, "data")
	}
	return err
}

// HasDataAt reports whether request begins as the buffer of c, which is longer than its first request, does at position.
func (c *Call) HasDataAt(request Request, position int64) bool {
	return verifyData(request, c.segments, position, comparedLength) == nil
}

func newUnrelatedCallError(request Request, difference string) error {
	return fmt.Errorf("%w: the system call of thread %d differs from the request in %s",
		ErrNotInspectable, request.ThreadID, difference)
}

// HasFileSizeLimit reports whether a thread is known to have a finite RLIMIT_FSIZE.
func (i *Inspector) HasFileSizeLimit(threadID uint32) bool {
	if threadID == 0 {
		return false
	}
	limit, err := i.readFileSizeLimit(threadID)
	return err == nil && limit < math.MaxInt64
}

// readFileSizeLimit returns the soft RLIMIT_FSIZE of a thread, at which the
// kernel shortens a write. prlimit(2) would need CAP_SYS_RESOURCE.
func (i *Inspector) readFileSizeLimit(threadID uint32) (int64, error) {
	var buffer [512]byte // The limit is on the third line.
	content, err := i.readCachedFile(threadFile{threadID, "limits"}, buffer[:])
	if err != nil {
		return 0, err
	}
	fields := findFields(content, "Max file size")
	if len(fields) == 0 {
		return 0, fmt.Errorf("%w: thread %d has exited", ErrNotInspectable, threadID)
	}
	if string(fields[0]) == "unlimited" {
		return math.MaxInt64, nil
	}
	limit, err := strconv.ParseUint(string(fields[0]), 10, 64)
	return int64(min(limit, math.MaxInt64)), err
}

func (i *Inspector) readCompletedCallCount(call *Call) (int64, error) {
	var buffer [256]byte
	content, err := i.readCachedFile(threadFile{call.threadID, "io"}, buffer[:])
	if err != nil {
		return 0, err
	}
	if call.isWrite {
		return findNumber(content, "syscw:")
	}
	return findNumber(content, "syscr:")
}

// IsInProgress reports whether the thread of call, which is longer than its
// first request, has yet to return from it. Offsets cannot show this: after a
// short transfer, the next call starts where the next request would have.
func (i *Inspector) IsInProgress(call *Call) (bool, error) {
	completedCallCount, err := i.readCompletedCallCount(call)
	if errors.Is(err, ErrNotInspectable) {
		return false, nil
	}
	return err == nil && completedCallCount == call.completedCallCount, err
}

// readFileStatus returns the inode and the device of a descriptor of a thread, without a request to its filesystem.
func readFileStatus(threadID uint32, descriptor int32) (unix.Statx_t, error) {
	path := threadFile{threadID, "fd/" + strconv.Itoa(int(descriptor))}.getPath()
	status, err := inspectUnlessExecuting(threadID, func() (status unix.Statx_t, err error) {
		err = unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &status)
		return status, err
	})
	if err != nil {
		return status, classifyError(path, err)
	}
	return status, nil
}
