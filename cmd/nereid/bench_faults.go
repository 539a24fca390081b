package main

import (
	"context"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/nereidfs/nereid/internal/verify/bench"
)

func newAtomicWritesCommand() *cobra.Command {
	var config bench.AtomicConfig
	command := newCheckedCommand("atomic-writes", "Keep large transactions in flight, kill some, and check that each is whole or absent",
		`Each writer is a 'nereid write' process. All stage their bytes before any commits.
Of each six, one is killed while it stages and one while it commits. The space of
the absent files must return, so nothing else may use the cluster. Every MOUNT
must be a mount point.`, &config, &config.Mounts, &config.Participant, bench.RunAtomicWrites)
	flags := command.Flags()
	flags.IntVar(&config.WriterCount, "writers", 6, "number of concurrent writers")
	addSizeFlag(flags, &config.FileSize, "file-size", 4e9, "size of each transaction")
	addDurationFlag(flags, &config.CommitWindow, "commit-window", 10*time.Second, "time over which the commits are spread")
	config.NewCommand = addCommandFactory(flags)
	return command
}

func newDeadClientsCommand() *cobra.Command {
	var config bench.DeadClientsConfig
	command := newCheckedCommand("dead-clients", "Kill mounts that have open files, locks and writes, and check the cleanup",
		`The command starts further mounts and kills them all at once, while the given
mounts read their files. Their locks and their space must return, so nothing else
may use the cluster. Every MOUNT must be a mount point.`, &config, &config.Mounts, &config.Participant, bench.RunDeadClients)
	flags := command.Flags()
	flags.IntVar(&config.ClientCount, "clients", 10, "number of mounts to start and kill")
	addSizeFlag(flags, &config.FileSize, "file-size", 64<<20, "size of each client's unlinked file, and of its open transaction")
	config.NewCommand = addCommandFactory(flags)
	return command
}

// addCommandFactory adds the flag that configures the clients which a benchmark starts.
func addCommandFactory(flags *pflag.FlagSet) bench.CommandFactory {
	configPath := flags.String("config", "", "`path` of client.toml for the clients that are started (default: as for 'nereid mount')")
	return func(ctx context.Context, arguments ...string) *exec.Cmd {
		if *configPath != "" {
			arguments = append(arguments, "--config", *configPath)
		}
		command := exec.CommandContext(ctx, "/proc/self/exe", arguments...)
		command.Args[0] = os.Args[0]
		// An interrupt must reach only the benchmark, which then kills its clients.
		command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
		return command
	}
}
