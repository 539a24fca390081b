package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/pflag"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/treecopy"
)

const (
	defaultCopyJobCount = 64
	progressInterval    = 100 * time.Millisecond
)

type treeCopyOptions struct {
	treecopy.Options
	isRecursive bool
	shard       string
}

func (o *treeCopyOptions) addFlags(flags *pflag.FlagSet) {
	flags.BoolVarP(&o.isRecursive, "recursive", "r", false, "copy a tree, with its owners, modes, times, links, holes and extended attributes")
	flags.IntVar(&o.JobCount, "jobs", defaultCopyJobCount, "with -r, the `number` of files to copy at once")
	flags.BoolVarP(&o.KeepsNewer, "update", "u", false, "with -r, change only older files, and none from a snapshot of the same cluster")
	flags.StringVar(&o.shard, "shard", "1/1", "with -r, copy only part `I/N` of the files, so that N machines share the copy")
	flags.BoolVar(&o.Verifies, "verify", false, "with -r, compare the bytes of every file with its source, and copy those again that differ")
	flags.BoolVar(&o.OmitsImmutableFlag, "omit-immutable", false, "with -r, ignore the immutable flag")
	flags.StringArrayVar(&o.OmittedXattrs, "omit-xattr", nil, "with -r, ignore the extended attributes that match `PATTERN`, such as 'system.*'; repeatable")
}

// parseFlags completes Options.
func (o *treeCopyOptions) parseFlags(flags *pflag.FlagSet) error {
	for _, name := range []string{"jobs", "update", "shard", "verify", "omit-immutable", "omit-xattr"} {
		if flags.Changed(name) && !o.isRecursive {
			return fmt.Errorf("--%s needs -r", name)
		}
	}
	numberText, countText, _ := strings.Cut(o.shard, "/")
	shardNumber, numberErr := strconv.Atoi(numberText)
	shardCount, countErr := strconv.Atoi(countText)
	if errors.Join(numberErr, countErr) != nil {
		return fmt.Errorf("--shard is %q, expected two numbers such as 3/40", o.shard)
	}
	o.ShardIndex, o.ShardCount = shardNumber-1, shardCount
	return o.Validate()
}

func runTreeCopy(ctx context.Context, options copyOptions, source, destination location) error {
	ctx, stop := signal.NotifyContext(ctx, listTerminationSignals()...)
	defer stop()
	context.AfterFunc(ctx, stop) // A second signal ends the process.
	var cluster treecopy.Cluster
	if source.isCluster || destination.isCluster {
		session, credentials, err := options.connection.openSession(ctx)
		if err != nil {
			return err
		}
		defer session.Close()
		cluster = treecopy.Cluster{FileSystem: session.FileSystem, Credentials: credentials}
	}
	var input treecopy.Location
	var err error
	if source.isCluster {
		input, err = cluster.OpenSource(ctx, source.path)
	} else {
		input, err = treecopy.OpenLocal(source.path, options.tree.ShardIndex)
	}
	if err != nil {
		return fmt.Errorf("%v: %w", source, err)
	}
	defer input.Close()
	openDestination := func(followsDirectoryLink bool) (treecopy.Location, error) {
		if destination.isCluster {
			return cluster.OpenDestination(ctx, destination.path, followsDirectoryLink)
		}
		return treecopy.OpenLocalDestination(destination.path, options.tree.ShardIndex, followsDirectoryLink)
	}
	output, err := openDestination(true)
	copiesIntoDirectory := err == nil && (namesParent(destination.path) || output.IsDirectory() && !input.IsDirectory())
	if copiesIntoDirectory && !namesParent(path.Base(source.path)) {
		output.Close()
		destination.path = strings.TrimRight(destination.path, "/") + "/" + path.Base(source.path)
		output, err = openDestination(false) // No argument names this entry.
	}
	if err != nil {
		return fmt.Errorf("%v: %w", destination, err)
	}
	defer output.Close()

	var progress treecopy.Progress
	options.tree.ReportFailure = func(relativePath string, err error) {
		fmt.Fprintf(os.Stderr, "nereid cp: %q: %v\n", location{path.Join(source.path, relativePath), source.isCluster}, err)
	}
	stopProgressBar := func() {}
	if options.showsProgress() {
		stopProgressBar = startTreeProgressBar(ctx, &progress)
	}
	err = treecopy.Copy(ctx, input, output, options.tree.Options, &progress)
	if stopProgressBar(); !options.isQuiet {
		fmt.Printf("%s, %s\n", formatCopyCounts(&progress), formatBytes(progress.CopiedBytes.Load()))
	}
	return err
}

// namesParent reports a path whose last component is no name. Whether a directory exists decides nothing, because a repeated copy must resume.
func namesParent(filePath string) bool {
	_, name := path.Split(filePath)
	return name == "" || name == "." || name == ".."
}

func formatCopyCounts(progress *treecopy.Progress) string {
	return fmt.Sprintf("%d copied, %d skipped, %d failed", progress.CopiedCount.Load(), progress.SkippedCount.Load(), progress.FailedCount.Load())
}

// startTreeProgressBar shows no total, which would cost another walk of the source.
func startTreeProgressBar(ctx context.Context, progress *treecopy.Progress) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	bar := progressbar.DefaultBytes(-1)
	var updates sync.WaitGroup
	updates.Go(func() {
		for clock.Sleep(ctx, progressInterval) {
			bar.Describe(formatCopyCounts(progress))
			_ = bar.Set64(progress.CopiedBytes.Load())
		}
		_ = bar.Exit()
	})
	return func() {
		cancel()
		updates.Wait()
	}
}
