package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/verify/workload"
)

// maximumWorkerCount keeps the threads that block in system calls below the runtime's limit.
const maximumWorkerCount = 4096

// Metrics holds the figures of a case. Each key names its unit.
type Metrics map[string]float64

// Case is one benchmark other than the handoff. A value is valid for one run.
type Case interface {
	validate() error
	// writeFiles creates the files of the case.
	writeFiles(ctx context.Context, run *caseRun) error
	// verifyFiles checks each file through a mount that did not write it.
	verifyFiles(ctx context.Context, run *caseRun) error
}

// caseRun is the state that both phases of a case share.
type caseRun struct {
	shared *sharedRun
	mounts []string
	// directories holds, for each mount, the path of the directory for the files of the case.
	directories []string
	// content is new for each run, so the data of an earlier run cannot match.
	content workload.Keystream
	// metrics is filled by the phase that the case measures, with the figures of all participants.
	metrics Metrics
}

// RunCase runs benchmark in a new directory. It ends at the first failed call or
// mismatch, and returns no metrics then.
func RunCase(ctx context.Context, benchmark Case, mounts []string, participant Participant) (Metrics, error) {
	if participant.Count == 1 && len(mounts) < 2 {
		return nil, fmt.Errorf("mount count must be at least 2, got %d", len(mounts))
	}
	if err := benchmark.validate(); err != nil {
		return nil, err
	}
	workload, err := json.Marshal(benchmark)
	if err != nil {
		return nil, err
	}
	results, err := runParticipant(ctx, participant, mounts, "bench", string(workload), func(ctx context.Context, shared *sharedRun) (Metrics, error) {
		run := newCaseRun(shared, mounts)
		if err := createRunDirectory(mounts, run.directories); err != nil {
			return nil, err
		}
		if err := benchmark.writeFiles(ctx, run); err != nil {
			return nil, err
		}
		return run.metrics, benchmark.verifyFiles(ctx, run)
	})
	if err != nil {
		return nil, err
	}
	return results[participant.Index], nil
}

func newCaseRun(shared *sharedRun, mounts []string) *caseRun {
	run := &caseRun{shared: shared, mounts: mounts, content: workload.NewKeystream(shared.seeds[0]), metrics: Metrics{}}
	for index := range mounts {
		run.directories = append(run.directories, shared.getPath(index, "files"))
	}
	return run
}

// createRunDirectory creates directories[0], and checks that it is visible on all mounts.
func createRunDirectory(mounts, directories []string) error {
	if err := os.Mkdir(directories[0], 0o777); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	for index, directory := range directories {
		if _, err := os.Stat(directory); err != nil {
			return fmt.Errorf("%s and %s must be mounts of the same directory: %w", mounts[0], mounts[index], err)
		}
	}
	return nil
}

// getPath returns the path of name on mount mountIndex, modulo the mount count.
func (r *caseRun) getPath(mountIndex int, name string) string {
	return filepath.Join(r.directories[mountIndex%len(r.directories)], name)
}

// createWorkerDirectories creates a directory for each of this participant's workers, through the mount of that worker.
func (r *caseRun) createWorkerDirectories(workerCount int) error {
	for localIndex := range workerCount {
		workerIndex := r.shared.participant.Index*workerCount + localIndex
		if err := os.Mkdir(r.getPath(workerIndex, fmt.Sprint(workerIndex)), 0o777); err != nil {
			return err
		}
	}
	return nil
}

// runWorkers calls work concurrently and returns the elapsed time. The first error cancels the other workers.
func runWorkers(ctx context.Context, workerCount int, work func(ctx context.Context, workerIndex int) error) (time.Duration, error) {
	group, ctx := errgroup.WithContext(ctx)
	startTime := time.Now()
	for workerIndex := range workerCount {
		group.Go(func() error { return work(ctx, workerIndex) })
	}
	err := group.Wait()
	return time.Since(startTime), err
}

// repeatUntilDeadline calls step with index 0, 1 and so on, at least once, and returns the number of successful calls.
func repeatUntilDeadline(ctx context.Context, deadline time.Time, step func(index int) error) (count int, err error) {
	for ; count == 0 || time.Now().Before(deadline); count++ {
		if err := errors.Join(context.Cause(ctx), step(count)); err != nil {
			return count, err
		}
	}
	return count, nil
}

// repeatCount calls step with each index below count.
func repeatCount(ctx context.Context, count int, step func(index int) error) error {
	for index := range count {
		if err := errors.Join(context.Cause(ctx), step(index)); err != nil {
			return err
		}
	}
	return nil
}

func sumCounts(counts []int) (total int) {
	for _, count := range counts {
		total += count
	}
	return total
}

func validateRange[T int | int64](name string, value, maximum T) error {
	if value < 1 || value > maximum {
		return fmt.Errorf("%s must be between 1 and %d, got %d", name, maximum, value)
	}
	return nil
}
