package mount

import (
	"context"
	"errors"
	"log/slog"
	"math/bits"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/base/slowlog"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
	"github.com/nereidfs/nereid/internal/fs/mount/dentry"
	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
	"github.com/nereidfs/nereid/internal/fs/mount/kernelprobe"
	"github.com/nereidfs/nereid/internal/fs/mount/mapping"
	"github.com/nereidfs/nereid/internal/fs/mount/pageguard"
	"github.com/nereidfs/nereid/internal/fs/mount/readgate"
	"github.com/nereidfs/nereid/internal/fs/mount/sizecache"
	"github.com/nereidfs/nereid/internal/fs/mount/syncbarrier"
	"github.com/nereidfs/nereid/internal/fs/mount/transfer"
)

const (
	// requestTimeoutMargin lets a call of package fs fail with its own cause.
	requestTimeoutMargin = 2 * time.Second
	// minBytesPerSecond extends the timeout of a request that moves much data.
	minBytesPerSecond = 4 << 20
	// closeTimeout bounds closing the files that are open when the connection ends.
	closeTimeout = 2 * time.Second
)

// server implements fuse.RawFileSystem.
//
// Only a blocking lock request honors an interrupt. Go programs receive signals
// routinely, and a request that returns EINTR must have had no effect. A fatal signal
// also ends a request that changes nothing (signal.go).
type server struct {
	fuse.RawFileSystem
	fileSystem *fs.FileSystem
	connection *fusedev.Connection
	inspector  *caller.Inspector
	logger     *slog.Logger
	slowLog    *slowlog.Log
	kernel     kernelprobe.Behavior
	transfers  *transfer.Service
	// mappings is nil if the kernel lacks mapping inodes.
	mappings   *mapping.Server
	sizeCaches *sizecache.Table
	// syncBarrier is nil if the mount can have no stores.
	syncBarrier *syncbarrier.Barrier
	gate        *readgate.Gate
	// gateStarted is closed once gate has marked the filesystem, or has failed to.
	gateStarted  chan struct{}
	guardedPages *pageguard.Table
	// endOnce runs endService.
	endOnce sync.Once
	// allowsSplitCalls is Config.AllowSplitCalls.
	allowsSplitCalls bool
	// isSnapshotMount reports that Config.SnapshotName is set.
	isSnapshotMount bool
	// enforcesACLs reports that the kernel evaluates ACLs. It is set before the first request.
	enforcesACLs bool
	aclSetting   aclSetting

	// ctx is the parent of every request's context, and cancel ends it.
	ctx        context.Context
	cancel     context.CancelFunc
	background sync.WaitGroup
	// cacheTasks counts the corrections of the kernel's cache that are not part of a request.
	cacheTasks *concurrent.Group
	// stalledReadBudget has maxStalledReplyBytes.
	stalledReadBudget *clock.CallSemaphore

	nodes       *dentry.Table
	resolver    *dentry.Resolver
	files       handleTable[fileHandle]
	executions  executionTable
	gateFiles   handleTable[gateFile]
	directories handleTable[fs.Directory]
	queuedCalls *queuedCalls
	// ownThreads maps the ID of each thread in callOwnMount to its *ownCall.
	ownThreads sync.Map

	refusedCallerCount atomic.Uint64
	failedOwnCallCount atomic.Uint64
	unenforcedACLCount atomic.Uint64
}

func newServer(config Config, connection *fusedev.Connection, gate *readgate.Gate, kernel kernelprobe.Behavior, rootInode uint64) *server {
	fileSystem, logger, limits := config.FileSystem, config.Logger, chooseRequestLimits(kernel.MaxPageCount)
	s := &server{
		RawFileSystem:    fuse.NewDefaultRawFileSystem(),
		fileSystem:       fileSystem,
		connection:       connection,
		gate:             gate,
		gateStarted:      make(chan struct{}),
		inspector:        caller.NewInspector(limits),
		allowsSplitCalls: config.AllowSplitCalls,
		isSnapshotMount:  config.SnapshotName != "",
		logger:           logger,
		slowLog:          slowlog.New(logger),
		kernel:           kernel,
		queuedCalls:      newQueuedCalls(),
	}
	s.openNamespace(rootInode)
	s.transfers = transfer.NewService(transfer.Config{
		FileSystem:          fileSystem,
		Inspector:           s.inspector,
		RingOffsets:         transfer.RingOffsets{AreAdvanced: kernel.AdvancesRingOffset, AreAdvancedWithDirectIO: kernel.AdvancesDirectRingOffset},
		RefusesSplitCalls:   limits == largeRequestLimits && !config.AllowSplitCalls,
		ServesHiddenCallers: config.AllowSplitCalls,
		Logger:              logger,
	})
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.ctx = fs.WithLifetime(s.ctx)
	s.cacheTasks, _ = concurrent.NewGroup()
	s.stalledReadBudget = clock.NewCallSemaphore(maxStalledReplyBytes)
	s.background.Go(func() { s.transfers.RunSweeps(s.ctx) })
	s.background.Go(func() {
		s.queuedCalls.runScans(s.ctx, fileSystem.GetStoreTimeout(), fileSystem.HasBlockedCall, s.queuedCalls.scanThreads)
	})
	return s
}

// close releases what the kernel did not. No request may be in progress.
func (s *server) close() {
	s.cancel()
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	if ctx = fs.WithLifetime(ctx); s.mappings != nil {
		s.mappings.Close(ctx)
	}
	s.cacheTasks.Cancel()
	s.cacheTasks.Wait()
	<-s.gateStarted
	s.syncBarrier.Wait()
	s.gate.Stop()
	s.background.Wait()
	s.transfers.Close()
	for _, handle := range s.files.list() {
		s.releaseFile(ctx, handle)
	}
	for _, file := range s.gateFiles.list() {
		file.releaseBackingID(ctx)
	}
	for _, directory := range s.directories.list() {
		directory.Close()
	}
	s.resolver.Close()
	s.inspector.Close()
}

// serveNode runs a request on the node that header names.
func (s *server) serveNode(header *fuse.InHeader, handler func(context.Context, *node) error) fuse.Status {
	if err := s.admitCaller(header); err != nil {
		return s.getStatus(header, err)
	}
	target := s.findNode(header.NodeId)
	if target == nil {
		return fuse.Status(syscall.ESTALE)
	}
	ctx := s.beginRequest(0)
	ctx.header = header
	defer s.endRequest(ctx, header)
	return s.getRequestStatus(ctx, handler(ctx, target))
}

// serveFile runs a request on an open file.
func (s *server) serveFile(header *fuse.InHeader, handleID uint64, handler func(context.Context, *fileHandle) error) fuse.Status {
	if err := s.admitCaller(header); err != nil {
		return s.getStatus(header, err)
	}
	handle := s.files.find(handleID)
	if handle == nil {
		return fuse.EBADF
	}
	ctx := s.beginRequest(smallRequestLength)
	ctx.header = header
	defer s.endRequest(ctx, header)
	return s.getRequestStatus(ctx, handler(ctx, handle))
}

// getRequestTimeout bounds a request that moves byteCount bytes, because even SIGKILL waits for its reply.
func (s *server) getRequestTimeout(byteCount int64) time.Duration {
	return s.fileSystem.GetCallTimeout() + requestTimeoutMargin + time.Duration(byteCount/minBytesPerSecond)*time.Second
}

// beginRequest returns the context of a request that moves byteCount bytes. endRequest must follow.
func (s *server) beginRequest(byteCount int64) *requestContext {
	ctx := &requestContext{server: s, byteCount: byteCount}
	ctx.trace.Begin(s.ctx)
	return ctx
}

func (s *server) endRequest(ctx *requestContext, header *fuse.InHeader) {
	// A request that never used its context waited for no node.
	if wasUsed := ctx.close(); wasUsed && ctx.trace.IsSlow() {
		s.slowLog.Write(&ctx.trace, "operation", fusedev.GetOperationName(header.Opcode), "thread_id", header.Pid)
	}
}

// getStatus maps every error of this package to its reply. It logs the cause of
// an EIO, which the caller cannot see.
func (s *server) getStatus(header *fuse.InHeader, err error) fuse.Status {
	if err == nil {
		return fuse.OK
	}
	if errors.Is(err, errInterrupted) || errors.Is(err, transfer.ErrInterrupted) || errors.Is(err, sizecache.ErrPageAwaited) {
		return fuse.EINTR
	}
	errno := fs.GetErrno(err)
	// The kernel takes ENOSYS as the permanent absence of an operation, and a
	// caller takes EINTR as the absence of an effect.
	if errno == syscall.ENOSYS || errno == syscall.EINTR {
		errno = syscall.EIO
	}
	if errno == syscall.EIO && s.ctx.Err() == nil {
		s.logger.Warn("request failed", "operation", fusedev.GetOperationName(header.Opcode), "thread_id", header.Pid, "error", err)
	}
	return fuse.Status(errno)
}

// countAndLog counts an event, and logs the occurrences whose number is a power of two.
func (s *server) countAndLog(counter *atomic.Uint64, message string, err error) {
	if count := counter.Add(1); bits.OnesCount64(count) == 1 {
		s.logger.Warn(message, "count", count, "error", err)
	}
}
