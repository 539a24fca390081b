package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/nereidfs/nereid/internal/cluster/monitor"
)

// maxDefaultNodeRows keeps the problems of a large cluster from scrolling out of view.
const maxDefaultNodeRows = 64

// healthExitStatuses is used with --check.
var healthExitStatuses = map[monitor.Health]int{monitor.Degraded: 3, monitor.Unavailable: 4}

type statusOptions struct {
	connection    connectionOptions
	printsJSON    bool
	checksHealth  bool
	listsAllNodes bool
	listsRanges   bool
	timeout       time.Duration
}

func newStatusCommand() *cobra.Command {
	var options statusOptions
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the health of the cluster, and what to do about each problem",
		Long: `Show the health of the cluster, what to do about each problem, and the nodes.

The exit status is 0 if a node answered, and 1 if none did. With --check it is
also 3 for a degraded cluster, and 4 for an unavailable one.`,
		Args: cobra.NoArgs,
		RunE: bindRun(func(ctx context.Context, _ []string) error { return runStatus(ctx, options) }),
	}
	flags := command.Flags()
	flags.BoolVar(&options.printsJSON, "json", false, "print one JSON object, which includes every node and range")
	flags.BoolVar(&options.checksHealth, "check", false, "exit with status 3 if the cluster is degraded, and 4 if it is unavailable")
	flags.BoolVar(&options.listsAllNodes, "nodes", false, fmt.Sprintf("list every node, also if there are more than %d", maxDefaultNodeRows))
	flags.BoolVar(&options.listsRanges, "ranges", false, "also list every range")
	addDurationFlag(flags, &options.timeout, "timeout", 10*time.Second, "time to wait for an answer; 0 waits forever")
	options.connection.addFlags(flags)
	return command
}

func runStatus(ctx context.Context, options statusOptions) error {
	ctx, cancel := limitDuration(ctx, options.timeout)
	defer cancel()
	client, err := options.connection.dialCluster(ctx)
	if err != nil {
		return err
	}
	defer client.Close()
	status, err := monitor.GetStatus(ctx, client.RPC, client.Addresses)
	if err != nil {
		return err
	}
	if options.printsJSON {
		err = printJSON(status)
	} else {
		err = printStatus(status, options)
	}
	if err == nil && options.checksHealth && status.Health != monitor.Healthy {
		return exitError{fmt.Errorf("the cluster is %s", status.Health), healthExitStatuses[status.Health]}
	}
	return err
}

func printStatus(status *monitor.Status, options statusOptions) error {
	table := newTable(os.Stdout)
	printSummary(table, status)
	for _, problem := range status.Problems {
		fmt.Fprintf(table, "\n%s: %s\n  %s\n", strings.ToUpper(string(problem.Severity)), problem.Summary, problem.Action)
	}
	printNodes(table, status, options.listsAllNodes)
	if options.listsRanges {
		printRanges(table, status)
	}
	return table.Flush()
}

func printSummary(table io.Writer, status *monitor.Status) {
	liveNodes := slices.DeleteFunc(slices.Clone(status.Nodes), func(nodeStatus monitor.NodeStatus) bool { return !nodeStatus.IsLive() })
	fmt.Fprintf(table, "Health:\t%s\n", status.Health)
	if len(status.Overloads) > 0 {
		fmt.Fprint(table, "Load:\toverloaded\n")
	}
	fmt.Fprintf(table, "Cluster:\t%s\n", status.ClusterID)
	fmt.Fprintf(table, "Nodes:\t%d of %d live\n", len(liveNodes), len(status.Nodes)+len(status.LostAddresses))
	fmt.Fprintf(table, "Version:\t%s\n", formatVersions(status.Nodes))
	fmt.Fprintf(table, "Ranges:\t%d (%d unavailable, %d under-replicated, %d being copied)\n",
		len(status.Ranges), status.UnavailableRangeCount, status.UnderReplicatedRangeCount, status.Repair.CopyCount)
	uncounted := ""
	if rangeCount := status.Chunks.UncountedRangeCount; rangeCount > 0 {
		uncounted = fmt.Sprintf(", besides those of %s without a live replica", monitor.FormatCount(rangeCount, "range"))
	}
	fmt.Fprintf(table, "Chunks:\t%d degraded, %d unreadable%s\n", status.Chunks.DegradedCount, status.Chunks.UnreadableCount, uncounted)
	printProgress(table, "Copying", status.Repair.Progress)
	printProgress(table, "Scrub", status.Scrub)
	fmt.Fprintf(table, "Space:\t%s used, %s available for files\n", formatBytes(status.FileSpace.UsedBytes), formatBytes(status.FileSpace.AvailableBytes))
	fmt.Fprintf(table, "Disks:\t%s used, %s available, %s capacity (all replicas)\n",
		formatBytes(status.UsedBytes), formatBytes(status.AvailableBytes), formatBytes(status.CapacityBytes))
	if usage := status.Usage; usage != nil {
		fmt.Fprintf(table, "Files:\t%s in %s\n", formatBytes(max(usage.ByteCount, 0)), monitor.FormatCount(int(usage.InodeCount), "inode"))
		if len(usage.Projects) > 0 {
			fmt.Fprintf(table, "Projects:\t%d (%d at a limit)\n", len(usage.Projects), usage.CountProjectsAtLimit())
		}
	}
	if snapshots := status.Snapshots; snapshots != nil {
		fmt.Fprintf(table, "Snapshots:\t%d, retaining %s\n", snapshots.Count, formatBytes(uint64(snapshots.RetainedBytes)))
	}
	if status.SessionCount != nil {
		fmt.Fprintf(table, "Clients:\t%d\n", *status.SessionCount)
	} else {
		fmt.Fprint(table, "Clients:\tunknown\n")
	}
}

// printProgress prints nothing for work that is not running.
func printProgress(table io.Writer, label string, progress monitor.Progress) {
	if progress.BytesPerSecond == 0 {
		return
	}
	fmt.Fprintf(table, "%s:\t%s/s", label, formatBytes(progress.BytesPerSecond))
	if progress.RemainingBytes > 0 {
		// The limit prevents an overflow at a rate of a few bytes per second.
		duration := time.Duration(min(math.Ceil(progress.RemainingSeconds), math.MaxInt32)) * time.Second
		fmt.Fprintf(table, ", %s and about %v remaining", formatBytes(progress.RemainingBytes), duration)
	}
	fmt.Fprintln(table)
}

// formatVersions counts the nodes that run each version, which shows the progress of an upgrade.
func formatVersions(nodes []monitor.NodeStatus) string {
	nodeCounts := map[string]int{}
	for _, nodeStatus := range nodes {
		if nodeStatus.HasAnswered {
			nodeCounts[nodeStatus.Version]++
		}
	}
	var parts []string
	for _, version := range slices.Sorted(maps.Keys(nodeCounts)) {
		parts = append(parts, version+" on "+monitor.FormatCount(nodeCounts[version], "node"))
	}
	return strings.Join(parts, ", ")
}

// selectNodeRows returns the nodes that have a problem, unless all nodes fit.
func selectNodeRows(status *monitor.Status) []monitor.NodeStatus {
	if len(status.Nodes) <= maxDefaultNodeRows {
		return status.Nodes
	}
	hasProblem := map[string]bool{}
	for _, problem := range status.Problems {
		for _, address := range problem.Addresses {
			hasProblem[address] = true
		}
	}
	rows := slices.DeleteFunc(slices.Clone(status.Nodes), func(nodeStatus monitor.NodeStatus) bool { return !hasProblem[nodeStatus.Address] })
	return rows[:min(len(rows), maxDefaultNodeRows)]
}

func printNodes(table io.Writer, status *monitor.Status, listsAllNodes bool) {
	rows := status.Nodes
	if !listsAllNodes {
		rows = selectNodeRows(status)
	}
	if len(rows) > 0 {
		fmt.Fprint(table, "\nNODE\tADDRESS\tSTATE\tMODE\tREPLICAS\tLEADERS\tUSED\tAVAILABLE\tSYNC\tCLOCK\tFAILURE DOMAIN\n")
	}
	for _, nodeStatus := range rows {
		clockOffset := "-"
		if nodeStatus.HasAnswered {
			clockOffset = fmt.Sprintf("%+.3f s", nodeStatus.ClockOffsetSeconds)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%d\t%d\t%s\t%s\t%s\t%s\t%s\n", nodeStatus.ID, nodeStatus.Address, nodeStatus.Liveness, nodeStatus.Mode,
			nodeStatus.ReplicaCount, nodeStatus.LeaderCount, formatBytes(nodeStatus.UsedBytes), formatBytes(nodeStatus.AvailableBytes),
			formatSeconds(nodeStatus.SyncLatencySeconds), clockOffset, nodeStatus.FailureDomain)
	}
	if omittedCount := len(status.Nodes) - len(rows); omittedCount > 0 {
		fmt.Fprintf(table, "\n%s not shown; --nodes lists all.\n", monitor.FormatCount(omittedCount, "node"))
	}
}

func printRanges(table io.Writer, status *monitor.Status) {
	fmt.Fprint(table, "\nRANGE\tSPACE\tFIRST GROUP\tSIZE\tLEADER\tVOTERS\tLEARNERS\n")
	for _, rangeStatus := range status.Ranges {
		leader := "none"
		if rangeStatus.Leader != 0 {
			leader = rangeStatus.Leader.String()
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%v\t%v\n", rangeStatus.ID, rangeStatus.Space, rangeStatus.FirstGroup,
			formatBytes(rangeStatus.SizeBytes), leader, rangeStatus.Voters, rangeStatus.Learners)
	}
}
