package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/nereidfs/nereid/internal/verify/bench"
)

// newCheckedCommand returns a benchmark that runs across machines and prints its
// result as JSON. mounts and participant point into config.
func newCheckedCommand[Config any, Result interface{ CheckSuccess() error }](
	name, summary, details string, config *Config, mounts *[]string, participant *bench.Participant,
	runBenchmark func(context.Context, Config) (Result, error),
) *cobra.Command {
	command := &cobra.Command{
		Use:   name + " MOUNT...",
		Short: summary,
		Long: summary + ".\n\n" + details + `

The result is one JSON object. The exit status is 1 after any failed call or
incorrect result. To use several machines, run the command on each with the same
--run-name and --participants, and a different --participant-index.`,
		Args: cobra.MinimumNArgs(1),
		RunE: bindRun(func(ctx context.Context, arguments []string) error {
			ctx, stop := catchInterrupt(ctx)
			defer stop()
			*mounts = arguments
			result, err := runBenchmark(ctx, *config)
			if err != nil {
				return err
			}
			return errors.Join(printJSON(result), result.CheckSuccess())
		}),
	}
	addParticipantFlags(command.Flags(), participant)
	return command
}

func newReferenceReadCommand() *cobra.Command {
	var config bench.ReferenceConfig
	command := newCheckedCommand("reference-read", "Read one file through all mounts at once",
		"Participant 0 writes the file. Each mount then reads and verifies all of it.", &config, &config.Mounts, &config.Participant, bench.RunReferenceRead)
	addSizeFlag(command.Flags(), &config.FileSize, "file-size", 1<<30, "size of the file")
	addSizeFlag(command.Flags(), &config.ReadSize, "read-size", 4<<20, "size of each read call")
	return command
}
