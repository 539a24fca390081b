package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/nereidfs/nereid/client"
	"github.com/nereidfs/nereid/internal/fs/mountedpath"
)

type waitOptions struct {
	connection connectionOptions
	timeout    time.Duration
}

func newWaitCommand() *cobra.Command {
	var options waitOptions
	command := &cobra.Command{
		Use:   "wait PATH...",
		Short: "Wait until paths exist",
		Long: `Wait for each path in turn, until it exists. The commit that creates it wakes this
command, which outlasts node failures. Through a mount, it needs no credential.` + pathHelp,
		Args: cobra.MinimumNArgs(1),
		RunE: bindRun(func(ctx context.Context, arguments []string) error { return runWait(ctx, options, arguments) }),
	}
	addDurationFlag(command.Flags(), &options.timeout, "timeout", 0, "time after which to exit with status 1; 0 waits forever")
	options.connection.addFlags(command.Flags())
	return command
}

func runWait(ctx context.Context, options waitOptions, arguments []string) error {
	ctx, cancel := limitDuration(ctx, options.timeout)
	defer cancel()
	targets := make([]location, len(arguments))
	for index, argument := range arguments {
		if err := runUntilDone(ctx, argument, func() (err error) {
			targets[index], err = parsePath(argument)
			return err
		}); err != nil {
			return err
		}
	}
	var clusterPaths []string // Consecutive ones share a connection.
	for index, target := range targets {
		var err error
		if !target.isCluster {
			err = runUntilDone(ctx, target.path, func() error { return mountedpath.WaitForPath(target.path) })
		} else if clusterPaths = append(clusterPaths, target.path); index+1 == len(targets) || !targets[index+1].isCluster {
			err, clusterPaths = waitInCluster(ctx, options, clusterPaths), nil
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func waitInCluster(ctx context.Context, options waitOptions, paths []string) error {
	clientConfig, err := options.connection.loadClientConfig()
	if err != nil {
		return err
	}
	return client.Wait(ctx, clientConfig, paths...)
}

// runUntilDone abandons function, whose system calls on path can block during an outage, when ctx ends.
func runUntilDone(ctx context.Context, path string, function func() error) error {
	result := make(chan error, 1)
	go func() { result <- function() }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return fmt.Errorf("wait %s: %w", path, context.Cause(ctx))
	}
}
