package metrics

import (
	"math/bits"
	"sync/atomic"
	"time"
)

const (
	// firstBound is the upper bound of the first bucket. Each further bucket doubles it, up to 33 s.
	firstBound = 16 * time.Microsecond
	// BucketCount includes the last bucket, which has no upper bound.
	BucketCount = 23
)

// Histogram counts durations. It is safe for concurrent use.
type Histogram struct {
	totalNanoseconds atomic.Int64
	bucketCounts     [BucketCount]atomic.Uint64
}

// RecordDuration costs two atomic additions.
func (h *Histogram) RecordDuration(duration time.Duration) {
	index := bits.Len64(uint64(max(duration-1, 0) / firstBound))
	h.bucketCounts[min(index, BucketCount-1)].Add(1)
	h.totalNanoseconds.Add(int64(duration))
}

// GetDistribution returns the counts so far.
func (h *Histogram) GetDistribution() (distribution Distribution) {
	for index := range distribution {
		distribution[index] = h.bucketCounts[index].Load()
	}
	return distribution
}

// Distribution is the number of durations in each bucket of a Histogram.
type Distribution [BucketCount]uint64

func getUpperBound(bucketIndex int) time.Duration { return firstBound << bucketIndex }

// GetCount returns the number of durations.
func (d *Distribution) GetCount() (count uint64) {
	for _, bucketCount := range d {
		count += bucketCount
	}
	return count
}

// GetQuantile interpolates within a bucket, as Prometheus does. It returns 0 if d is empty.
func (d *Distribution) GetQuantile(quantile float64) time.Duration {
	rank := quantile * float64(d.GetCount())
	var lowerBound time.Duration
	for index, count := range d[:BucketCount-1] {
		upperBound := getUpperBound(index)
		if rank <= float64(count) {
			return lowerBound + time.Duration(float64(upperBound-lowerBound)*rank/float64(max(count, 1)))
		}
		rank, lowerBound = rank-float64(count), upperBound
	}
	return lowerBound
}

// Operation measures the calls of one kind. It is safe for concurrent use.
type Operation struct {
	Durations  Histogram
	ErrorCount atomic.Uint64
}

// RecordCall records a call that began at startTime and ends now.
func (o *Operation) RecordCall(startTime time.Time, hasFailed bool) {
	o.Durations.RecordDuration(time.Since(startTime))
	if hasFailed {
		o.ErrorCount.Add(1)
	}
}
