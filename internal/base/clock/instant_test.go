package clock

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestSuspensionIsMeasuredOnlyAfterAStepOfTheWallClock(t *testing.T) {
	suspension, measureCount := time.Second, 0
	cache := newSuspensionCache(func() time.Duration {
		measureCount++
		return suspension
	})
	assert.Equal(t, time.Second, cache.getDuration(time.Microsecond))
	assert.Equal(t, 1, measureCount)

	assert.Equal(t, time.Second, cache.getDuration(-time.Hour), "after the wall clock was set")
	suspension += time.Minute
	assert.Equal(t, suspension, cache.getDuration(time.Minute-time.Hour))
	assert.Equal(t, suspension, cache.getDuration(time.Minute-time.Hour))
	assert.Equal(t, 3, measureCount)
}

func TestInstantFollowsVirtualTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := Now()
		time.Sleep(time.Hour)
		assert.Equal(t, time.Hour, Now().Sub(start))
		assert.True(t, Instant{}.Before(start))
	})
}

func TestMonotonicReadingsIncludeASuspension(t *testing.T) {
	original, system, start := systemSuspension, NewSystem(), Now()
	defer func() { systemSuspension = original }()
	systemSuspension = newSuspensionCache(func() time.Duration { return measureSuspension() + time.Hour })
	assert.Greater(t, Now().Sub(start), time.Hour-time.Second)
	assert.Greater(t, system.ReadMonotonic(), time.Hour-time.Second)
}
