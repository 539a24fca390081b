package runner

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"
	"regexp"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// progressTimeout ends a process that loops without advancing virtual time. A seed needs about
	// two seconds, and over a minute if it repairs hundreds of tables on a loaded machine.
	progressTimeout = time.Minute
	// seedTimeout ends a process that advances virtual time without end.
	seedTimeout = 4 * time.Minute
)

// progressWriter collects the output of a seed, and restarts timer at each report of progress.
type progressWriter struct {
	output bytes.Buffer
	timer  *time.Timer
}

func (w *progressWriter) Write(data []byte) (int, error) {
	if bytes.Contains(data, []byte("progress: ")) {
		w.timer.Reset(progressTimeout)
	}
	return w.output.Write(data)
}

var (
	summaryPattern = regexp.MustCompile(`(?m)^summary: (.*)$`)
	failurePattern = regexp.MustCompile(`(?m)(violation of .*|^panic: .*|^fatal error: .*|^SIGQUIT.*|Error: .*\n.*)$`)
)

// Result describes the run of one seed.
type Result struct {
	Seed uint64
	// Summary holds the digest of the run and its counters. It is empty if the process crashed.
	Summary string
	// Failure is the first cause of failure in Output, or empty if the seed passed.
	Failure string
	Output  string
	CPUTime time.Duration
}

// RunSeed runs one seed. arguments are further flags of the test binary.
func (b Binary) RunSeed(ctx context.Context, seed uint64, arguments ...string) Result {
	ctx, cancel := context.WithTimeout(ctx, seedTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, string(b), append([]string{"-test.run=^TestSeed$", fmt.Sprintf("-seed=%d", seed)}, arguments...)...)
	command.Env = []string{"GOMAXPROCS=1", "GOGC=off"}
	// SIGQUIT prints the stack of every goroutine.
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGQUIT) }
	writer := &progressWriter{timer: time.AfterFunc(progressTimeout, cancel)}
	defer writer.timer.Stop()
	command.Stdout, command.Stderr = writer, writer
	err := command.Run()
	result := Result{Seed: seed, Output: writer.output.String()}
	if state := command.ProcessState; state != nil {
		result.CPUTime = state.UserTime() + state.SystemTime()
	}
	if match := summaryPattern.FindStringSubmatch(result.Output); match != nil {
		result.Summary = match[1]
	}
	if err != nil {
		if result.Failure = failurePattern.FindString(result.Output); result.Failure == "" {
			result.Failure = err.Error()
		}
	}
	return result
}

// RunSeeds runs seedCount seeds from firstSeed, processCount at a time. It passes each
// result to handleResult, one at a time, and starts no more seeds once handleResult returns false.
// A seed that the end of ctx interrupts has no result.
func (b Binary) RunSeeds(ctx context.Context, firstSeed, seedCount uint64, processCount int, handleResult func(Result) bool) {
	var mutex sync.Mutex
	isAccepting, stopAccepting := context.WithCancel(ctx)
	defer stopAccepting()
	var processes errgroup.Group
	processes.SetLimit(processCount)
	for index := uint64(0); index < seedCount && isAccepting.Err() == nil; index++ {
		processes.Go(func() error {
			result := b.RunSeed(ctx, firstSeed+index)
			mutex.Lock()
			defer mutex.Unlock()
			if ctx.Err() == nil && !handleResult(result) {
				stopAccepting()
			}
			return nil
		})
	}
	_ = processes.Wait() // No function returns an error.
}
