package soak

import (
	"context"
	"fmt"
	"log/slog"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"
)

// MixedWorkload is the part of a MixedConfig on which all participants must agree.
type MixedWorkload struct {
	Duration time.Duration
	// FileRate is the number of files that each participant hands off per second.
	FileRate    float64
	MaxFileSize int64
	// RoundRate scales the rates of each participant's reference reads, and of the workloads of Run.
	RoundRate float64
}

// MixedConfig configures one participant of RunMixed.
type MixedConfig struct {
	MixedWorkload
	// Directories holds the path of the same new directory on each mount of this participant.
	Directories                        []string
	ParticipantIndex, ParticipantCount int
	// Seed is the same for all participants.
	Seed uint64
	// FindingsDirectory is a local directory that receives the details of each finding.
	FindingsDirectory string
	Logger            *slog.Logger
}

// mixedRun is one participant. Its embedded run has the rounds that involve other participants.
type mixedRun struct {
	*run
	MixedConfig
	// active counts each round until its first verification, and unfinished until its removal.
	active, unfinished sync.WaitGroup
}

// RunMixed runs the mixed load on mounts that someone else operates, and injects no fault.
// An error means that the run could not finish. The summary is valid in either case.
//
// RunMixed sets the umask of the process to 0, and must run as root.
func RunMixed(ctx context.Context, config MixedConfig) (Summary, error) {
	unix.Umask(0)
	m := &mixedRun{MixedConfig: config, run: &run{
		config:        Config{Seed: config.Seed, Logger: config.Logger},
		cluster:       &cluster{},
		report:        newReport(config.FindingsDirectory),
		rateFactor:    config.RoundRate,
		finalSpread:   min(time.Minute, config.Duration/5),
		retainedBytes: semaphore.NewWeighted(maxRetainedBytes),
		startTime:     time.Now(),
	}}
	stalls := &stallRecorder{}
	m.observeCall = stalls.observeCall
	for _, directory := range config.Directories {
		descriptor, err := unix.Open(directory, unix.O_PATH|unix.O_CLOEXEC, 0)
		if err != nil {
			return Summary{}, fmt.Errorf("open %s: %w", directory, err)
		}
		defer unix.Close(descriptor)
		m.cluster.rootDescriptors = append(m.cluster.rootDescriptors, descriptor)
	}
	m.lifetime, m.abort = context.WithCancelCause(ctx)
	defer m.abort(nil)
	m.runWorkloads()
	return m.report.summarize(stalls), context.Cause(m.lifetime)
}

func (m *mixedRun) runWorkloads() {
	var endLoad, endRetention context.CancelFunc
	m.load, endLoad = context.WithDeadline(m.lifetime, m.startTime.Add(m.Duration))
	defer endLoad()
	m.retention, endRetention = context.WithCancel(m.lifetime)
	defer endRetention()

	m.newRound(getParticipantDirectory(m.ParticipantIndex)).createDirectory()
	for _, schedule := range workloads {
		m.active.Go(func() { m.startRounds(getParticipantDirectory(m.ParticipantIndex), schedule, &m.active, &m.unfinished) })
	}
	for _, task := range []func(){m.sendHandoffs, m.receiveHandoffs, m.readReferences, m.startSharedLogs} {
		m.active.Go(task)
	}
	m.active.Wait()
	endRetention()
	m.unfinished.Wait()
}

// startRound runs execute in the background, and then the rest of the round that it returns.
func (m *mixedRun) startRound(execute func() (finish func())) {
	m.active.Add(1)
	m.unfinished.Go(func() {
		finish := execute()
		m.active.Done()
		finish()
	})
}

func getParticipantDirectory(participantIndex int) string {
	return "participant-" + strconv.Itoa(participantIndex)
}

// createDirectory creates the directory of the round, unless another participant has.
func (r *round) createDirectory() {
	r.retry(func(c *client) bool {
		return c.try("mkdir", func() error { return ignoreErrno(unix.Mkdir(c.getPath(""), 0o755), unix.EEXIST) })
	})
}
