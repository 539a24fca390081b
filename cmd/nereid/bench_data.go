package main

import (
	"github.com/spf13/cobra"

	"github.com/nereidfs/nereid/internal/verify/bench"
)

func newMixedWritesCommand() *cobra.Command {
	var benchmark bench.MixedWrites
	command := newCaseCommand("mixed-writes", "Fill one file from all mounts with unaligned writes of mixed sizes", &benchmark)
	command.Flags().IntVar(&benchmark.WorkerCount, "workers", 1, "number of concurrent workers")
	addSizeFlag(command.Flags(), &benchmark.FileSize, "file-size", 256<<20, "size of the file")
	addSizeFlag(command.Flags(), &benchmark.MinWriteSize, "min-write-size", 4<<10, "lower bound of the log-uniform size of a write")
	addSizeFlag(command.Flags(), &benchmark.MaxWriteSize, "max-write-size", 4<<20, "upper bound of the log-uniform size of a write")
	command.Flags().BoolVar(&benchmark.IsShuffled, "shuffle", false, "write in random order instead of by offset")
	command.Flags().BoolVar(&benchmark.IsPresized, "presize", false, "set the size of the file before the writes")
	return command
}

func newSkewedReadCommand() *cobra.Command {
	var benchmark bench.SkewedRead
	command := newCaseCommand("skewed-read", "Read blocks of one file with a Zipf distribution", &benchmark)
	command.Flags().IntVar(&benchmark.WorkerCount, "workers", 12, "number of concurrent workers")
	addSizeFlag(command.Flags(), &benchmark.FileSize, "file-size", 512<<20, "size of the file")
	addSizeFlag(command.Flags(), &benchmark.ReadSize, "read-size", 16<<10, "size of each read call")
	addDurationFlag(command.Flags(), &benchmark.Duration, "duration", defaultCaseDuration, "time to read")
	return command
}

func newTailCommand() *cobra.Command {
	var benchmark bench.Tail
	command := newCaseCommand("tail", "Extend a file while readers on the other mounts follow its end", &benchmark)
	command.Flags().IntVar(&benchmark.ReaderCount, "readers", 6, "number of concurrent readers")
	addSizeFlag(command.Flags(), &benchmark.WriteSize, "write-size", 64<<10, "size of each write call")
	addDurationFlag(command.Flags(), &benchmark.Duration, "duration", defaultCaseDuration, "time to write")
	return command
}

func newClientStreamCommand() *cobra.Command {
	var options connectionOptions
	benchmark := bench.ClientStream{Connect: options.connectClient}
	command := newCaseCommand("client-stream", "Write a large file with one Go client and read it with another", &benchmark)
	options.addFlags(command.Flags())
	addSizeFlag(command.Flags(), &benchmark.FileSize, "file-size", 1<<30, "size of the file")
	return command
}
