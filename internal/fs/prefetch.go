package fs

import (
	"context"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// prefetchLength is the number of entries in a window. rm -r, the slowest
	// reader, must get through one window within a lease.
	prefetchLength = 256
	// maxPrefetchedDirectoryCount bounds the directories whose lookups are tracked.
	maxPrefetchedDirectoryCount = 1024
	// maxConcurrentPrefetchCount bounds the prefetches in progress. A further one is skipped.
	maxConcurrentPrefetchCount = 16
	// maxMissInterval is the longest time between two misses that count together.
	maxMissInterval = 100 * time.Millisecond
	// The number of misses that start a prefetch doubles, up to
	// maxMissThreshold, after each window that has saved fewer round trips than it cost.
	minMissThreshold = 2
	maxMissThreshold = 4096
	// namePrefetchTimeout keeps an outage from delaying a call that may not need the names.
	namePrefetchTimeout = 100 * time.Millisecond
	// entriesPerRoundTrip is the number of prefetched entries that cost as much as one missed lookup.
	entriesPerRoundTrip = 8
)

// prefetcher takes read leases on the entries and attributes of files whose
// neighbors are being looked up. It only fills the cache of the store client, so
// no result depends on it. See journal/design/metadata-paths.md.
type prefetcher struct {
	kv       *kvclient.Client
	lifetime context.Context
	workers  *concurrent.Group

	// mutex guards the other fields, and every lookupPattern.
	mutex    sync.Mutex
	patterns *simplelru.LRU[uint64, *lookupPattern]
	// listings is keyed by directory, and listedFiles by the inode of each file whose attributes were prefetched.
	listings, listedFiles *simplelru.LRU[uint64, *listing]
	runningCount          int
}

// lookupPattern describes the recent lookups of files in one directory.
type lookupPattern struct {
	missCount, missThreshold int
	lastMissTime             time.Time
	isPrefetching            bool
	window                   prefetchWindow
	// hitCount is the number of cached lookups since window was requested.
	hitCount int
}

// prefetchWindow is a sequence of entries that has been prefetched.
type prefetchWindow struct {
	length int
	// nextKey begins the following window, and is nil at the end of the directory.
	nextKey []byte
	// A lookup at or after middleName prefetches the following window.
	middleName string
}

func newPrefetcher(client *kvclient.Client) *prefetcher {
	patterns, _ := simplelru.NewLRU[uint64, *lookupPattern](maxPrefetchedDirectoryCount, nil) // Only a non-positive capacity fails.
	listings, _ := simplelru.NewLRU[uint64, *listing](maxListingCount, nil)
	listedFiles, _ := simplelru.NewLRU[uint64, *listing](maxListedFileCount, nil)
	workers, lifetime := concurrent.NewGroup()
	return &prefetcher{kv: client, lifetime: lifetime, workers: workers, patterns: patterns, listings: listings, listedFiles: listedFiles}
}

func (p *prefetcher) close() {
	p.workers.Cancel()
	p.workers.Wait()
}

// readForCall caches reads while a call waits. After a failure, the call makes its own requests.
func (p *prefetcher) readForCall(ctx context.Context, reads []*wire.Read) {
	ctx, cancel := context.WithTimeout(ctx, namePrefetchTimeout)
	defer cancel()
	_, _ = p.kv.ReadCached(ctx, reads...)
}

// recordLookup notes that a file was found under name, in the cache if isHit is set.
func (p *prefetcher) recordLookup(directory uint64, name string, isHit bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	pattern, isTracked := p.patterns.Get(directory)
	switch {
	case isHit && isTracked:
		pattern.hitCount++
		if window := pattern.window; window.nextKey != nil && name >= window.middleName && pattern.isWindowUseful() {
			p.startPrefetch(directory, pattern, window.nextKey, false)
		}
	case isHit:
	case !isTracked:
		p.patterns.Add(directory, &lookupPattern{missCount: 1, missThreshold: minMissThreshold, lastMissTime: time.Now()})
	case pattern.recordMiss():
		p.startPrefetch(directory, pattern, schema.EntryKey(name), true)
	}
}

func (l *lookupPattern) isWindowUseful() bool {
	return l.hitCount*entriesPerRoundTrip >= l.window.length
}

// recordMiss reports whether the miss calls for a prefetch.
func (l *lookupPattern) recordMiss() bool {
	now := time.Now()
	if l.isPrefetching || now.Sub(l.lastMissTime) > maxMissInterval {
		l.missCount = 0
	}
	l.missCount, l.lastMissTime = l.missCount+1, now
	return l.missCount >= l.missThreshold
}

// startPrefetch needs the mutex.
func (p *prefetcher) startPrefetch(directory uint64, pattern *lookupPattern, firstKey []byte, includesEarlier bool) {
	if pattern.isPrefetching || p.runningCount == maxConcurrentPrefetchCount || p.lifetime.Err() != nil {
		return
	}
	if pattern.isWindowUseful() {
		pattern.missThreshold = minMissThreshold
	} else {
		pattern.missThreshold = min(2*pattern.missThreshold, maxMissThreshold)
	}
	pattern.isPrefetching, pattern.missCount, pattern.hitCount = true, 0, 0
	p.runningCount++
	p.workers.StartTask(func() {
		window := p.prefetchEntries(directory, firstKey, includesEarlier)
		p.mutex.Lock()
		defer p.mutex.Unlock()
		pattern.isPrefetching, pattern.window = false, window
		p.runningCount--
	})
}

// prefetchEntries caches the window at firstKey. With includesEarlier it also
// caches the entries before it, if they are few, so that a small directory is
// cached whole. After a failure, the lookups make their own requests.
func (p *prefetcher) prefetchEntries(directory uint64, firstKey []byte, includesEarlier bool) prefetchWindow {
	scans := []*wire.Read{kvclient.ScanKeys(directory, firstKey, wire.GetPrefixEnd(schema.EntryPrefix()), prefetchLength)}
	if includesEarlier {
		scans = append(scans, kvclient.ScanKeys(directory, schema.EntryPrefix(), firstKey, prefetchLength))
	}
	results, err := p.kv.Read(p.lifetime, scans...)
	if err != nil {
		return prefetchWindow{}
	}
	var window prefetchWindow
	rows := results[0].Rows
	if results[0].IsTruncated {
		window.nextKey, window.middleName = getKeyAfter(rows), schema.ParseName(rows[len(rows)/2].Key)
	} else if includesEarlier && !results[1].IsTruncated {
		rows = append(rows, results[1].Rows...)
	}
	window.length = len(rows)
	reads, entries := make([]*wire.Read, 0, 3*len(rows)), make([]Entry, len(rows))
	for index, row := range rows {
		entries[index] = decodeEntry(schema.ParseName(row.Key), row.Value)
		reads = appendLookupReads(reads, directory, entries[index])
	}
	_, _ = p.kv.ReadCached(p.lifetime, reads...)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.addListedFiles(&listing{entries: entries, time: time.Now()})
	return window
}

// HasNameFilter reports whether a lookup of a new name in directory needs no round trip.
func (f *FileSystem) HasNameFilter(directory uint64) bool {
	return f.kv.HasKeyFilter(directory, schema.EntryKey("."))
}

// PrefetchNames caches, in one round trip, what the lookups of names in directory
// will read. After a failure, the lookups make their own requests.
func (f *FileSystem) PrefetchNames(ctx context.Context, directory uint64, names []string) {
	reads := []*wire.Read{kvclient.ReadKey(directory, schema.AccessKey())}
	for _, name := range names {
		if validateName(name) == nil {
			entry := f.cache.findValue(directory, schema.EntryKey(name)).value
			reads = appendLookupReads(reads, directory, decodeEntry(name, entry))
		}
	}
	f.prefetcher.readForCall(ctx, reads)
}

// appendLookupReads appends the reads of an entry and of the file that it was last seen to name.
func appendLookupReads(reads []*wire.Read, directory uint64, entry Entry) []*wire.Read {
	reads = append(reads, kvclient.ReadKey(directory, schema.EntryKey(entry.Name)))
	// A subdirectory is in another range, and its stat key changes often.
	if entry.exists() && !entry.isDirectory() {
		reads = append(reads, kvclient.ReadKey(entry.Inode, schema.AccessKey()), kvclient.ReadKey(entry.Inode, schema.StatKey()))
	}
	return reads
}
