package bytecache

import (
	"context"
	"math"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/base/memorylimit"
)

const (
	// A cache takes at most one part in memoryDivisor of each memory limit, and leaves as much available.
	memoryDivisor = 4
	// minReserveBytes covers the bursts of the process itself in a small control group.
	minReserveBytes = 1 << 30
	// A cache of largeCacheBytes or more checks the memory before a program can allocate the reserve.
	// Smaller ones check less often, because a machine can have hundreds.
	largeCacheBytes         = 256 << 20
	largeCacheCheckInterval = 100 * time.Millisecond
	smallCacheCheckInterval = time.Second
)

// computeLimit returns the size for a cache that has usedBytes. It takes half of what would exceed the
// reserve without it, so any number of caches converge to equal parts, and one more part stays available.
func computeLimit(limits []memorylimit.Limit, usedBytes int64) int64 {
	limitBytes := int64(math.MaxInt64)
	for _, limit := range limits {
		spareBytes := limit.AvailableBytes + usedBytes - max(limit.TotalBytes/memoryDivisor, minReserveBytes)
		limitBytes = min(limitBytes, limit.TotalBytes/memoryDivisor, spareBytes/2)
	}
	return limitBytes
}

// followMemory calls updateLimit until ctx ends.
func (c *Cache[Key]) followMemory(ctx context.Context) {
	for {
		interval := smallCacheCheckInterval
		if c.GetStatistics().UsedBytes >= largeCacheBytes {
			interval = largeCacheCheckInterval
		}
		if !clock.Sleep(ctx, interval) {
			return
		}
		c.updateLimit()
	}
}

func (c *Cache[Key]) updateLimit() {
	usedBytes := c.GetStatistics().UsedBytes
	c.setLimit(min(max(computeLimit(c.listLimits(), usedBytes), c.config.MinBytes), c.config.MaxBytes))
}

// setLimit evicts the segments above limitBytes. Readers proceed between two evictions.
func (c *Cache[Key]) setLimit(limitBytes int64) {
	for isEvicted := true; isEvicted; {
		c.mutex.Lock()
		c.limitBytes = limitBytes
		isEvicted = c.evictExcess([classCount]int64{})
		c.mutex.Unlock()
	}
}
