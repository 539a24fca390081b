package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/nereidfs/nereid/client"
	"github.com/nereidfs/nereid/internal/verify/bench"
)

func newPopulateCommand() *cobra.Command {
	var benchmark bench.Populate
	command := newSharedCaseCommand("populate", "Create a tree of files for bench metadata and bench list-df", &benchmark)
	addTreeFlags(command.Flags(), &benchmark.Tree)
	benchmark.OpenSession = addGoClientFlags(command.Flags(), &benchmark.Clients).openSession
	cobra.CheckErr(command.Flags().MarkDeprecated("leases", "populate takes no read leases"))
	command.Flags().IntVar(&benchmark.UnverifiedPercent, "unverified-percent", 0, "percentage of the directories that the final check omits")
	command.Flags().IntVar(&benchmark.WorkerCount, "workers", 64, "number of concurrent workers of each participant")
	return command
}

func newMetadataMixCommand() *cobra.Command {
	var benchmark bench.MetadataMix
	command := newSharedCaseCommand("metadata", "Run a skewed mix of stat, create, write, rename, unlink and listing on a tree", &benchmark)
	addTreeFlags(command.Flags(), &benchmark.Tree)
	addGoClientFlags(command.Flags(), &benchmark.Clients)
	addPaceFlags(command.Flags(), &benchmark.Pace)
	command.Flags().IntVar(&benchmark.DirectoryCount, "directories", 4096, "number of directories for new files")
	return command
}

func newListAndDFCommand() *cobra.Command {
	var benchmark bench.ListAndDF
	command := newSharedCaseCommand("list-df", "List the directories of a tree and query the free space", &benchmark)
	addTreeFlags(command.Flags(), &benchmark.Tree)
	addPaceFlags(command.Flags(), &benchmark.Pace)
	return command
}

func addTreeFlags(flags *pflag.FlagSet, tree *bench.Tree) {
	flags.StringVar(&tree.Name, "tree", "tree", "`name` of the tree's directory in MOUNT")
	flags.IntVar(&tree.FileCount, "files", 80_000, "number of files in the tree, a multiple of 100")
}

func addPaceFlags(flags *pflag.FlagSet, pace *bench.Pace) {
	flags.IntVar(&pace.WorkerCount, "workers", 64, "number of concurrent workers of each participant")
	flags.IntVar(&pace.Rate, "rate", 0, "calls per second of all participants together; 0 calls without a pause")
	addDurationFlag(flags, &pace.WarmUp, "warm-up", 0, "time under load before the measurement begins")
	addDurationFlag(flags, &pace.Duration, "duration", 10*time.Second, "time to make calls")
}

func addGoClientFlags(flags *pflag.FlagSet, clients *bench.Clients) *connectionOptions {
	var options connectionOptions
	options.addFlags(flags)
	flags.IntVar(&clients.ClientCount, "clients", 0, "number of Go clients with which each participant makes the measured calls; 0 uses the mounts")
	usesLeases := flags.Bool("leases", true, "let the Go clients take read leases")
	clients.Connect = func(ctx context.Context) (*client.Client, error) {
		clientConfig, err := options.loadClientConfig()
		if err != nil {
			return nil, err
		}
		clientConfig.UsesLeases = *usesLeases
		return client.Connect(ctx, clientConfig)
	}
	return &options
}
