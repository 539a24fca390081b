package bytecache

// The methods in this file require Cache.mutex.

import "github.com/nereidfs/nereid/internal/base/buffer"

const (
	// streamedShareDivisor gives the part of the cache that hot data leaves to streams.
	streamedShareDivisor = 4
	// minReusedBytes is the hitBytes with which a segment survives its turn for eviction.
	minReusedBytes = SegmentBytes / 2
	// maxCountedHitBytes bounds the turns that a segment survives after its last use.
	maxCountedHitBytes = 8 * SegmentBytes
)

func (c *Cache[Key]) getQueueBytes(class Class) int64 {
	return int64(len(c.queues[class])) * SegmentBytes
}

func (c *Cache[Key]) getStreamedShare() int64 {
	return min(c.limitBytes/streamedShareDivisor, c.config.MaxStreamedBytes)
}

// openSegment returns a new segment of class that retains memory, or nil if memory is nil or there is no room.
func (c *Cache[Key]) openSegment(class Class, memory *buffer.Buffer) *segment[Key] {
	if memory == nil {
		return nil
	}
	var addedBytes [classCount]int64
	addedBytes[class] = SegmentBytes
	for c.evictExcess(addedBytes) {
		continue
	}
	if _, hasExcess := c.findExcess(addedBytes); hasExcess {
		return nil
	}
	opened := &segment[Key]{memory: memory.Retain()}
	c.openSegments[class], c.queues[class] = opened, append(c.queues[class], opened)
	return opened
}

// findExcess returns the queue that must shrink before each queue can grow by its element of addedBytes.
func (c *Cache[Key]) findExcess(addedBytes [classCount]int64) (class Class, hasExcess bool) {
	streamedBytes, hotBytes := c.getQueueBytes(Streamed)+addedBytes[Streamed], c.getQueueBytes(Hot)+addedBytes[Hot]
	if hotBytes > c.limitBytes-c.getStreamedShare() {
		return Hot, true
	}
	return Streamed, streamedBytes > min(c.limitBytes-hotBytes, c.config.MaxStreamedBytes)
}

// evictExcess evicts or requeues the oldest segment of the queue of findExcess. It reports false if there is none.
func (c *Cache[Key]) evictExcess(addedBytes [classCount]int64) bool {
	class, hasExcess := c.findExcess(addedBytes)
	if !hasExcess || len(c.queues[class]) == 0 {
		return false
	}
	oldest := c.queues[class][0]
	c.queues[class] = c.queues[class][1:]
	if oldest.hitBytes >= minReusedBytes {
		oldest.hitBytes, c.queues[Hot] = min(oldest.hitBytes, maxCountedHitBytes)/2, append(c.queues[Hot], oldest)
		return true
	}
	for _, evicted := range oldest.entries {
		if c.index.removeEntry(evicted); class == Streamed {
			c.ghosts.Add(position[Key]{evicted.key, evicted.offset}, struct{}{})
		}
	}
	oldest.memory.Release()
	oldest.memory, oldest.entries = nil, nil
	return true
}
