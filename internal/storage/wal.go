package storage

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// walCategory is the category with which Pebble creates its write-ahead logs.
const walCategory vfs.DiskWriteCategory = "pebble-wal"

// paddingFS keeps zeros written ahead of each write-ahead log's end.
//
// A sync that extends a file must write its metadata too, which doubles its
// latency. Pebble avoids that by recycling logs, but only after a process has
// filled several. On replay, Pebble treats zeros like the old content of a
// recycled log.
type paddingFS struct {
	vfs.FS
	zeros []byte
}

func (p paddingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := p.FS.Create(name, category)
	if err != nil || category != walCategory {
		return file, err
	}
	return &paddedFile{File: file, zeros: p.zeros}, nil
}

func (p paddingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := p.FS.ReuseForWrite(oldName, newName, category)
	if err != nil || category != walCategory {
		return file, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &paddedFile{File: file, zeros: p.zeros, size: info.Size()}, nil
}

func (p paddingFS) Unwrap() vfs.FS {
	return p.FS
}

// paddedFile is a log that one goroutine writes sequentially.
type paddedFile struct {
	vfs.File
	zeros        []byte
	offset, size int64
}

func (f *paddedFile) Write(data []byte) (int, error) {
	length, err := f.File.Write(data)
	f.offset += int64(length)
	if err == nil && f.offset > f.size {
		f.size = f.offset + int64(len(f.zeros))
		_, err = f.WriteAt(f.zeros, f.offset)
	}
	return length, err
}

// Preallocate does nothing. Pebble would reserve a full memtable's size for
// each log, which its disk usage metric omits and a nearly full disk lacks.
func (f *paddedFile) Preallocate(_, _ int64) error {
	return nil
}
