package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/verify/workload"
)

// maximumWriteCount bounds the memory of the plan of MixedWrites.
const maximumWriteCount = 1 << 24

// MixedWrites times workers on all mounts that fill one file with O_SYNC writes
// of log-uniform lengths. Each worker takes the next span that nobody has written.
type MixedWrites struct {
	WorkerCount                int
	FileSize                   int64
	MinWriteSize, MaxWriteSize int64
	// IsShuffled takes the spans in random order instead of by offset.
	IsShuffled bool
	// IsPresized sets the size first. The kernel serializes the writes that extend a file, on each mount.
	IsPresized bool
}

func (c *MixedWrites) validate() error {
	if err := errors.Join(
		validateRange("worker count", c.WorkerCount, maximumWorkerCount),
		validateRange("maximum write size", c.MaxWriteSize, maximumCallSize),
		validateRange("minimum write size", c.MinWriteSize, c.MaxWriteSize),
	); err != nil {
		return err
	}
	return validateRange("file size", c.FileSize, c.MinWriteSize*maximumWriteCount)
}

// planSpans returns the same lengths in every run, so that runs are comparable.
func (c *MixedWrites) planSpans(content workload.Keystream) (spans []workload.Span) {
	random := rand.New(rand.NewPCG(1, 1))
	for offset := int64(0); offset < c.FileSize; offset = spans[len(spans)-1].End {
		length := float64(c.MinWriteSize) * math.Pow(float64(c.MaxWriteSize)/float64(c.MinWriteSize), random.Float64())
		spans = append(spans, content.GetSpan(offset, min(offset+int64(length), c.FileSize)))
	}
	if c.IsShuffled {
		random.Shuffle(len(spans), func(left, right int) { spans[left], spans[right] = spans[right], spans[left] })
	}
	return spans
}

func (c *MixedWrites) writeFiles(ctx context.Context, run *caseRun) error {
	spans := c.planSpans(run.content)
	if c.IsPresized {
		if err := useFile(run.getPath(0, dataFileName), createFlags, func(file descriptor) error {
			return callOnPath("ftruncate", file.path, func() error { return unix.Ftruncate(file.number, c.FileSize) })
		}); err != nil {
			return err
		}
	}
	var takenCount atomic.Int64
	var latencies histogram
	elapsed, err := runWorkers(ctx, c.WorkerCount, func(ctx context.Context, workerIndex int) error {
		writeBuffer := make([]byte, min(c.MaxWriteSize, c.FileSize))
		return useFile(run.getPath(workerIndex, dataFileName), unix.O_WRONLY|unix.O_CREAT|unix.O_SYNC, func(file descriptor) error {
			for index := takenCount.Add(1) - 1; index < int64(len(spans)) && ctx.Err() == nil; index = takenCount.Add(1) - 1 {
				data := writeBuffer[:spans[index].End-spans[index].Start]
				run.content.Fill(data, spans[index].Start)
				if _, err := unix.Seek(file.number, spans[index].Start, io.SeekStart); err != nil {
					return fmt.Errorf("seek in %s: %w", file.path, err)
				}
				startTime := time.Now()
				if err := file.writeBytes(data); err != nil {
					return err
				}
				latencies.recordTimeSince(startTime)
			}
			return context.Cause(ctx)
		})
	})
	histogramSet{"": &latencies}.addMetrics(run.metrics)
	run.metrics["write_mb_per_second"] = getMBPerSecond(c.FileSize, elapsed)
	return err
}

// verifyFiles also times its reads, which show the cost of the fragmentation.
func (c *MixedWrites) verifyFiles(ctx context.Context, run *caseRun) error {
	startTime := time.Now()
	err := verifyFile(ctx, run.getPath(1, dataFileName), run.content.GetSpan(0, c.FileSize), bulkCallSize)
	run.metrics["read_mb_per_second"] = getMBPerSecond(c.FileSize, time.Since(startTime))
	return err
}

func getMBPerSecond(byteCount int64, elapsed time.Duration) float64 {
	return float64(byteCount) / 1e6 / elapsed.Seconds()
}
