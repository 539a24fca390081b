package treecopy

import (
	"context"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs"
)

// entry is a name in a directory.
type entry struct {
	name string
	*fs.Attributes
	// filesystemID is st_dev of a local file, and otherwise 0.
	filesystemID uint64
}

type fileID struct{ filesystemID, inode uint64 }

func (e *entry) getFileID() fileID { return fileID{e.filesystemID, e.Inode} }

func (e *entry) getType() uint32 { return e.Mode & syscall.S_IFMT }

// isSameInode also tells apart two inodes that have had one number in turn, if their filesystem has birth times.
// A birth time alone does not decide, because overlayfs changes it at the first change of an inode.
func (e *entry) isSameInode(other *entry) bool {
	if e.getFileID() != other.getFileID() || e.getType() != other.getType() {
		return false
	}
	return e.IsDirectory() || e.BirthTime.Equal(other.BirthTime) || e.BirthTime.IsZero() || other.BirthTime.IsZero() || e.isCopyOf(other)
}

// isCopyOf reports whether e can be an earlier copy of source. Any user can give an own file the other attributes, but not the owner.
func (e *entry) isCopyOf(source *entry) bool {
	return e.getType() == source.getType() && e.UserID == source.UserID && e.Device == source.Device && e.Size == source.Size && e.ModifyTime.Equal(source.ModifyTime)
}

// isSameVersion reports whether nothing has changed the inode between e and other.
func (e *entry) isSameVersion(other *fs.Attributes) bool {
	return e.ChangeTime.Equal(other.ChangeTime) && e.Size == other.Size && e.Mode == other.Mode && e.ModifyTime.Equal(other.ModifyTime)
}

// directory is an open directory. Its methods take its own entries, and follow no symbolic link.
type directory interface {
	listEntries(ctx context.Context) (map[string]*entry, error)
	findEntry(ctx context.Context, name string) (*entry, error)
	// openDirectory of a writableDirectory returns a writableDirectory.
	openDirectory(ctx context.Context, child *entry) (directory, error)
	openInode(ctx context.Context, child *entry) (inode, error)
	openFile(ctx context.Context, child *entry) (file, error)
	close()
}

type writableDirectory interface {
	directory
	// makeDirectory creates a directory with incompleteDirectoryMode.
	makeDirectory(ctx context.Context, name string) error
	// renameDirectory gives EEXIST if newName exists.
	renameDirectory(ctx context.Context, oldName, newName string) error
	removeDirectory(ctx context.Context, name string) error
	isInNereid(ctx context.Context) (bool, error)
	// createEntry atomically creates or replaces an entry. It calls writeContent only for a regular file.
	createEntry(ctx context.Context, target targetName, expected metadata, writeContent func(writeFunction) error) (*entry, error)
	// beginOverwrite starts a transaction on a regular file of Nereid.
	beginOverwrite(ctx context.Context, child *entry) (transaction, error)
	// createLink atomically makes target a link to original, which is at originalPath below the destination.
	createLink(ctx context.Context, target targetName, original *entry, originalPath string) error
	// removeTemporaryFiles removes the files in entries that a killed copy of the same shard has left, unless the source has them too.
	// It reports each one that it must keep as a displacedFileError.
	removeTemporaryFiles(entries, sourceEntries map[string]*entry) error
	// syncFilesystem makes every earlier change durable.
	syncFilesystem() error
}

// writeFunction does not retain data.
type writeFunction func(data []byte, offset int64) error

// inode reads the metadata of an entry of any type. That of a writableDirectory is a writableInode.
type inode interface {
	getAttributes(ctx context.Context) (*fs.Attributes, error)
	// getOrigin returns only the immutable flag for an inode of another filesystem.
	getOrigin(ctx context.Context) (fs.Origin, error)
	// getRootOrigin is getOrigin for the root of the inode's filesystem.
	getRootOrigin(ctx context.Context) (fs.Origin, error)
	readSymlink(ctx context.Context) (string, error)
	listXattrs(ctx context.Context) ([]string, error)
	getXattr(ctx context.Context, name string) ([]byte, error)
	close()
}

type writableInode interface {
	inode
	// setAttributes takes both IDs, the mode, the access time or both times.
	setAttributes(ctx context.Context, changes fs.AttributeChanges) error
	setXattr(ctx context.Context, name, value string) error
	removeXattr(ctx context.Context, name string) error
	setImmutable(ctx context.Context) error
}

// transaction has the methods of fs.Transaction. The caller must call abort, also after commit.
type transaction interface {
	WriteAt(ctx context.Context, data []byte, offset int64) error
	Truncate(ctx context.Context, size int64) error
	commit(ctx context.Context, change fs.MetadataChange) error
	abort()
}

// file is a regular file that is open for reading. Its methods are the methods of fs.SnapshotReader.
type file interface {
	ReadAt(ctx context.Context, destination []byte, offset int64) (int, error)
	SeekData(ctx context.Context, offset int64) (int64, error)
	SeekHole(ctx context.Context, offset int64) (int64, error)
	Close(ctx context.Context) error
}

// Location is the source or the destination of a copy. The caller must Close it.
type Location struct {
	// An existing directory is "." in itself.
	parent directory
	name   string
	// resolved, if not nil, spares the lookup of name.
	resolved *entry
	isLocal  bool
	// walkAncestors returns a function that yields the location itself, then its directory, and so on. The zero value stands for one that is absent or unknown.
	walkAncestors func() func(context.Context) (ancestor, error)
}

// ancestor is a location or a directory above it.
type ancestor struct {
	origin     fs.Origin
	attributes *fs.Attributes
	// hidesAncestors marks the root of a bind mount or of a mount of a subdirectory, whose name is unknown.
	hidesAncestors bool
	// findName can list a directory.
	findName func(context.Context) (string, error)
}

func newNameFunction(name string) func(context.Context) (string, error) {
	return func(context.Context) (string, error) { return name, nil }
}

// IsDirectory reports whether the location is an existing directory.
func (l Location) IsDirectory() bool { return l.name == "." }

// Close releases the location.
func (l Location) Close() { l.parent.close() }

func (l Location) findEntry(ctx context.Context) (*entry, error) {
	if l.resolved != nil {
		return l.resolved, nil
	}
	return l.parent.findEntry(ctx, l.name)
}
