package main

import (
	"context"
	"io"
	"io/fs"
	"os"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/fs/mountedpath"
)

// copyBufferBytes is the chunk size, so that an aligned copy is staged without buffering.
const copyBufferBytes = 4 << 20

type writeOptions struct {
	connection connectionOptions
	offset     int64
}

func newWriteCommand() *cobra.Command {
	var options writeOptions
	command := &cobra.Command{
		Use:   "write PATH [--offset N] < DATA",
		Short: "Write standard input to a file as one transaction",
		Long: `Write standard input, of any size, to a file as one transaction that commits at
the end of the input. The file is created if it is absent, and is not truncated.
If the command fails or is killed, the file has all old or all new bytes.
Through a mount, it needs no credential.` + pathHelp,
		Args: cobra.ExactArgs(1),
		RunE: bindRun(func(ctx context.Context, arguments []string) error { return runWrite(ctx, options, arguments[0]) }),
	}
	addSizeFlag(command.Flags(), &options.offset, "offset", 0, "offset in the file of the first byte")
	options.connection.addFlags(command.Flags())
	return command
}

// runWrite catches no signal. An interrupt also ends the producer in a pipeline,
// and a process that outlived it could commit the truncated input.
func runWrite(ctx context.Context, options writeOptions, argument string) error {
	target, err := parsePath(argument)
	if err != nil {
		return err
	} else if !target.isCluster {
		return mountedpath.WriteFile(target.path, os.Stdin, options.offset)
	}
	cluster, err := options.connection.connectClient(ctx)
	if err != nil {
		return err
	}
	defer cluster.Close()
	transaction, err := cluster.BeginWrite(ctx, target.path, 0o666)
	if err != nil {
		return err
	}
	defer transaction.Abort()
	if err := copyStream(io.NewOffsetWriter(transaction, options.offset), os.Stdin); err != nil {
		return err
	}
	return transaction.Commit()
}

// copyStream is io.Copy with a buffer of copyBufferBytes for a local source.
func copyStream(destination io.Writer, source io.Reader) error {
	if file, isLocal := source.(*os.File); isLocal {
		source = struct{ io.Reader }{file} // its WriteTo would use 32 KiB
	}
	data := buffer.Allocate(copyBufferBytes)
	defer data.Release()
	_, err := io.CopyBuffer(destination, source, data.Bytes())
	return err
}

func getUmask() fs.FileMode {
	umask := syscall.Umask(0)
	syscall.Umask(umask)
	return fs.FileMode(umask)
}
