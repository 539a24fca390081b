package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
)

// verificationWorkerCount bounds the workers of one participant that verify through its mounts.
const verificationWorkerCount = 32

// measurement is the result of one phase, for one participant or for all.
type measurement struct {
	Elapsed time.Duration
	// Counts is indexed by worker.
	Counts    []int
	Latencies histogramSet
	// Failure is the text of the first error.
	Failure string
}

func (m measurement) getTotalAndRate() (total, perSecond float64) {
	total = float64(sumCounts(m.Counts))
	return total, total / m.Elapsed.Seconds()
}

// measureWorkers starts workerCount workers in each participant together, and returns their
// combined measurement. workerIndex counts the workers of all participants. The percentiles
// of latencies, which the workers fill, are added to the metrics. A failure ends every participant.
func (r *caseRun) measureWorkers(
	ctx context.Context, phase string, workerCount int, latencies histogramSet, work func(ctx context.Context, workerIndex int) (count int, err error),
) (combined measurement, err error) {
	participant := r.shared.participant
	if err := r.shared.waitForParticipants(ctx, phase+"-start"); err != nil {
		return combined, err
	}
	own := measurement{Counts: make([]int, workerCount), Latencies: latencies}
	own.Elapsed, err = runWorkers(ctx, workerCount, func(ctx context.Context, localIndex int) (err error) {
		own.Counts[localIndex], err = work(ctx, participant.Index*workerCount+localIndex)
		return err
	})
	if err != nil {
		// err is the cause to report. Without the message, the others end at their timeout.
		_ = participant.publishMessage(r.shared.directories[0], phase, measurement{Failure: err.Error()})
		return combined, err
	}
	measurements, err := exchangeMessages(ctx, participant, r.shared.directories[0], phase, own)
	combined.Latencies = histogramSet{}
	for index, other := range measurements {
		if other.Failure != "" {
			return combined, fmt.Errorf("participant %d failed: %q", index, other.Failure)
		}
		combined.Elapsed, combined.Counts = max(combined.Elapsed, other.Elapsed), append(combined.Counts, other.Counts...)
		for kind, otherLatencies := range other.Latencies {
			if combined.Latencies[kind] == nil {
				combined.Latencies[kind] = &histogram{}
			}
			combined.Latencies[kind].addHistogram(otherLatencies)
		}
	}
	combined.Latencies.addMetrics(r.metrics)
	return combined, err
}

// measureShares is measureWorkers for workers that together visit each index below
// count once. Participant i takes the share of participant i+shift.
func (r *caseRun) measureShares(
	ctx context.Context, phase string, workerCount, count, shift int, visit func(ctx context.Context, workerIndex, index int) error,
) (measurement, error) {
	var nextPosition atomic.Int64
	participant := r.shared.participant
	return r.measureWorkers(ctx, phase, workerCount, nil, func(ctx context.Context, workerIndex int) (visitedCount int, err error) {
		for ; err == nil; visitedCount++ {
			index := int(nextPosition.Add(1)-1)*participant.Count + (participant.Index+shift)%participant.Count
			if index >= count {
				break
			}
			err = errors.Join(context.Cause(ctx), visit(ctx, workerIndex, index))
		}
		return visitedCount, err
	})
}

// Pace is the length and the rate of a load.
type Pace struct {
	// WorkerCount is per participant.
	WorkerCount int
	// WarmUp precedes Duration. Its calls are verified, and not measured.
	WarmUp, Duration time.Duration
	// Rate is the calls per second of all participants together. With 0, each worker calls without a pause.
	Rate int
}

func (p Pace) validate() error {
	if p.Rate < 0 {
		return fmt.Errorf("rate must not be negative, got %d", p.Rate)
	}
	return validateRange("worker count", p.WorkerCount, maximumWorkerCount)
}

func (p Pace) addRateMetrics(metrics Metrics, measured measurement) {
	measured.Elapsed -= p.WarmUp
	metrics["operation_count"], metrics["operations_per_second"] = measured.getTotalAndRate()
}

// repeatCalls runs one worker. makeCall returns the histogram for its latency. That counts
// from the scheduled time, so a stall also appears in the calls that it has delayed.
func (p Pace) repeatCalls(ctx context.Context, participantCount int, makeCall func() (*histogram, error)) (int, error) {
	var interval time.Duration
	if p.Rate > 0 {
		interval = time.Duration(p.WorkerCount*participantCount) * time.Second / time.Duration(p.Rate)
	}
	warmTime := time.Now().Add(p.WarmUp)
	deadline, callCount := warmTime.Add(p.Duration), 0
	for startTime := time.Now().Add(rand.N(interval + 1)); startTime.Before(deadline) && time.Now().Before(deadline); {
		if p.Rate == 0 {
			startTime = time.Now()
		} else {
			clock.Sleep(ctx, time.Until(startTime))
		}
		if ctx.Err() != nil {
			return callCount, context.Cause(ctx)
		}
		latencies, err := makeCall()
		if err != nil {
			return callCount, err
		}
		if time.Now().After(warmTime) {
			latencies.recordTimeSince(startTime)
			callCount++
		}
		startTime = startTime.Add(interval)
	}
	clock.Sleep(ctx, time.Until(deadline))
	return callCount, nil
}
