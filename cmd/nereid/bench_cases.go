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

	"github.com/nereidfs/nereid/internal/verify/bench"
)

const defaultCaseDuration = 3 * time.Second

func newBenchCommand() *cobra.Command {
	return newGroupCommand("bench", "Generate verified load through mounts",
		newHandoffCommand(),
		newMixedCommand(),
		newAtomicWritesCommand(),
		newDeadClientsCommand(),
		newReferenceReadCommand(),
		newWriteLatencyCommand(),
		newAppendCommand(),
		newSmallFilesCommand(),
		newFirstStatCommand(),
		newListingCommand(),
		newSequentialReadCommand(),
		newSkewedReadCommand(),
		newMixedWritesCommand(),
		newTailCommand(),
		newClientStreamCommand(),
		newPopulateCommand(),
		newMetadataMixCommand(),
		newListAndDFCommand(),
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
	command := newSharedCaseCommand("append", "Append durable 200-byte records to one file from all mounts", &benchmark)
	command.Flags().IntVar(&benchmark.WorkerCount, "workers", 64, "number of concurrent workers of each participant")
	command.Flags().IntVar(&benchmark.TailReaderCount, "tail-readers", 0, "number of readers, over all participants, that follow the end of the file")
	addDurationFlag(command.Flags(), &benchmark.Duration, "duration", defaultCaseDuration, "time to append")
	return command
}

func newSmallFilesCommand() *cobra.Command {
	var benchmark bench.SmallFiles
	command := newSharedCaseCommand("small-files", "Create, write, sync and rename small files from all mounts", &benchmark)
	command.Flags().IntVar(&benchmark.WorkerCount, "workers", 32, "number of concurrent workers of each participant")
	addSizeFlag(command.Flags(), &benchmark.FileSize, "file-size", 4<<10, "size of each file; 0 only creates and renames")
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
	participant bench.Participant
	printsJSON  bool
}

// newCaseCommand returns a command that runs benchmark in one process.
func newCaseCommand(name, description string, benchmark bench.Case) *cobra.Command {
	options := &caseOptions{participant: bench.Participant{Count: 1, Timeout: time.Minute}}
	command := buildCaseCommand(name+" MOUNT MOUNT...", description, benchmark, options)
	command.Args = cobra.MinimumNArgs(2)
	addKeepFilesFlag(command.Flags(), &options.participant)
	return command
}

// newSharedCaseCommand returns a command that can run benchmark on several machines.
func newSharedCaseCommand(name, description string, benchmark bench.Case) *cobra.Command {
	options := &caseOptions{}
	command := buildCaseCommand(name+" MOUNT...", description, benchmark, options)
	command.Args = cobra.MinimumNArgs(1)
	command.Long += `

To run on several machines, run the command on each of them with the same flags
and a different --participant-index. All print the combined result. A single
participant needs two mounts.`
	addParticipantFlags(command.Flags(), &options.participant)
	return command
}

// buildCaseCommand adds the flags that all cases share.
func buildCaseCommand(usage, description string, benchmark bench.Case, options *caseOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   usage,
		Short: description,
		Long: description + `.

Every MOUNT must show the same directory. Each result is verified through another
mount. The exit status is 1 after any failed call or mismatch.`,
		RunE: bindRun(func(ctx context.Context, mounts []string) error { return runCase(ctx, *options, benchmark, mounts) }),
	}
	command.Flags().BoolVar(&options.printsJSON, "json", false, "print one JSON object")
	return command
}

func runCase(ctx context.Context, options caseOptions, benchmark bench.Case, mounts []string) error {
	ctx, stop := catchInterrupt(ctx)
	defer stop()
	metrics, err := bench.RunCase(ctx, benchmark, mounts, options.participant)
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
