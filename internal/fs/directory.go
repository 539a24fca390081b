package fs

import (
	"context"
	"fmt"
	"sort"
	"syscall"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const listingPageLength = 2048

// Directory is an open directory, which lists its entries from one snapshot. It
// keeps one page of entries and one name per page, and is safe for concurrent use.
type Directory struct {
	file *File

	// mutex guards the other fields.
	mutex *clock.CallMutex
	// snapshot is nil if the whole listing is in page.
	snapshot *kvclient.ReadSnapshot
	// pageStarts is empty until a listing has begun. It has an element for each
	// page that has been read, and one for the next page, if there is one.
	pageStarts []pageStart
	// page holds the entries from pageStarts[pageIndex].
	page      []Entry
	pageIndex int
}

type pageStart struct {
	offset int64
	key    []byte
}

// OpenDirectory opens a directory for listing. The caller must Close it.
func (f *FileSystem) OpenDirectory(ctx context.Context, credentials Credentials, inode uint64) (*Directory, error) {
	file, _, err := f.OpenFile(ctx, credentials, inode, syscall.O_RDONLY|syscall.O_DIRECTORY)
	if err != nil {
		return nil, err
	}
	return &Directory{file: file, mutex: clock.NewCallMutex()}, nil
}

// Close releases the snapshot.
func (d *Directory) Close() {
	_ = d.mutex.Lock(context.Background()) // Only the end of the context fails it.
	defer d.mutex.Unlock()
	d.endListing()
	_ = d.file.Close(context.Background()) // The file has no lock, so only a second Close fails.
}

// ReadEntries returns some entries from the one at offset, and none at the end
// of the listing. The caller must not change the result.
//
// Offsets 0 and 1 are "." and "..", and the other names follow in byte order.
// Offset 0 takes a new snapshot, and any other offset continues the last one.
func (d *Directory) ReadEntries(ctx context.Context, offset int64) ([]Entry, error) {
	if offset < 0 {
		return nil, fmt.Errorf("directory offset %d is negative: %w", offset, syscall.EINVAL)
	}
	if err := d.mutex.Lock(ctx); err != nil {
		return nil, err
	}
	defer d.mutex.Unlock()
	if err := d.file.checkOpen(); err != nil {
		return nil, err
	}
	if offset == 0 || len(d.pageStarts) == 0 {
		if err := d.beginListing(ctx); err != nil {
			d.endListing()
			return nil, err
		}
	}
	for {
		pageIndex := sort.Search(len(d.pageStarts), func(index int) bool { return d.pageStarts[index].offset > offset }) - 1
		if pageIndex == d.pageIndex {
			return d.page[min(offset-d.pageStarts[pageIndex].offset, int64(len(d.page))):], nil
		}
		if err := d.readPage(ctx, d.snapshot.Read, pageIndex); err != nil {
			return nil, err
		}
	}
}

// beginListing reads the first page. A hold costs two log entries, so only a
// listing of several pages takes one.
func (d *Directory) beginListing(ctx context.Context) error {
	d.endListing()
	client, inode := d.file.fileSystem.kv, d.file.GetInode()
	d.pageStarts = []pageStart{{key: schema.EntryPrefix()}}
	err := d.readPage(ctx, client.Read, 0)
	if err != nil || len(d.pageStarts) == 1 {
		return err
	}
	if d.snapshot, err = client.HoldShared(ctx, inode); err != nil {
		return err
	}
	d.pageStarts = d.pageStarts[:1]
	return d.readPage(ctx, d.snapshot.Read, 0)
}

func (d *Directory) endListing() {
	if d.snapshot != nil {
		d.snapshot.Release()
	}
	d.snapshot, d.pageStarts, d.page = nil, nil, nil
}

type readFunction func(context.Context, ...*wire.Read) ([]*wire.ReadResult, error)

func (d *Directory) readPage(ctx context.Context, read readFunction, pageIndex int) error {
	inode, start := d.file.GetInode(), d.pageStarts[pageIndex]
	results, err := read(ctx,
		kvclient.ReadKey(inode, schema.AccessKey()),
		kvclient.ScanKeys(inode, start.key, wire.GetPrefixEnd(schema.EntryPrefix()), listingPageLength))
	if err != nil {
		return err
	}
	parent, rows := decodeAccess(inode, results[0].Value).parent, results[1].Rows
	if parent == 0 {
		return newRemovedError(inode)
	}
	page := make([]Entry, 0, len(rows)+2)
	if pageIndex == 0 {
		page = append(page, Entry{Name: ".", Inode: inode, Type: syscall.S_IFDIR}, Entry{Name: "..", Inode: parent, Type: syscall.S_IFDIR})
	}
	for _, row := range rows {
		page = append(page, decodeEntry(schema.ParseName(row.Key), row.Value))
		// A lookup of the name often follows, and can then read the inode in the same round trip.
		d.file.fileSystem.cache.recordValue(makeStoreKey(inode, row.Key), row.Value)
	}
	d.page, d.pageIndex = page, pageIndex
	if pageIndex == 0 && len(rows) <= prefetchLength {
		d.file.fileSystem.prefetcher.recordListing(inode, page[2:])
	}
	if results[1].IsTruncated && pageIndex == len(d.pageStarts)-1 {
		d.pageStarts = append(d.pageStarts, pageStart{offset: start.offset + int64(len(page)), key: getKeyAfter(rows)})
	}
	return nil
}

// getKeyAfter returns the key at which a truncated scan continues.
func getKeyAfter(rows []*wire.Row) []byte {
	return append(rows[len(rows)-1].Key, 0)
}
