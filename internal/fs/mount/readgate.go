package mount

import (
	"context"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/semaphore"

	"github.com/nereidfs/nereid/internal/base/clock"
)

const (
	// maxReplyBytes bounds the buffers of the direct reads of at least minGatedLength that are in progress.
	maxReplyBytes  = 48 << 20
	minGatedLength = 16 << 10
	// gateStallTimeout bounds how long the reads of an unavailable range delay other reads.
	gateStallTimeout = time.Second
)

// readGate admits large READ requests in order of arrival. A request that waits has touched no page of its reply.
type readGate struct {
	budget       *semaphore.Weighted
	releaseCount atomic.Uint64
	// isStalled is set from a timeout until the next release.
	isStalled atomic.Bool
}

// getGatedLength returns the bytes that request needs from the gate. A read that fills
// the page cache needs none, because an admitted request may be waiting for that page.
func getGatedLength(request []byte) int64 {
	if (*fuse.InHeader)(unsafe.Pointer(&request[0])).Opcode != opcodeRead {
		return 0
	}
	input := (*fuse.ReadIn)(unsafe.Pointer(&request[0]))
	if input.ReadFlags&fuse.READ_LOCKOWNER == 0 || input.Size < minGatedLength {
		return 0
	}
	return int64(input.Size)
}

// acquireBytes returns the argument for releaseBytes. That is 0 if no admitted request has ended for gateStallTimeout.
func (g *readGate) acquireBytes(length int64) int64 {
	if length == 0 || g.budget.TryAcquire(length) {
		return length
	}
	if g.isStalled.Load() {
		return 0
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		defer cancel()
		for {
			releaseCount := g.releaseCount.Load()
			if !clock.Sleep(ctx, gateStallTimeout) || g.releaseCount.Load() == releaseCount {
				return
			}
		}
	}()
	if g.budget.Acquire(ctx, length) != nil {
		g.isStalled.Store(true)
		return 0
	}
	return length
}

func (g *readGate) releaseBytes(length int64) {
	if length > 0 {
		g.releaseCount.Add(1)
		g.isStalled.Store(false)
		g.budget.Release(length)
	}
}
