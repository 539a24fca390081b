package main

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/nereidfs/nereid/internal/bench"
)

const defaultCaseDuration = 3 * time.Second

func newBenchCommand() *cobra.Command {
	return newGroupCommand("bench", "Generate verified load through mounts",
		newHandoffCommand(),
		newWriteLatencyCommand(),
		newAppendCommand(),
		newSmallFilesCommand(),
		newFirstStatCommand(),
		newListingCommand(),
		newSequentialReadCommand(),
	)
}

func newWriteLatencyCommand() *cobra.Command {
	var benchmark bench.WriteLatency
	command := newCaseCommand("write-latency", "Time durable writes that extend one file", &benchmark)
	addSizeFlag(command.Flags(), &benchmark.WriteSize, "write-size", 4<<10, "size of each write call")
	addDurationFlag(command.Flags(), &benchmark.Duration, "duration", defaultCaseDuration, "time to write")
	return command
}

func newAppendCommand() *cobra.Command {
	var benchmark bench.Append
	command := newCaseCommand("append", "Append durable 200-byte records to one file from all mounts", &benchmark)
	command.Flags().IntVar(&benchmark.WorkerCount, "workers", 64, "number of concurrent workers")
	addDurationFlag(command.Flags(), &benchmark.Duration, "duration", defaultCaseDuration, "time to append")
	return command
}

func newSmallFilesCommand() *cobra.Command {
	var benchmark bench.SmallFiles
	command := newCaseCommand("small-files", "Create, write, sync and rename 4 KiB files from all mounts", &benchmark)
	command.Flags().IntVar(&benchmark.WorkerCount, "workers", 32, "number of concurrent workers")
	command.Flags().BoolVar(&benchmark.SharesDirectory, "shared-directory", false, "use one directory instead of one for each worker")
	addDurationFlag(command.Flags(), &benchmark.Duration, "duration", defaultCaseDuration, "time to create files")
	return command
}

func newFirstStatCommand() *cobra.Command {
	var benchmark bench.FirstStat
	command := newCaseCommand("stat", "Stat each file once on each mount that did not create it", &benchmark)
	command.Flags().IntVar(&benchmark.WorkerCount, "workers", 32, "number of concurrent workers")
	command.Flags().IntVar(&benchmark.FileCount, "files", 100, "number of files of each worker")
	return command
}

func newListingCommand() *cobra.Command {
	var benchmark bench.Listing
	command := newCaseCommand("list", "Time ls -l of a directory that other mounts filled", &benchmark)
	command.Flags().IntVar(&benchmark.EntryCount, "entries", 10_000, "number of files in the directory")
	return command
}

func newSequentialReadCommand() *cobra.Command {
	var benchmark bench.SequentialRead
	command := newCaseCommand("read", "Read a file that another mount wrote, sequentially", &benchmark)
	addSizeFlag(command.Flags(), &benchmark.FileSize, "file-size", 512<<20, "size of the file")
	addSizeFlag(command.Flags(), &benchmark.ReadSize, "read-size", 32<<10, "size of each read call")
	return command
}

type caseOptions struct {
	keepsFiles bool
	printsJSON bool
}

// newCaseCommand returns a command that runs benchmark, with the flags that all cases share.
func newCaseCommand(name, description string, benchmark bench.Case) *cobra.Command {
	var options caseOptions
	command := &cobra.Command{
		Use:   name + " MOUNT MOUNT...",
		Short: description,
		Long: description + `.

Every MOUNT must show the same directory. Each result is verified through another
mount. The exit status is 1 after any failed call or mismatch.`,
		Args: cobra.MinimumNArgs(2),
		RunE: bindRun(func(ctx context.Context, mounts []string) error { return runCase(ctx, options, benchmark, mounts) }),
	}
	command.Flags().BoolVar(&options.keepsFiles, "keep-files", false, "do not remove the files afterwards")
	command.Flags().BoolVar(&options.printsJSON, "json", false, "print one JSON object")
	return command
}

func runCase(ctx context.Context, options caseOptions, benchmark bench.Case, mounts []string) error {
	ctx, stop := catchInterrupt(ctx)
	defer stop()
	metrics, err := bench.RunCase(ctx, benchmark, mounts, options.keepsFiles)
	if err != nil {
		return err
	}
	if options.printsJSON {
		return printJSON(metrics)
	}
	var fields []string
	for _, key := range slices.Sorted(maps.Keys(metrics)) {
		fields = append(fields, key+"="+humanize.FtoaWithDigits(metrics[key], 3))
	}
	fmt.Println(strings.Join(fields, " "))
	return nil
}
