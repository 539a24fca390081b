package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/nereidfs/nereid/internal/cluster/lifecycle"
	"github.com/nereidfs/nereid/internal/cluster/recovery"
	"github.com/nereidfs/nereid/internal/net/wire"
)

type nodeRecoverOptions struct {
	connection      connectionOptions
	acceptsDataLoss bool
}

func newNodeRecoverCommand() *cobra.Command {
	var options nodeRecoverOptions
	command := &cobra.Command{
		Use:   "recover [LOST_NODE...]",
		Short: "Make ranges available again after the loss of their majority",
		Long: `Make ranges available again after the permanent loss of their majority.

This is the last resort, and can lose acknowledged writes. Each such range continues
from its most current surviving replica, or empty if it has none. A named node that
returns hands over the copies and fragments that the cluster lacks, and discards the rest.
Without --accept-data-loss, the command only prints its plan.

LOST_NODE is an address, a host or an ID from 'nereid status'. None is needed for a range
of which every replica has lost rows.`,
		RunE: bindRun(func(ctx context.Context, names []string) error {
			return runWithOperator(ctx, options.connection, func(ctx context.Context, operator *lifecycle.Operator) error {
				return runNodeRecover(ctx, operator, options, names)
			})
		}),
	}
	command.Flags().BoolVar(&options.acceptsDataLoss, "accept-data-loss", false, "carry out the plan, which cannot be undone")
	command.Flags().Bool("discard-retired-stores", false, "")
	_ = command.Flags().MarkDeprecated("discard-retired-stores", "it has no effect: 'nereid node reset' discards a fenced store") // The flag exists.
	options.connection.addFlags(command.Flags())
	return command
}

func runNodeRecover(ctx context.Context, operator *lifecycle.Operator, options nodeRecoverOptions, names []string) error {
	plan, err := recovery.BuildPlan(ctx, operator, names)
	if err != nil {
		return err
	}
	if len(plan.Steps) == 0 {
		fmt.Println("Every range has a majority, so there is nothing to recover.")
		return nil
	}
	if err := plan.CheckFencedNodes(); err != nil {
		return err
	}
	if err := printRecoveryPlan(plan); err != nil {
		return err
	}
	if !options.acceptsDataLoss {
		fmt.Println("Nothing was changed. If these nodes cannot be started with their data, repeat with --accept-data-loss.")
		return nil
	}
	if err := plan.Execute(ctx); err != nil {
		return errors.Join(err, errors.New("the recovery is incomplete: repeat the command"))
	}
	fmt.Println("Recovered. Run 'nereid fsck --repair', and watch 'nereid status' until every range has all of its replicas.")
	return nil
}

func printRecoveryPlan(plan *recovery.Plan) error {
	for _, node := range plan.LostNodes {
		fmt.Printf("Lost: node %016x at %s. If it returns, it hands over missing file bytes and discards the rest.\n", node.NodeId, node.Address)
	}
	table := newTable(os.Stdout)
	fmt.Fprintln(table, "\nGROUPS\tCONTENT\tNODE\tACTION")
	var keptCount, codedCount, emptyCount int
	var hasMetadata, hasSettings bool
	for _, step := range plan.Steps {
		action, ranges := "keep this replica", step.Ranges
		switch {
		case step.Source == nil:
			action, emptyCount = "create EMPTY", emptyCount+1
		case len(ranges) == 0:
			action, ranges = "discard this older replica", []*wire.RangeDescriptor{step.Source}
		default:
			keptCount += len(ranges)
			if len(step.MergedReplicas) > 0 {
				action += ", and take its lost rows from the others"
			}
			if step.Source.Code != nil {
				codedCount += len(ranges)
			}
		}
		for _, bounds := range step.Ranges {
			hasMetadata = hasMetadata || wire.GetSpace(bounds.FirstGroup) == wire.SpaceMetadata
			hasSettings = hasSettings || bounds.ContainsGroup(wire.SnapshotCatalogGroup)
		}
		for _, bounds := range ranges {
			fmt.Fprintf(table, "%016x-%016x\t%s\t%s\t%s\n", bounds.FirstGroup, bounds.LastGroup, describeContent(bounds), plan.Survivors[step.NodeId].Address, action)
		}
	}
	fmt.Fprintf(table, "\nRanges with a surviving replica: %d. They lose the writes that it had not received.\n", keptCount)
	if codedCount > 0 {
		fmt.Fprintf(table, "Coded ranges among them: %d. Too few fragments survive, so their bytes are unreadable unless lost nodes return with their disks.\n", codedCount)
	}
	fmt.Fprintf(table, "Ranges without one: %d. They lose all of their content.\n", emptyCount)
	if hasMetadata {
		fmt.Fprintln(table, "Every client gets a new session, and so loses its file locks.")
	}
	if hasSettings {
		fmt.Fprintln(table, "Snapshots, their schedule, quotas and 'acl enable' can be lost or go back. Check them after 'nereid fsck --repair'.")
	}
	return table.Flush()
}

func describeContent(bounds *wire.RangeDescriptor) string {
	switch wire.GetSpace(bounds.FirstGroup) {
	case wire.SpaceReplicated:
		return "file bytes"
	case wire.SpaceCoded:
		return "coded file bytes"
	case wire.SpaceMetadata:
		return "directories and inodes"
	default:
		return "sessions"
	}
}
