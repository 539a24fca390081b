package caller

import (
	"bytes"
	"fmt"

	"golang.org/x/sys/unix"
)

// Source is the kind of call that has made a direct READ or WRITE request.
type Source int

// The sources of a request.
const (
	// SourceSystemCall is read, write, or one of their positional and vectored forms.
	SourceSystemCall Source = iota
	// SourceAIO is io_submit.
	SourceAIO
	// SourceRing is an entry of an io_uring.
	SourceRing
	// SourceKernelBuffer is sendfile, splice, copy_file_range or execve.
	SourceKernelBuffer
	// SourceProxy is a part of the kernel that uses the file for a call on another, such as overlayfs or a loop device.
	SourceProxy
	// SourceHidden is any call of a thread that this process cannot inspect.
	SourceHidden
)

// IsAsynchronous reports whether s is SourceAIO or SourceRing.
func (s Source) IsAsynchronous() bool { return s == SourceAIO || s == SourceRing }

// findSource classifies a request that blockedCall, as a read or write call, does not explain.
func (i *Inspector) findSource(request Request, blockedCall systemCall) Source {
	switch {
	case blockedCall.isWorker && isKernelThread(request.ThreadID):
		return SourceProxy
	case blockedCall.isWorker || blockedCall.number == unix.SYS_IO_URING_ENTER:
		return SourceRing
	case blockedCall.number == unix.SYS_IO_SUBMIT:
		return SourceAIO
	case usesKernelBuffer(request, blockedCall):
		return SourceKernelBuffer
	case request.mayFollowOtherCall() && hasRing(request.ThreadID):
		return SourceRing
	default:
		return SourceProxy
	}
}

// mayFollowOtherCall reports whether a ring can make the request on the return path of another system call
// of its thread, while /proc still shows that call. A ring leaves every write without O_DIRECT to a worker.
func (r Request) mayFollowOtherCall() bool { return !r.IsWrite || r.FileFlags&unix.O_DIRECT != 0 }

// usesKernelBuffer reports whether call transfers between the file of request and the kernel's own memory.
func usesKernelBuffer(request Request, call systemCall) bool {
	var source, destination uint64
	switch call.number {
	case unix.SYS_EXECVE, unix.SYS_EXECVEAT:
		return !request.IsWrite
	case unix.SYS_SENDFILE:
		source, destination = call.arguments[1], call.arguments[0]
	case unix.SYS_SPLICE, unix.SYS_COPY_FILE_RANGE:
		source, destination = call.arguments[0], call.arguments[2]
	default:
		return false
	}
	if request.IsWrite {
		return verifyFile(request, int32(destination)) == nil
	}
	return verifyFile(request, int32(source)) == nil
}

// isKernelThread tells a kernel thread from an iou-wrk or iou-sqp thread.
func isKernelThread(threadID uint32) bool {
	const kernelThreadFlag = 0x200000 // PF_KTHREAD
	return readTaskFlags(threadID)&kernelThreadFlag != 0
}

// readTaskFlags returns the kernel's PF_* flags of a thread, or 0. It waits while that thread is in execve.
func readTaskFlags(threadID uint32) (flags uint64) {
	const flagsFieldNumber = 9
	content, _ := readFile(threadFile{threadID, "stat"})
	_, _ = fmt.Sscan(cutStatFields(content, flagsFieldNumber), &flags)
	return flags
}

// TruncationSource is the origin of a truncation through an open file.
type TruncationSource int

// The origins of a truncation.
const (
	// TruncatedByProgram is ftruncate, or the start of a core dump.
	TruncatedByProgram TruncationSource = iota
	// TruncatedByKernel is the kernel's rollback of a failed AIO write.
	TruncatedByKernel
	// TruncatedByEither is a ring or a hidden thread, which can make both kinds.
	TruncatedByEither
)

// FindTruncationSource returns the origin of the truncation in which a thread is blocked, on the file of request.
func (i *Inspector) FindTruncationSource(request Request) (TruncationSource, error) {
	blockedCall, err := i.readSystemCall(request.ThreadID)
	switch {
	case err != nil:
		return TruncatedByEither, ignoreNotInspectable(err)
	case blockedCall.number == unix.SYS_FTRUNCATE && verifyFile(request, int32(blockedCall.arguments[0])) == nil, isDumpingCore(request.ThreadID):
		return TruncatedByProgram, nil
	case blockedCall.number == unix.SYS_IO_SUBMIT:
		return TruncatedByKernel, nil
	default:
		return TruncatedByEither, nil
	}
}

// MayHideTruncation reports whether a blocked thread is hidden or the worker of a ring, whose truncations are TruncatedByEither.
func MayHideTruncation(threadID uint32) bool {
	// Unlike the system call, this file is readable while its thread probes a program in execve.
	status, err := readFile(threadFile{threadID, "status"})
	return err != nil || bytes.HasPrefix(status, []byte("Name:\tiou-"))
}
