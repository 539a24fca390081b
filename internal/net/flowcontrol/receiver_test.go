package flowcontrol

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A goroutine that a timer wakes would bypass these.
func TestRunQueueDelayIncludesTheRunnableGoroutines(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const goroutineCount, workDuration = 100, time.Millisecond
	var started, workers sync.WaitGroup
	var isStopped atomic.Bool
	started.Add(goroutineCount)
	for range goroutineCount {
		workers.Go(func() {
			for started.Done(); !isStopped.Load(); runtime.Gosched() {
				for startTime := time.Now(); time.Since(startTime) < workDuration; {
					continue
				}
			}
		})
	}
	started.Wait()
	var totalDelay time.Duration
	const sampleCount = 5
	for range sampleCount {
		totalDelay += measureRunQueueDelay()
	}
	isStopped.Store(true)
	workers.Wait()
	require.Greater(t, totalDelay/sampleCount, goroutineCount*workDuration/4)
}
