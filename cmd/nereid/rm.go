package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"github.com/spf13/cobra"

	"github.com/nereidfs/nereid/client"
	"github.com/nereidfs/nereid/internal/fs/mountedpath"
)

type removeOptions struct {
	connection  connectionOptions
	isRecursive bool
}

func newRemoveCommand() *cobra.Command {
	var options removeOptions
	command := &cobra.Command{
		Use:   "rm PATH...",
		Short: "Remove files or trees, without a mount",
		Long: `Remove files, or with -r whole trees. No symbolic link below a path is followed,
and no mount point is crossed.
nereid:/PATH starts at the root of the cluster's filesystem. A local path must be
inside a mount. It needs no credential, but is no faster than rm(1).`,
		Example: "  nereid rm -r nereid:/scratch/run-17",
		Args:    cobra.MinimumNArgs(1),
		RunE:    bindRun(func(ctx context.Context, arguments []string) error { return runRemove(ctx, options, arguments) }),
	}
	command.Flags().BoolVarP(&options.isRecursive, "recursive", "r", false, "remove directories and everything below them")
	options.connection.addFlags(command.Flags())
	return command
}

func runRemove(ctx context.Context, options removeOptions, arguments []string) (err error) {
	targets := make([]location, len(arguments))
	for index, argument := range arguments {
		if targets[index], err = parseLocation(argument); err != nil {
			return err
		}
		if namesParent(strings.TrimRight(targets[index].path, "/")) {
			return fmt.Errorf(`%q is the root or ends in "." or "..", and cannot be removed`, argument)
		}
		if !targets[index].isCluster {
			if err := checkMountedEntry(strings.TrimRight(argument, "/")); err != nil {
				return err
			}
		}
	}
	var cluster *client.Client
	if slices.ContainsFunc(targets, func(target location) bool { return target.isCluster }) {
		if cluster, err = options.connection.connectClient(ctx); err != nil {
			return err
		}
		defer cluster.Close()
	}
	for _, target := range targets {
		if target.isCluster {
			err = errors.Join(err, removePath(ctx, cluster, target.path, options.isRecursive))
		} else {
			err = errors.Join(err, removeMountedPath(target.path, options.isRecursive))
		}
	}
	return err
}

// checkMountedEntry fails unless the local path is an entry of a directory in a mount, and no mount point.
func checkMountedEntry(path string) error {
	if info, err := os.Lstat(path); err == nil && info.IsDir() {
		if isMountPoint, err := mountinfo.Mounted(path); err != nil {
			return err
		} else if isMountPoint {
			return fmt.Errorf("%s is a mount point, and cannot be removed", path)
		}
	}
	if !mountedpath.IsEntryInMount(path) { // For cp, such a path is local.
		return fmt.Errorf("path %q must start with %q or be inside a mount, because rm removes only files of the cluster", path, clusterPrefix)
	}
	return nil
}

func removeMountedPath(path string, isRecursive bool) error {
	if info, err := os.Lstat(path); err != nil || !info.IsDir() {
		return os.Remove(path)
	}
	if !isRecursive {
		return fmt.Errorf("%s is a directory, which needs -r", path)
	}
	return mountedpath.RemoveTree(path)
}

func removePath(ctx context.Context, cluster *client.Client, path string, isRecursive bool) error {
	info, err := cluster.Lstat(ctx, path)
	switch {
	case errors.Is(err, fs.ErrNotExist): // Lstat does not enter a snapshot, where Remove gives EROFS.
		return cluster.Remove(ctx, path)
	case err != nil:
		return err
	case isRecursive:
		return cluster.RemoveAll(ctx, path)
	case info.IsDir():
		return fmt.Errorf("%s is a directory, which needs -r", path)
	default:
		return cluster.Remove(ctx, path)
	}
}
