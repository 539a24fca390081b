package wire

import "time"

const (
	// MaxProxiedReadCount limits the reads of a request to a lease proxy.
	MaxProxiedReadCount = 512
	// MaxProxiedValueSize limits the encoded size of a value that a lease proxy keeps.
	MaxProxiedValueSize = 4 << 10
	// MaxProxiedExpiryMargin limits what a lease proxy adds to a subscription. It keeps the wait for a failed proxy below 2 s.
	MaxProxiedExpiryMargin = 200 * time.Millisecond
	// LeaseSafetyFactor is the part of a lease that its holder uses. It allows for a grantor's clock that runs faster.
	LeaseSafetyFactor = 0.9
)

// NewOmittedResults returns count distinct results that have IsOmitted.
func NewOmittedResults(count int) []*ReadResult {
	results := make([]*ReadResult, count)
	for index := range results {
		results[index] = &ReadResult{IsOmitted: true}
	}
	return results
}
