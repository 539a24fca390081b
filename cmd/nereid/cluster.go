package main

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/nereidfs/nereid/internal/cluster/localcluster"
)

// clusterCommandTimeout bounds the wait for a process to become ready.
const clusterCommandTimeout = 3 * time.Minute

func newClusterCommand() *cobra.Command {
	const node, mount = localcluster.KindNode, localcluster.KindMount
	return newGroupCommand("cluster", "Run a cluster on this machine and inject faults",
		newClusterStartCommand(),
		newDirectoryCommand("stop", "End the processes, unmount, and keep the data", (*localcluster.Cluster).Stop),
		newDirectoryCommand("add-node", "Start a new node with the next index", (*localcluster.Cluster).AddNode),
		newDirectoryCommand("heal", "End the isolation of every node and mount", (*localcluster.Cluster).Heal),
		newDaemonCommand("kill", node, "Send SIGKILL to a node", localcluster.Daemon.Kill),
		newDaemonCommand("pause", node, "Send SIGSTOP to a node", localcluster.Daemon.Pause),
		newDaemonCommand("resume", node, "Send SIGCONT to a node", localcluster.Daemon.Resume),
		newDaemonCommand("start", node, "Restart a node from its disk", localcluster.Daemon.Start),
		newDaemonCommand("isolate", node, "Silently drop the traffic of a running node", localcluster.Daemon.Isolate),
		newDaemonCommand("kill", mount, "Send SIGKILL to a mount", localcluster.Daemon.Kill),
		newDaemonCommand("start", mount, "Restart a mount", localcluster.Daemon.Start),
		newDaemonCommand("isolate", mount, "Silently drop the traffic of a running mount", localcluster.Daemon.Isolate),
	)
}

func newDirectoryCommand(name, description string, action func(*localcluster.Cluster, context.Context) error) *cobra.Command {
	return &cobra.Command{
		Use:   name + " DIR",
		Short: description,
		Args:  cobra.ExactArgs(1),
		RunE: bindRun(func(ctx context.Context, arguments []string) error {
			cluster, err := localcluster.Open(arguments[0])
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(ctx, clusterCommandTimeout)
			defer cancel()
			return action(cluster, ctx)
		}),
	}
}

func newDaemonCommand(verb string, kind localcluster.Kind, description string, action func(localcluster.Daemon, context.Context) error) *cobra.Command {
	return &cobra.Command{
		Use:   fmt.Sprintf("%s-%s DIR INDEX", verb, kind),
		Short: description,
		Args:  cobra.ExactArgs(2),
		RunE: bindRun(func(ctx context.Context, arguments []string) error {
			index, err := strconv.Atoi(arguments[1])
			if err != nil {
				return fmt.Errorf("INDEX must be an integer, got %q", arguments[1])
			}
			cluster, err := localcluster.Open(arguments[0])
			if err != nil {
				return err
			}
			daemon, err := cluster.GetDaemon(kind, index)
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(ctx, clusterCommandTimeout)
			defer cancel()
			return action(daemon, ctx)
		}),
	}
}
