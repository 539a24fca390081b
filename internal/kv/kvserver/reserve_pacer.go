package kvserver

import (
	"context"
	"iter"
	"math"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/base/slowlog"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/payload"
)

const (
	// bytesPerTransactionRate is the space that one transaction per second occupies, over all leaders
	// of a node's replicas, until flushes, compactions and the collection of outcomes have freed it.
	bytesPerTransactionRate = 4 << 10
	// collectionTransactionCount transactions write about as many rows as one wire.CollectCommand.
	collectionTransactionCount = 64
	// pacingBurst is the time for which an idle pacer accumulates credit.
	pacingBurst = 500 * time.Millisecond
	// maxPacingDelay keeps a long queue from failing its calls.
	maxPacingDelay = 2 * time.Second
)

// reservePacer limits the rate of the transactions that a node leads on nearly full disks.
//
// A deletion cannot be refused, but first adds a log entry, an outcome and tombstones. If those take
// the whole reserve, the engine cannot run the compaction that would free them, and stays full for good.
type reservePacer struct {
	mutex sync.Mutex
	// nextTime is when the next transaction is due.
	nextTime time.Time
}

// reserveInterval returns the delay of a caller after which the next one must wait for interval.
func (p *reservePacer) reserveInterval(interval time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	delay := min(max(p.nextTime.Sub(now), -pacingBurst), maxPacingDelay)
	p.nextTime = now.Add(delay + interval)
	return delay
}

// tryReserveInterval is reserveInterval for a caller that needs no delay, and otherwise returns false.
func (p *reservePacer) tryReserveInterval(interval time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	delay := max(p.nextTime.Sub(now), -pacingBurst)
	if delay <= 0 {
		p.nextTime = now.Add(delay + interval)
	}
	return delay <= 0
}

// computeTransactionRate returns the transactions per second that one leader may send to a node with usage.
// It is never 0, because only a deletion can return space that another program has taken.
func computeTransactionRate(usage payload.Usage) float64 {
	switch reserveBytes := usage.GetRowReserveBytes(); {
	case usage.IsExhausted:
		return max(float64(reserveBytes/64)/bytesPerTransactionRate, 1)
	case usage.GetRowBytes() < reserveBytes:
		return max(float64(usage.GetRowBytes()+reserveBytes/4)/bytesPerTransactionRate, 1)
	default:
		return math.Inf(1)
	}
}

// listLowUsages yields the usage of each live replica of descriptor that has under four times its reserve available.
// Sessions must not expire, and the deletion of a chunk frees more than it writes, so only metadata ranges have any.
func (s *Store) listLowUsages(descriptor *wire.RangeDescriptor) iter.Seq[payload.Usage] {
	return func(yield func(payload.Usage) bool) {
		if wire.GetSpace(descriptor.FirstGroup) != wire.SpaceMetadata {
			return
		}
		for _, replica := range descriptor.Replicas {
			usage, isKnown := s.findReportedUsage(replica.NodeId)
			// A measurement is a system call, which a disk with ample space does not need.
			if !isKnown || usage.GetRowBytes() >= 4*usage.GetRowReserveBytes() {
				continue
			}
			if replica.NodeId == s.nodeID {
				usage = s.payloads.GetUsage()
			}
			if !yield(usage) {
				return
			}
		}
	}
}

// paceTransactions waits until the fullest live replica of descriptor can take transactionCount transactions.
func (s *Store) paceTransactions(ctx context.Context, descriptor *wire.RangeDescriptor, transactionCount float64) error {
	rate := math.Inf(1)
	for usage := range s.listLowUsages(descriptor) {
		rate = min(rate, computeTransactionRate(usage))
	}
	if math.IsInf(rate, 1) {
		return nil
	}
	if delay := s.space.pacer.reserveInterval(time.Duration(transactionCount / rate * float64(time.Second))); delay > 0 {
		defer slowlog.BeginStep().End(ctx, "wait for disk space")
		if !clock.Sleep(ctx, delay) {
			return ctx.Err()
		}
	}
	return nil
}
