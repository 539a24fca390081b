package clock_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nereidfs/nereid/internal/base/clock"
)

func TestAdvancingQueueRestartsEveryEnclosingCallTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		outer, cancelOuter := clock.WithCallTimeout(t.Context(), 2*time.Second)
		defer cancelOuter()
		inner, cancelInner := clock.WithCallTimeout(outer, time.Second)
		defer cancelInner()
		endWait := clock.BeginQueueWait(inner, time.Now)
		time.Sleep(time.Minute)
		endWait()

		stallTime := time.Now()
		defer clock.BeginQueueWait(inner, func() time.Time { return time.Time{} })()
		<-inner.Done()
		assert.Equal(t, time.Second, time.Since(stallTime))
		<-outer.Done()
		assert.Equal(t, 2*time.Second, time.Since(stallTime))
		assert.Equal(t, context.DeadlineExceeded, outer.Err())
	})
}
