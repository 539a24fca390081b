package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// directoryStride is a prime above any directory count. Multiplying by it permutes the
// directories, so that concurrent workers change different parents.
const directoryStride = 1<<31 - 1

// Populate times the creation of a Tree, which it leaves in place. A repeated run completes an interrupted one.
type Populate struct {
	Tree
	Clients
	// OpenSession is required unless ClientCount is 0.
	OpenSession SessionOpener `json:"-"`
	// WorkerCount is per participant.
	WorkerCount       int
	UnverifiedPercent int
}

// treeWriter creates the directories of a Tree below their existing parents.
type treeWriter interface {
	// fillDirectory returns false if the directory was complete.
	fillDirectory(ctx context.Context, tree Tree, directoryIndex int) (isChanged bool, err error)
}

func (c *Populate) validate() error {
	if c.UnverifiedPercent < 0 || c.UnverifiedPercent > 99 {
		return fmt.Errorf("unverified percentage must be between 0 and 99, got %d", c.UnverifiedPercent)
	}
	return errors.Join(c.Tree.validate(), c.Clients.validate(), validateRange("worker count", c.WorkerCount, maximumWorkerCount))
}

func (c *Populate) getDirectoryIndex(position int) int {
	return position * directoryStride % c.countDirectories()
}

func (c *Populate) writeFiles(ctx context.Context, run *caseRun) error {
	parentCount := (c.countDirectories() + directoriesPerParent - 1) / directoriesPerParent
	if _, err := run.measureShares(ctx, "parents", 1, parentCount, 0, func(_ context.Context, _, parentIndex int) error {
		return os.MkdirAll(mountAccessor(run.mounts[0]).getPath(c.getParentPath(parentIndex)), 0o777)
	}); err != nil {
		return err
	}
	var writers []treeWriter
	if c.ClientCount == 0 {
		for _, mount := range run.mounts {
			writers = append(writers, mountAccessor(mount))
		}
	}
	for range c.ClientCount {
		importer, err := openTreeImporter(ctx, c.OpenSession, run)
		if err != nil {
			return err
		}
		defer importer.session.Close()
		writers = append(writers, importer)
	}
	return c.fillDirectories(ctx, run, writers)
}

func (c *Populate) fillDirectories(ctx context.Context, run *caseRun, writers []treeWriter) error {
	var ownFileCount atomic.Int64
	measured, err := run.measureShares(ctx, "write", c.WorkerCount, c.countDirectories(), 0, func(ctx context.Context, workerIndex, position int) error {
		isChanged, err := writers[workerIndex%len(writers)].fillDirectory(ctx, c.Tree, c.getDirectoryIndex(position))
		if isChanged {
			ownFileCount.Add(filesPerDirectory)
		}
		return err
	})
	if err != nil {
		return err
	}
	fileCounts, err := exchangeMessages(ctx, run.shared.participant, run.shared.directories[0], "created", int(ownFileCount.Load()))
	measured.Counts = fileCounts
	run.metrics["file_count"], run.metrics["files_per_second"] = measured.getTotalAndRate()
	return err
}

// fillDirectory creates the files in order, so the last one, which is empty, marks a complete directory.
func (m mountAccessor) fillDirectory(ctx context.Context, tree Tree, directoryIndex int) (bool, error) {
	if err := m.Mkdir(ctx, tree.getDirectoryPath(directoryIndex), 0o777); errors.Is(err, os.ErrExist) {
		if _, err := m.Stat(ctx, tree.getFilePath(directoryIndex, filesPerDirectory-1)); !errors.Is(err, os.ErrNotExist) {
			return false, err
		}
	} else if err != nil {
		return false, err
	}
	return true, repeatCount(ctx, filesPerDirectory, func(fileIndex int) error {
		data, offset := tree.getFileData(directoryIndex, fileIndex)
		return m.writeFile(ctx, tree.getFilePath(directoryIndex, fileIndex), unix.O_WRONLY|unix.O_CREAT, data, offset)
	})
}

// verifyFiles lists the directories of the next participant, and checks the size and the data of one file in each.
func (c *Populate) verifyFiles(ctx context.Context, run *caseRun) error {
	verifiedCount := c.countDirectories() - c.countDirectories()*c.UnverifiedPercent/100
	_, err := run.measureShares(ctx, "verify", min(c.WorkerCount, verificationWorkerCount), verifiedCount, 1,
		func(ctx context.Context, workerIndex, position int) error {
			source, directoryIndex := mountAccessor(run.mounts[(workerIndex+1)%len(run.mounts)]), c.getDirectoryIndex(position)
			fileIndex := directoryIndex % (filledFileCount + 1)
			return errors.Join(c.verifyListing(ctx, source, directoryIndex), c.verifyData(source, directoryIndex, fileIndex))
		})
	return err
}

// verifyData reads one byte more than the file should have, which also checks its size.
func (c *Populate) verifyData(source mountAccessor, directoryIndex, fileIndex int) error {
	expected, offset := c.getFileData(directoryIndex, fileIndex)
	path := source.getPath(c.getFilePath(directoryIndex, fileIndex))
	return classifyAbsence(useFile(path, unix.O_RDONLY, func(file descriptor) error {
		if _, err := unix.Seek(file.number, offset, io.SeekStart); err != nil {
			return err
		}
		actual := make([]byte, len(expected)+1)
		length, err := file.readBytes(actual)
		if err == nil && !bytes.Equal(actual[:length], expected) {
			return fmt.Errorf("%w: %s has %d bytes from offset %d that differ from the expected %d", errMismatch, path, length, offset, len(expected))
		}
		return err
	}))
}
