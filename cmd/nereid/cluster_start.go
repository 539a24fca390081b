package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/nereidfs/nereid/internal/base/config"
	"github.com/nereidfs/nereid/internal/cluster/localcluster"
	"github.com/nereidfs/nereid/internal/cluster/node"
)

type clusterStartOptions struct {
	nodeCount    int
	mountCount   int
	erasureCode  node.ErasureCode
	nodeFlags    []string
	mountFlags   []string
	enablesDebug bool
	timeout      time.Duration
}

func newClusterStartCommand() *cobra.Command {
	var options clusterStartOptions
	command := &cobra.Command{
		Use:   "start DIR",
		Short: "Start or restart a cluster, and return when it is usable",
		Long: `Start each node and mount as a background process, and return when all are usable.

On an existing DIR, restart that cluster with its data and its number of nodes.
The other settings keep their previous values unless they are passed again.`,
		Args: cobra.ExactArgs(1),
	}
	flags := command.Flags()
	flags.IntVar(&options.nodeCount, "nodes", localcluster.DefaultNodeCount, "number of nodes of a new cluster, at least 3")
	addErasureCodeFlag(flags, &options.erasureCode)
	flags.IntVar(&options.mountCount, "mounts", localcluster.DefaultMountCount, "number of mounts")
	flags.StringArrayVar(&options.nodeFlags, "node-flag", nil, "extra `flag` for each node, such as --node-flag=--capacity=10GiB; repeatable")
	flags.StringArrayVar(&options.mountFlags, "mount-flag", nil, "extra `flag` for each mount, such as --mount-flag=--allow-split-calls; repeatable")
	flags.BoolVar(&options.enablesDebug, "debug", false, "serve net/http/pprof from each process, at the address in DIR/debug/NAME")
	addDurationFlag(flags, &options.timeout, "timeout", clusterCommandTimeout, "time to wait until the cluster is usable; 0 waits forever")
	command.RunE = bindRun(func(ctx context.Context, arguments []string) error {
		return runClusterStart(ctx, options, flags, arguments[0])
	})
	return command
}

// getIfPassed returns a pointer to value if the flag is on the command line, and otherwise nil.
func getIfPassed[T any](flags *pflag.FlagSet, name string, value T) *T {
	if flags.Changed(name) {
		return &value
	}
	return nil
}

func runClusterStart(ctx context.Context, options clusterStartOptions, flags *pflag.FlagSet, directory string) error {
	ctx, stop := catchInterrupt(ctx)
	defer stop()
	ctx, cancel := limitDuration(ctx, options.timeout)
	defer cancel()
	cluster, err := localcluster.Start(ctx, directory, localcluster.StartConfig{
		NodeCount:    getIfPassed(flags, "nodes", options.nodeCount),
		MountCount:   getIfPassed(flags, "mounts", options.mountCount),
		EnablesDebug: getIfPassed(flags, "debug", options.enablesDebug),
		ErasureCode:  getIfPassed(flags, "erasure-code", options.erasureCode),
		NodeFlags:    options.nodeFlags,
		MountFlags:   options.mountFlags,
	})
	if err != nil {
		return err
	}
	if flags.Changed("nodes") && options.nodeCount != cluster.GetNodeCount() {
		fmt.Fprintf(os.Stderr, "Ignored --nodes %d: the existing cluster has %d nodes. 'nereid cluster add-node' adds one.\n",
			options.nodeCount, cluster.GetNodeCount())
	}
	fmt.Printf("%d nodes are running, with %d mounts in %s\n", cluster.GetNodeCount(), cluster.GetMountCount(), cluster.GetMountDirectory())
	fmt.Printf("export %s=%q\n", config.PathVariable, cluster.GetConfigPath())
	return nil
}
