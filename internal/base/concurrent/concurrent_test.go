package concurrent_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/concurrent"
)

func TestGroupWaitsForAcceptedTasksAndRefusesLaterOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group, ctx := concurrent.NewGroup()
		startTime := time.Now()
		require.True(t, group.StartTask(func() {
			<-ctx.Done()
			time.Sleep(time.Second)
		}))
		group.Cancel()
		assert.False(t, group.BeginTask())
		assert.False(t, group.StartTask(func() { t.Error("a task ran after Cancel") }))
		group.Wait()
		assert.Equal(t, time.Second, time.Since(startTime))
	})
}

func TestMapKeepsOrderAndLimitsConcurrency(t *testing.T) {
	for concurrency, expectedDuration := range map[int]time.Duration{1: 6 * time.Second, concurrent.Unlimited: 3 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			results := concurrent.Map([]int{3, 1, 2}, concurrency, func(seconds int) int {
				time.Sleep(time.Duration(seconds) * time.Second)
				return -seconds
			})
			assert.Equal(t, []int{-3, -1, -2}, results)
			assert.Equal(t, expectedDuration, time.Since(startTime))
		})
	}
}

func TestStoreMaxAndStoreMinKeepExtremes(t *testing.T) {
	var highest, lowest atomic.Int64
	for _, value := range []int64{2, -3, 5, -1} {
		concurrent.StoreMax(&highest, value)
		concurrent.StoreMin(&lowest, value)
	}
	assert.EqualValues(t, 5, highest.Load())
	assert.EqualValues(t, -3, lowest.Load())
}
