package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/nereidfs/nereid/internal/cluster/node"
)

func newNodeResetCommand() *cobra.Command {
	var options storeOptions
	command := &cobra.Command{
		Use:   "reset",
		Short: "Discard the store of a stopped node, so that it joins as a new one",
		Long: `Discard the store of a stopped node, so that it joins as a new one.

The store is renamed to stale-ID. The node deletes it once the cluster serves every
range without it, so move it away first if you may need its history.`,
		Args: cobra.NoArgs,
		RunE: bindRun(func(context.Context, []string) error { return runNodeReset(options) }),
	}
	options.addFlags(command.Flags())
	return command
}

func runNodeReset(options storeOptions) error {
	nodeConfig, err := options.buildConfig()
	if err != nil {
		return err
	}
	staleDirectory, err := node.Reset(nodeConfig)
	if err != nil {
		return err
	}
	fmt.Printf("Renamed the store to %s. Start the node: it joins as a new one, and deletes that directory once no range needs it.\n", staleDirectory)
	return nil
}
