package bench

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// sharedRun is one participant's view of a run that all participants have joined.
type sharedRun struct {
	participant Participant
	// directories holds the path of the run directory on each mount of this participant.
	directories []string
	// seeds holds a new random string for each participant.
	seeds []string
}

// announcement is the message with which a participant joins a run.
type announcement[Workload comparable] struct {
	Workload         Workload
	ParticipantCount int
	Seed             string
}

// runParticipant joins the run in the directory benchmarkName-RunName, calls
// execute, and returns the results of all participants, by index. They must agree
// on workload. Both type parameters must survive encoding as JSON. An error of one
// participant ends the context of execute in all others.
//
// The run directory is removed at the end, and after an error only if there is no other participant.
func runParticipant[Workload comparable, Outcome any](
	ctx context.Context, participant Participant, mounts []string, benchmarkName string, workload Workload,
	execute func(context.Context, *sharedRun) (Outcome, error),
) (outcomes []Outcome, err error) {
	if len(mounts) == 0 {
		return nil, errors.New("at least one mount is required")
	}
	if err := participant.validate(); err != nil {
		return nil, err
	}
	if participant.RunName == "" {
		participant.RunName = rand.Text()
	}
	run := &sharedRun{participant: participant}
	for _, mount := range mounts {
		run.directories = append(run.directories, filepath.Join(mount, benchmarkName+"-"+participant.RunName))
	}
	defer func() {
		if err != nil && participant.Count == 1 && !participant.KeepsFiles {
			_ = os.RemoveAll(run.directories[0]) // err is the cause to report
		}
	}()
	if err := createRunDirectory(mounts, run.directories); err != nil {
		return nil, err
	}
	err = run.runWithSharedFailure(ctx, func(ctx context.Context) (err error) {
		if run.seeds, err = exchangeAnnouncements(ctx, run, workload); err != nil {
			return err
		}
		outcome, err := execute(ctx, run)
		if err != nil {
			return err
		}
		outcomes, err = exchangeMessages(ctx, participant, run.directories[0], "result", outcome)
		return err
	})
	if err != nil {
		return nil, err
	}
	return outcomes, participant.leaveRun(ctx, run.directories[0])
}

func exchangeAnnouncements[Workload comparable](ctx context.Context, run *sharedRun, workload Workload) (seeds []string, err error) {
	own := announcement[Workload]{Workload: workload, ParticipantCount: run.participant.Count, Seed: rand.Text()}
	announcements, err := exchangeMessages(ctx, run.participant, run.directories[0], "start", own)
	for index, other := range announcements {
		if other.Workload != own.Workload || other.ParticipantCount != own.ParticipantCount {
			return nil, fmt.Errorf("participant %d has workload %+v and participant count %d, expected %+v and %d",
				index, other.Workload, other.ParticipantCount, own.Workload, own.ParticipantCount)
		}
		seeds = append(seeds, other.Seed)
	}
	return seeds, err
}

// getPath returns the path of name on mount mountIndex, modulo the mount count.
func (r *sharedRun) getPath(mountIndex int, name string) string {
	return filepath.Join(r.directories[mountIndex%len(r.directories)], name)
}

// waitForParticipants is a barrier. Each phase name can be used once in a run.
func (r *sharedRun) waitForParticipants(ctx context.Context, phase string) error {
	_, err := exchangeMessages(ctx, r.participant, r.directories[0], phase, struct{}{})
	return err
}

// getPreviousIndex returns the participant whose files this one verifies.
func (r *sharedRun) getPreviousIndex() int {
	return (r.participant.Index + r.participant.Count - 1) % r.participant.Count
}
