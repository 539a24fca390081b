package content

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
)

// slowReadDuration is how long a read of the data to write may hold a budget that all writes share.
const slowReadDuration = 100 * time.Millisecond

// ReadWithinBudget is readFull for a caller that holds len(destination) of budget,
// before and after the call. The caller of a write controls how long its data takes
// to read, as with a buffer that maps a stalled filesystem. A slow read therefore
// calls onSlowRead, and releases its part of the budget until it has ended.
func ReadWithinBudget(budget *semaphore.Weighted, data io.ReaderAt, destination []byte, position int64, onSlowRead func()) error {
	length := int64(len(destination))
	timer := time.AfterFunc(slowReadDuration, func() {
		onSlowRead()
		budget.Release(length)
	})
	err := readInParallel(data, destination, position)
	if !timer.Stop() {
		_ = budget.Acquire(context.Background(), length) // Every holder has a timeout.
	}
	return err
}

// readInParallel makes one call of data for each piece.
func readInParallel(data io.ReaderAt, destination []byte, position int64) error {
	var reads errgroup.Group
	for start := PieceSize; start < len(destination); start += PieceSize {
		reads.Go(func() error {
			return readFull(data, destination[start:min(start+PieceSize, len(destination))], position+int64(start))
		})
	}
	return cmp.Or(readFull(data, destination[:min(PieceSize, len(destination))], position), reads.Wait())
}

func readFull(data io.ReaderAt, destination []byte, position int64) error {
	count, err := data.ReadAt(destination, position)
	if count == len(destination) {
		return nil
	}
	if err == nil || errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return fmt.Errorf("read %d bytes at position %d of the data to write: %w", len(destination), position, err)
}
