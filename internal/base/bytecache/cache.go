package bytecache

import (
	"os"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/base/memorylimit"
	"github.com/nereidfs/nereid/internal/base/metrics"
)

// maxGhostCount limits the streamed intervals that are remembered without their bytes.
const maxGhostCount = 32 << 10

// Class selects the queue of an interval.
type Class int

// The classes are described in the package's documentation.
const (
	SingleUse Class = iota
	Streamed
	Hot
	classCount
)

// Config limits a Cache. With the zero value, it keeps nothing.
type Config struct {
	// MinBytes is the size without any available memory, unless MaxBytes is lower.
	MinBytes, MaxBytes int64
	// MaxStreamedBytes limits the bytes of class Streamed.
	MaxStreamedBytes int64
}

// Cache holds intervals of the streams that its keys name. It is safe for concurrent use.
type Cache[Key comparable] struct {
	config     Config
	listLimits func() []memorylimit.Limit
	memory     segmentAllocator
	tasks      *concurrent.Group

	mutex                sync.Mutex
	limitBytes, hitBytes int64
	index                intervalIndex[Key]
	queues               [classCount][]*segment[Key]
	// openSegments get the next intervals. Each can be nil or evicted.
	openSegments [classCount]*segment[Key]
	ghosts       *simplelru.LRU[position[Key], struct{}]
}

// position is the start of an interval.
type position[Key comparable] struct {
	key    Key
	offset int64
}

// New returns an empty Cache. The caller must Close it.
func New[Key comparable](config Config) *Cache[Key] {
	return newCache[Key](config, func() []memorylimit.Limit { return memorylimit.ListLimits(os.DirFS("/")) })
}

func newCache[Key comparable](config Config, listLimits func() []memorylimit.Limit) *Cache[Key] {
	tasks, lifetime := concurrent.NewGroup()
	c := &Cache[Key]{
		config: config, listLimits: listLimits, memory: segmentAllocator{spares: make(chan []byte, maxSpareCount), tasks: tasks}, tasks: tasks,
		limitBytes: config.MaxBytes, index: intervalIndex[Key]{},
	}
	c.ghosts, _ = simplelru.NewLRU[position[Key], struct{}](maxGhostCount, nil) // The only error is a size that is not positive.
	if config.MinBytes < config.MaxBytes {
		c.updateLimit()
		tasks.StartTask(func() { c.followMemory(lifetime) })
	}
	return c
}

// Close frees the memory. The cache keeps nothing afterwards.
func (c *Cache[Key]) Close() {
	c.tasks.Cancel()
	c.tasks.Wait()
	c.setLimit(0)
	c.memory.freeSpares()
}

// Find returns from 1 to length bytes at offset of the stream key, or nil. The caller must release the result, and must not modify it.
func (c *Cache[Key]) Find(key Key, offset, length int64) *buffer.Buffer {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	found := c.index.findEntry(key, offset)
	if found == nil {
		return nil
	}
	length = min(length, found.endOffset-offset)
	found.segment.hitBytes += int(length)
	c.hitBytes += length
	return found.segment.memory.Slice(found.segmentOffset+int(offset-found.offset), int(length))
}

// GetCachedLength returns the most bytes that Find would return at offset. It does not count as a use of them.
func (c *Cache[Key]) GetCachedLength(key Key, offset int64) int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if found := c.index.findEntry(key, offset); found != nil {
		return found.endOffset - offset
	}
	return 0
}

// Add keeps a copy of data, the bytes at offset of the stream key, and reports false if there is no room.
func (c *Cache[Key]) Add(key Key, offset int64, data []byte, class Class) bool {
	added := &entry[Key]{key: key, offset: offset, endOffset: offset + int64(len(data))}
	memory := c.reserveMemory(added, class)
	if memory == nil {
		return false
	}
	copy(memory.Bytes(), data)
	memory.Release()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if added.segment.memory == nil {
		return false
	}
	added.segment.entries = append(added.segment.entries, added)
	c.index.insertEntry(added)
	return true
}

// reserveMemory sets the location of added and returns its memory, or returns nil.
func (c *Cache[Key]) reserveMemory(added *entry[Key], class Class) *buffer.Buffer {
	var segmentMemory *buffer.Buffer
	defer func() { segmentMemory.Release() }()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	length, start := int(added.endOffset-added.offset), position[Key]{added.key, added.offset}
	if length == 0 || length > SegmentBytes || c.limitBytes < SegmentBytes {
		return nil
	}
	if c.ghosts.Remove(start) {
		class = Hot
	}
	if class != SingleUse && !c.openSegments[class].hasRoom(length) {
		// mmap can wait milliseconds for the page faults of other segments, which must not delay Find.
		c.mutex.Unlock()
		segmentMemory = c.memory.allocateMemory()
		c.mutex.Lock()
	}
	open := c.openSegments[class]
	if !open.hasRoom(length) {
		open = c.openSegment(class, segmentMemory)
	}
	if open == nil {
		c.ghosts.Add(start, struct{}{})
		return nil
	}
	added.segment, added.segmentOffset = open, open.filledLength
	// Whole pages bound the number of entries, which are on the heap.
	open.filledLength += (length + buffer.Alignment - 1) / buffer.Alignment * buffer.Alignment
	return open.memory.Slice(added.segmentOffset, length)
}

// GetStreamedCapacity returns the bytes of class Streamed that fit beside any hot data.
func (c *Cache[Key]) GetStreamedCapacity() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getStreamedShare()
}

// Statistics describes a Cache.
type Statistics struct {
	UsedBytes, LimitBytes int64
	// HitBytes is the sum of the lengths that Find has returned.
	HitBytes int64
}

// GetStatistics returns the current figures.
func (c *Cache[Key]) GetStatistics() Statistics {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return Statistics{UsedBytes: c.getQueueBytes(Streamed) + c.getQueueBytes(Hot), LimitBytes: c.limitBytes, HitBytes: c.hitBytes}
}

// WriteMetrics writes the figures of the one cache of a process.
func (s Statistics) WriteMetrics(w metrics.Writer) {
	w.WriteGauge("read_cache_bytes", "Memory that holds cached bytes of files.", float64(s.UsedBytes))
	w.WriteGauge("read_cache_limit_bytes", "The size to which the available memory lets the read cache grow.", float64(s.LimitBytes))
	w.WriteCounter("read_cache_hit_bytes_total", "Bytes that the read cache has served.", float64(s.HitBytes))
}
