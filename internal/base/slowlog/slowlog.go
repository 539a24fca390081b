// Package slowlog logs slow requests with the steps in which they waited.
//
// The owner of a request makes a Trace its context. Any layer below brackets a
// wait with BeginStep and End. A step that is not slow costs two readings of the
// clock and no allocation.
package slowlog

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// minRequestDuration exceeds an ordinary failover.
	minRequestDuration = time.Second
	minStepDuration    = 50 * time.Millisecond
	maxStepCount       = 16
	// A Log writes burstLineCount lines at once, and then one in each lineInterval.
	burstLineCount = 50
	lineInterval   = time.Second
)

// Log writes the slow requests of one process. It is safe for concurrent use.
type Log struct {
	logger  *slog.Logger
	limiter *rate.Limiter
}

// New returns a Log that writes to logger.
func New(logger *slog.Logger) *Log {
	return &Log{logger: logger, limiter: rate.NewLimiter(rate.Every(lineInterval), burstLineCount)}
}

// Write logs trace with attributes, unless the rate limit is reached.
func (l *Log) Write(trace *Trace, attributes ...any) {
	if !l.limiter.Allow() {
		return
	}
	trace.mutex.Lock()
	steps := strings.Join(trace.steps, "; ")
	trace.mutex.Unlock()
	l.logger.With(attributes...).Warn("slow request", "duration", time.Since(trace.startTime).Round(time.Millisecond), "steps", steps)
}

// Trace is the context of one request. It is safe for concurrent use after Begin.
type Trace struct {
	context.Context
	startTime time.Time

	mutex sync.Mutex
	steps []string
}

type traceKey struct{}

// Begin starts the request, as a child of parent.
func (t *Trace) Begin(parent context.Context) {
	t.Context, t.startTime = parent, time.Now()
}

// Value lets the steps below find the trace.
func (t *Trace) Value(key any) any {
	if key == (traceKey{}) {
		return t
	}
	return t.Context.Value(key)
}

// IsSlow reports whether the request has taken long enough for Log.Write.
func (t *Trace) IsSlow() bool {
	return time.Since(t.startTime) >= minRequestDuration
}

// Step is one wait of a request.
type Step struct {
	startTime time.Time
}

// BeginStep starts a step.
func BeginStep() Step {
	return Step{startTime: time.Now()}
}

// IsSlow reports whether End would record the step. It spares formatting a description.
func (s Step) IsSlow() bool {
	return time.Since(s.startTime) >= minStepDuration
}

// End adds a slow step to the trace of ctx, if there is one, as "OFFSET+DURATION description".
func (s Step) End(ctx context.Context, description string) {
	if !s.IsSlow() {
		return
	}
	trace, hasTrace := ctx.Value(traceKey{}).(*Trace)
	if !hasTrace {
		return
	}
	trace.mutex.Lock()
	defer trace.mutex.Unlock()
	if len(trace.steps) < maxStepCount {
		offset, duration := s.startTime.Sub(trace.startTime), time.Since(s.startTime)
		trace.steps = append(trace.steps, fmt.Sprintf("%d+%dms %s", offset.Milliseconds(), duration.Milliseconds(), description))
	}
}
