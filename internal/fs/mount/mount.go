package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
	"github.com/nereidfs/nereid/internal/fs/mount/kernelprobe"
	"github.com/nereidfs/nereid/internal/fs/mount/pageguard"
	"github.com/nereidfs/nereid/internal/fs/mount/readgate"
)

// Config describes a mount.
type Config struct {
	// FileSystem is served by the mount, and must outlive it.
	FileSystem *fs.FileSystem
	// MountPoint is an existing directory. A stale Nereid mount on it is replaced.
	MountPoint string
	// SnapshotName, if not empty, selects a snapshot to mount instead of the live filesystem.
	SnapshotName string
	// Subdirectory, if not empty, is the path of the directory to mount. The mount keeps that directory if it is renamed.
	Subdirectory string
	// Flags are those of the kernel's mount. A snapshot or a read-only FileSystem implies IsReadOnly.
	Flags fusedev.Flags
	// AllowSplitCalls serves the callers that the mount cannot inspect, such as those outside its PID namespace,
	// and AIO and io_uring calls above 32 MiB. It is off by default because such reads and writes,
	// appends included, are atomic only per request. See journal/design/synchronous-requests.md.
	AllowSplitCalls bool
	// OnGuardStart, which may be nil, gets the ID of each guard process. A guard that ends is replaced.
	OnGuardStart func(processID int)
	// Logger may be nil.
	Logger *slog.Logger
}

// Mount is a mounted filesystem.
type Mount struct {
	server *server
	// done is closed once the connection has ended and every file is closed.
	done  chan struct{}
	guard *fusedev.Guard
}

// Start mounts the filesystem and returns when it is usable. ctx bounds only the start.
// The program must begin with RunGuardIfRequested.
func Start(ctx context.Context, config Config) (*Mount, error) {
	if err := CheckPrivileges(); err != nil {
		return nil, err
	}
	return startMount(ctx, config, probeKernel, func(handler fuse.RawFileSystem) fuse.RawFileSystem { return handler })
}

// CheckPrivileges returns an error that names what this process lacks to serve a mount.
func CheckPrivileges() error {
	return errors.Join(fusedev.CheckPrivileges(), caller.CheckPtraceScope())
}

// startMount passes the requests to the handler that wrapHandler returns.
func startMount(
	ctx context.Context, config Config, probeKernel func(*slog.Logger) (kernelprobe.Behavior, error), wrapHandler func(fuse.RawFileSystem) fuse.RawFileSystem,
) (*Mount, error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if err := fusedev.CheckMountPoint(config.MountPoint); err != nil {
		return nil, err
	}
	rootInode, snapshotRoot, err := findRoot(ctx, config)
	if err != nil {
		return nil, err
	}
	enforcesACLs, err := config.FileSystem.AreACLsEnabled(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the ACL setting: %w", err)
	}
	kernel, err := probeKernel(config.Logger)
	if err != nil {
		return nil, err
	}
	if err := kernel.CheckRequirements(); err != nil {
		return nil, err
	}

	config.Flags.IsReadOnly = config.Flags.IsReadOnly || config.FileSystem.IsReadOnly() || snapshotRoot != nil
	gate, err := readgate.New(config.Logger)
	if err != nil {
		return nil, err
	}
	guardedPages, err := pageguard.NewTable(config.Logger)
	if err != nil {
		gate.Stop()
		return nil, err
	}
	limits := chooseRequestLimits(kernel.MaxPageCount)
	connection, err := fusedev.Mount(config.MountPoint, fusedev.Options{
		Flags: config.Flags, MaxRequestLength: limits.MaxLength, MaxPageCount: limits.MaxPageCount, Logger: config.Logger,
	})
	if err != nil {
		gate.Stop()
		guardedPages.Close()
		return nil, err
	}
	caller.RecordMount(connection.GetDevice())
	server := newServer(config, connection, gate, kernel, rootInode)
	server.enforcesACLs, server.guardedPages = enforcesACLs, guardedPages
	server.background.Go(func() { guardedPages.RunHeartbeat(server.ctx) })
	return startServing(server, server.addSnapshots(wrapHandler(server), snapshotRoot), config.OnGuardStart)
}

// startServing passes the requests of the connection of server to handler.
func startServing(server *server, handler fuse.RawFileSystem, onGuardStart func(processID int)) (*Mount, error) {
	connection, mount := server.connection, &Mount{server: server, done: make(chan struct{})}
	err := server.startCaches()
	handler, barrierError := server.addSyncBarrier(handler)
	guard, guardError := server.startGuard(onGuardStart)
	mount.guard = guard
	go func() {
		defer close(mount.done)
		connection.Serve(handler, server.getProtocolOptions(), server.endService, server.close)
		server.guardedPages.Close()
		if guardError == nil {
			guard.Stop()
		}
	}()
	if err = errors.Join(err, barrierError, guardError); err == nil {
		err = server.gate.Start(connection, server.sizeCaches)
	}
	// The barrier's lookups need the lock of the root directory, whose holder can be a CREATE that waits for gateStarted.
	if close(server.gateStarted); server.syncBarrier != nil {
		err = errors.Join(err, server.syncBarrier.Start(server.gate.ExemptInode))
	}
	if err != nil {
		return nil, errors.Join(err, mount.Unmount())
	}
	connection.DisablePolling()
	server.cacheTasks.StartTask(server.runPruning)
	server.logger.Info("mounted", "mount_point", connection.GetMountPoint(), "writable_mappings", server.mappings != nil, "max_request_bytes", connection.GetMaxRequestLength())
	return mount, nil
}

// Detach unmounts mountPoint, also if it is in use or its process has ended.
func Detach(mountPoint string) error { return fusedev.Detach(mountPoint) }

// GetGuardProcessID returns the ID of the child process that drops the mount's pages if this process stops or dies.
func (m *Mount) GetGuardProcessID() int { return m.guard.GetProcessID() }

// Wait returns once the filesystem has been unmounted, by Unmount or externally.
func (m *Mount) Wait() {
	<-m.done
}

// Unmount unmounts the filesystem, also if it is in use. It commits the stores to mappings. Calls in progress, later calls
// on open descriptors and later faults fail. It is idempotent. After an error, the mount is stale wherever it is still attached.
func (m *Mount) Unmount() error {
	select {
	case <-m.done:
		return nil
	default:
	}
	m.server.endService()
	err := m.server.connection.Unmount()
	if err != nil {
		m.server.connection.Abort()
	}
	m.Wait()
	return err
}

// GetUninspectedRequestCount returns the number of read and write requests that
// were atomic only by themselves, because their system call was not inspectable.
func (m *Mount) GetUninspectedRequestCount() uint64 {
	return m.server.transfers.GetSplitRequestCount()
}
