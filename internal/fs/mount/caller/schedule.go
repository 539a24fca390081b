package caller

import (
	"bytes"
	"cmp"
	"os"
	"time"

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

// WatchReply returns a function that reports whether threadID has had the time to apply the reply to its
// request, or cannot be inspected. That function is not safe for concurrent use.
func WatchReply(threadID uint32) (hasApplied func() bool) {
	const minRunTime = uint64(time.Millisecond)
	var startTime uint64
	return func() bool {
		if function, _ := readFile(threadFile{threadID, "wchan"}); bytes.Contains(function, []byte("request")) {
			return false // This is request_wait_answer, or a caller in which it is inlined.
		}
		runTime, isRunnable := getRunTime(threadID)
		startTime = cmp.Or(startTime, runTime)
		return !isRunnable || runTime-startTime >= minRunTime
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
