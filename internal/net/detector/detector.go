package detector

import (
	"slices"
	"time"
)

// TickInterval is the period of Detector.Tick. The caller schedules each tick from the end
// of the previous one, so a pause of its own process counts as one tick.
const TickInterval = 100 * time.Millisecond

// These timeouts apply to the time for which bytes have been expected and none has arrived.
var (
	// SuspicionTimeout allows for the ping timeout, and for a round trip of twice the delay.
	SuspicionTimeout = Timeout{Base: 600 * time.Millisecond, RoundTripCount: 2}
	// FailureTimeout is long because packet loss can starve a TCP connection for seconds.
	FailureTimeout = Timeout{Base: 5 * time.Second, RoundTripCount: 6}
)

// maxPingTimeout is the ping timeout of a slow peer, which should receive few pings.
const maxPingTimeout = 500 * time.Millisecond

// peakDelayLifetime is how long a delay counts for GetPeakDelay. It spans the timeout of a call.
const peakDelayLifetime = 25 * time.Second

// State is what a Detector has concluded about its peer.
type State int

// The package comment describes the states.
const (
	Responsive State = iota
	Suspected
	Failed
)

// Detector monitors one peer. The zero value describes a fast, responsive peer.
type Detector struct {
	estimator delayEstimator
	// waitDuration is the sum of the consecutive ticks in which expected bytes did not arrive.
	waitDuration time.Duration
	// peaks holds the recent delays that no later tick has reached, so the oldest is the highest.
	peaks []delayPeak
}

type delayPeak struct {
	delay      time.Duration
	expiryTime time.Time
}

// GetDelay returns a round-trip time that the peer reaches repeatedly, or 0 if the peer is fast.
func (d *Detector) GetDelay() time.Duration { return d.estimator.delay }

// GetPeakDelay returns the highest delay of the last peakDelayLifetime. An overloaded
// peer answers fast for a second now and then, so GetDelay at one instant says little about a long wait.
func (d *Detector) GetPeakDelay(now time.Time) time.Duration {
	for _, peak := range d.peaks {
		if now.Before(peak.expiryTime) {
			return max(peak.delay, d.GetDelay())
		}
	}
	return d.GetDelay()
}

// GetWaitDuration returns the time for which expected bytes have not arrived.
func (d *Detector) GetWaitDuration() time.Duration { return d.waitDuration }

// GetPingTimeout returns the time without expected bytes after which the caller must send a ping.
func (d *Detector) GetPingTimeout() time.Duration {
	return min(TickInterval+d.GetDelay(), maxPingTimeout)
}

// RecordRoundTrip records a request, such as a ping, that the peer answered at endTime without running a handler.
func (d *Detector) RecordRoundTrip(duration time.Duration, endTime time.Time) {
	d.estimator.recordRoundTrip(duration, endTime)
}

// RestartWait restarts the timeouts, for new connections to the peer.
func (d *Detector) RestartWait() { d.waitDuration = 0 }

// Tick records whether the caller expects bytes from the peer, and whether any have arrived since the previous tick.
func (d *Detector) Tick(now time.Time, expectsBytes, hasReceivedBytes bool) State {
	if hasReceivedBytes {
		// The wait since the ping is the only measurement on connections with long transfers.
		d.estimator.recordWait(max(d.waitDuration-d.GetPingTimeout(), 0), now)
	}
	if delay := d.GetDelay(); delay > 0 {
		d.peaks = slices.DeleteFunc(d.peaks, func(peak delayPeak) bool { return peak.delay <= delay || !now.Before(peak.expiryTime) })
		d.peaks = append(d.peaks, delayPeak{delay, now.Add(peakDelayLifetime)})
	}
	if d.waitDuration += TickInterval; hasReceivedBytes || !expectsBytes {
		d.RestartWait()
	}
	switch {
	case d.waitDuration >= FailureTimeout.Scale(d.GetDelay()):
		return Failed
	case d.waitDuration >= SuspicionTimeout.Scale(d.GetDelay()):
		return Suspected
	default:
		return Responsive
	}
}
