package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/cluster/monitor"
)

const (
	minTopInterval = 100 * time.Millisecond
	clearScreen    = "\x1b[H\x1b[2J"
	// A terminal clips the long lines between disableWrapping and enableWrapping.
	disableWrapping = "\x1b[?7l"
	enableWrapping  = "\x1b[?7h"
)

type topOptions struct {
	connection  connectionOptions
	printsJSON  bool
	interval    time.Duration
	sampleCount uint
	rowLimit    uint16
}

func newTopCommand() *cobra.Command {
	var options topOptions
	command := &cobra.Command{
		Use:   "top",
		Short: "Show live rates, latencies, and the busiest nodes, ranges and clients",
		Long: `Show live rates, latencies, and the busiest nodes, ranges and clients, until SIGINT
or --count. On a terminal each sample replaces the last. Otherwise it follows it.

The exit status is 1 if no node answers for the first sample, or with --count for any.`,
		Args: cobra.NoArgs,
		RunE: bindRun(func(ctx context.Context, _ []string) error { return runTop(ctx, options) }),
	}
	flags := command.Flags()
	flags.BoolVar(&options.printsJSON, "json", false, "print one line of JSON for each sample")
	addDurationFlag(flags, &options.interval, "interval", 2*time.Second, "duration of a sample")
	flags.UintVar(&options.sampleCount, "count", 0, "exit after this `number` of samples; 0 continues forever")
	flags.Uint16Var(&options.rowLimit, "limit", 10, "greatest `number` of nodes, of ranges and of clients to list")
	options.connection.addFlags(flags)
	return command
}

func runTop(ctx context.Context, options topOptions) error {
	if options.interval < minTopInterval || options.interval > monitor.MaxActivityDuration {
		return fmt.Errorf("--interval is %v, expected %v to %v", options.interval, minTopInterval, monitor.MaxActivityDuration)
	}
	client, err := options.connection.dialCluster(ctx)
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, stop := catchInterrupt(ctx)
	defer stop()
	for index := uint(0); options.sampleCount == 0 || index < options.sampleCount; index++ {
		activity, err := monitor.MeasureActivity(ctx, client.RPC, client.Addresses, options.interval, int(options.rowLimit))
		switch {
		case ctx.Err() != nil:
			return nil
		case err == nil:
			if err := printSample(activity, options); err != nil {
				return err
			}
		case index == 0 || options.sampleCount > 0:
			return err
		default:
			fmt.Fprintln(os.Stderr, "nereid top:", err)
			clock.Sleep(ctx, options.interval)
		}
	}
	return nil
}

func printSample(activity *monitor.Activity, options topOptions) error {
	rowLimit := int(options.rowLimit)
	if options.printsJSON {
		activity.Nodes = activity.Nodes[:min(len(activity.Nodes), rowLimit)]
		return json.NewEncoder(os.Stdout).Encode(activity)
	}
	text := formatActivity(activity, rowLimit)
	if !term.IsTerminal(int(os.Stdout.Fd())) {
		_, err := fmt.Println(text)
		return err
	}
	_, height, sizeError := term.GetSize(int(os.Stdout.Fd()))
	for ; height > 0 && rowLimit > 1 && strings.Count(text, "\n") >= height; rowLimit = min(rowLimit-1, height) {
		text = formatActivity(activity, rowLimit-1)
	}
	_, err := fmt.Print(clearScreen, disableWrapping, text, enableWrapping)
	return errors.Join(sizeError, err)
}

func formatActivity(activity *monitor.Activity, rowLimit int) string {
	var text bytes.Buffer
	table := newTable(&text)
	fmt.Fprintf(table, "%s  %s", activity.Time.Format(time.TimeOnly), monitor.FormatCount(activity.NodeCount, "node"))
	if activity.UnresponsiveNodeCount > 0 {
		fmt.Fprintf(table, " (%d more did not answer)", activity.UnresponsiveNodeCount)
	}
	fmt.Fprintf(table, "  %s requests/s  read %s/s  write %s/s\n",
		formatRate(activity.RequestsPerSecond), formatBytes(activity.ReadBytesPerSecond), formatBytes(activity.WrittenBytesPerSecond))
	for _, overload := range activity.Overloads {
		fmt.Fprintln(table, overload)
	}

	fmt.Fprint(table, "\nOPERATION\tREQUESTS/S\tERRORS/S\tP50\tP99\n")
	for _, operation := range activity.Operations {
		printRequestRates(table, operation.Name, operation.RequestRates, activity.OmitsErrors)
		fmt.Fprintln(table)
	}
	fmt.Fprint(table, "\nNODE\tREQUESTS/S\tERRORS/S\tP50\tP99\tREAD/S\tWRITE/S\n")
	for _, nodeActivity := range activity.Nodes[:min(len(activity.Nodes), rowLimit)] {
		printRequestRates(table, nodeActivity.Address, nodeActivity.RequestRates, false)
		fmt.Fprintf(table, "\t%s\t%s\n", formatBytes(nodeActivity.ReadBytesPerSecond), formatBytes(nodeActivity.WrittenBytesPerSecond))
	}
	fmt.Fprint(table, "\nRANGE\tREQUESTS/S\tSPACE\tLEADER\n")
	for _, r := range activity.Ranges[:min(len(activity.Ranges), rowLimit)] {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", r.ID, formatRate(r.RequestsPerSecond), r.Space, r.LeaderAddress)
	}
	fmt.Fprint(table, "\nHOST\tREQUESTS/S\tUPLOAD/S\tDOWNLOAD/S\tCLIENT\n")
	for _, client := range activity.Clients[:min(len(activity.Clients), rowLimit)] {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", client.Host, formatRate(client.RequestsPerSecond),
			formatBytes(client.UploadedBytesPerSecond), formatBytes(client.DownloadedBytesPerSecond), client.Name)
	}
	_ = table.Flush() // A bytes.Buffer does not fail.
	return text.String()
}

func printRequestRates(table io.Writer, name string, rates monitor.RequestRates, omitsErrors bool) {
	errorRate := formatRate(rates.ErrorsPerSecond)
	if omitsErrors && rates.ErrorsPerSecond == 0 {
		errorRate = "unknown"
	} else if omitsErrors {
		errorRate = ">=" + errorRate
	}
	fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s", name,
		formatRate(rates.RequestsPerSecond), errorRate, formatSeconds(rates.P50Seconds), formatSeconds(rates.P99Seconds))
}

func formatRate(rate float64) string {
	if rate > 0 && rate < 10 {
		return fmt.Sprintf("%.1f", rate)
	}
	return humanize.Comma(int64(rate + 0.5))
}
