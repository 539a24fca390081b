package bench

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/buffer"
)

const (
	// dataFileName is the file of each case that has only one.
	dataFileName = "data"
	// bulkCallSize is the size of the calls that are not measured.
	bulkCallSize = 4 << 20
)

// WriteLatency times the O_SYNC writes of one thread that extends one file.
type WriteLatency struct {
	WriteSize int64
	Duration  time.Duration

	fileSize int64
}

func (c *WriteLatency) validate() error {
	return validateRange("write size", c.WriteSize, maximumCallSize)
}

func (c *WriteLatency) writeFiles(ctx context.Context, run *caseRun) error {
	writeBuffer := buffer.Allocate(int(c.WriteSize))
	defer writeBuffer.Release()
	var latencies []time.Duration
	if err := useFile(run.getPath(0, dataFileName), createFlags|unix.O_SYNC, func(file descriptor) error {
		_, err := repeatUntilDeadline(ctx, time.Now().Add(c.Duration), func(int) error {
			run.content.Fill(writeBuffer.Bytes(), c.fileSize)
			c.fileSize += c.WriteSize
			startTime := time.Now()
			err := file.writeBytes(writeBuffer.Bytes())
			latencies = append(latencies, time.Since(startTime))
			return err
		})
		return err
	}); err != nil {
		return err
	}
	slices.Sort(latencies)
	run.metrics["p50_milliseconds"] = getPercentile(latencies, 50).Seconds() * 1e3
	run.metrics["p99_milliseconds"] = getPercentile(latencies, 99).Seconds() * 1e3
	run.metrics["write_count"] = float64(len(latencies))
	return nil
}

func (c *WriteLatency) verifyFiles(ctx context.Context, run *caseRun) error {
	return verifyFile(ctx, run.getPath(1, dataFileName), run.content.GetSpan(0, c.fileSize), bulkCallSize)
}

// getPercentile returns the nearest-rank percentile of sorted, which is not empty.
func getPercentile(sorted []time.Duration, percent int) time.Duration {
	return sorted[(len(sorted)*percent-1)/100]
}
