// Command nereid runs, mounts and administers a Nereid filesystem.
//
// Each command has its own file, with an options struct, a constructor that
// binds the flags and a run function. docs/commands.md is the reference.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/nereidfs/nereid/internal/fs/mount"
)

const (
	exitFailure = 1
	exitUsage   = 2
)

// exitError marks an error of a run function. Any other error comes from parsing the command line.
type exitError struct {
	error
	status int
}

func main() {
	mount.RunGuardIfRequested()
	root := newRootCommand()
	if filepath.Base(os.Args[0]) == mountHelperName {
		root = newMountHelperCommand()
	}
	command, err := root.ExecuteC()
	if err == nil {
		return
	}
	fmt.Fprintf(os.Stderr, "%s: %v\n", command.CommandPath(), err)
	if failure, isRunError := errors.AsType[exitError](err); isRunError {
		os.Exit(failure.status)
	}
	fmt.Fprintf(os.Stderr, "Usage: %s\nRun '%s --help' for details.\n", command.UseLine(), command.CommandPath())
	os.Exit(exitUsage)
}

func newRootCommand() *cobra.Command {
	root := newGroupCommand("nereid", "A distributed filesystem in which every call is a transaction",
		newClusterCommand(),
		newInitCommand(),
		newJoinCommand(),
		newTokenCommand(),
		newCredentialCommand(),
		newNodeCommand(),
		newMountCommand(),
		newStatusCommand(),
		newStatusPageCommand(),
		newTopCommand(),
		newInfoCommand(),
		newFsckCommand(),
		newSnapshotCommand(),
		newACLCommand(),
		newQuotaCommand(),
		newUsageCommand(),
		newCopyCommand(),
		newRemoveCommand(),
		newWriteCommand(),
		newWaitCommand(),
		newBenchCommand(),
		newVersionCommand(),
	)
	root.Version = getVersion()
	root.SilenceErrors, root.SilenceUsage = true, true
	return root
}

// newGroupCommand returns a command that requires a subcommand. Without a run
// function, cobra would answer a misspelled subcommand with exit status 0.
func newGroupCommand(name, description string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use:                        name + " COMMAND",
		Short:                      description,
		Args:                       cobra.ArbitraryArgs,
		SuggestionsMinimumDistance: 2,
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 0 {
				return command.Help()
			}
			if suggestions := command.SuggestionsFor(arguments[0]); len(suggestions) > 0 {
				return fmt.Errorf("unknown command %q; similar commands: %s", arguments[0], strings.Join(suggestions, ", "))
			}
			return fmt.Errorf("unknown command %q", arguments[0])
		},
	}
	group.AddCommand(subcommands...)
	return group
}

// bindRun adapts a run function to cobra.
func bindRun(run func(ctx context.Context, arguments []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		err := run(command.Context(), arguments)
		if err == nil || errors.As(err, new(exitError)) {
			return err
		}
		return exitError{err, exitFailure}
	}
}

// catchInterrupt returns a context that ends on the first SIGINT or SIGTERM, for
// a command that has to clean up. A second signal ends the process.
func catchInterrupt(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, stop := signal.NotifyContext(ctx, syscall.SIGINT, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	return ctx, stop
}
