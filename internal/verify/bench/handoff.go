package bench

import (
	"context"
	"fmt"
	"sync"
	"time"
)

// maximumCallSize is the most that package os passes to one system call.
const maximumCallSize = 1 << 30

// Workload is the part of a HandoffConfig on which all participants must agree.
type Workload struct {
	// WorkerCount is per participant, and FileCount per worker.
	WorkerCount int
	FileCount   int
	FileSize    int64
	// SeparatesDirectories gives each worker its own directory, and so its files their own range.
	SeparatesDirectories bool
	// Duration replaces FileCount if it is positive: every worker hands off files for WarmUp and then for Duration.
	WarmUp, Duration time.Duration
}

// HandoffConfig configures RunHandoff.
type HandoffConfig struct {
	Workload
	// Mounts are paths of the same directory. Worker i writes through mount i
	// and reads through mount i+1, modulo their count.
	Mounts      []string
	WriteSize   int64
	ReadSize    int64
	Participant Participant
	// SyncsWrites opens the files with O_SYNC, without which other filesystems only buffer a write.
	SyncsWrites bool
}

func (c *HandoffConfig) validate() error {
	switch {
	case c.WorkerCount < 1:
		return fmt.Errorf("worker count must be at least 1, got %d", c.WorkerCount)
	case c.FileCount < 1:
		return fmt.Errorf("file count must be at least 1, got %d", c.FileCount)
	case c.WarmUp > 0 && c.Duration <= 0:
		return fmt.Errorf("a warm-up of %v requires a positive duration, got %v", c.WarmUp, c.Duration)
	case c.FileSize < 1:
		return fmt.Errorf("file size must be at least 1 byte, got %d", c.FileSize)
	case c.WriteSize < 1 || c.WriteSize > maximumCallSize:
		return fmt.Errorf("write size must be between 1 byte and 1 GiB, got %d", c.WriteSize)
	case c.ReadSize < 1 || c.ReadSize > maximumCallSize:
		return fmt.Errorf("read size must be between 1 byte and 1 GiB, got %d", c.ReadSize)
	}
	return nil
}

// handoffRun is the state that the workers of one participant share.
type handoffRun struct {
	HandoffConfig
	*sharedRun
}

// RunHandoff runs the handoff and returns the combined result of all
// participants. Failed system calls and mismatches are part of the result; an
// error means that the run could not start or finish.
func RunHandoff(ctx context.Context, config HandoffConfig) (Result, error) {
	if err := config.validate(); err != nil {
		return Result{}, err
	}
	// Buffers are allocated before the barrier, outside the measured interval.
	run := &handoffRun{HandoffConfig: config}
	workers := make([]*worker, config.WorkerCount)
	for index := range workers {
		workers[index] = newWorker(run, index)
	}
	results, err := runParticipant(ctx, config.Participant, config.Mounts, "handoff", config.Workload, func(ctx context.Context, shared *sharedRun) (Result, error) {
		run.sharedRun = shared
		startTime := time.Now()
		results := make([]Result, len(workers))
		var group sync.WaitGroup
		for index, worker := range workers {
			handOffFiles := worker.handOffFiles
			if config.Duration > 0 {
				handOffFiles = (&timedWorker{worker: worker}).handOffFiles
			}
			group.Go(func() { results[index] = handOffFiles(ctx, startTime) })
		}
		group.Wait()
		return mergeResults(results, config.Duration), context.Cause(ctx)
	})
	return mergeResults(results, config.Duration), err
}
