package bench

import (
	"maps"
	"math"
	"slices"
	"sync"
	"time"
)

// bucketsPerDoubling makes a percentile at most 2.2% too high.
const bucketsPerDoubling = 32

// histogram counts latencies in logarithmic buckets, so that participants can add theirs.
type histogram struct {
	mutex sync.Mutex
	// Counts is indexed by bucket.
	Counts map[int]int
}

func (h *histogram) recordTimeSince(startTime time.Time) {
	h.addCount(getBucket(time.Since(startTime)), 1)
}

func getBucket(latency time.Duration) int {
	return int(math.Ceil(math.Log2(float64(max(latency, 1))) * bucketsPerDoubling))
}

func (h *histogram) addCount(bucket, count int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.Counts == nil {
		h.Counts = map[int]int{}
	}
	h.Counts[bucket] += count
}

func (h *histogram) addHistogram(other *histogram) {
	for bucket, count := range other.Counts {
		h.addCount(bucket, count)
	}
}

func (h *histogram) countSamples() int {
	return sumCounts(slices.Collect(maps.Values(h.Counts)))
}

// getMilliseconds returns the upper bound of the bucket of the nearest-rank percentile, or 0 without samples.
func (h *histogram) getMilliseconds(percent int) float64 {
	remainingCount := (h.countSamples()*percent + 99) / 100
	for _, bucket := range slices.Sorted(maps.Keys(h.Counts)) {
		if remainingCount -= h.Counts[bucket]; remainingCount <= 0 {
			return math.Exp2(float64(bucket)/bucketsPerDoubling) / 1e6
		}
	}
	return 0
}

// histogramSet is indexed by the kind of call. The key of a case with one kind is empty.
type histogramSet map[string]*histogram

// addMetrics reports the percentiles of all calls, and of each named kind.
func (s histogramSet) addMetrics(metrics Metrics) {
	var total histogram
	for kind, latencies := range s {
		if total.addHistogram(latencies); kind != "" {
			metrics[kind+"_count"] = float64(latencies.countSamples())
			metrics[kind+"_p50_milliseconds"], metrics[kind+"_p99_milliseconds"] = latencies.getMilliseconds(50), latencies.getMilliseconds(99)
		}
	}
	if len(total.Counts) > 0 {
		metrics["p50_milliseconds"], metrics["p99_milliseconds"] = total.getMilliseconds(50), total.getMilliseconds(99)
		metrics["max_milliseconds"] = total.getMilliseconds(100)
	}
}
