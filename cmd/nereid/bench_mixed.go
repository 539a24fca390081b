package main

import (
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/nereidfs/nereid/internal/verify/bench"
)

func newMixedCommand() *cobra.Command {
	config := bench.MixedConfig{Logger: slog.New(slog.NewTextHandler(os.Stderr, nil))}
	command := newCheckedCommand("mixed", "Run the mixed load, and check every promise from outside",
		`The load has handoffs of a realistic mix of sizes, small files, skewed reads of
reference files, deletions, locks and a shared log. Every call is recorded and
checked, so storage nodes may fail meanwhile. Findings are logged as they occur,
and the result has the time of each stall. The command must run as root.`, &config, &config.Mounts, &config.Participant, bench.RunMixed)
	flags := command.Flags()
	addDurationFlag(flags, &config.Duration, "duration", time.Minute, "time under load")
	flags.Float64Var(&config.FileRate, "file-rate", 1, "files that each participant hands to the next one per second")
	addSizeFlag(flags, &config.MaxFileSize, "max-file-size", 4<<30, "size of the largest file that is handed off")
	flags.Float64Var(&config.RoundRate, "round-rate", 1, "factor for the rates of reference reads and of races between local mounts")
	flags.StringVar(&config.FindingsDirectory, "findings-directory", ".", "local `directory` for the history of each violation")
	return command
}
