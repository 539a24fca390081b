package caller

// execve can wait for the AIO requests of its former memory while it holds exec_update_lock, which almost
// every inspection of the process needs. Only a fatal signal ends that wait, so a request abandons the inspection.

import (
	"fmt"
	"os"
	"sync/atomic"
	"time"
)

// execCheckInterval separates the checks whether an inspection is waiting for execve.
const execCheckInterval = 10 * time.Millisecond

var mayBlockExec atomic.Bool

// RecordExecHazard must precede each request for which execve can wait with that lock.
func RecordExecHazard() { mayBlockExec.Store(true) }

// inspectUnlessExecuting returns the result of inspect, or ErrNotInspectable if threadID is replacing its memory.
// inspect then continues after the return, so it may use nothing that the caller frees or reuses.
func inspectUnlessExecuting[T any](threadID uint32, inspect func() (T, error)) (T, error) {
	if !mayBlockExec.Load() {
		return inspect()
	}
	var value, zero T
	var err error
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		value, err = inspect()
	}()
	for {
		select {
		case <-ended:
			return value, err
		case <-time.After(execCheckInterval):
		}
		// Reading status needs no lock. The new memory has no program yet.
		status, _ := os.ReadFile(threadFile{threadID, "status"}.getPath())
		if size, parseError := findNumber(status, "VmExe:"); parseError == nil && size == 0 {
			return zero, fmt.Errorf("%w: thread %d is in execve", ErrNotInspectable, threadID)
		}
	}
}
