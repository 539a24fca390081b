package caller

import (
	"bytes"
	"os"

	"github.com/prometheus/procfs"
)

// WatchProgress returns a function that reports whether threadID has run since this call, is not runnable, or cannot be inspected.
func WatchProgress(threadID uint32) (hasProgressed func() bool) {
	startTime, _ := getRunTime(threadID)
	return func() bool {
		runTime, isRunnable := getRunTime(threadID)
		return !isRunnable || runTime != startTime
	}
}

// WatchWakeup returns a function that reports whether threadID, which is blocked, has run since this call or cannot be inspected.
// That function is not safe for concurrent use.
func WatchWakeup(threadID uint32) (hasRun func() bool) {
	path := threadFile{threadID, "schedstat"}.getPath()
	initial, err := os.ReadFile(path)
	hasChanged := err != nil || bytes.HasPrefix(initial, []byte("0 ")) // The kernel can lack these statistics.
	return func() bool {
		if !hasChanged {
			current, _ := os.ReadFile(path)
			hasChanged = !bytes.Equal(current, initial)
		}
		return hasChanged
	}
}

func getRunTime(threadID uint32) (nanoseconds uint64, isRunnable bool) {
	process, err := procfs.NewProc(int(threadID))
	if err != nil {
		return 0, false
	}
	thread, err := process.Thread(int(threadID))
	if err != nil {
		return 0, false
	}
	if status, err := thread.Stat(); err != nil || status.State != "R" {
		return 0, false
	}
	statistics, err := thread.Schedstat()
	return statistics.RunningNanoseconds, err == nil
}
