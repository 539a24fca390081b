package client

import (
	"cmp"
	iofs "io/fs"
	"path"
	"syscall"
	"time"

	"github.com/nereidfs/nereid/internal/fs"
)

// Attributes is the result of the Sys method of every FileInfo of this package.
type Attributes struct {
	Inode     uint64
	UserID    uint32
	GroupID   uint32
	LinkCount uint32
	// AllocatedBytes is the size less the holes.
	AllocatedBytes int64
	AccessTime     time.Time
	ChangeTime     time.Time
	BirthTime      time.Time
}

var fileTypes = map[uint32]iofs.FileMode{
	syscall.S_IFDIR:  iofs.ModeDir,
	syscall.S_IFLNK:  iofs.ModeSymlink,
	syscall.S_IFIFO:  iofs.ModeNamedPipe,
	syscall.S_IFSOCK: iofs.ModeSocket,
	syscall.S_IFBLK:  iofs.ModeDevice,
	syscall.S_IFCHR:  iofs.ModeDevice | iofs.ModeCharDevice,
}

var specialBits = map[uint32]iofs.FileMode{
	syscall.S_ISUID: iofs.ModeSetuid,
	syscall.S_ISGID: iofs.ModeSetgid,
	syscall.S_ISVTX: iofs.ModeSticky,
}

// decodeMode converts a mode of stat(2).
func decodeMode(mode uint32) iofs.FileMode {
	decoded := iofs.FileMode(mode).Perm() | fileTypes[mode&syscall.S_IFMT]
	for bit, decodedBit := range specialBits {
		if mode&bit != 0 {
			decoded |= decodedBit
		}
	}
	return decoded
}

// encodePermissions converts to a mode of chmod(2).
func encodePermissions(mode iofs.FileMode) uint32 {
	encoded := uint32(mode.Perm())
	for encodedBit, bit := range specialBits {
		if mode&bit != 0 {
			encoded |= encodedBit
		}
	}
	return encoded
}

// fileInfo implements io/fs.FileInfo.
type fileInfo struct {
	name       string
	attributes *fs.Attributes
}

// newFileInfo converts the result of a call that returns attributes.
func newFileInfo(operation, filePath string, attributes *fs.Attributes, err error) (iofs.FileInfo, error) {
	if err != nil {
		return nil, newPathError(operation, filePath, err)
	}
	return fileInfo{name: path.Base(filePath), attributes: attributes}, nil
}

func (i fileInfo) Name() string        { return i.name }
func (i fileInfo) Size() int64         { return i.attributes.Size }
func (i fileInfo) Mode() iofs.FileMode { return decodeMode(i.attributes.Mode) }
func (i fileInfo) ModTime() time.Time  { return i.attributes.ModifyTime }
func (i fileInfo) IsDir() bool         { return i.attributes.IsDirectory() }
func (i fileInfo) String() string      { return iofs.FormatFileInfo(i) }

func (i fileInfo) Sys() any {
	return &Attributes{
		Inode:          i.attributes.Inode,
		UserID:         i.attributes.UserID,
		GroupID:        i.attributes.GroupID,
		LinkCount:      i.attributes.LinkCount,
		AllocatedBytes: i.attributes.AllocatedBytes,
		AccessTime:     i.attributes.AccessTime,
		ChangeTime:     i.attributes.ChangeTime,
		BirthTime:      i.attributes.BirthTime,
	}
}

// directoryEntry implements io/fs.DirEntry.
type directoryEntry struct {
	// directory may be closed.
	directory interface {
		describeEntry(fs.Entry) (iofs.FileInfo, error)
	}
	entry fs.Entry
}

func (e directoryEntry) Name() string        { return e.entry.Name }
func (e directoryEntry) IsDir() bool         { return e.Type().IsDir() }
func (e directoryEntry) Type() iofs.FileMode { return fileTypes[e.entry.Type] }
func (e directoryEntry) String() string      { return iofs.FormatDirEntry(e) }

func (e directoryEntry) Info() (iofs.FileInfo, error) { return e.directory.describeEntry(e.entry) }

func (f *File) describeEntry(entry fs.Entry) (iofs.FileInfo, error) {
	attributes, err := f.client.fileSystem.Lookup(f.ctx, f.client.credentials, f.inode, entry.Name)
	return newFileInfo("lstat", path.Join(f.path, entry.Name), attributes, cmp.Or(f.ctx.Err(), err))
}
