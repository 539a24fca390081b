package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/nereidfs/nereid/internal/base/buffer"
	nereidfs "github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mountedpath"
)

// copyBufferBytes is the chunk size, so that an aligned copy is staged without buffering.
const copyBufferBytes = 4 << 20

type writeOptions struct {
	connection connectionOptions
	placement  mountedpath.Placement
}

func newWriteCommand() *cobra.Command {
	var options writeOptions
	command := &cobra.Command{
		Use:   "write PATH [--offset N] < DATA",
		Short: "Write standard input to a file as one transaction",
		Long: `Write standard input, of any size, to a file as one transaction that commits at
the end of the input. The file is created if it is absent, and is not truncated.
Without --offset, an input that is shorter than the file fails without effect.
If the command fails or is killed, the file has all old or all new bytes.
Through a mount, it needs no credential.` + pathHelp,
		Args: cobra.ExactArgs(1),
		PreRun: func(command *cobra.Command, _ []string) {
			options.placement.CoversFile = !command.Flags().Changed("offset")
		},
		RunE: bindRun(func(ctx context.Context, arguments []string) error { return runWrite(ctx, options, arguments[0]) }),
	}
	addSizeFlag(command.Flags(), &options.placement.Offset, "offset", 0, "offset in the file of the first byte, to patch it")
	options.connection.addFlags(command.Flags())
	return command
}

// runWrite catches no signal. An interrupt also ends the producer in a pipeline,
// and a process that outlived it could commit the truncated input.
func runWrite(ctx context.Context, options writeOptions, argument string) error {
	target, err := parsePath(argument)
	if err != nil {
		return err
	}
	if target.isCluster {
		err = writeInCluster(ctx, options, target.path)
	} else {
		err = mountedpath.WriteFile(target.path, os.Stdin, options.placement)
	}
	if options.placement.CoversFile && errors.Is(err, syscall.ERANGE) {
		return fmt.Errorf("%s is longer than the input, and is unchanged: remove it first, or pass --offset 0 to patch it and keep its tail", argument)
	}
	return err
}

func writeInCluster(ctx context.Context, options writeOptions, path string) error {
	session, credentials, err := options.connection.openSession(ctx)
	if err != nil {
		return err
	}
	defer session.Close()
	credentials.Umask = uint32(getUmask())
	transaction, err := session.FileSystem.BeginWrite(ctx, credentials, path, 0o666, false)
	if err != nil {
		return &fs.PathError{Op: "open", Path: path, Err: err}
	}
	defer transaction.Abort()
	output := &transactionWriter{ctx, transaction, options.placement.Offset}
	err = copyStream(output, os.Stdin)
	if err == nil && options.placement.CoversFile {
		err = transaction.RequireMaxSize(ctx, output.offset)
	}
	if err == nil {
		err = transaction.Commit(ctx)
	}
	if err != nil {
		return &fs.PathError{Op: "write", Path: path, Err: err}
	}
	return nil
}

// transactionWriter writes at offset, which it advances.
type transactionWriter struct {
	ctx         context.Context
	transaction *nereidfs.Transaction
	offset      int64
}

func (w *transactionWriter) Write(data []byte) (int, error) {
	if err := w.transaction.WriteAt(w.ctx, data, w.offset); err != nil {
		return 0, err
	}
	w.offset += int64(len(data))
	return len(data), nil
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
