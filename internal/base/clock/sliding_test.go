package clock_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nereidfs/nereid/internal/base/clock"
)

func TestSlidingTimeoutEndsChildrenAtTheLastDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		ctx, cancel := clock.WithSlidingTimeout(t.Context(), time.Second, func() time.Time { return startTime.Add(time.Minute) })
		defer cancel()
		child, cancelChild := context.WithCancel(ctx)
		defer cancelChild()
		<-child.Done()
		assert.Equal(t, time.Minute, time.Since(startTime))
		for _, err := range []error{ctx.Err(), child.Err(), context.Cause(ctx), context.Cause(child)} {
			assert.Equal(t, context.DeadlineExceeded, err)
		}
	})
}

func TestSlidingTimeoutEndsWithItsParent(t *testing.T) {
	parent, cancelParent := context.WithCancel(t.Context())
	ctx, cancel := clock.WithSlidingTimeout(parent, time.Hour, time.Now)
	defer cancel()
	assert.NoError(t, ctx.Err())
	cancelParent()
	<-ctx.Done()
	assert.Equal(t, context.Canceled, ctx.Err())
}

// The sleep stands for the time for which an overloaded process is descheduled.
func TestSlidingTimeoutOutlastsADelayAfterGetDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const checkInterval = 100 * time.Millisecond
		endTime := time.Now().Add(time.Minute)
		ctx, cancel := clock.WithSlidingTimeout(t.Context(), checkInterval, func() time.Time {
			if !time.Now().Before(endTime) {
				return time.Time{}
			}
			defer time.Sleep(2 * checkInterval)
			return time.Now().Add(checkInterval)
		})
		defer cancel()
		<-ctx.Done()
		assert.WithinRange(t, time.Now(), endTime, endTime.Add(2*checkInterval))
	})
}
