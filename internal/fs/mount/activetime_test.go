package mount

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestActiveTimeOmitsPauses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var clock activeClock
		startTime := clock.readTime()
		time.Sleep(time.Millisecond)
		require.Equal(t, time.Millisecond, clock.readTime().Sub(startTime))
		time.Sleep(time.Minute)
		require.Equal(t, time.Millisecond+maxActiveStep, clock.readTime().Sub(startTime))
	})
}
