package clock_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/clock"
)

func TestMutexWaiterTimesOutAfterTheLastProgressOfTheHolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mutex, startTime := clock.NewCallMutex(), time.Now()
		holder, _ := clock.WithCallProgress(t.Context())
		require.NoError(t, mutex.Lock(holder))
		time.AfterFunc(8*time.Second, func() { clock.RecordProgress(holder) })
		waiter, cancel := clock.WithCallTimeout(t.Context(), 10*time.Second)
		defer cancel()
		assert.ErrorIs(t, mutex.Lock(waiter), context.DeadlineExceeded)
		assert.Equal(t, 18*time.Second, time.Since(startTime))
	})
}

func TestCallThatWaitsForItselfTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mutex := clock.NewCallMutex()
		ctx, cancel := clock.WithCallTimeout(t.Context(), time.Second)
		defer cancel()
		require.NoError(t, mutex.Lock(ctx))
		assert.ErrorIs(t, mutex.Lock(ctx), context.DeadlineExceeded)
	})
}
