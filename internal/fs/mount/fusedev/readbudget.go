package fusedev

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/semaphore"

	"github.com/nereidfs/nereid/internal/base/clock"
)

const (
	// MinReadBudget, or the length of minAdmittedCount requests if the length is more, bounds
	// the buffers of the direct reads of at least minBudgetedLength that are in progress.
	MinReadBudget     = 48 << 20
	minAdmittedCount  = 4
	minBudgetedLength = 16 << 10
	// budgetStallTimeout bounds how long blocked reads delay other reads.
	budgetStallTimeout = time.Second
	// ReadFlagStalled is set in the ReadFlags of a request that was admitted beyond the budget. Its handler
	// must bound the memory of such replies itself. The kernel does not use this bit.
	ReadFlagStalled = 1 << 31
)

// readBudget admits large READ requests in order of arrival. A request that waits has touched no page of its reply.
type readBudget struct {
	freeBytes    *semaphore.Weighted
	releaseCount atomic.Uint64
	// isStalled is set from a timeout until the next release.
	isStalled atomic.Bool
}

// getBudgetedLength returns the bytes that request needs from the budget. A read that fills
// the page cache needs none, because an admitted request may be waiting for that page.
func getBudgetedLength(request []byte) int64 {
	input := getReadInput(request)
	if input == nil || input.ReadFlags&fuse.READ_LOCKOWNER == 0 || input.Size < minBudgetedLength {
		return 0
	}
	return int64(input.Size)
}

// acquireBytes returns the argument for releaseBytes. It stops waiting, and returns 0, if no admitted request has ended for budgetStallTimeout.
func (b *readBudget) acquireBytes(length int64) int64 {
	if length == 0 || b.freeBytes.TryAcquire(length) {
		return length
	}
	// A long read is often of a short file. Only its handler can tell how much memory it needs.
	if b.isStalled.Load() || length > smallDataLength {
		return 0
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		defer cancel()
		for {
			releaseCount := b.releaseCount.Load()
			if !clock.Sleep(ctx, budgetStallTimeout) || b.releaseCount.Load() == releaseCount {
				return
			}
		}
	}()
	if b.freeBytes.Acquire(ctx, length) != nil {
		b.isStalled.Store(true)
		return 0
	}
	return length
}

func (b *readBudget) releaseBytes(length int64) {
	if length > 0 {
		b.releaseCount.Add(1)
		b.isStalled.Store(false)
		b.freeBytes.Release(length)
	}
}
