package mount

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestScansBeginLaterForSlowRequestsThanInAnOutage(t *testing.T) {
	for name, test := range map[string]struct {
		requestCount    int
		requestDuration time.Duration
		hasBlockedCall  bool
		expectedSeconds []float64
	}{
		"consecutive slow requests":        {10, 3 * time.Second, false, nil},
		"request without a failed attempt": {1, 6 * time.Second, false, []float64{4, 5, 6}},
		"outage":                           {1, 6 * time.Second, true, []float64{2, 3, 4, 5, 6}},
		"outage of another range":          {10, time.Second, true, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				calls, startTime := newQueuedCalls(), time.Now()
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				time.AfterFunc(time.Second/2, func() {
					for range test.requestCount {
						requestCount := calls.requestCount.Load()
						requestCount.Add(1)
						time.Sleep(test.requestDuration)
						requestCount.Add(-1)
					}
				})
				var scanSeconds []float64
				calls.runScans(ctx, scansPerTimeout*time.Second, func() bool { return test.hasBlockedCall }, func() {
					scanSeconds = append(scanSeconds, time.Since(startTime).Seconds())
				})
				require.Equal(t, test.expectedSeconds, scanSeconds)
			})
		})
	}
}
