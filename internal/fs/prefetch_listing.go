package fs

import (
	"context"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// maxListingCount bounds the listings that wait for a lookup, and maxListedFileCount the files that wait for a read.
	maxListingCount    = 64
	maxListedFileCount = 4 * prefetchLength
	// maxListingAge is how long a listing predicts lookups and reads.
	maxListingAge = time.Second
	// The bytes of files of up to maxPrefetchedFileBytes are prefetched, at most maxPrefetchedBytes at once.
	maxPrefetchedFileBytes = 64 << 10
	maxPrefetchedBytes     = 512 << 10
)

// listing is all entries of a small directory, or a prefetched window of any. find, rm -r and ls -l look each
// of them up, and tar, cp -r and grep -r also read each file.
type listing struct {
	entries []Entry
	time    time.Time
	// readCount is the number of its files that have been read. prefetcher.mutex guards it.
	readCount int
}

// recordListing keeps entries, which must not change.
func (p *prefetcher) recordListing(directory uint64, entries []Entry) {
	if p.kv.UsesLeases() && len(entries) > 1 {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.listings.Add(directory, &listing{entries: entries, time: time.Now()})
	}
}

// prefetchListed runs before a lookup that missed. If directory has just been
// listed, it caches the attributes of all its files in one round trip, and returns true.
func (p *prefetcher) prefetchListed(ctx context.Context, directory uint64, name string) bool {
	listed := p.takeListing(directory, name)
	if listed == nil {
		return false
	}
	reads := []*wire.Read{kvclient.ReadKey(directory, schema.AccessKey())}
	for _, entry := range listed.entries {
		reads = appendLookupReads(reads, directory, entry)
	}
	p.readForCall(ctx, reads)
	return true
}

// takeListing returns nil unless a recent listing of directory has a file with name.
func (p *prefetcher) takeListing(directory uint64, name string) *listing {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	listed, isListed := p.listings.Peek(directory)
	if !isListed || time.Since(listed.time) > maxListingAge ||
		!slices.ContainsFunc(listed.entries, func(entry Entry) bool { return entry.Name == name && !entry.isDirectory() }) {
		return nil
	}
	p.listings.Remove(directory)
	p.addListedFiles(listed)
	return listed
}

// addListedFiles needs the mutex.
func (p *prefetcher) addListedFiles(listed *listing) {
	for _, entry := range listed.entries {
		p.listedFiles.Add(entry.Inode, listed)
	}
}

// prefetchListedBytes runs before a read from the start of inode. If that is the second file
// to be read of a recent listing, it caches the bytes of the unread small files in one round trip.
func (p *prefetcher) prefetchListedBytes(ctx context.Context, inode uint64) {
	var reads []*wire.Read
	var byteCount int64
	for _, unread := range p.recordFirstRead(inode) {
		var stat [1]*wire.Value
		if !p.kv.GetLeased(unread, stat[:], schema.StatKey()) {
			continue
		}
		if size := stat[0].GetField(wire.ExtentFieldLength); 0 < size && size <= maxPrefetchedFileBytes && byteCount+size <= maxPrefetchedBytes {
			reads, byteCount = append(reads, kvclient.ScanExtents(unread, schema.StatKey(), &wire.ExtentScan{EndOffset: size})), byteCount+size
		}
	}
	if len(reads) > 1 {
		p.readForCall(ctx, reads)
	}
}

// recordFirstRead returns the files to prefetch, beginning with inode.
func (p *prefetcher) recordFirstRead(inode uint64) (unreadInodes []uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	listed, isListed := p.listedFiles.Peek(inode)
	if !isListed {
		return nil
	}
	p.listedFiles.Remove(inode)
	if listed.readCount++; listed.readCount != 2 || time.Since(listed.time) > maxListingAge {
		return nil
	}
	unreadInodes = append(unreadInodes, inode)
	for _, entry := range listed.entries {
		if p.listedFiles.Contains(entry.Inode) {
			unreadInodes = append(unreadInodes, entry.Inode)
		}
	}
	return unreadInodes
}
