package caller

import (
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
