package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/verify/workload"
)

const maximumSmallFileSize = 1 << 20

// SmallFiles times workers on all mounts that create a file, write, sync, close and rename it.
type SmallFiles struct {
	// WorkerCount is per participant.
	WorkerCount int
	// A FileSize of 0 omits the write and the sync.
	FileSize int64
	Duration time.Duration
	// SharesDirectory puts the files of all workers into one directory.
	SharesDirectory bool

	// fileCounts holds the number of renamed files of each worker of all participants.
	fileCounts []int
}

func (c *SmallFiles) validate() error {
	if c.FileSize > maximumSmallFileSize {
		return fmt.Errorf("file size must be at most %d, got %d", maximumSmallFileSize, c.FileSize)
	}
	return validateRange("worker count", c.WorkerCount, maximumWorkerCount)
}

// planFile returns the final name of a file, and its part of the content.
func (c *SmallFiles) planFile(run *caseRun, workerIndex, fileIndex int) (string, workload.Span) {
	separator := "/"
	if c.SharesDirectory {
		separator = "-"
	}
	start := int64(fileIndex*c.WorkerCount*run.shared.participant.Count+workerIndex) * c.FileSize
	return fmt.Sprintf("%d%s%d", workerIndex, separator, fileIndex), run.content.GetSpan(start, start+c.FileSize)
}

func (c *SmallFiles) writeFiles(ctx context.Context, run *caseRun) error {
	if !c.SharesDirectory {
		if err := run.createWorkerDirectories(c.WorkerCount); err != nil {
			return err
		}
	}
	var latencies histogram
	measured, err := run.measureWorkers(ctx, "write", c.WorkerCount, histogramSet{"": &latencies}, func(ctx context.Context, workerIndex int) (int, error) {
		data := make([]byte, c.FileSize)
		return repeatUntilDeadline(ctx, time.Now().Add(c.Duration), func(fileIndex int) error {
			name, planned := c.planFile(run, workerIndex, fileIndex)
			run.content.Fill(data, planned.Start)
			defer latencies.recordTimeSince(time.Now())
			return publishFile(run.getPath(workerIndex, name), data)
		})
	})
	c.fileCounts = measured.Counts
	run.metrics["file_count"], run.metrics["files_per_second"] = measured.getTotalAndRate()
	return err
}

func publishFile(path string, data []byte) error {
	partialPath := path + partialSuffix
	if err := useFile(partialPath, createFlags, func(file descriptor) error {
		if len(data) == 0 {
			return nil
		}
		return errors.Join(file.writeBytes(data), file.syncFile())
	}); err != nil {
		return err
	}
	return renameFile(partialPath, path)
}

func renameFile(oldPath, newPath string) error {
	return callOnPath("rename", oldPath, func() error { return unix.Rename(oldPath, newPath) })
}

// verifyFiles checks the files of the next participant. A single one checks its own, through the next mount.
func (c *SmallFiles) verifyFiles(ctx context.Context, run *caseRun) error {
	_, err := runWorkers(ctx, c.WorkerCount, func(ctx context.Context, localIndex int) error {
		workerIndex := ((run.shared.participant.Index+1)*c.WorkerCount + localIndex) % len(c.fileCounts)
		return repeatCount(ctx, c.fileCounts[workerIndex], func(fileIndex int) error {
			name, expected := c.planFile(run, workerIndex, fileIndex)
			return verifyFile(ctx, run.getPath(workerIndex+1, name), expected, max(c.FileSize, 1))
		})
	})
	if err != nil || !c.SharesDirectory || run.shared.participant.Index != 0 {
		return err
	}
	entries, err := os.ReadDir(run.directories[0])
	if expectedCount := sumCounts(c.fileCounts); err == nil && len(entries) != expectedCount {
		return fmt.Errorf("%w: %s has %d entries, expected %d", errMismatch, run.directories[0], len(entries), expectedCount)
	}
	return err
}
