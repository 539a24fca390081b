package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/nereidfs/nereid/internal/cluster/connection"
	"github.com/nereidfs/nereid/internal/fs/fsck"
	"github.com/nereidfs/nereid/internal/net/rpc"
)

type fsckOptions struct {
	connection connectionOptions
	skipsData  bool
	printsJSON bool
	repairs    bool
}

func newFsckCommand() *cobra.Command {
	var options fsckOptions
	command := &cobra.Command{
		Use:   "fsck",
		Short: "Check a live filesystem for damage",
		Long: `Check a live filesystem at one instant, and each snapshot: reachability, link
counts, cycles, sizes against extents, every byte, the usage counters, and
agreement between replicas. The exit status is 1 if there is damage or the check
cannot finish.

Nothing is changed without --repair, which first removes the entries of missing
inodes, links nameless inodes into /lost+found, corrects link counts, and
recounts the usage.`,
		Args: cobra.NoArgs,
		RunE: bindRun(func(ctx context.Context, _ []string) error { return runFsck(ctx, options) }),
	}
	command.Flags().BoolVar(&options.skipsData, "metadata-only", false, "do not read the bytes of files")
	command.Flags().BoolVar(&options.repairs, "repair", false, "repair the directory tree before the check")
	command.Flags().BoolVar(&options.printsJSON, "json", false, "print one JSON object")
	options.connection.addFlags(command.Flags())
	return command
}

func runFsck(ctx context.Context, options fsckOptions) error {
	clientConfig, err := options.connection.loadConfig()
	if err != nil {
		return err
	}
	session, err := connection.Open(ctx, clientConfig, connection.Options{Network: rpc.TCPNetwork{}, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		return err
	}
	defer session.Close()
	if options.repairs {
		if err := fsck.Repair(ctx, session.KV, func(description string) { fmt.Fprintln(os.Stderr, "Repair:", description) }); err != nil {
			return fmt.Errorf("the repair did not finish: %w", err)
		}
	}
	report, err := fsck.Check(ctx, fsck.Config{KV: session.KV, SkipsData: options.skipsData})
	if err != nil {
		return fmt.Errorf("the check did not finish: %w", err)
	}
	if report.ProblemCount > 0 {
		err = fmt.Errorf("found %d problems", report.ProblemCount)
	}
	if options.printsJSON {
		return errors.Join(printJSON(report), err)
	}
	for _, warning := range report.Warnings {
		fmt.Println("Warning:", warning)
	}
	if chunks := report.Chunks; chunks.MinSpareCount < 0 {
		fmt.Printf("%d of %d chunks lack a copy or a fragment, and the nodes that answer cannot restore the worst\n", chunks.IncompleteCount, chunks.Count)
	} else if chunks.Count > 0 {
		fmt.Printf("%d of %d chunks lack a copy or a fragment; further failures that the worst survives: %d\n", chunks.IncompleteCount, chunks.Count, chunks.MinSpareCount)
	}
	for _, problem := range report.Problems {
		fmt.Println("Problem:", problem)
	}
	if report.SnapshotCount > 0 {
		fmt.Printf("Snapshots checked: %d\n", report.SnapshotCount)
	}
	fmt.Printf("Checked %d inodes (%d directories) and %s of chunks: %d problems\n",
		report.InodeCount, report.DirectoryCount, humanize.IBytes(uint64(report.VerifiedBytes)), report.ProblemCount)
	return err
}
