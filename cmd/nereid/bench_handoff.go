package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/nereidfs/nereid/internal/verify/bench"
)

type handoffOptions struct {
	handoff    bench.HandoffConfig
	printsJSON bool
}

func newHandoffCommand() *cobra.Command {
	var options handoffOptions
	command := &cobra.Command{
		Use:   "handoff MOUNT...",
		Short: "Run and verify the stage handoff",
		Long: `Each worker writes a file of new, incompressible data through one mount, rewrites
its middle, truncates it and renames it. The file is at once read through the
next mount, verified byte by byte and removed. The exit status is 1 after any
failed call or mismatch.

With --duration, every worker repeats this for the same time, and keeps at most
4 files. The rate counts the bytes verified within that time, after --warm-up.

To hand off between machines, run the command on each of them with the same
--run-name and --participants, and a different --participant-index. Each
verifies the files of the previous one, and all print the combined result.`,
		Example: "  nereid bench handoff DIR/mnt/* --workers 8 --file-size 2GiB --write-size 4MiB",
		Args:    cobra.MinimumNArgs(1),
		RunE: bindRun(func(ctx context.Context, arguments []string) error {
			options.handoff.Mounts = arguments
			return runHandoff(ctx, options)
		}),
	}
	flags, handoff := command.Flags(), &options.handoff
	flags.IntVar(&handoff.WorkerCount, "workers", 8, "number of concurrent workers")
	flags.IntVar(&handoff.FileCount, "files", 1, "number of files that each worker hands off in sequence")
	addDurationFlag(flags, &handoff.Duration, "duration", 0, "time for which each worker hands off files, instead of --files")
	addDurationFlag(flags, &handoff.WarmUp, "warm-up", 0, "time under load before --duration begins")
	command.MarkFlagsMutuallyExclusive("files", "duration")
	addSizeFlag(flags, &handoff.FileSize, "file-size", 512<<20, "size of a file before it is truncated")
	addSizeFlag(flags, &handoff.WriteSize, "write-size", 4<<20, "size of each write call")
	addSizeFlag(flags, &handoff.ReadSize, "read-size", 4<<20, "size of each read call")
	flags.BoolVar(&handoff.SyncsWrites, "sync", false, "write with O_SYNC, to compare with a filesystem that otherwise buffers writes")
	flags.BoolVar(&handoff.SeparatesDirectories, "separate-directories", false, "use one directory for each worker instead of one for all")
	addParticipantFlags(flags, &handoff.Participant)
	flags.BoolVar(&options.printsJSON, "json", false, "print one JSON object")
	return command
}

func runHandoff(ctx context.Context, options handoffOptions) error {
	ctx, stop := catchInterrupt(ctx)
	defer stop()
	result, err := bench.RunHandoff(ctx, options.handoff)
	if err != nil {
		return err
	}
	if options.printsJSON {
		return errors.Join(printJSON(result), result.CheckSuccess())
	}
	fmt.Printf("Verified:       %.3f GB/s\n", result.VerifiedGBPerSecond)
	fmt.Printf("Handed off:     %d files, %s, in %.2f s (last rename at %.2f s)\n",
		result.VerifiedFileCount, humanize.Bytes(uint64(result.VerifiedBytes)), result.ElapsedSeconds, result.WriteSeconds)
	fmt.Printf("Longest stall:  %.3f s\n", result.LongestStallSeconds)
	fmt.Printf("Errors:         %d\n", result.ErrorCount)
	fmt.Printf("Mismatches:     %d\n", result.MismatchCount)
	return result.CheckSuccess()
}
