package bench

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Tail times one writer that extends a file with O_SYNC writes, while readers on the other mounts follow its end.
type Tail struct {
	ReaderCount int
	WriteSize   int64
	Duration    time.Duration

	fileSize int64
}

func (c *Tail) validate() error {
	return errors.Join(validateRange("reader count", c.ReaderCount, maximumWorkerCount), validateRange("write size", c.WriteSize, maximumCallSize))
}

func (c *Tail) writeFiles(ctx context.Context, run *caseRun) error {
	return useFile(run.getPath(0, dataFileName), createFlags|unix.O_SYNC, func(file descriptor) error {
		var finalSize atomic.Int64
		finalSize.Store(unknownSize)
		var writeDuration time.Duration
		elapsed, err := runWorkers(ctx, 1+c.ReaderCount, func(ctx context.Context, workerIndex int) error {
			if workerIndex > 0 {
				path := run.getPath(1+workerIndex%(len(run.mounts)-1), dataFileName)
				return followFile(ctx, path, run.content.GetSpan(0, maximumFileSize), bulkCallSize, finalSize.Load)
			}
			data, startTime := make([]byte, c.WriteSize), time.Now()
			_, err := repeatUntilDeadline(ctx, startTime.Add(c.Duration), func(int) error {
				run.content.Fill(data, c.fileSize)
				c.fileSize += c.WriteSize
				return file.writeBytes(data)
			})
			if writeDuration = time.Since(startTime); err == nil {
				finalSize.Store(c.fileSize)
			}
			return err
		})
		run.metrics["write_mb_per_second"] = getMBPerSecond(c.fileSize, writeDuration)
		run.metrics["tail_lag_seconds"] = (elapsed - writeDuration).Seconds()
		return err
	})
}

func (c *Tail) verifyFiles(ctx context.Context, run *caseRun) error {
	return verifyFile(ctx, run.getPath(1, dataFileName), run.content.GetSpan(0, c.fileSize), bulkCallSize)
}
