package transfer

import (
	"errors"
	"fmt"
	"log/slog"
	"math/bits"
	"sync/atomic"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

// ErrInterrupted fails a request without effect, and must reach its caller as EINTR.
var ErrInterrupted = errors.New("the request was interrupted")

// Config describes the connection of a Service.
type Config struct {
	FileSystem *fs.FileSystem
	Inspector  *caller.Inspector
	// RingOffsets tells for which files the kernel advances the offset of an io_uring call.
	RingOffsets RingOffsets
	// RefusesSplitCalls fails an AIO or io_uring call of more than one request, which would not be atomic.
	RefusesSplitCalls bool
	// ServesHiddenCallers serves the threads that Inspector may not inspect, atomically per request. Otherwise they get EACCES.
	ServesHiddenCallers bool
	Logger              *slog.Logger
}

// Service serves the direct requests of one connection. It is safe for concurrent use.
type Service struct {
	config     Config
	inspector  *caller.Inspector
	splitCalls splitCallTable
	longWrites longWriteTable
	// heldWriteBytes is the data that the WRITE requests in progress keep in memory.
	heldWriteBytes                         atomic.Int64
	splitRequestCount, refusedRequestCount atomic.Uint64
}

// NewService returns a Service, whose RunSweeps must run while it is in use.
func NewService(config Config) *Service {
	return &Service{config: config, inspector: config.Inspector}
}

// File is the state of one open file description.
type File struct {
	file *fs.File
	// sizes belongs to the kernel's inode of the file.
	sizes       *SizeLog
	transaction transactionState
	shortReads  shortReadList
	repetitions repetitionList
	descriptors descriptorCache
}

// NewFile returns the state of file, which the kernel has opened on the inode with sizes.
func NewFile(file *fs.File, sizes *SizeLog) *File {
	return &File{file: file, sizes: sizes}
}

// GetSplitRequestCount returns the number of requests that were served alone although their call may have had more.
func (s *Service) GetSplitRequestCount() uint64 { return s.splitRequestCount.Load() }

// admitLoneRequest decides on a request that transfers transferredLength bytes, and whose call may have others that are unknown.
func (s *Service) admitLoneRequest(request caller.Request, source caller.Source, transferredLength int) error {
	mayBeFollowed := transferredLength == request.Length && s.inspector.GetLimits().MayBeReached(request.Length)
	switch {
	case source == caller.SourceHidden && !s.config.ServesHiddenCallers:
		return s.refuseRequest(request, fmt.Errorf("the mount may not inspect the caller (--allow-split-calls serves it): %w", syscall.EACCES))
	case !mayBeFollowed || source == caller.SourceSystemCall || source == caller.SourceKernelBuffer:
		return nil
	case source.IsAsynchronous() && s.config.RefusesSplitCalls:
		return s.refuseRequest(request, fmt.Errorf("an AIO or io_uring call of %d bytes or more would not be atomic (--allow-split-calls permits it): %w",
			request.Length, syscall.EOPNOTSUPP))
	default:
		s.countAndLog(&s.splitRequestCount, "a request is atomic by itself, not with the rest of its call", request)
		return nil
	}
}

// refuseRequest logs and returns cause, which the caller sees only as an errno.
func (s *Service) refuseRequest(request caller.Request, cause error) error {
	s.countAndLog(&s.refusedRequestCount, "refused a request", request, "error", cause)
	return cause
}

// countAndLog counts an event, and logs the occurrences whose number is a power of two.
func (s *Service) countAndLog(counter *atomic.Uint64, message string, request caller.Request, attributes ...any) {
	if count := counter.Add(1); bits.OnesCount64(count) == 1 {
		s.config.Logger.Warn(message, append(attributes, "count", count, "thread_id", request.ThreadID,
			"command", caller.ReadCommandName(request.ThreadID), "path", caller.FindOpenPath(request), "inode", request.Inode)...)
	}
}
