package flowcontrol

import (
	"math"
	"time"
)

// waitHalfLife lets a sender return to a node that it avoids, and of which it therefore gets no further sample.
const waitHalfLife = 7 * time.Second

// waitEstimate predicts how long a request will wait in the queue of one node. The zero value predicts 0.
type waitEstimate struct {
	duration   time.Duration
	sampleTime time.Time
}

func (e *waitEstimate) getDuration(now time.Time) time.Duration {
	return time.Duration(float64(e.duration) * math.Exp2(-now.Sub(e.sampleTime).Seconds()/waitHalfLife.Seconds()))
}

// addSample gives duration the same weight as all earlier samples together.
func (e *waitEstimate) addSample(duration time.Duration, now time.Time) {
	e.duration, e.sampleTime = (e.getDuration(now)+duration)/2, now
}

// EstimateWait returns how long the sender's next request for a credit will probably wait at address. It excludes the round trip.
func (s *Sender) EstimateWait(address string) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.getAccountLocked(address).wait.getDuration(time.Now())
}

func (s *Sender) recordWait(address string, duration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.getAccountLocked(address).wait.addSample(duration, time.Now())
}
