package content

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
)

// budgetStallTimeout is the time without a success of any holder after which waiters exceed a budget in an outage.
const budgetStallTimeout = time.Second

// budget limits the bytes that requests have in flight. Requests to an unavailable range keep
// their part until they time out. They must not delay the others, which then overdraw the budget.
type budget struct {
	semaphore *semaphore.Weighted
	kv        *kvclient.Client

	mutex       sync.Mutex
	successTime time.Time
	// isStalled is true from a timeout of a waiter until the next success of a holder or a waiter.
	isStalled bool
}

// reservation is a part of a budget, or an overdraft.
type reservation struct {
	// budget is nil for an overdraft, whose semaphore is its own.
	budget    *budget
	semaphore *semaphore.Weighted
	byteCount int64
}

func newBudget(client *kvclient.Client, byteCount int64) *budget {
	return &budget{semaphore: semaphore.NewWeighted(byteCount), kv: client}
}

// reserve fails only if ctx ends. Each success of a holder restarts the timeouts of the waiting call. The caller must release the result.
func (b *budget) reserve(ctx context.Context, byteCount int64) (reservation, error) {
	isAcquired := b.semaphore.TryAcquire(byteCount)
	b.mutex.Lock()
	b.isStalled = b.isStalled && !isAcquired
	isStalled := b.isStalled
	b.mutex.Unlock()
	if !isAcquired && !isStalled {
		waitContext, cancel := clock.WithSlidingTimeout(ctx, budgetStallTimeout, b.checkProgress)
		endWait := clock.BeginQueueWait(ctx, b.getSuccessTime)
		isAcquired = b.semaphore.Acquire(waitContext, byteCount) == nil
		endWait()
		cancel()
	}
	if isAcquired {
		return reservation{b, b.semaphore, byteCount}, nil
	}
	overdraft := reservation{nil, semaphore.NewWeighted(byteCount), byteCount}
	return overdraft, overdraft.semaphore.Acquire(ctx, byteCount)
}

func (b *budget) getSuccessTime() time.Time {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.successTime
}

// checkProgress updates isStalled for a waiter, and returns the earliest time at which that can be true.
func (b *budget) checkProgress() time.Time {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	stallTime := b.successTime.Add(budgetStallTimeout)
	// In an overload the holders are only slow, and more requests would add to it.
	if recheckTime := time.Now().Add(budgetStallTimeout / 4); !b.kv.HasBlockedCall() && stallTime.Before(recheckTime) {
		stallTime = recheckTime
	}
	b.isStalled = !time.Now().Before(stallTime)
	return stallTime
}

func (r reservation) isOverdraft() bool { return r.budget == nil }

// release ends the reservation. isSuccess reports the outcome of its request.
func (r reservation) release(isSuccess bool) {
	if b := r.budget; b != nil && isSuccess {
		b.mutex.Lock()
		b.successTime, b.isStalled = time.Now(), false
		b.mutex.Unlock()
	}
	r.semaphore.Release(r.byteCount)
}
