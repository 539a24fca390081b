package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/spf13/cobra"

	"github.com/nereidfs/nereid/client"
)

type removeOptions struct {
	connection  connectionOptions
	isRecursive bool
}

func newRemoveCommand() *cobra.Command {
	var options removeOptions
	command := &cobra.Command{
		Use:   "rm " + clusterPrefix + "/PATH...",
		Short: "Remove files or trees, without a mount",
		Long: `Remove files, or with -r whole trees. A path starts at the root of the cluster's
filesystem, not at a mount point. No symbolic link below it is followed.`,
		Example: "  nereid rm -r nereid:/scratch/run-17",
		Args:    cobra.MinimumNArgs(1),
		RunE:    bindRun(func(ctx context.Context, arguments []string) error { return runRemove(ctx, options, arguments) }),
	}
	command.Flags().BoolVarP(&options.isRecursive, "recursive", "r", false, "remove directories and everything below them")
	options.connection.addFlags(command.Flags())
	return command
}

func runRemove(ctx context.Context, options removeOptions, arguments []string) error {
	paths := make([]string, len(arguments))
	for index, argument := range arguments {
		var err error
		if paths[index], err = parseClusterPath(argument); err != nil {
			return err
		}
		if namesParent(strings.TrimRight(paths[index], "/")) {
			return fmt.Errorf(`%q is the root or ends in "." or "..", and cannot be removed`, argument)
		}
		if !strings.HasPrefix(argument, clusterPrefix) { // For cp, such a path is local.
			return fmt.Errorf("path %q must start with %q, because rm removes only files of the cluster", argument, clusterPrefix)
		}
	}
	cluster, err := options.connection.connectClient(ctx)
	if err != nil {
		return err
	}
	defer cluster.Close()
	for _, path := range paths {
		err = errors.Join(err, removePath(ctx, cluster, path, options.isRecursive))
	}
	return err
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
