package credit

import (
	"time"

	"github.com/nereidfs/nereid/internal/base/backoff"
)

const (
	// TargetDelay is the time from a grant until its bytes are stored that the window aims for.
	TargetDelay = 100 * time.Millisecond
	// MinWindowBytes keeps the link busy while the disk syncs, with fragments of 1 MiB.
	MinWindowBytes     = 4 << 20
	initialWindowBytes = 8 << 20
	// MaxWindowBytes bounds the memory of the transfers on a fast node.
	MaxWindowBytes = 64 << 20

	// MinLifetime and maxLifetime bound the time for which a credit counts against the window.
	MinLifetime = time.Second
	maxLifetime = 30 * time.Second
	// lifetimeFactor is the ratio of the lifetime to the average delivery time.
	lifetimeFactor = 4
	// maxBackoffCount doublings take MinLifetime beyond maxLifetime.
	maxBackoffCount = 5
	// averageWeight is the inverse of the share of one delivery in that average.
	averageWeight = 4
)

// window sizes the granted bytes by their delivery times.
//
// A timely delivery adds twice what a late one removes, so the window settles where a third of the bytes are
// timely. An average would let a few senders with slow links shrink the window of a node that has no queue.
type window struct {
	byteCount           int64
	averageDeliveryTime time.Duration
	// isCongested is true while the node's other work is slow. The window does not grow then.
	isCongested bool
	// expiredBytes counts the credits that have expired since the last delivery.
	expiredBytes int64
}

func (w *window) recordDelivery(byteCount int64, deliveryTime time.Duration, isExhausted bool) {
	w.averageDeliveryTime += (min(deliveryTime, 2*w.getLifetime()) - w.averageDeliveryTime) / averageWeight
	w.expiredBytes = 0
	if deliveryTime > TargetDelay {
		w.setSize(w.byteCount - byteCount/4)
	} else if isExhausted && !w.isCongested {
		w.setSize(w.byteCount + byteCount/2)
	}
}

func (w *window) recordExpiry(byteCount int64) {
	w.expiredBytes += byteCount
	w.setSize(w.byteCount - byteCount/2)
}

func (w *window) recordNodeDelay(delay time.Duration) {
	if w.isCongested = delay > TargetDelay; w.isCongested {
		w.setSize(w.byteCount * 3 / 4)
	}
}

func (w *window) setSize(byteCount int64) {
	w.byteCount = min(max(byteCount, MinWindowBytes), MaxWindowBytes)
}

// getLifetime grows while credits expire without any delivery, because the node's own link may be the cause.
func (w *window) getLifetime() time.Duration {
	backoffCount := min(w.expiredBytes/w.byteCount, maxBackoffCount)
	return backoff.Exponential{Initial: max(lifetimeFactor*w.averageDeliveryTime, MinLifetime), Max: maxLifetime}.GetDelay(int(backoffCount))
}
