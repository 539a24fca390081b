package caller

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// MaxCallLength is the most that Linux transfers in one call (MAX_RW_COUNT).
var MaxCallLength = 1<<31 - int64(os.Getpagesize())

const (
	// pieceLength bounds the memory of a comparison.
	pieceLength = 256 << 10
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
	// FileFlags are the O_* flags of the open file.
	FileFlags uint32
	// MayAppend reports that the kernel may have chosen Offset for an append. Otherwise FindCall searches no submission for RWF_APPEND.
	MayAppend bool
	// DropsData asks for a Call that reads Data again from the caller, if that is possible.
	DropsData bool
	// KnownDescriptor, if not nil, is a descriptor of the file in the caller. FindCall does not verify a call on it that equals the request.
	KnownDescriptor *int32
}

// Call is a read or write call, or one request of it if the rest is unknown.
type Call struct {
	Source Source
	// Length is the number of bytes that the kernel is known to request in total.
	Length int64
	// IsAppend reports that a write appends, given O_APPEND, RWF_APPEND and RWF_NOAPPEND.
	// Unless IsIntentKnown, the last two were not readable.
	IsAppend, IsIntentKnown bool
	// IsShortened reports that RLIMIT_FSIZE has reduced Length.
	IsShortened bool
	// VerifiedDescriptor is the descriptor of the system call, if FindCall has verified it.
	VerifiedDescriptor *int32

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
	return Call{Length: int64(request.Length), IsAppend: isAppendWith(request, 0), threadID: request.ThreadID, isWrite: request.IsWrite, firstData: request.Data}
}

// FindCall returns the call whose first request is request.
func (i *Inspector) FindCall(request Request) (Call, error) {
	single := NewSingleCall(request)
	blockedCall, err := i.readSystemCall(request.ThreadID)
	if err != nil {
		single.Source = SourceHidden
		return single, ignoreNotInspectable(err)
	}
	if call, err := i.inspectCall(request, blockedCall); !errors.Is(err, ErrNotInspectable) {
		return call, err
	}
	single.Source = i.findSource(request, blockedCall)
	if !single.Source.IsAsynchronous() {
		if blockedCall.number == unix.SYS_PWRITEV2 {
			single.IsAppend = isAppendWith(request, uint32(blockedCall.arguments[5])&unix.RWF_APPEND) // overlayfs forwards this flag.
		}
		single.IsIntentKnown = true
	} else if request.IsWrite && (request.MayAppend || single.IsAppend || request.DropsData) {
		return i.findSubmittedWrite(request, blockedCall, single)
	}
	return single, nil
}

// FindSystemCall is FindCall for a request that must have SourceSystemCall. Its error tells why it has not.
func (i *Inspector) FindSystemCall(request Request) (Call, error) {
	blockedCall, err := i.readSystemCall(request.ThreadID)
	if err != nil {
		return Call{}, err
	}
	return i.inspectCall(request, blockedCall)
}

// inspectCall returns an error that matches ErrNotInspectable unless blockedCall is a read or write call that begins with request.
func (i *Inspector) inspectCall(request Request, blockedCall systemCall) (Call, error) {
	call := NewSingleCall(request)
	arguments, err := decodeTransfer(request.ThreadID, blockedCall)
	if err != nil {
		return call, err
	}
	length := sumLengths(arguments.segments)
	if arguments.isWrite != request.IsWrite || length < call.Length {
		return call, newUnrelatedCallError(request.ThreadID, "direction or length")
	}
	isAppend := isAppendWith(request, arguments.flags)
	addsNothing := length == call.Length && isAppend == call.IsAppend && !request.DropsData
	hasKnownDescriptor := request.KnownDescriptor != nil && *request.KnownDescriptor == arguments.descriptor
	isPresumedSource := !request.mayFollowOtherCall() || hasKnownDescriptor && (arguments.offset == currentPosition || arguments.offset == request.Offset)
	if call.IsIntentKnown = true; addsNothing && isPresumedSource {
		return call, nil
	}
	if err := i.verifySource(request, arguments, isAppend); err != nil {
		return call, err
	}
	call.IsAppend, call.segments, call.VerifiedDescriptor = isAppend, arguments.segments, new(arguments.descriptor)
	if request.DropsData {
		call.firstData = nil
	}
	if length == call.Length {
		return call, nil
	}
	if call.Length, err = i.limitCallLength(request, request.Offset, length); err != nil {
		return call, err
	}
	if i.isShorterRingCall(request, &call) {
		return call, newUnrelatedCallError(request.ThreadID, "length")
	}
	call.IsShortened = call.Length < length
	call.completedCallCount, err = i.readCompletedCallCount(&call)
	return call, err
}

// isShorterRingCall reports whether request begins as call does, but ends where only a ring's own call explains that.
func (i *Inspector) isShorterRingCall(request Request, call *Call) bool {
	isShort := i.limits.getRequestLength(call.segments, 0, call.Length) != request.Length
	return isShort && request.mayFollowOtherCall() && hasRing(request.ThreadID) && isReadable(request.ThreadID, call.segments, int64(request.Length))
}

// limitCallLength applies RLIMIT_FSIZE to a call of length bytes at offset that contains request.
func (i *Inspector) limitCallLength(request Request, offset, length int64) (int64, error) {
	requestedLength := request.Offset + int64(request.Length) - offset
	if !request.IsWrite || length == requestedLength {
		return length, nil
	}
	sizeLimit, err := i.readFileSizeLimit(request.ThreadID)
	return max(min(length, sizeLimit-offset), requestedLength), err
}

// isAppendWith reports whether request appends if its call has the RWF_* flags.
func isAppendWith(request Request, flags uint32) bool {
	return request.IsWrite && flags&unix.RWF_NOAPPEND == 0 && (request.FileFlags&unix.O_APPEND != 0 || flags&unix.RWF_APPEND != 0)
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
	return t.readOffsetWith(threadID, readFile)
}

func (t transfer) readOffsetWith(threadID uint32, readContent func(threadFile) ([]byte, error)) (int64, error) {
	if t.offset != currentPosition {
		return t.offset, nil
	}
	content, err := readContent(threadFile{threadID, "fdinfo/" + strconv.Itoa(int(t.descriptor))})
	if err != nil {
		return 0, err
	}
	return findNumber(content, "pos:")
}

// verifySource checks that request is the first request of the system call with these arguments.
func (i *Inspector) verifySource(request Request, arguments transfer, isAppend bool) error {
	if err := verifyFile(request, arguments.descriptor); err != nil {
		return err
	}
	// The offset of an append is the kernel's cached size, which no argument shows.
	if !isAppend {
		// Some kernels need this for every read. The position is on the first line.
		offset, err := arguments.readOffsetWith(request.ThreadID, func(file threadFile) ([]byte, error) { return i.readCachedFile(file, make([]byte, 64)) })
		if err != nil {
			return err
		}
		if offset != request.Offset {
			return newUnrelatedCallError(request.ThreadID, "offset")
		}
	}
	return verifyData(request.ThreadID, arguments.segments, 0, request.Data[:min(len(request.Data), comparedLength)])
}

// verifyFile checks that the file of request has descriptor in its caller.
func verifyFile(request Request, descriptor int32) error {
	status, err := readFileStatus(request.ThreadID, descriptor)
	if err != nil {
		return err
	}
	// The device identifies the filesystem also through a bind mount, where the mount ID differs.
	if status.Ino != request.Inode || unix.Mkdev(status.Dev_major, status.Dev_minor) != request.Device {
		return newUnrelatedCallError(request.ThreadID, "file")
	}
	return nil
}

// verifyData checks that segments in the memory of a thread have data at position.
func verifyData(threadID uint32, segments []unix.RemoteIovec, position int64, data []byte) error {
	buffer := make([]byte, min(len(data), pieceLength))
	for piece := range slices.Chunk(data, pieceLength) {
		err := readSegments(threadID, sliceSegments(segments, position, len(piece)), buffer[:len(piece)])
		if errors.Is(err, ErrBadAddress) || err == nil && !bytes.HasPrefix(buffer, piece) {
			return newUnrelatedCallError(threadID, "data")
		} else if err != nil {
			return err
		}
		position += int64(len(piece))
	}
	return nil
}

// isReadable reports whether the byte at position in segments is mapped in a thread.
func isReadable(threadID uint32, segments []unix.RemoteIovec, position int64) bool {
	return readSegments(threadID, sliceSegments(segments, position, 1), make([]byte, 1)) == nil
}

func newUnrelatedCallError(threadID uint32, difference string) error {
	return fmt.Errorf("%w: the call of thread %d differs from the request in %s", ErrNotInspectable, threadID, difference)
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

// IsContinuedBy reports whether request, which has the offset of the bytes at position in call, is a part of call.
// An error counts as true, because only a call that the kernel has shortened is followed by another at that offset.
func (i *Inspector) IsContinuedBy(call *Call, request Request, position int64) bool {
	if call.Source.IsAsynchronous() { // The kernel does not count these calls.
		return !errors.Is(verifyData(call.threadID, call.segments, position, request.Data[:min(len(request.Data), comparedLength)]), ErrNotInspectable)
	}
	isInProgress, err := i.IsInProgress(call)
	return isInProgress || err != nil
}

// readFileStatus returns the inode and the device of a descriptor of a thread, without a request to its filesystem.
func readFileStatus(threadID uint32, descriptor int32) (unix.Statx_t, error) {
	path := threadFile{threadID, "fd/" + strconv.Itoa(int(descriptor))}.getPath()
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &status); err != nil {
		return status, classifyError(path, err)
	}
	return status, nil
}
