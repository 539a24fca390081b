package bench

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

const maximumFileCount = 100_000_000

// FirstStat times workers that stat each empty file once on each mount that did not create it.
type FirstStat struct {
	WorkerCount int
	// FileCount is per worker. Each worker has its own directory.
	FileCount int
}

func (c *FirstStat) validate() error {
	return errors.Join(validateRange("worker count", c.WorkerCount, maximumWorkerCount), validateRange("file count", c.FileCount, maximumFileCount))
}

func createEmptyFile(path string) error {
	return useFile(path, createFlags, func(descriptor) error { return nil })
}

func (c *FirstStat) writeFiles(ctx context.Context, run *caseRun) error {
	if err := run.createWorkerDirectories(c.WorkerCount); err != nil {
		return err
	}
	_, err := runWorkers(ctx, c.WorkerCount, func(ctx context.Context, workerIndex int) error {
		return repeatCount(ctx, c.FileCount, func(fileIndex int) error {
			return createEmptyFile(run.getPath(workerIndex, fmt.Sprintf("%d/%d", workerIndex, fileIndex)))
		})
	})
	return err
}

func (c *FirstStat) verifyFiles(ctx context.Context, run *caseRun) error {
	statsPerWorker := c.FileCount * (len(run.directories) - 1)
	elapsed, err := runWorkers(ctx, c.WorkerCount, func(ctx context.Context, workerIndex int) error {
		return repeatCount(ctx, statsPerWorker, func(statIndex int) error {
			mountIndex, fileIndex := workerIndex+1+statIndex/c.FileCount, statIndex%c.FileCount
			return verifyEmptyFile(run.getPath(mountIndex, fmt.Sprintf("%d/%d", workerIndex, fileIndex)))
		})
	})
	run.metrics["stat_count"] = float64(statsPerWorker * c.WorkerCount)
	run.metrics["stats_per_second"] = run.metrics["stat_count"] / elapsed.Seconds()
	return err
}

func verifyEmptyFile(path string) error {
	var status unix.Stat_t
	if err := callOnPath("stat", path, func() error { return unix.Stat(path, &status) }); err != nil {
		return classifyAbsence(err)
	}
	if status.Mode&unix.S_IFMT != unix.S_IFREG || status.Nlink != 1 || status.Size != 0 {
		return fmt.Errorf("%w: %s has mode %#o, link count %d and size %d, expected an empty regular file with 1 link",
			errMismatch, path, status.Mode, status.Nlink, status.Size)
	}
	return nil
}
