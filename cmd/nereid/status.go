package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/nereidfs/nereid/internal/certificate"
	"github.com/nereidfs/nereid/internal/connection"
	"github.com/nereidfs/nereid/internal/node"
	"github.com/nereidfs/nereid/internal/rpc"
)

type statusOptions struct {
	connection  connectionOptions
	printsJSON  bool
	listsRanges bool
	timeout     time.Duration
}

func newStatusCommand() *cobra.Command {
	var options statusOptions
	command := &cobra.Command{
		Use:   "status",
		Short: "Show nodes, ranges, leaders and space",
		Args:  cobra.NoArgs,
		RunE:  bindRun(func(ctx context.Context, _ []string) error { return runStatus(ctx, options) }),
	}
	flags := command.Flags()
	flags.BoolVar(&options.printsJSON, "json", false, "print one JSON object, which includes every range")
	flags.BoolVar(&options.listsRanges, "ranges", false, "also list every range")
	addDurationFlag(flags, &options.timeout, "timeout", 10*time.Second, "time to wait for an answer; 0 waits forever")
	options.connection.addFlags(flags)
	return command
}

func runStatus(ctx context.Context, options statusOptions) error {
	clientConfig, err := options.connection.loadConfig()
	if err != nil {
		return err
	}
	rpcClient, err := connection.NewRPCClient(clientConfig.CertificateDirectory, certificate.RoleWorker, rpc.TCPNetwork{}, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	defer rpcClient.Close()
	ctx, cancel := limitDuration(ctx, options.timeout)
	defer cancel()
	status, err := node.GetStatus(ctx, rpcClient, clientConfig.Addresses)
	if err != nil {
		return err
	}
	if options.printsJSON {
		return printJSON(status)
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	printSummary(table, status)
	printNodes(table, status)
	if options.listsRanges {
		printRanges(table, status)
	}
	return table.Flush()
}

func describeHealth(status *node.Status) string {
	switch {
	case status.UnavailableRangeCount > 0:
		return "unavailable: some ranges lack a leader or a majority; restart or reconnect the nodes that are not live"
	case status.UnderReplicatedRangeCount > 0:
		return "degraded: all data is available; restart the nodes that are not live, or wait for the repair"
	}
	return "healthy"
}

func printSummary(table *tabwriter.Writer, status *node.Status) {
	fmt.Fprintf(table, "Cluster:\t%s\n", status.ClusterID)
	fmt.Fprintf(table, "Health:\t%s\n", describeHealth(status))
	fmt.Fprintf(table, "Ranges:\t%d (%d unavailable, %d under-replicated)\n",
		len(status.Ranges), status.UnavailableRangeCount, status.UnderReplicatedRangeCount)
	fmt.Fprintf(table, "Space:\t%s used, %s available, %s capacity (all replicas)\n",
		humanize.IBytes(status.UsedBytes), humanize.IBytes(status.AvailableBytes), humanize.IBytes(status.CapacityBytes))
}

func printNodes(table *tabwriter.Writer, status *node.Status) {
	fmt.Fprint(table, "\nNODE\tADDRESS\tSTATE\tREPLICAS\tLEADERS\tUSED\tAVAILABLE\tFAILURE DOMAIN\n")
	for _, member := range status.Nodes {
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%d\t%s\t%s\t%s\n", member.ID, member.Address, member.Liveness,
			member.ReplicaCount, member.LeaderCount, humanize.IBytes(member.UsedBytes), humanize.IBytes(member.AvailableBytes), member.FailureDomain)
	}
}

func printRanges(table *tabwriter.Writer, status *node.Status) {
	fmt.Fprint(table, "\nRANGE\tSPACE\tFIRST GROUP\tSIZE\tLEADER\tVOTERS\tLEARNERS\n")
	for _, rangeStatus := range status.Ranges {
		leader := "none"
		if rangeStatus.Leader != 0 {
			leader = rangeStatus.Leader.String()
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%v\t%v\n", rangeStatus.ID, rangeStatus.Space, rangeStatus.FirstGroup,
			humanize.IBytes(uint64(rangeStatus.SizeBytes)), leader, rangeStatus.Voters, rangeStatus.Learners)
	}
}
