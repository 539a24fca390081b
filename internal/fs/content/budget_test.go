package content

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
)

func TestWaitForABudgetTimesOutOnlyWithoutProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 10 * time.Second
		shared := newBudget(&kvclient.Client{}, 1)
		reserveByte := func() (reservation, error) {
			ctx, cancel := clock.WithCallTimeout(t.Context(), timeout)
			defer cancel()
			return shared.reserve(ctx, 1)
		}
		var calls sync.WaitGroup
		for range 10 {
			calls.Go(func() {
				if memory, err := reserveByte(); assert.NoError(t, err) {
					time.Sleep(timeout / 2)
					memory.release(true)
				}
			})
		}
		calls.Wait()

		_, err := reserveByte()
		require.NoError(t, err)
		_, err = reserveByte()
		assert.ErrorIs(t, err, context.DeadlineExceeded)
	})
}
