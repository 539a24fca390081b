package bench

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const recordSize = 200

// Append times workers on all mounts that append records to one file with O_APPEND and O_SYNC.
type Append struct {
	WorkerCount int
	Duration    time.Duration

	// recordCounts holds the number of acknowledged records of each worker.
	recordCounts []int
}

func (c *Append) validate() error {
	return validateRange("worker count", c.WorkerCount, maximumWorkerCount)
}

// fillRecord sets record to workerIndex, followed by bytes that are unique to the record.
func (c *Append) fillRecord(record []byte, content keystream, workerIndex, recordIndex int) {
	content.fill(record, int64(recordIndex*c.WorkerCount+workerIndex)*recordSize)
	binary.BigEndian.PutUint32(record, uint32(workerIndex))
}

func (c *Append) writeFiles(ctx context.Context, run *caseRun) error {
	if err := createEmptyFile(run.getPath(0, dataFileName)); err != nil {
		return err
	}
	c.recordCounts = make([]int, c.WorkerCount)
	deadline := time.Now().Add(c.Duration)
	elapsed, err := runWorkers(ctx, c.WorkerCount, func(ctx context.Context, workerIndex int) error {
		record := make([]byte, recordSize)
		return useFile(run.getPath(workerIndex, dataFileName), unix.O_WRONLY|unix.O_APPEND|unix.O_SYNC, func(file descriptor) (err error) {
			c.recordCounts[workerIndex], err = repeatUntilDeadline(ctx, deadline, func(recordIndex int) error {
				c.fillRecord(record, run.content, workerIndex, recordIndex)
				return file.writeBytes(record)
			})
			return err
		})
	})
	run.metrics["record_count"] = float64(sumCounts(c.recordCounts))
	run.metrics["appends_per_second"] = run.metrics["record_count"] / elapsed.Seconds()
	return err
}

// verifyFiles reads through every mount, because each of them has written a part of the file.
func (c *Append) verifyFiles(ctx context.Context, run *caseRun) error {
	return repeatCount(ctx, len(run.directories), func(mountIndex int) error {
		path := run.getPath(mountIndex, dataFileName)
		data, err := os.ReadFile(path)
		if err != nil {
			return classifyAbsence(err)
		}
		if err := c.verifyRecords(data, run.content); err != nil {
			return fmt.Errorf("%w: %s: %w", errMismatch, path, err)
		}
		return nil
	})
}

// verifyRecords expects each acknowledged record exactly once, in the order of its worker, and nothing else.
func (c *Append) verifyRecords(data []byte, content keystream) error {
	if expectedSize := sumCounts(c.recordCounts) * recordSize; len(data) != expectedSize {
		return fmt.Errorf("size %d, expected %d", len(data), expectedSize)
	}
	nextIndexes := make([]int, c.WorkerCount)
	expected := make([]byte, recordSize)
	for offset := 0; offset < len(data); offset += recordSize {
		record := data[offset : offset+recordSize]
		workerIndex := int(binary.BigEndian.Uint32(record))
		if workerIndex >= c.WorkerCount || nextIndexes[workerIndex] == c.recordCounts[workerIndex] {
			return fmt.Errorf("unexpected record of worker %d at offset %d", workerIndex, offset)
		}
		c.fillRecord(expected, content, workerIndex, nextIndexes[workerIndex])
		if !bytes.Equal(record, expected) {
			return fmt.Errorf("expected record %d of worker %d at offset %d", nextIndexes[workerIndex], workerIndex, offset)
		}
		nextIndexes[workerIndex]++
	}
	return nil
}
