package main

import (
	"time"

	"github.com/spf13/pflag"

	"github.com/nereidfs/nereid/internal/verify/bench"
)

// addParticipantFlags adds the flags with which a benchmark runs across machines.
func addParticipantFlags(flags *pflag.FlagSet, participant *bench.Participant) {
	flags.IntVar(&participant.Count, "participants", 1, "number of processes that take part")
	flags.IntVar(&participant.Index, "participant-index", 0, "index of this process, from 0")
	flags.StringVar(&participant.RunName, "run-name", "", "new `name` that all participants share")
	addDurationFlag(flags, &participant.Timeout, "participant-timeout", 10*time.Minute, "longest wait for another participant")
	addKeepFilesFlag(flags, participant)
}

func addKeepFilesFlag(flags *pflag.FlagSet, participant *bench.Participant) {
	flags.BoolVar(&participant.KeepsFiles, "keep-files", false, "do not remove the files afterwards")
}
