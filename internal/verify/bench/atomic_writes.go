package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/verify/workload"
)

const (
	// maximumKillDelay is about the longest commit without overload.
	maximumKillDelay = 300 * time.Millisecond
	sizePollInterval = 200 * time.Millisecond
	// commitPollInterval is the period in which the file of a writer is examined that is killed after its commit point.
	commitPollInterval = 2 * time.Millisecond
)

// CommandFactory returns a nereid command that is configured for the cluster under test and ends with ctx.
type CommandFactory func(ctx context.Context, arguments ...string) *exec.Cmd

// AtomicWorkload is the part of an AtomicConfig on which all participants must agree.
type AtomicWorkload struct {
	// WriterCount is per participant.
	WriterCount int
	FileSize    int64
	// CommitWindow is the time over which the commits are spread.
	CommitWindow time.Duration
}

// AtomicConfig configures RunAtomicWrites.
type AtomicConfig struct {
	AtomicWorkload
	// Mounts must show the root of the cluster's filesystem.
	Mounts      []string
	Participant Participant
	NewCommand  CommandFactory
}

// AtomicResult summarizes the writes of all participants.
type AtomicResult struct {
	// AcknowledgedCount writes must be whole, and KilledWhileStagingCount absent. The others may be either.
	AcknowledgedCount          int `json:"acknowledged_count"`
	KilledWhileStagingCount    int `json:"killed_while_staging_count"`
	KilledWhileCommittingCount int `json:"killed_while_committing_count"`
	WholeCount                 int `json:"whole_count"`
	AbsentCount                int `json:"absent_count"`
	// StagingSeconds ends when every surviving writer has received all its bytes, and none has committed.
	StagingSeconds       float64     `json:"staging_seconds"`
	LongestCommitSeconds float64     `json:"longest_commit_seconds"`
	Reclamation          Reclamation `json:"reclamation"`
	Failures
}

// writeOutcome is what the next participant may find of one write.
type writeOutcome struct {
	MayBeWhole, MayBeAbsent bool
	SentBytes               int64
}

// atomicWriter is one `nereid write` process, which is a client with its own session.
type atomicWriter struct {
	command       *exec.Cmd
	input         io.WriteCloser
	standardError bytes.Buffer
	outcome       writeOutcome
}

type atomicRun struct {
	AtomicConfig
	*sharedRun
	mutex  sync.Mutex
	result AtomicResult
}

// RunAtomicWrites stages one large transaction in each of many client processes,
// until all are in flight, and then commits them. Of each six clients it kills one
// while it stages and one while it commits. Another participant checks that each
// file is whole or absent, and participant 0 that the abandoned bytes are reclaimed.
func RunAtomicWrites(ctx context.Context, config AtomicConfig) (total AtomicResult, err error) {
	if err := errors.Join(validateRange("writer count", config.WriterCount, maximumWorkerCount), validateRange("file size", config.FileSize, maximumFileSize)); err != nil {
		return total, err
	}
	results, err := runParticipant(ctx, config.Participant, config.Mounts, "atomic", config.AtomicWorkload, func(ctx context.Context, shared *sharedRun) (AtomicResult, error) {
		run := &atomicRun{AtomicConfig: config, sharedRun: shared}
		err := run.execute(ctx)
		return run.result, err
	})
	for index, result := range results {
		if index == 0 {
			total = result
			continue
		}
		total.AcknowledgedCount += result.AcknowledgedCount
		total.KilledWhileStagingCount += result.KilledWhileStagingCount
		total.KilledWhileCommittingCount += result.KilledWhileCommittingCount
		total.WholeCount += result.WholeCount
		total.AbsentCount += result.AbsentCount
		total.LongestCommitSeconds = max(total.LongestCommitSeconds, result.LongestCommitSeconds)
		total.mergeFailures(result.Failures)
	}
	return total, err
}

func (r *atomicRun) execute(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx) // ends the writers after an error
	defer cancel()
	initialUsedBytes, err := measureUsedBytes(r.directories[0])
	if err := errors.Join(err, r.waitForParticipants(ctx, "measured")); err != nil {
		return err
	}
	watching, endWatching := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() { r.watchSizes(watching) })
	outcomes, err := r.writeFiles(ctx)
	endWatching()
	watcher.Wait()
	if err != nil {
		return err
	}

	var own struct{ LiveBytes, AbandonedBytes int64 }
	_, _ = runWorkers(ctx, r.WriterCount, func(ctx context.Context, index int) error {
		outcome := outcomes[r.getPreviousIndex()][index]
		isWhole, err := r.verifyWrite(ctx, index, outcome)
		r.updateResult(func(result *AtomicResult) {
			switch {
			case result.recordFailure(err):
			case isWhole:
				result.WholeCount++
				own.LiveBytes += r.FileSize
			default:
				result.AbsentCount++
				own.AbandonedBytes += outcome.SentBytes
			}
		})
		return nil
	})
	sizes, err := exchangeMessages(ctx, r.participant, r.directories[0], "verified", own)
	if err != nil || r.participant.Index != 0 {
		return err
	}
	for _, other := range sizes[1:] {
		own.LiveBytes, own.AbandonedBytes = own.LiveBytes+other.LiveBytes, own.AbandonedBytes+other.AbandonedBytes
	}
	r.result.Reclamation, err = r.waitForReclamation(ctx, initialUsedBytes, own.LiveBytes, own.AbandonedBytes)
	r.result.recordFailure(err)
	return context.Cause(ctx)
}

func (r *atomicRun) updateResult(update func(*AtomicResult)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(&r.result)
}

func (r *atomicRun) describeFile(participantIndex, writerIndex int) (name string, content workload.Span) {
	name = fmt.Sprintf("file-%d-%d", participantIndex, writerIndex)
	return name, workload.NewKeystream(r.seeds[participantIndex]+name).GetSpan(0, r.FileSize)
}

// writeFiles returns the outcomes of all participants.
func (r *atomicRun) writeFiles(ctx context.Context) ([][]writeOutcome, error) {
	const killedWhileStaging, killedWhileCommitting, outcomeKindCount = 1, 2, 6
	getOutcomeKind := func(index int) int { return (r.participant.Index*r.WriterCount + index) % outcomeKindCount }
	writers := make([]*atomicWriter, r.WriterCount)
	startTime := time.Now()
	// The writers outlive this phase, so they do not use its context.
	if _, err := runWorkers(ctx, len(writers), func(_ context.Context, index int) (err error) {
		writers[index], err = r.stageWrite(ctx, index, getOutcomeKind(index) == killedWhileStaging)
		return err
	}); err != nil {
		return nil, err
	}
	if err := r.waitForParticipants(ctx, "staged"); err != nil {
		return nil, err
	}
	r.updateResult(func(result *AtomicResult) { result.StagingSeconds = time.Since(startTime).Seconds() })
	outcomes := make([]writeOutcome, len(writers))
	_, _ = runWorkers(ctx, len(writers), func(ctx context.Context, index int) error {
		if writer := writers[index]; writer.command.ProcessState == nil && clock.Sleep(ctx, rand.N(r.CommitWindow+1)) {
			r.commitWrite(ctx, index, writer, getOutcomeKind(index) == killedWhileCommitting)
		}
		outcomes[index] = writers[index].outcome
		return nil
	})
	return exchangeMessages(ctx, r.participant, r.directories[0], "committed", outcomes)
}

// stageWrite starts a writer and sends it the file, or with isKilled kills it after a part.
func (r *atomicRun) stageWrite(ctx context.Context, index int, isKilled bool) (_ *atomicWriter, err error) {
	name, content := r.describeFile(r.participant.Index, index)
	writer := &atomicWriter{command: r.NewCommand(ctx, "write", path.Join("/", filepath.Base(r.directories[0]), name))}
	writer.command.Stderr, writer.outcome.MayBeAbsent = &writer.standardError, true
	if writer.input, err = writer.command.StdinPipe(); err != nil {
		return nil, err
	}
	if err := writer.command.Start(); err != nil {
		return nil, err
	}
	if isKilled {
		content.End = 1 + rand.N(content.End)
	}
	err = writeSpan(ctx, content, func(data []byte) error {
		length, err := writer.input.Write(data)
		writer.outcome.SentBytes += int64(length)
		return err
	})
	if err != nil || isKilled {
		_ = writer.command.Process.Kill() // it may have exited
		exitErr := writer.wait()
		r.updateResult(func(result *AtomicResult) {
			if err != nil {
				result.recordFailure(exitErr)
			} else {
				result.KilledWhileStagingCount++
			}
		})
	}
	return writer, context.Cause(ctx)
}

func (w *atomicWriter) wait() error {
	if err := w.command.Wait(); err != nil {
		return fmt.Errorf("%v: %w: %s", w.command, err, bytes.TrimSpace(w.standardError.Bytes()))
	}
	return nil
}

// commitWrite ends the input of writer, which then commits.
func (r *atomicRun) commitWrite(ctx context.Context, index int, writer *atomicWriter, isKilled bool) {
	startTime := time.Now()
	_ = writer.input.Close() // wait reports a failure of the writer
	var killer sync.WaitGroup
	defer killer.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if isKilled {
		killer.Go(func() {
			r.waitForKillTime(ctx, index)
			_ = writer.command.Process.Kill() // it may have exited
		})
	}
	err := writer.wait()
	writer.outcome.MayBeWhole, writer.outcome.MayBeAbsent = true, err != nil
	r.updateResult(func(result *AtomicResult) {
		result.LongestCommitSeconds = max(result.LongestCommitSeconds, time.Since(startTime).Seconds())
		if err != nil && isKilled && !writer.command.ProcessState.Exited() {
			result.KilledWhileCommittingCount++
		} else if !result.recordFailure(err) {
			result.AcknowledgedCount++
		}
	})
}

// waitForKillTime waits for a short random delay, or equally often until the file of writer index appears.
// Some kills therefore follow the commit point, however long overload makes a commit.
func (r *atomicRun) waitForKillTime(ctx context.Context, index int) {
	if rand.N(2) == 0 {
		clock.Sleep(ctx, rand.N(maximumKillDelay>>rand.N(4)))
		return
	}
	name, _ := r.describeFile(r.participant.Index, index)
	for clock.Sleep(ctx, commitPollInterval) {
		if _, err := os.Stat(r.getPath(index, name)); err == nil {
			return
		}
	}
}

// watchSizes checks, until ctx ends, that no file of the previous participant appears in part or disappears.
func (r *atomicRun) watchSizes(ctx context.Context) {
	wasWhole := make([]bool, r.WriterCount)
	for clock.Sleep(ctx, sizePollInterval) {
		for index := range wasWhole {
			isWhole, err := r.checkSize(index, writeOutcome{MayBeWhole: true, MayBeAbsent: !wasWhole[index]})
			if err != nil {
				r.updateResult(func(result *AtomicResult) { result.recordFailure(err) })
				return
			}
			wasWhole[index] = isWhole
		}
	}
}

// checkSize reports whether file index of the previous participant exists, and compares that with outcome.
func (r *atomicRun) checkSize(index int, outcome writeOutcome) (isWhole bool, err error) {
	name, _ := r.describeFile(r.getPreviousIndex(), index)
	info, err := os.Stat(r.getPath(index, name))
	switch {
	case errors.Is(err, fs.ErrNotExist) && outcome.MayBeAbsent:
		return false, nil
	case err != nil:
		return false, classifyAbsence(err)
	case !outcome.MayBeWhole:
		return false, fmt.Errorf("%w: %s exists, but its writer never committed", errMismatch, name)
	case info.Size() != r.FileSize:
		return false, fmt.Errorf("%w: %s has size %d, expected %d", errMismatch, name, info.Size(), r.FileSize)
	}
	return true, nil
}

func (r *atomicRun) verifyWrite(ctx context.Context, index int, outcome writeOutcome) (isWhole bool, err error) {
	if isWhole, err = r.checkSize(index, outcome); !isWhole {
		return false, err
	}
	name, content := r.describeFile(r.getPreviousIndex(), index)
	return true, verifyFile(ctx, r.getPath(index, name), content, bulkCallSize)
}
