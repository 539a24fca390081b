package content

import (
	"container/list"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/bytecache"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// abandonedEntryAge is the idle time after which an entry that was never read to its end may be evicted.
	abandonedEntryAge = 2 * time.Second
	// entryOverheadBytes includes the alignment of a buffer on the heap.
	entryOverheadBytes = buffer.Alignment + 512
	// maxStreamedBytes limits the retained bytes that were read once. The first read of a reference file looks like any stream.
	maxStreamedBytes = 4 << 30
	// A read of up to maxRandomReadLength that was not prefetched counts as random, and so as likely to be repeated.
	maxRandomReadLength = 256 << 10
)

// cache holds source bytes that were prefetched or read by small calls. They are immutable, so it is never invalidated.
//
// A prefetch may evict consumed entries, but not the entries that another reader is
// about to read. When the cache is too small for its readers, their readahead
// therefore shrinks, and no byte is fetched twice.
//
// All fetched bytes are also offered to retained, which is far larger but may evict them at any time.
// Bytes that it has accepted have an entry here only until they are consumed.
type cache struct {
	capacityBytes int64
	retained      *bytecache.Cache[cacheKey]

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
	data       *buffer.Buffer
	isRetained bool
	// isBackward means that the reader of the entry reads its first byte last.
	isBackward bool
	lastUsed   time.Time
	queue      *list.List
	element    *list.Element
}

// newCache returns a cache whose retained field the caller must close.
func newCache(capacityBytes, maxRetainedBytes int64) *cache {
	retained := bytecache.New[cacheKey](bytecache.Config{MaxBytes: maxRetainedBytes, MaxStreamedBytes: maxStreamedBytes})
	return &cache{capacityBytes: capacityBytes, retained: retained, entries: make(map[cacheKey][]*cacheEntry)}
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
func (c *cache) reserveEntry(inode uint64, piece *wire.Extent, isBackward bool) (entry *cacheEntry, hasRoom bool) {
	key := makeCacheKey(inode, piece)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for {
		cached, cachedLength := c.findPrefix(key, piece.SourceOffset)
		if cached != nil {
			cached.isBackward = isBackward
			c.moveEntry(cached, &c.unconsumed)
		}
		if cachedLength >= piece.Length {
			return nil, true
		}
		if cachedLength == 0 {
			if entry = c.addEntry(key, piece, &c.unconsumed); entry != nil {
				entry.isBackward = isBackward
			}
			return entry, entry != nil
		}
		piece = piece.Slice(piece.Offset+cachedLength, piece.GetEndOffset())
	}
}

// findPrefix returns the length of an interval at sourceOffset that is cached or being fetched, or 0. entry is nil if only retained has it.
func (c *cache) findPrefix(key cacheKey, sourceOffset int64) (entry *cacheEntry, length int64) {
	if entry = c.findEntry(key, sourceOffset); entry != nil {
		return entry, entry.extent.GetSourceEndOffset() - sourceOffset
	}
	return nil, c.retained.GetCachedLength(key, sourceOffset)
}

// addConsumedEntry keeps data, which a reader has fetched for itself, if there is room.
func (c *cache) addConsumedEntry(file fetchedFile, piece *wire.Extent, data *buffer.Buffer) {
	key := makeCacheKey(file.inode, piece)
	if piece.Length > maxRandomReadLength {
		c.retained.Add(key, piece.SourceOffset, data.Bytes(), file.streamClass)
		return
	}
	if c.retained.Add(key, piece.SourceOffset, data.Bytes(), bytecache.Hot) {
		return
	}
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
func (c *cache) completeEntry(entry *cacheEntry, data *buffer.Buffer, class bytecache.Class) {
	isRetained := c.retained.Add(entry.key, entry.extent.SourceOffset, data.Bytes(), class)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry.data, entry.isRetained = data, isRetained; data == nil {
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
		_, cachedLength := c.findPrefix(key, sourceOffset)
		if cachedLength == 0 {
			return false
		}
		sourceOffset += cachedLength
	}
	return true
}

// copyPrefix copies the cached prefix of piece to destination, and returns its
// length. It waits for the entries that are being fetched.
func (c *cache) copyPrefix(ctx context.Context, inode uint64, piece *wire.Extent, destination []byte, copies *buffer.DeferredCopies) int64 {
	key := makeCacheKey(inode, piece)
	var copiedLength int64
	for copiedLength < piece.Length {
		data, dataOffset := c.findBytes(ctx, key, piece.SourceOffset+copiedLength, piece.GetSourceEndOffset())
		if data == nil {
			break
		}
		copiedLength += int64(copies.Copy(destination[copiedLength:], data, dataOffset))
		data.Release()
	}
	return copiedLength
}

// findBytes records a read of [sourceOffset, sourceEndOffset). It returns a reference
// to a buffer that has the first of those bytes at dataOffset, or nil.
func (c *cache) findBytes(ctx context.Context, key cacheKey, sourceOffset, sourceEndOffset int64) (_ *buffer.Buffer, dataOffset int) {
	c.mutex.Lock()
	entry := c.findEntry(key, sourceOffset)
	c.mutex.Unlock()
	if entry != nil && entry.waitForFetch(ctx) {
		if data := c.useEntry(entry, sourceOffset, sourceEndOffset); data != nil {
			return data, int(sourceOffset - entry.extent.SourceOffset)
		}
	}
	return c.retained.Find(key, sourceOffset, sourceEndOffset-sourceOffset), 0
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

// useEntry records a read of [sourceOffset, sourceEndOffset). It returns a reference to the
// data of a completed entry, or nil if the entry was removed.
func (c *cache) useEntry(entry *cacheEntry, sourceOffset, sourceEndOffset int64) *buffer.Buffer {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	data := entry.data.Retain()
	isConsumed := sourceEndOffset >= entry.extent.GetSourceEndOffset()
	if entry.isBackward {
		isConsumed = sourceOffset <= entry.extent.SourceOffset
	}
	switch {
	case data == nil:
	case isConsumed && entry.isRetained:
		c.removeEntry(entry)
	case isConsumed:
		c.moveEntry(entry, &c.consumed)
	default:
		c.moveEntry(entry, entry.queue)
	}
	return data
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
