package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/verify/workload"
)

const (
	// zipfExponent gives the most popular block about a seventh of the reads of 8,192 blocks.
	zipfExponent = 1.1
	// maximumBlockCount bounds the permutation that scatters the popular blocks.
	maximumBlockCount = 1 << 26
)

// SkewedRead times workers that read blocks of one file with a Zipf distribution,
// through every mount except the one that wrote it.
type SkewedRead struct {
	WorkerCount int
	FileSize    int64
	ReadSize    int64
	Duration    time.Duration
}

func (c *SkewedRead) validate() error {
	if err := errors.Join(validateRange("worker count", c.WorkerCount, maximumWorkerCount), validateRange("read size", c.ReadSize, maximumCallSize)); err != nil {
		return err
	}
	return validateRange("file size", c.FileSize, c.ReadSize*maximumBlockCount)
}

func (c *SkewedRead) writeFiles(ctx context.Context, run *caseRun) error {
	return writeSpanFile(ctx, run.getPath(0, dataFileName), run.content.GetSpan(0, c.FileSize))
}

func (c *SkewedRead) verifyFiles(ctx context.Context, run *caseRun) error {
	blockIndexes := rand.New(rand.NewPCG(1, 1)).Perm(int((c.FileSize-1)/c.ReadSize + 1))
	counts, deadline := make([]int, c.WorkerCount), time.Now().Add(c.Duration)
	var latencies histogram
	elapsed, err := runWorkers(ctx, c.WorkerCount, func(ctx context.Context, workerIndex int) error {
		ranks := rand.NewZipf(rand.New(rand.NewPCG(uint64(workerIndex), 2)), zipfExponent, 1, uint64(len(blockIndexes)-1))
		data := make([]byte, c.ReadSize)
		return useFile(run.getPath(1+workerIndex%(len(run.mounts)-1), dataFileName), unix.O_RDONLY, func(file descriptor) (err error) {
			counts[workerIndex], err = repeatUntilDeadline(ctx, deadline, func(readIndex int) error {
				// The last block comes first, so that every run checks the size.
				blockIndex := len(blockIndexes) - 1
				if readIndex > 0 {
					blockIndex = blockIndexes[ranks.Uint64()]
				}
				defer latencies.recordTimeSince(time.Now())
				return c.verifyBlock(file, data, int64(blockIndex)*c.ReadSize, run.content)
			})
			return err
		})
	})
	histogramSet{"": &latencies}.addMetrics(run.metrics)
	run.metrics["reads_per_second"] = float64(sumCounts(counts)) / elapsed.Seconds()
	return classifyAbsence(err)
}

func (c *SkewedRead) verifyBlock(file descriptor, data []byte, offset int64, content workload.Keystream) error {
	var length int
	if err := callOnPath("pread", file.path, func() (err error) {
		length, err = unix.Pread(file.number, data, offset)
		return err
	}); err != nil {
		return err
	}
	return addPath(file.path, workload.VerifyRead(content.GetSpan(0, c.FileSize), data[:length], offset, c.ReadSize))
}
