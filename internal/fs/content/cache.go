package content

import (
	"container/list"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// abandonedEntryAge is the idle time after which an entry that was never read to its end may be evicted.
	abandonedEntryAge = 2 * time.Second
	// entryOverheadBytes includes the alignment of a buffer on the heap.
	entryOverheadBytes = buffer.Alignment + 512
)

// cache holds source bytes that were prefetched or read by small calls. They are immutable, so it is never invalidated.
//
// A prefetch may evict consumed entries, but not those that another reader is
// about to read. When the cache is too small for its readers, their readahead
// therefore shrinks, and no byte is fetched twice.
type cache struct {
	capacityBytes int64

	mutex     sync.Mutex
	usedBytes int64
	entries   map[cacheKey][]*cacheEntry
	// An entry is in consumed once its last byte was read, and in unconsumed
	// before. Both lists begin with the least recently used entry.
	unconsumed, consumed list.List
}

type cacheKey struct {
	inode, sourceID uint64
	pieceIndex      int64
}

// cacheEntry holds an interval of one piece.
type cacheEntry struct {
	key    cacheKey
	extent *wire.Extent
	// completed is closed when the fetch ends.
	completed chan struct{}

	// The cache's mutex guards the remaining fields. data is nil during the
	// fetch and after removal.
	data     *buffer.Buffer
	lastUsed time.Time
	queue    *list.List
	element  *list.Element
}

func newCache(capacityBytes int64) *cache {
	return &cache{capacityBytes: capacityBytes, entries: make(map[cacheKey][]*cacheEntry)}
}

func makeCacheKey(inode uint64, piece *wire.Extent) cacheKey {
	return cacheKey{inode: inode, sourceID: piece.SourceId, pieceIndex: piece.SourceOffset / PieceSize}
}

// getChargedBytes is the capacity of the buffer that holds extent, and an allowance for its entry.
func getChargedBytes(extent *wire.Extent) int64 {
	return min(int64(buffer.GetCapacity(int(extent.Length)))+entryOverheadBytes, PieceSize)
}

// reserveEntry adds an entry for the part of piece after its cached prefix,
// which the caller must complete. The entry is nil if piece is wholly cached.
func (c *cache) reserveEntry(inode uint64, piece *wire.Extent) (entry *cacheEntry, hasRoom bool) {
	key := makeCacheKey(inode, piece)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for cached := c.findEntry(key, piece.SourceOffset); cached != nil; cached = c.findEntry(key, piece.SourceOffset) {
		c.moveEntry(cached, &c.unconsumed)
		cachedLength := cached.extent.GetSourceEndOffset() - piece.SourceOffset
		if cachedLength >= piece.Length {
			return nil, true
		}
		piece = piece.Slice(piece.Offset+cachedLength, piece.GetEndOffset())
	}
	entry = c.addEntry(key, piece, &c.unconsumed)
	return entry, entry != nil
}

// addConsumedEntry retains data, which a reader has fetched for itself, if there is room.
func (c *cache) addConsumedEntry(inode uint64, piece *wire.Extent, data *buffer.Buffer) {
	key := makeCacheKey(inode, piece)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.findEntry(key, piece.SourceOffset) != nil {
		return
	}
	if entry := c.addEntry(key, piece, &c.consumed); entry != nil {
		entry.data = data.Retain()
		close(entry.completed)
	}
}

// addEntry returns nil if there is no room.
func (c *cache) addEntry(key cacheKey, piece *wire.Extent, queue *list.List) *cacheEntry {
	for c.usedBytes+getChargedBytes(piece) > c.capacityBytes {
		if !c.evictEntry() {
			return nil
		}
	}
	entry := &cacheEntry{key: key, extent: piece, completed: make(chan struct{})}
	c.entries[key] = append(c.entries[key], entry)
	c.usedBytes += getChargedBytes(piece)
	c.moveEntry(entry, queue)
	return entry
}

// completeEntry takes the reference to data, which is nil if the fetch failed.
func (c *cache) completeEntry(entry *cacheEntry, data *buffer.Buffer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry.data = data; data == nil {
		c.removeEntry(entry)
	}
	close(entry.completed)
}

// hasPiece reports whether all bytes of piece are cached or being fetched.
func (c *cache) hasPiece(inode uint64, piece *wire.Extent) bool {
	key := makeCacheKey(inode, piece)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for sourceOffset := piece.SourceOffset; sourceOffset < piece.GetSourceEndOffset(); {
		entry := c.findEntry(key, sourceOffset)
		if entry == nil {
			return false
		}
		sourceOffset = entry.extent.GetSourceEndOffset()
	}
	return true
}

// copyPrefix copies the cached prefix of piece to destination, and returns its
// length. It waits for the entries that are being fetched.
func (c *cache) copyPrefix(ctx context.Context, inode uint64, piece *wire.Extent, destination []byte, copies *buffer.DeferredCopies) int64 {
	key := makeCacheKey(inode, piece)
	var copiedLength int64
	for copiedLength < piece.Length {
		sourceOffset := piece.SourceOffset + copiedLength
		c.mutex.Lock()
		entry := c.findEntry(key, sourceOffset)
		c.mutex.Unlock()
		if entry == nil || !entry.waitForFetch(ctx) {
			break
		}
		data := c.useEntry(entry, piece.GetSourceEndOffset())
		if data == nil {
			break
		}
		copiedLength += int64(copies.Copy(destination[copiedLength:], data, int(sourceOffset-entry.extent.SourceOffset)))
		data.Release()
	}
	return copiedLength
}

// waitForFetch reports false if ctx ends first. It does not use ctx for a
// completed entry, because a mount then starts no timer for the request.
func (e *cacheEntry) waitForFetch(ctx context.Context) bool {
	select {
	case <-e.completed:
		return true
	default:
	}
	select {
	case <-e.completed:
		return true
	case <-ctx.Done():
		return false
	}
}

// useEntry records a read up to sourceEndOffset. It returns a reference to the
// data of a completed entry, or nil if the entry was removed.
func (c *cache) useEntry(entry *cacheEntry, sourceEndOffset int64) *buffer.Buffer {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case entry.data == nil:
	case sourceEndOffset >= entry.extent.GetSourceEndOffset():
		c.moveEntry(entry, &c.consumed)
	default:
		c.moveEntry(entry, entry.queue)
	}
	return entry.data.Retain()
}

func (c *cache) findEntry(key cacheKey, sourceOffset int64) *cacheEntry {
	for _, entry := range c.entries[key] {
		if entry.extent.SourceOffset <= sourceOffset && sourceOffset < entry.extent.GetSourceEndOffset() {
			return entry
		}
	}
	return nil
}

// moveEntry makes entry the most recently used of queue.
func (c *cache) moveEntry(entry *cacheEntry, queue *list.List) {
	entry.lastUsed = time.Now()
	if entry.queue == queue {
		queue.MoveToBack(entry.element)
		return
	}
	if entry.queue != nil {
		entry.queue.Remove(entry.element)
	}
	entry.queue, entry.element = queue, queue.PushBack(entry)
}

// evictEntry reports false if every entry is still needed. It keeps an entry
// that is being fetched, because its memory is in use either way.
func (c *cache) evictEntry() bool {
	if oldest := c.unconsumed.Front(); oldest != nil {
		if entry := oldest.Value.(*cacheEntry); entry.data != nil && time.Since(entry.lastUsed) >= abandonedEntryAge {
			c.removeEntry(entry)
			return true
		}
	}
	oldest := c.consumed.Front()
	if oldest != nil {
		c.removeEntry(oldest.Value.(*cacheEntry))
	}
	return oldest != nil
}

func (c *cache) removeEntry(entry *cacheEntry) {
	entry.queue.Remove(entry.element)
	entry.data.Release()
	entry.data = nil
	c.usedBytes -= getChargedBytes(entry.extent)
	if remaining := slices.DeleteFunc(c.entries[entry.key], func(other *cacheEntry) bool { return other == entry }); len(remaining) > 0 {
		c.entries[entry.key] = remaining
	} else {
		delete(c.entries, entry.key)
	}
}
