package bench

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
)

const (
	// maximumUnverifiedFileCount bounds the files of one worker that exist at once, and so the disk usage.
	// It is also the factor by which a worker can be faster than the worker that verifies its files.
	maximumUnverifiedFileCount = 4
	// endSuffix marks the first file that a worker does not write, because the run has ended.
	endSuffix = ".end"
)

// measuredInterval is the part of a run whose verified bytes count for the rate.
type measuredInterval struct{ startTime, endTime time.Time }

func (i measuredInterval) containsTime(instant time.Time) bool {
	return !instant.Before(i.startTime) && instant.Before(i.endTime)
}

// timedWorker hands off files until the end of the measured interval. It does not wait for the
// files of the previous participant, because the slowest machine would then limit the whole ring.
type timedWorker struct {
	*worker
	writtenFileCount, receivedFileCount int
	// unverifiedPaths holds the written files whose removal this worker has not yet observed.
	unverifiedPaths []string
}

func (w *timedWorker) handOffFiles(ctx context.Context, startTime time.Time) Result {
	w.interval = measuredInterval{startTime.Add(w.run.WarmUp), startTime.Add(w.run.WarmUp + w.run.Duration)}
	loadContext, cancel := context.WithDeadline(ctx, w.interval.endTime)
	defer cancel()
	w.writeNextFile(ctx, startTime) // has no deadline, so that every worker verifies a file
	for loadContext.Err() == nil {
		previousFileCount := w.writtenFileCount + w.receivedFileCount
		for count := 0; count < maximumUnverifiedFileCount && loadContext.Err() == nil && w.isNextFileReady(); count++ {
			w.receiveNextFile(ctx, startTime)
		}
		if loadContext.Err() == nil && w.countUnverifiedFiles() < maximumUnverifiedFileCount {
			w.writeNextFile(loadContext, startTime)
		}
		if w.writtenFileCount+w.receivedFileCount == previousFileCount {
			clock.Sleep(loadContext, maximumPollInterval)
		}
	}
	w.result.recordFailure(w.receiveRemainingFiles(ctx, startTime))
	return w.result
}

// writeNextFile removes the partial file after a failure or the end of ctx. The next call then uses the same index.
func (w *timedWorker) writeNextFile(ctx context.Context, startTime time.Time) {
	name, plan := w.planFile(w.run.Participant.Index, w.writtenFileCount)
	path := w.run.getPath(w.index, name)
	if err := w.writeFile(ctx, path, plan); err != nil {
		if !errors.Is(err, ctx.Err()) {
			w.result.recordFailure(err)
		}
		_ = os.Remove(path + partialSuffix) // a file that remains fails the next call
		return
	}
	w.writtenFileCount++
	w.unverifiedPaths = append(w.unverifiedPaths, path)
	w.result.WriteSeconds = time.Since(startTime).Seconds()
}

// countUnverifiedFiles returns an upper bound, which is exact if it equals maximumUnverifiedFileCount.
func (w *timedWorker) countUnverifiedFiles() int {
	if len(w.unverifiedPaths) == maximumUnverifiedFileCount {
		w.unverifiedPaths = slices.DeleteFunc(w.unverifiedPaths, func(path string) bool { return errors.Is(w.statFile(path), fs.ErrNotExist) })
	}
	return len(w.unverifiedPaths)
}

// statFile records every error other than fs.ErrNotExist.
func (w *timedWorker) statFile(path string) error {
	err := w.measureCall(func() error {
		_, err := os.Stat(path)
		return err
	})
	if !errors.Is(err, fs.ErrNotExist) {
		w.result.recordFailure(err)
	}
	return err
}

func (w *timedWorker) getNextReceivedPath() string {
	return w.run.getPath(w.index+1, w.getFileName(w.run.getPreviousIndex(), w.receivedFileCount))
}

func (w *timedWorker) isNextFileReady() bool {
	if w.run.Participant.Count == 1 {
		return w.receivedFileCount < w.writtenFileCount
	}
	return w.statFile(w.getNextReceivedPath()) == nil
}

func (w *timedWorker) receiveNextFile(ctx context.Context, startTime time.Time) {
	_, plan := w.planFile(w.run.getPreviousIndex(), w.receivedFileCount)
	w.result.recordFailure(w.verifyAndRemoveFile(ctx, w.getNextReceivedPath(), plan))
	w.receivedFileCount++
	w.result.ElapsedSeconds = time.Since(startTime).Seconds()
}

// receiveRemainingFiles publishes the end of this worker's files, and verifies the files of the previous participant up to their end.
func (w *timedWorker) receiveRemainingFiles(ctx context.Context, startTime time.Time) error {
	endPath := w.run.getPath(w.index, w.getFileName(w.run.Participant.Index, w.writtenFileCount)+endSuffix)
	w.result.recordFailure(os.WriteFile(endPath, nil, 0o666))
	for ctx.Err() == nil {
		if !w.isNextFileReady() {
			path := w.getNextReceivedPath()
			if foundPath, err := w.run.Participant.waitForAnyFile(ctx, path+endSuffix, path); err != nil || foundPath != path {
				return err
			}
		}
		w.receiveNextFile(ctx, startTime)
	}
	return nil
}
