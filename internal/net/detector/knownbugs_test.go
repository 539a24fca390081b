package detector_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/nereidfs/nereid/internal/net/detector"
	"github.com/nereidfs/nereid/internal/verify/knownbug"
)

// A node that shares its processors answers in bursts. Each suspicion repeats calls, and can cost an election.
func TestRegularStallsCauseNoRepeatedSuspicions(t *testing.T) {
	const stallCount, stallDuration, maxSuspicionCount = 20, time.Second, 3
	d, suspicionCount := newTestDetector(), 0
	for range stallCount {
		if d.measureTimeout(detector.Suspected) <= stallDuration {
			suspicionCount++
		}
		d.recordRoundTrips(1, stallDuration)
		d.recordRoundTrips(150, 10*time.Millisecond)
	}
	knownbug.ExpectFailure(t, "T455", func() error {
		if suspicionCount > maxSuspicionCount {
			return fmt.Errorf("%d stalls of a live peer have caused %d suspicions, expected at most %d", stallCount, suspicionCount, maxSuspicionCount)
		}
		return nil
	})
}
