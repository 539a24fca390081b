package readlease

import (
	"slices"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// applyTimeResolution is the most by which an ApplyTimeline overestimates a recent time.
const applyTimeResolution = 50 * time.Millisecond

// ApplyTimeline converts a timestamp of one replica to a time on the local monotonic clock by which the replica had
// applied it. A timestamp alone bounds no lease, because it follows the wall clocks. It is safe for concurrent use.
type ApplyTimeline struct {
	mutex sync.Mutex
	// samples ascends by both fields. Its first element also stands for all earlier timestamps.
	samples []applySample
}

type applySample struct {
	timestamp int64
	time      time.Duration
}

// RecordApply records that the replica has applied every command up to timestamp.
func (h *ApplyTimeline) RecordApply(timestamp int64, now time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if lastIndex := len(h.samples) - 1; lastIndex >= 0 && h.samples[lastIndex].time/applyTimeResolution == now/applyTimeResolution {
		h.samples = h.samples[:lastIndex]
	}
	for len(h.samples) > 1 && now-h.samples[1].time > wire.SubscriptionDuration {
		h.samples = h.samples[1:]
	}
	h.samples = append(h.samples, applySample{timestamp, now})
}

// Reset precedes the replacement of the replica's state.
func (h *ApplyTimeline) Reset() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.samples = nil
}

// GetApplyTime returns a time at or after the apply of timestamp, which must have been applied by now.
func (h *ApplyTimeline) GetApplyTime(timestamp int64, now time.Duration) time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if index := slices.IndexFunc(h.samples, func(sample applySample) bool { return sample.timestamp >= timestamp }); index >= 0 {
		return h.samples[index].time
	}
	return now
}
