package bench

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/clock"
)

const (
	// logReadSize is a whole number of records.
	logReadSize = 5000 * recordSize
	// tailPollInterval is the pause of a reader that has reached the end of the file.
	tailPollInterval = 10 * time.Millisecond
)

// Append times workers on all mounts that append records to one file with O_APPEND and O_SYNC.
type Append struct {
	// WorkerCount is per participant.
	WorkerCount int
	// TailReaderCount is the number of readers, over all participants, that verify the file while it grows.
	TailReaderCount int
	Duration        time.Duration

	records recordSet
	// recordCounts holds the number of acknowledged records of each worker of all participants.
	recordCounts []int
}

func (c *Append) validate() error {
	if c.TailReaderCount < 0 || c.TailReaderCount > maximumWorkerCount {
		return fmt.Errorf("tail reader count must be between 0 and %d, got %d", maximumWorkerCount, c.TailReaderCount)
	}
	return validateRange("worker count", c.WorkerCount, maximumWorkerCount)
}

func (c *Append) writeFiles(ctx context.Context, run *caseRun) error {
	participant := run.shared.participant
	c.records = recordSet{content: run.content, workerCount: c.WorkerCount * participant.Count}
	if err := useFile(run.getPath(0, dataFileName), unix.O_WRONLY|unix.O_CREAT, func(descriptor) error { return nil }); err != nil {
		return err
	}
	var isComplete atomic.Bool
	group, groupContext := errgroup.WithContext(ctx)
	for readerIndex := participant.Index; readerIndex < c.TailReaderCount; readerIndex += participant.Count {
		group.Go(func() error {
			return c.verifyLog(groupContext, run.getPath(readerIndex/participant.Count, dataFileName), isComplete.Load)
		})
	}
	var endTime time.Time
	group.Go(func() error {
		err := c.appendRecords(groupContext, run)
		endTime = time.Now()
		isComplete.Store(err == nil)
		return err
	})
	if err := group.Wait(); err != nil || c.TailReaderCount == 0 {
		return err
	}
	lags, err := exchangeMessages(ctx, participant, run.shared.directories[0], "tail", time.Since(endTime).Seconds())
	for _, lag := range lags {
		run.metrics["tail_lag_seconds"] = max(run.metrics["tail_lag_seconds"], lag)
	}
	return err
}

func (c *Append) appendRecords(ctx context.Context, run *caseRun) error {
	var latencies histogram
	measured, err := run.measureWorkers(ctx, "write", c.WorkerCount, histogramSet{"": &latencies}, func(ctx context.Context, workerIndex int) (count int, err error) {
		record, deadline := make([]byte, recordSize), time.Now().Add(c.Duration)
		err = useFile(run.getPath(workerIndex, dataFileName), unix.O_WRONLY|unix.O_APPEND|unix.O_SYNC, func(file descriptor) (err error) {
			count, err = repeatUntilDeadline(ctx, deadline, func(recordIndex int) error {
				if err := c.records.fillRecord(record, workerIndex, recordIndex); err != nil {
					return err
				}
				defer latencies.recordTimeSince(time.Now())
				return file.writeBytes(record)
			})
			return err
		})
		return count, err
	})
	c.recordCounts = measured.Counts
	run.metrics["record_count"], run.metrics["appends_per_second"] = measured.getTotalAndRate()
	return err
}

// verifyFiles reads through every mount, because each of them has written a part
// of the file. With several participants, each reads through one mount.
func (c *Append) verifyFiles(ctx context.Context, run *caseRun) error {
	mountCount := len(run.directories)
	if run.shared.participant.Count > 1 {
		mountCount = 1
	}
	return repeatCount(ctx, mountCount, func(mountIndex int) error {
		return c.verifyLog(ctx, run.getPath(mountIndex, dataFileName), func() bool { return true })
	})
}

// verifyLog follows the end of the file until isComplete reports that c.recordCounts is final.
func (c *Append) verifyLog(ctx context.Context, path string, isComplete func() bool) error {
	data, verifier := make([]byte, logReadSize), c.records.newVerifier()
	err := useFile(path, unix.O_RDONLY, func(file descriptor) error {
		for ctx.Err() == nil {
			wasComplete := isComplete()
			length, err := file.readBytes(data)
			if err == nil {
				err = verifier.verifyRecords(data[:length])
			}
			switch {
			case err != nil:
				return err
			case length == 0 && wasComplete:
				return verifier.verifyCounts(c.recordCounts)
			case length < len(data) && !wasComplete:
				clock.Sleep(ctx, tailPollInterval)
			}
		}
		return context.Cause(ctx)
	})
	if errors.Is(err, errMismatch) {
		return fmt.Errorf("%s: %w", path, err)
	}
	return classifyAbsence(err)
}
