package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

const smallFileSize = 4 << 10

// SmallFiles times workers on all mounts that create a file, write 4 KiB, sync, close and rename it.
type SmallFiles struct {
	WorkerCount int
	Duration    time.Duration
	// SharesDirectory puts the files of all workers into one directory.
	SharesDirectory bool

	// fileCounts holds the number of renamed files of each worker.
	fileCounts []int
}

func (c *SmallFiles) validate() error {
	return validateRange("worker count", c.WorkerCount, maximumWorkerCount)
}

// planFile returns the final name of a file, and its part of content.
func (c *SmallFiles) planFile(content keystream, workerIndex, fileIndex int) (string, span) {
	separator := "/"
	if c.SharesDirectory {
		separator = "-"
	}
	start := int64(fileIndex*c.WorkerCount+workerIndex) * smallFileSize
	return fmt.Sprintf("%d%s%d", workerIndex, separator, fileIndex), span{start, start + smallFileSize, content}
}

func (c *SmallFiles) writeFiles(ctx context.Context, run *caseRun) error {
	if !c.SharesDirectory {
		if err := run.createWorkerDirectories(c.WorkerCount); err != nil {
			return err
		}
	}
	c.fileCounts = make([]int, c.WorkerCount)
	deadline := time.Now().Add(c.Duration)
	elapsed, err := runWorkers(ctx, c.WorkerCount, func(ctx context.Context, workerIndex int) (err error) {
		data := make([]byte, smallFileSize)
		c.fileCounts[workerIndex], err = repeatUntilDeadline(ctx, deadline, func(fileIndex int) error {
			name, planned := c.planFile(run.content, workerIndex, fileIndex)
			run.content.fill(data, planned.start)
			return publishFile(run.getPath(workerIndex, name), data)
		})
		return err
	})
	run.metrics["file_count"] = float64(sumCounts(c.fileCounts))
	run.metrics["files_per_second"] = run.metrics["file_count"] / elapsed.Seconds()
	return err
}

func publishFile(path string, data []byte) error {
	partialPath := path + partialSuffix
	if err := useFile(partialPath, createFlags, func(file descriptor) error {
		return errors.Join(file.writeBytes(data), file.syncFile())
	}); err != nil {
		return err
	}
	return callOnPath("rename", partialPath, func() error { return unix.Rename(partialPath, path) })
}

func (c *SmallFiles) verifyFiles(ctx context.Context, run *caseRun) error {
	_, err := runWorkers(ctx, c.WorkerCount, func(ctx context.Context, workerIndex int) error {
		return repeatCount(ctx, c.fileCounts[workerIndex], func(fileIndex int) error {
			name, expected := c.planFile(run.content, workerIndex, fileIndex)
			return verifyFile(ctx, run.getPath(workerIndex+1, name), expected, smallFileSize)
		})
	})
	return err
}
