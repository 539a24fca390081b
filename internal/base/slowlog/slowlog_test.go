package slowlog

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func runStep(ctx context.Context, description string, duration time.Duration) {
	defer BeginStep().End(ctx, description)
	time.Sleep(duration)
}

func TestLogNamesSlowSteps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var trace Trace
		trace.Begin(t.Context())
		ctx, cancel := context.WithCancel(&trace)
		defer cancel()
		runStep(ctx, "lookup", 10*time.Millisecond)
		runStep(ctx, "recall", 300*time.Millisecond)
		assert.False(t, trace.IsSlow())
		runStep(ctx, "commit", time.Second)
		runStep(t.Context(), "untraced", time.Second)
		assert.True(t, trace.IsSlow())

		var output strings.Builder
		New(slog.New(slog.NewTextHandler(&output, nil))).Write(&trace, "kind", "write")
		assert.Contains(t, output.String(), `kind=write duration=2.31s steps="10+300ms recall; 310+1000ms commit"`)
	})
}

func TestStepsAndLinesAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var trace Trace
		trace.Begin(t.Context())
		for range 2 * maxStepCount {
			runStep(&trace, "retry", time.Second)
		}
		var output strings.Builder
		log := New(slog.New(slog.NewTextHandler(&output, nil)))
		for range 2 * burstLineCount {
			log.Write(&trace)
		}
		assert.Equal(t, burstLineCount, strings.Count(output.String(), "\n"))
		assert.Equal(t, burstLineCount*maxStepCount, strings.Count(output.String(), "retry"))
	})
}
