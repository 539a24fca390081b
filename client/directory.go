package client

import (
	"context"
	"io"
	iofs "io/fs"

	"github.com/nereidfs/nereid/internal/fs"
)

// listing is a position in one snapshot of a directory.
type listing struct {
	directory *fs.Directory
	// page holds the entries that were fetched but not returned. nextOffset follows them.
	page       []fs.Entry
	nextOffset int64
}

// readEntries returns the next limit entries other than "." and "..", or all of them if limit is not positive.
func (l *listing) readEntries(ctx context.Context, limit int) (entries []fs.Entry, err error) {
	for limit <= 0 || len(entries) < limit {
		if len(l.page) == 0 {
			if l.page, err = l.directory.ReadEntries(ctx, l.nextOffset); len(l.page) == 0 {
				break
			}
			l.nextOffset += int64(len(l.page))
		}
		if entry := l.page[0]; entry.Name != "." && entry.Name != ".." {
			entries = append(entries, entry)
		}
		l.page = l.page[1:]
	}
	return entries, err
}

// ReadDir implements [io/fs.ReadDirFile]. Successive calls return one snapshot of
// the directory, sorted by name.
func (f *File) ReadDir(limit int) (entries []iofs.DirEntry, err error) {
	err = f.runPositionedCall("readdir", func() error {
		if f.listing == nil {
			directory, err := f.client.fileSystem.OpenDirectory(f.ctx, f.client.credentials, f.inode)
			if err != nil {
				return err
			}
			f.listing = &listing{directory: directory}
		}
		listed, err := f.listing.readEntries(f.ctx, limit)
		for _, entry := range listed {
			entries = append(entries, directoryEntry{directory: f, entry: entry})
		}
		if err == nil && limit > 0 && len(entries) == 0 {
			return io.EOF
		}
		return err
	})
	return entries, err
}

func (f *File) closeListing() {
	if f.listing != nil {
		f.listing.directory.Close()
		f.listing = nil
	}
}
