package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/nereidfs/nereid/internal/base/diskcache"
	"github.com/nereidfs/nereid/internal/base/metrics"
	"github.com/nereidfs/nereid/internal/cluster/connection"
	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
)

type mountOptions struct {
	daemon          daemonOptions
	connection      connectionOptions
	flags           fusedev.Flags
	allowSplitCalls bool
	snapshotName    string
	subdirectory    string
	diskCache       diskcache.Config
}

func newMountCommand() *cobra.Command {
	var options mountOptions
	command := &cobra.Command{
		Use:   "mount MOUNT_POINT",
		Short: "Mount the filesystem",
		Long: `Mount the filesystem and serve it in the foreground, until it is unmounted or
the process receives SIGINT or SIGTERM.`,
		Args: cobra.ExactArgs(1),
		PreRunE: func(command *cobra.Command, _ []string) error {
			if command.Flags().Changed("snapshot") && options.snapshotName == "" {
				return errors.New("--snapshot is empty")
			}
			options.subdirectory = strings.TrimPrefix(options.subdirectory, clusterPrefix)
			if !strings.HasPrefix(options.subdirectory, "/") {
				return fmt.Errorf("--subdirectory %q must start with a slash", options.subdirectory)
			}
			if options.diskCache.Path == "" && (command.Flags().Changed("cache-directory") || command.Flags().Changed("cache-directory-size")) {
				return errors.New("--cache-directory is empty or missing")
			}
			return nil
		},
		RunE: bindRun(func(ctx context.Context, arguments []string) error { return runMount(ctx, options, arguments[0]) }),
	}
	command.Flags().StringVar(&options.subdirectory, "subdirectory", "/", "mount the directory at `PATH` in the cluster; this is no security boundary")
	command.Flags().StringVar(&options.snapshotName, "snapshot", "", "mount the snapshot `NAME`, read-only, instead of the live filesystem")
	command.Flags().BoolVar(&options.flags.IsReadOnly, "read-only", false, "refuse every change through this mount")
	command.Flags().BoolVar(&options.flags.ForbidsExecution, "no-exec", false, "refuse to execute programs from this mount")
	command.Flags().BoolVar(&options.allowSplitCalls, "allow-split-calls", false,
		"serve callers outside the PID namespace, and AIO and io_uring calls over 32 MiB, atomically only per kernel request")
	command.Flags().StringVar(&options.diskCache.Path, "cache-directory", "", "also cache the bytes of files in the local `DIRECTORY`, across remounts")
	addSizeFlagWithMinimum(command.Flags(), &options.diskCache.MaxBytes, "cache-directory-size", 0, minReadCacheBytes,
		"most disk space for --cache-directory (default: half of the free space)")
	options.connection.addFlags(command.Flags())
	options.daemon.addFlags(command.Flags(), defaultMountMemoryTarget)
	return command
}

func runMount(ctx context.Context, options mountOptions, mountPoint string) error {
	if err := mount.CheckPrivileges(); err != nil {
		return err
	}
	clientConfig, err := options.connection.loadConfig()
	if err != nil {
		return err
	}
	daemon, err := startDaemon(options.daemon)
	if err != nil {
		return err
	}
	ctx, stop := catchInterrupt(ctx)
	defer stop()
	session, err := connection.Open(ctx, clientConfig, connection.Options{
		Network: daemon.network, Logger: daemon.logger, UsesLeases: true, Name: mountPoint, MaxReadCacheBytes: options.daemon.getMaxReadCacheBytes(),
		DiskCache: options.diskCache,
	})
	if err != nil {
		return err
	}
	defer session.Close()
	mounted, err := mount.Start(ctx, mount.Config{
		FileSystem:      session.FileSystem,
		MountPoint:      mountPoint,
		SnapshotName:    options.snapshotName,
		Subdirectory:    options.subdirectory,
		Flags:           options.flags,
		AllowSplitCalls: options.allowSplitCalls,
		OnGuardStart: func(processID int) {
			if err := startGuardScope(ctx, processID, mountPoint); err != nil {
				daemon.logger.Warn("the guard shares the mount's control group, so a freeze or a kill of that leaves stale pages", "error", err)
			}
		},
		Logger: daemon.logger,
	})
	if err != nil {
		return err
	}
	if err := leaveStartingSession(); err != nil {
		return errors.Join(err, mounted.Unmount())
	}
	daemon.exportMetrics(func(w metrics.Writer) {
		mounted.WriteMetrics(w)
		session.DiskCache.WriteMetrics(w)
	})
	daemon.reportReady("mount_point", mountPoint)

	unmounted := make(chan struct{})
	go func() {
		mounted.Wait()
		close(unmounted)
	}()
	select {
	case <-unmounted:
		return nil
	case <-ctx.Done():
		return mounted.Unmount()
	}
}
