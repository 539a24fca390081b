package main

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/nereidfs/nereid/client"
	"github.com/nereidfs/nereid/internal/fs/mountedpath"
)

type copyOptions struct {
	connection connectionOptions
	tree       treeCopyOptions
	isQuiet    bool
}

func (o copyOptions) showsProgress() bool { return !o.isQuiet && term.IsTerminal(int(os.Stderr.Fd())) }

func newCopyCommand() *cobra.Command {
	var options copyOptions
	command := &cobra.Command{
		Use:   "cp SOURCE DESTINATION",
		Short: "Copy a file or a tree into or out of the cluster, without a mount",
		Long: `Copy one file. nereid:/PATH names a file in the cluster, and anything else a
local file. If DESTINATION is a directory, the copy gets the name of SOURCE.

The destination changes atomically. An existing one must be writable, and keeps
its owner, mode and ACL. A new one gets the permissions of the source less the
umask. A source in the cluster is read at one instant, and may be in
DIRECTORY/.snapshots/NAME.

With -r, DESTINATION becomes a copy of the tree SOURCE, whether it exists or not.
If it ends in a slash, the copy is made inside it. A repeated copy resumes.`,
		Example: "  nereid cp sample.bam nereid:/results/\n  nereid cp nereid:/results/sample.bam copy.bam\n  nereid cp -r /nfs/projects nereid:/projects",
		Args:    cobra.ExactArgs(2),
		PreRunE: func(command *cobra.Command, _ []string) error { return options.tree.parseFlags(command.Flags()) },
		RunE: bindRun(func(ctx context.Context, arguments []string) error {
			return runCopy(ctx, options, arguments[0], arguments[1])
		}),
	}
	command.Flags().BoolVarP(&options.isQuiet, "quiet", "q", false, "show no progress bar, even on a terminal, and no summary")
	options.tree.addFlags(command.Flags())
	options.connection.addFlags(command.Flags())
	return command
}

// pendingFile is a destination that appears or changes at Commit.
type pendingFile interface {
	io.Writer
	Commit() error
	Abort()
}

func runCopy(ctx context.Context, options copyOptions, sourceArgument, destinationArgument string) error {
	source, sourceErr := parseLocation(sourceArgument)
	destination, destinationErr := parseLocation(destinationArgument)
	if err := errors.Join(sourceErr, destinationErr); err != nil {
		return err
	}
	if !source.isInNereid() && !destination.isInNereid() {
		return fmt.Errorf("%q and %q are both local: write a cluster path as %s/PATH", source.path, destination.path, clusterPrefix)
	}
	if options.tree.isRecursive {
		return runTreeCopy(ctx, options, source, destination)
	}
	if !source.isCluster && !destination.isCluster {
		return copyFile(ctx, options, nil, source, destination)
	}
	cluster, err := options.connection.connectClient(ctx)
	if err != nil {
		return err
	}
	defer cluster.Close()
	return copyFile(ctx, options, cluster, source, destination)
}

// copyFile uses cluster only for a location that is not local.
func copyFile(ctx context.Context, options copyOptions, cluster *client.Client, source, destination location) error {
	input, err := source.openFile(ctx, cluster)
	if err != nil {
		return err
	}
	defer input.Close()
	info, err := input.Stat()
	if err != nil {
		return err
	}
	if info.IsDir() {
		return fmt.Errorf("%s is a directory, which needs -r", source)
	}
	output, err := destination.createFile(ctx, cluster, info.Name(), info.Mode().Perm())
	if err != nil {
		return err
	}
	defer output.Abort()

	var writer io.Writer = output
	if options.showsProgress() {
		bar := newProgressBar(info)
		defer func() { _ = bar.Exit() }()
		writer = io.MultiWriter(output, progressWriter{bar})
	}
	mountedInput, isLocal := input.(*os.File)
	isInMount := isLocal && info.Mode().IsRegular() && mountedpath.MayBeInMount(mountedInput)
	var digest maphash.Hash
	if isInMount {
		writer = io.MultiWriter(writer, &digest)
	}
	if err := copyStream(writer, input); err != nil {
		return err
	}
	if isInMount {
		if err := checkOneVersion(mountedInput, info, &digest); err != nil {
			return fmt.Errorf("%s: %w", source, err)
		}
	}
	return output.Commit()
}

// checkOneVersion fails unless the bytes of digest, which were read from input after initial, are one version of it.
//
// Each change of a file in a mount raises its ctime, also a change of its names. An equal
// modification time proves nothing, because a writer can restore it, so the file is then read again.
func checkOneVersion(input *os.File, initial fs.FileInfo, digest *maphash.Hash) error {
	const maxRereadCount = 3
	expectedSum := digest.Sum64()
	for rereadCount := 0; digest.Sum64() == expectedSum; rereadCount++ {
		latest, err := input.Stat()
		if err != nil {
			return err
		} else if latest.Size() != initial.Size() || !latest.ModTime().Equal(initial.ModTime()) {
			break
		} else if latest.Sys().(*syscall.Stat_t).Ctim == initial.Sys().(*syscall.Stat_t).Ctim {
			return nil
		} else if rereadCount == maxRereadCount {
			break
		}
		initial = latest
		digest.Reset()
		if err := copyStream(digest, io.NewSectionReader(input, 0, latest.Size())); err != nil {
			return err
		}
	}
	return fmt.Errorf("the file changed during the copy: repeat it, or name the source as %s/PATH, which reads one snapshot", clusterPrefix)
}

func (l location) openFile(ctx context.Context, cluster *client.Client) (fs.File, error) {
	if l.isCluster {
		return cluster.OpenVersion(ctx, l.path)
	}
	return os.Open(l.path)
}

// createFile starts the file at l, or the file sourceName in it if l is a directory.
func (l location) createFile(ctx context.Context, cluster *client.Client, sourceName string, permissions fs.FileMode) (pendingFile, error) {
	stat, lstat := os.Stat, os.Lstat
	if l.isCluster {
		stat = func(path string) (fs.FileInfo, error) { return cluster.Stat(ctx, path) }
		lstat = func(path string) (fs.FileInfo, error) { return cluster.Lstat(ctx, path) }
	}
	path := l.path
	info, err := stat(path)
	// Stat does not enter a snapshot, where BeginWrite gives EROFS.
	mayBeInSnapshot := l.isCluster && errors.Is(err, fs.ErrNotExist) && strings.Contains(path, "/.snapshots/")
	if err == nil && info.IsDir() || mayBeInSnapshot && strings.HasSuffix(path, "/") {
		path = strings.TrimSuffix(path, "/") + "/" + filepath.Base(sourceName)
		info, err = stat(path)
	}
	switch {
	case err == nil && l.isCluster && !info.Mode().IsRegular() && !info.IsDir():
		return nil, fmt.Errorf("%s%s is a device, a pipe or a socket, which only a mount can open", clusterPrefix, path)
	case err == nil:
	case strings.HasSuffix(path, "/") || !errors.Is(err, fs.ErrNotExist):
		return nil, err
	default:
		if entry, entryErr := lstat(path); entryErr == nil && entry.Mode().Type() == fs.ModeSymlink {
			return nil, fmt.Errorf("%s is a symbolic link whose target cannot be resolved: %w", path, err)
		}
	}
	if l.isCluster {
		return beginOverwrite(cluster.BeginWrite(ctx, path, permissions))
	}
	return createLocalFile(path, permissions)
}

// fileTransaction changes a file in place, so that its inode stays.
type fileTransaction interface {
	pendingFile
	Truncate(size int64) error
}

// beginOverwrite takes the results of the call that has begun transaction, and adds the removal of the old bytes.
func beginOverwrite(transaction fileTransaction, err error) (pendingFile, error) {
	if err != nil {
		return nil, err
	}
	if err := transaction.Truncate(0); err != nil {
		transaction.Abort()
		return nil, err
	}
	return transaction, nil
}

func newProgressBar(source fs.FileInfo) *progressbar.ProgressBar {
	if !source.Mode().IsRegular() || source.Size() == 0 {
		return progressbar.DefaultBytes(-1, source.Name())
	}
	return progressbar.DefaultBytes(source.Size(), source.Name())
}

// progressWriter drops the errors of the bar, so that a source that grows does not fail the copy.
type progressWriter struct{ bar *progressbar.ProgressBar }

func (w progressWriter) Write(data []byte) (int, error) {
	_ = w.bar.Add(len(data))
	return len(data), nil
}
