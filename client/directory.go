package client

import (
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

// ReadDir implements [io/fs.ReadDirFile]. Successive calls return one snapshot of
// the directory, sorted by name.
func (f *File) ReadDir(limit int) (entries []iofs.DirEntry, err error) {
	err = f.runPositionedCall("readdir", func() error {
		for limit <= 0 || len(entries) < limit {
			entry, isFound, err := f.readNextEntry()
			switch {
			case err != nil:
				return err
			case !isFound && limit > 0 && len(entries) == 0:
				return io.EOF
			case !isFound:
				return nil
			case entry.Name != "." && entry.Name != "..":
				entries = append(entries, directoryEntry{ctx: f.ctx, fileSystem: f.client.fileSystem, directoryPath: f.path, entry: entry})
			}
		}
		return nil
	})
	return entries, err
}

func (f *File) readNextEntry() (entry fs.Entry, isFound bool, err error) {
	if f.listing == nil {
		directory, err := f.client.fileSystem.OpenDirectory(f.ctx, f.client.credentials, f.inode)
		if err != nil {
			return entry, false, err
		}
		f.listing = &listing{directory: directory}
	}
	position := f.listing
	if len(position.page) == 0 {
		if position.page, err = position.directory.ReadEntries(f.ctx, position.nextOffset); len(position.page) == 0 {
			return entry, false, err
		}
		position.nextOffset += int64(len(position.page))
	}
	entry, position.page = position.page[0], position.page[1:]
	return entry, true, nil
}

func (f *File) closeListing() {
	if f.listing != nil {
		f.listing.directory.Close()
		f.listing = nil
	}
}
