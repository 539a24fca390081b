package main

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/nereidfs/nereid/internal/cluster/node"
)

type nodeRestoreOptions struct {
	store              storeOptions
	restoreID          node.ID
	isClone            bool
	acceptsMixedImages bool
}

func newNodeRestoreCommand() *cobra.Command {
	var options nodeRestoreOptions
	command := &cobra.Command{
		Use:   "restore",
		Short: "Continue the cluster from the backup in a stopped node's data directory",
		Long: `Continue the cluster from the backup in a stopped node's data directory.

Run it on one node, which prints a restore ID, and with --restore-id on every other
node of the backup. Those nodes then form a cluster with a new ID, without the writes
after the backup. Once that serves, the nodes and the mounts of the former cluster stop.
The command copies no file, and can be repeated.`,
		Args: cobra.NoArgs,
		RunE: bindRun(func(context.Context, []string) error { return runNodeRestore(options) }),
	}
	command.Flags().Func("restore-id", "the `ID` that the command printed on the first node", func(text string) error {
		number, err := strconv.ParseUint(text, 16, 64)
		if options.restoreID = node.ID(number); err != nil || number == 0 || text != options.restoreID.String() {
			return fmt.Errorf("expected the %d hexadecimal digits that the command printed on the first node", len(options.restoreID.String()))
		}
		return nil
	})
	command.Flags().BoolVar(&options.isClone, "clone", false, "create a separate cluster, which never stops the original; pass it on every node")
	command.Flags().BoolVar(&options.acceptsMixedImages, "accept-mixed-images", false, "continue each range from its latest image, which can damage what was written between the images; pass it on every node")
	options.store.addFlags(command.Flags())
	return command
}

func runNodeRestore(options nodeRestoreOptions) error {
	nodeConfig, err := options.store.buildConfig()
	if err != nil {
		return err
	}
	result, err := node.Restore(nodeConfig, node.RestoreOptions{RestoreID: options.restoreID, IsClone: options.isClone, AcceptsMixedImages: options.acceptsMixedImages})
	if err != nil {
		return err
	}
	arguments := "--restore-id " + result.RestoreID.String()
	if options.isClone {
		arguments += " --clone"
	}
	if options.acceptsMixedImages {
		arguments += " --accept-mixed-images"
	}
	fmt.Printf("Restore ID: %v\nNode %v now belongs to cluster %v.\n", result.RestoreID, result.NodeID, result.ClusterID)
	fmt.Printf("Run 'nereid node restore %s' on every other node of the backup, and then start all of them.\n", arguments)
	if result.IsDeferred {
		fmt.Println("The store keeps its older disk format. This version applies the restore when it starts the node, and an earlier one ignores it.")
	}
	if len(result.PeerAddresses) > 0 {
		fmt.Printf("This node waits for those that ran at %s.\n", strings.Join(result.PeerAddresses, ", "))
	}
	return nil
}
