package bench

import (
	"context"
	"errors"
	"time"
)

const maximumFileSize = 1 << 50

// SequentialRead times one thread that reads and verifies a file from another mount.
type SequentialRead struct {
	FileSize int64
	ReadSize int64
}

func (c *SequentialRead) validate() error {
	return errors.Join(validateRange("file size", c.FileSize, maximumFileSize), validateRange("read size", c.ReadSize, maximumCallSize))
}

func (c *SequentialRead) writeFiles(ctx context.Context, run *caseRun) error {
	return writeSpanFile(ctx, run.getPath(0, dataFileName), run.content.GetSpan(0, c.FileSize))
}

func (c *SequentialRead) verifyFiles(ctx context.Context, run *caseRun) error {
	startTime := time.Now()
	err := verifyFile(ctx, run.getPath(1, dataFileName), run.content.GetSpan(0, c.FileSize), c.ReadSize)
	run.metrics["mb_per_second"] = getMBPerSecond(c.FileSize, time.Since(startTime))
	return err
}
