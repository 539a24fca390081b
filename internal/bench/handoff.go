package bench

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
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
	participant := c.Participant
	switch {
	case len(c.Mounts) == 0:
		return errors.New("at least one mount is required")
	case c.WorkerCount < 1:
		return fmt.Errorf("worker count must be at least 1, got %d", c.WorkerCount)
	case c.FileCount < 1:
		return fmt.Errorf("file count must be at least 1, got %d", c.FileCount)
	case c.FileSize < 1:
		return fmt.Errorf("file size must be at least 1 byte, got %d", c.FileSize)
	case c.WriteSize < 1 || c.WriteSize > maximumCallSize:
		return fmt.Errorf("write size must be between 1 byte and 1 GiB, got %d", c.WriteSize)
	case c.ReadSize < 1 || c.ReadSize > maximumCallSize:
		return fmt.Errorf("read size must be between 1 byte and 1 GiB, got %d", c.ReadSize)
	case participant.Count < 1:
		return fmt.Errorf("participant count must be at least 1, got %d", participant.Count)
	case participant.Index < 0 || participant.Index >= participant.Count:
		return fmt.Errorf("participant index must be between 0 and %d, got %d", participant.Count-1, participant.Index)
	case participant.Count > 1 && participant.RunName == "":
		return fmt.Errorf("a run name is required with %d participants", participant.Count)
	case strings.Contains(participant.RunName, "/"):
		return fmt.Errorf("run name %q must not contain a slash", participant.RunName)
	case participant.Timeout <= 0:
		return fmt.Errorf("participant timeout must be positive, got %v", participant.Timeout)
	}
	return nil
}

// announcement is the message with which a participant joins a run.
type announcement struct {
	Workload         Workload
	ParticipantCount int
	// Seed determines the content of the participant's files.
	Seed string
}

// handoffRun is the state that the workers of one participant share.
type handoffRun struct {
	HandoffConfig
	// directories holds the path of the run directory on each mount.
	directories []string
	// announcements is indexed by participant.
	announcements []announcement
}

// RunHandoff runs the handoff and returns the combined result of all
// participants. Failed system calls and mismatches are part of the result; an
// error means that the run could not start or finish.
func RunHandoff(ctx context.Context, config HandoffConfig) (Result, error) {
	if err := config.validate(); err != nil {
		return Result{}, err
	}
	if config.Participant.RunName == "" {
		config.Participant.RunName = rand.Text()
	}
	run := &handoffRun{HandoffConfig: config}
	for _, mount := range config.Mounts {
		run.directories = append(run.directories, filepath.Join(mount, "handoff-"+config.Participant.RunName))
	}
	result, err := run.execute(ctx)
	if err != nil && config.Participant.Count == 1 {
		_ = os.RemoveAll(run.directories[0]) // err is the cause to report
	}
	return result, err
}

func (r *handoffRun) execute(ctx context.Context) (Result, error) {
	if err := createRunDirectory(r.Mounts, r.directories); err != nil {
		return Result{}, err
	}
	// Buffers are allocated before the barrier, outside the measured interval.
	workers := make([]*worker, r.WorkerCount)
	for index := range workers {
		workers[index] = newWorker(r, index)
	}
	if err := r.joinRun(ctx); err != nil {
		return Result{}, err
	}

	startTime := time.Now()
	results := make([]Result, len(workers))
	var group sync.WaitGroup
	for index, worker := range workers {
		group.Go(func() { results[index] = worker.handOffFiles(ctx, startTime) })
	}
	group.Wait()
	if ctx.Err() != nil {
		return Result{}, context.Cause(ctx)
	}

	results, err := exchangeMessages(ctx, r.Participant, r.directories[0], "result", mergeResults(results))
	if err != nil {
		return Result{}, err
	}
	return mergeResults(results), r.Participant.leaveRun(ctx, r.directories[0])
}

func (r *handoffRun) joinRun(ctx context.Context) (err error) {
	own := announcement{Workload: r.Workload, ParticipantCount: r.Participant.Count, Seed: rand.Text()}
	if r.announcements, err = exchangeMessages(ctx, r.Participant, r.directories[0], "start", own); err != nil {
		return err
	}
	for index, other := range r.announcements {
		if other.Workload != own.Workload || other.ParticipantCount != own.ParticipantCount {
			return fmt.Errorf("participant %d has workload %+v and participant count %d, expected %+v and %d",
				index, other.Workload, other.ParticipantCount, own.Workload, own.ParticipantCount)
		}
	}
	return nil
}
