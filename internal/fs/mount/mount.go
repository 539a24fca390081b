package mount

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

// Config describes a mount.
type Config struct {
	// FileSystem is served by the mount, and must outlive it.
	FileSystem *fs.FileSystem
	// MountPoint is an existing directory. A stale Nereid mount on it is replaced.
	MountPoint string
	// Flags are those of the kernel's mount. A read-only FileSystem implies IsReadOnly.
	Flags Flags
	// AllowSplitCalls permits a mount whose self-test shows that callers cannot
	// be inspected, as in a container without CAP_SYS_PTRACE. It is off by default
	// because such a mount makes a read or write atomic only in pieces of up to
	// 1 MiB, appends included. See
	// journal/design/whole-call-atomicity.md and journal/design/asynchronous-appends.md.
	AllowSplitCalls bool
	// Logger may be nil.
	Logger *slog.Logger
}

// Mount is a mounted filesystem.
type Mount struct {
	server *server
	// done is closed once the connection has ended and every file is closed.
	done chan struct{}
}

// Start mounts the filesystem and returns when it is usable. ctx bounds only the start.
func Start(ctx context.Context, config Config) (*Mount, error) {
	if err := checkKernel(); err != nil {
		return nil, err
	}
	return startMount(ctx, config, runSelfTest)
}

func startMount(ctx context.Context, config Config, runSelfTest func(*slog.Logger) (selfTestResult, error)) (*Mount, error) {
	logger := config.Logger
	if logger == nil {
		logger = slog.New(slog.DiscardHandler)
	}
	if _, _, err := checkMountPoint(config.MountPoint); err != nil {
		return nil, err
	}
	if _, err := config.FileSystem.GetAttributes(ctx, fs.RootInode); err != nil {
		return nil, fmt.Errorf("read the root directory: %w", err)
	}
	result, err := runSelfTest(logger)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(caller.CheckPrivileges(canMountDirectly()), result.inspectionError); err != nil {
		if !config.AllowSplitCalls {
			return nil, fmt.Errorf("cannot inspect callers, so a large read or write would not be atomic "+
				"(run as root or grant the capability; --allow-split-calls mounts regardless): %w", err)
		}
		logger.Warn("cannot inspect callers: a read or write is atomic only in pieces of up to 1 MiB", "error", err)
	}
	if !result.canRaiseSize {
		logger.Warn("this kernel ignores corrections of its cached file sizes: a size can be stale while calls on one file race")
	}

	config.Flags.IsReadOnly = config.Flags.IsReadOnly || config.FileSystem.IsReadOnly()
	connection, err := openAtMountPoint(config.MountPoint, config.Flags, logger)
	if err != nil {
		return nil, err
	}
	server := newServer(config.FileSystem, connection, result.kernelBehavior, logger)
	server.allowsSplitCalls = config.AllowSplitCalls
	return startServing(server, server), nil
}

// startServing passes the requests of the connection of server to handler.
func startServing(server *server, handler fuse.RawFileSystem) *Mount {
	connection := server.connection
	if server.kernel.mapsDirectFiles {
		// Each reply with a new modification time would drop the pages, and wait for their reads. Only buffered reads need its GETATTR.
		connection.disabledCapabilities = fuse.CAP_AUTO_INVAL_DATA
	}
	mount := &Mount{server: server, done: make(chan struct{})}
	go func() {
		defer close(mount.done)
		connection.serve(handler, server.logger, server.cancel, server.close)
	}()
	connection.disablePolling()
	server.cacheAliasDirectory()
	server.cacheTasks.StartTask(server.runPruning)
	if server.kernel.mapsDirectFiles {
		server.enableSpliceBarriers()
	}
	server.logger.Info("mounted", "mount_point", connection.mountPoint, "kernel_clamps_size", server.kernel.clampsSize, "buffered_reads", !server.kernel.mapsDirectFiles,
		"splice_barriers", server.hasSpliceBarriers.Load())
	return mount
}

// Wait returns once the filesystem has been unmounted, by Unmount or externally.
func (m *Mount) Wait() {
	<-m.done
}

// Unmount unmounts the filesystem, also if it is in use: calls in progress and
// later calls on open descriptors fail. It is idempotent.
func (m *Mount) Unmount() error {
	select {
	case <-m.done:
		return nil
	default:
	}
	// After an external unmount, the connection may have ended before done is closed.
	if err := m.server.connection.unmount(); err != nil && m.server.ctx.Err() == nil && m.server.connection.isConnected() {
		return err
	}
	m.server.cancel()
	m.Wait()
	// MNT_FORCE ends the connection before it detaches the mount, so serve may have found that still attached.
	return m.server.connection.detachCoveredMount()
}

// GetUninspectedRequestCount returns the number of read and write requests that
// were atomic only by themselves, because their system call was not inspectable.
func (m *Mount) GetUninspectedRequestCount() uint64 {
	return m.server.uninspectedRequestCount.Load()
}
