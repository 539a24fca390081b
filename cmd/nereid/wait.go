package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/nereidfs/nereid/client"
)

type waitOptions struct {
	connection connectionOptions
	timeout    time.Duration
}

func newWaitCommand() *cobra.Command {
	var options waitOptions
	command := &cobra.Command{
		Use:   "wait /PATH...",
		Short: "Wait until paths exist",
		Long: `Wait for each path in turn, until it exists. A path starts at the root of the
cluster's filesystem. The commit that creates it wakes this command, which does
not poll and outlasts node failures.`,
		Args: cobra.MinimumNArgs(1),
		RunE: bindRun(func(ctx context.Context, arguments []string) error { return runWait(ctx, options, arguments) }),
	}
	addDurationFlag(command.Flags(), &options.timeout, "timeout", 0, "time after which to exit with status 1; 0 waits forever")
	options.connection.addFlags(command.Flags())
	return command
}

func runWait(ctx context.Context, options waitOptions, arguments []string) (err error) {
	paths := make([]string, len(arguments))
	for index, argument := range arguments {
		if paths[index], err = parseClusterPath(argument); err != nil {
			return err
		}
	}
	ctx, cancel := limitDuration(ctx, options.timeout)
	defer cancel()
	clientConfig, err := options.connection.loadClientConfig()
	if err != nil {
		return err
	}
	return client.Wait(ctx, clientConfig, paths...)
}

// clusterPrefix marks an argument as a path in the cluster.
const clusterPrefix = "nereid:"

// parseClusterPath accepts /PATH and nereid:/PATH.
func parseClusterPath(argument string) (string, error) {
	path := strings.TrimPrefix(argument, clusterPrefix)
	if !strings.HasPrefix(path, "/") {
		return "", fmt.Errorf("cluster path %q must start with a slash", path)
	}
	return path, nil
}
