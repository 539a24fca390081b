package liveness

import (
	"fmt"
	"testing"
	"time"

	"github.com/nereidfs/nereid/internal/verify/knownbug"
)

// checkSaturationDetection returns an error unless a node whose requests wait 150 ms for the processor avoids leadership within maxDuration.
func checkSaturationDetection(peers []ProcessorReport, maxDuration time.Duration) error {
	const runQueueDelay = 150 * time.Millisecond
	var monitor ProcessorMonitor
	for now := TickInterval + runQueueDelay; now < maxDuration; now += TickInterval + runQueueDelay {
		if monitor.RecordSample(runQueueDelay, peers, now); monitor.IsSlow() {
			return nil
		}
	}
	return fmt.Errorf("the saturated node still accepts leadership after %v", maxDuration)
}

func TestSaturatedProcessorCausesNoLongStall(t *testing.T) {
	knownbug.ExpectFailure(t, "T228", func() error { return checkSaturationDetection(make([]ProcessorReport, 8), 2*time.Second) })
}

func TestThirdSaturatedNodeOfNineAvoidsLeadership(t *testing.T) {
	peers := make([]ProcessorReport, 8)
	if err := checkSaturationDetection(peers, time.Minute); err != nil {
		t.Fatal(err)
	}
	peers[0].AvoidsLeadership, peers[1].AvoidsLeadership = true, true
	knownbug.ExpectFailure(t, "T228", func() error { return checkSaturationDetection(peers, time.Minute) })
}

func TestEarlierStallOfAllDisksHidesNoStalledDisk(t *testing.T) {
	const commonStallDuration, maxStall = 3 * time.Second, 2 * time.Second
	var stalled, healthy SyncMonitor
	var now time.Duration
	runSync := func(duration time.Duration, monitors ...*SyncMonitor) {
		for _, monitor := range monitors {
			monitor.BeginSync(now)
		}
		for endTime := now + duration; now < endTime; now += TickInterval {
			stalled.Tick()
			healthy.Tick()
		}
		for _, monitor := range monitors {
			monitor.EndSync(now)
		}
	}
	runSync(commonStallDuration, &stalled, &healthy)
	for range time.Second / TickInterval {
		runSync(TickInterval, &stalled, &healthy)
	}
	stalled.BeginSync(now)
	for range maxStall / TickInterval {
		runSync(TickInterval, &healthy)
	}
	knownbug.ExpectFailure(t, "T530", func() error {
		if latency := healthy.GetLatency(now); !IsDiskSlow(stalled.GetServiceTime(now), []time.Duration{latency, latency}) {
			return fmt.Errorf("a disk that has stalled for %v is not slow, because its peers report %v", maxStall, latency)
		}
		return nil
	})
}
