package testcluster

import (
	"log/slog"
	"strings"
	"sync"
	"testing"
)

// maxLogLineCount is the number of most recent lines that a failed test prints.
const maxLogLineCount = 300

// logTail is an io.Writer that keeps its last writes.
type logTail struct {
	mutex sync.Mutex
	lines []string
}

func (l *logTail) Write(line []byte) (int, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lines = append(l.lines, string(line))
	l.lines = l.lines[max(0, len(l.lines)-maxLogLineCount):]
	return len(line), nil
}

// newFailureLogger returns a logger whose last lines are printed if tb fails.
func newFailureLogger(tb testing.TB, level slog.Level) *slog.Logger {
	tail := &logTail{}
	tb.Cleanup(func() {
		tail.mutex.Lock()
		defer tail.mutex.Unlock()
		if tb.Failed() {
			tb.Logf("end of the cluster's log:\n%s", strings.Join(tail.lines, ""))
		}
	})
	return slog.New(slog.NewTextHandler(tail, &slog.HandlerOptions{Level: level}))
}
