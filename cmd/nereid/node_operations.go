package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/nereidfs/nereid/internal/cluster/lifecycle"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const defaultNodeOperationTimeout = 10 * time.Minute

type nodeOperationOptions struct {
	connection connectionOptions
	timeout    time.Duration
	selectsAll bool
	operate    func(*lifecycle.Operator, context.Context, *wire.NodeRecord) error
	// result is printed after each node.
	result string
}

func newNodeOperationCommands() []*cobra.Command {
	restartOptions := &nodeOperationOptions{operate: (*lifecycle.Operator).Restart, timeout: defaultNodeOperationTimeout, result: "restarted"}
	restart := restartOptions.newCommand("restart {NODE... | --all}", "Restart nodes one at a time, with no failed call",
		"Each node is drained, runs the program that is now installed with its previous\narguments, and is resumed. The first failure ends the command.")
	restart.Flags().BoolVar(&restartOptions.selectsAll, "all", false, "restart every node that is not decommissioned")
	restart.Args = func(_ *cobra.Command, names []string) error {
		if restartOptions.selectsAll == (len(names) > 0) {
			return errors.New("expected either --all or at least one NODE")
		}
		return nil
	}
	return []*cobra.Command{
		(&nodeOperationOptions{operate: (*lifecycle.Operator).Drain, timeout: defaultNodeOperationTimeout, result: "drained; it can be stopped"}).
			newCommand("drain NODE...", "Prepare nodes for a stop or a reboot",
				"A drained node leads no range and receives no replica, until it is resumed. The\ncommand refuses if a range would have no majority without the node."),
		(&nodeOperationOptions{operate: (*lifecycle.Operator).Resume, timeout: defaultNodeOperationTimeout, result: "serving"}).
			newCommand("resume NODE...", "End a drain, or cancel a decommission",
				"The command returns when the node answers and has caught up."),
		newNodeDecommissionCommand(),
		restart,
		newNodeRecoverCommand(),
	}
}

func newNodeDecommissionCommand() *cobra.Command {
	var acceptsDataLoss bool
	options := &nodeOperationOptions{result: "decommissioned; it holds no replica and can be removed"}
	options.operate = func(operator *lifecycle.Operator, ctx context.Context, node *wire.NodeRecord) error {
		if acceptsDataLoss {
			return operator.Decommission(ctx, node)
		}
		err := operator.DecommissionWithoutLoss(ctx, node)
		if errors.Is(err, lifecycle.ErrPartsRetained) {
			return fmt.Errorf("%w; if the node or those chunks are lost for good, add --accept-data-loss", err)
		}
		return err
	}
	command := options.newCommand("decommission NODE...", "Move all replicas off nodes, which may be down",
		"The cluster continues the work if the command is interrupted. Repeat the command\nto follow the progress, or cancel with 'nereid node resume'.")
	command.Flags().BoolVar(&acceptsDataLoss, "accept-data-loss", false, "succeed even if a node may have the last intact copy or fragment of a chunk")
	return command
}

func (o *nodeOperationOptions) newCommand(use, summary, details string) *cobra.Command {
	command := &cobra.Command{
		Use:   use,
		Short: summary,
		Long:  summary + ".\n\n" + details + "\n\nNODE is an address, a host or an ID from 'nereid status'.",
		Args:  cobra.MinimumNArgs(1),
		RunE: bindRun(func(ctx context.Context, names []string) error {
			return runWithOperator(ctx, o.connection, func(ctx context.Context, operator *lifecycle.Operator) error {
				return runNodeOperation(ctx, operator, *o, names)
			})
		}),
	}
	addDurationFlag(command.Flags(), &o.timeout, "timeout", o.timeout, "time limit for each node; 0 waits forever")
	o.connection.addFlags(command.Flags())
	return command
}

func runWithOperator(ctx context.Context, options connectionOptions, run func(context.Context, *lifecycle.Operator) error) error {
	client, err := options.dialCluster(ctx)
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, stop := catchInterrupt(ctx)
	defer stop()
	operator, err := lifecycle.NewOperator(ctx, client.RPC, client.Addresses, func(node *wire.NodeRecord, progress string) {
		fmt.Fprintf(os.Stderr, "%s: %s\n", node.Address, progress)
	})
	if err != nil {
		return err
	}
	return run(ctx, operator)
}

func runNodeOperation(ctx context.Context, operator *lifecycle.Operator, options nodeOperationOptions, names []string) error {
	nodes, err := selectNodes(operator, names)
	if err != nil {
		return err
	}
	for index, node := range nodes {
		nodeContext, cancel := limitDuration(ctx, options.timeout)
		err := options.operate(operator, nodeContext, node)
		cancel()
		if err != nil {
			return fmt.Errorf("%s: %w", node.Address, err)
		}
		fmt.Printf("[%d/%d] %s: %s\n", index+1, len(nodes), node.Address, options.result)
	}
	return nil
}

// selectNodes returns the nodes with the given names, or without names all that are not decommissioned.
func selectNodes(operator *lifecycle.Operator, names []string) (nodes []*wire.NodeRecord, err error) {
	// An interrupted command leaves a node drained, and no other can stop before that one serves again.
	for _, mode := range []wire.NodeMode_Value{wire.NodeMode_DRAINED, wire.NodeMode_SERVING} {
		for _, node := range operator.ListNodes() {
			if len(names) == 0 && node.Mode.GetValue() == mode {
				nodes = append(nodes, node)
			}
		}
	}
	for _, name := range names {
		node, err := operator.FindNode(name)
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, node)
	}
	return nodes, nil
}
