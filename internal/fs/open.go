package fs

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
)

// OpenForExecution is the open flag that requires execute permission instead of
// read permission. The kernel sets it for execve(2).
const OpenForExecution = 0x20

// OpenFile opens a regular file, or a directory for reading. It honors the
// access mode, O_TRUNC, O_DIRECTORY, O_NOATIME and OpenForExecution.
func (f *FileSystem) OpenFile(ctx context.Context, credentials Credentials, inode uint64, flags int) (*File, *Attributes, error) {
	file := f.newFile(inode, flags)
	access, attributes, err := f.readOpenedInode(ctx, file.open)
	if err == nil {
		attributes, err = file.finishOpen(ctx, credentials, access, attributes)
	}
	return file.keepIfOpened(attributes, err)
}

// readOpenedInode returns the state of an inode that the open table already
// holds. On success, the inode will not be reclaimed while it stays open.
func (f *FileSystem) readOpenedInode(ctx context.Context, open *openInode) (accessRecord, *Attributes, error) {
	for isPinned := false; ; isPinned = true {
		access, results, err := f.readWithAccess(ctx, open.inode, kvclient.ReadKey(open.inode, schema.StatKey()))
		if err != nil {
			return accessRecord{}, nil, err
		}
		if attributes := makeAttributes(access, results[0].Value); attributes.LinkCount > 0 || isPinned {
			return access, attributes, nil
		}
		if err := open.runExclusively(ctx, func(ctx context.Context) error {
			_, err := f.pinInode(ctx, open)
			return err
		}); err != nil {
			return accessRecord{}, nil, err
		}
	}
}

// finishOpen checks the permissions, and truncates the file if the flags say so.
func (file *File) finishOpen(ctx context.Context, credentials Credentials, access accessRecord, attributes *Attributes) (*Attributes, error) {
	if err := checkOpen(credentials, access, file.flags); err != nil {
		return nil, err
	}
	if file.fileSystem.IsReadOnly() && file.flags&(syscall.O_ACCMODE|syscall.O_TRUNC) != syscall.O_RDONLY {
		return nil, newInodeError(access.inode, syscall.EROFS)
	}
	file.isDirectory = access.isDirectory()
	if file.flags&syscall.O_TRUNC == 0 {
		return file.flushOtherMappings(ctx, attributes)
	}
	return file.fileSystem.SetAttributes(ctx, credentials, access.inode, AttributeChanges{Size: new(int64)})
}

// keepIfOpened returns the results of an open call, and closes the new file if err is not nil.
func (file *File) keepIfOpened(attributes *Attributes, err error) (*File, *Attributes, error) {
	if err != nil {
		file.fileSystem.openTable.removeHandle(file.open)
		return nil, nil, err
	}
	return file, attributes, nil
}

func checkOpen(credentials Credentials, access accessRecord, flags int) error {
	mask := MayRead | MayWrite
	switch {
	case flags&OpenForExecution != 0:
		mask = MayExecute
	case flags&syscall.O_ACCMODE == syscall.O_WRONLY:
		mask = MayWrite
	case flags&(syscall.O_ACCMODE|syscall.O_TRUNC) == syscall.O_RDONLY:
		mask = MayRead
	}
	switch {
	case flags&syscall.O_DIRECTORY != 0 && !access.isDirectory():
		return newInodeError(access.inode, syscall.ENOTDIR)
	case access.getType() == syscall.S_IFLNK:
		return fmt.Errorf("inode %#x is a symbolic link: %w", access.inode, syscall.ELOOP)
	case access.isDirectory() && (mask&MayWrite != 0 || flags&syscall.O_CREAT != 0):
		return newInodeError(access.inode, syscall.EISDIR)
	}
	if err := credentials.checkPermission(access, mask); err != nil {
		return err
	}
	if flags&unix.O_NOATIME != 0 && !credentials.actsAsOwner(access) {
		return credentials.checkOwner(access)
	}
	if !access.isDirectory() && access.getType() != syscall.S_IFREG {
		return fmt.Errorf("inode %#x is a special file, which only a kernel can open: %w", access.inode, syscall.ENXIO)
	}
	return nil
}

// Create creates a regular file and opens it. Without O_EXCL in flags, it opens
// an existing regular file as OpenFile does; see also ErrLookupRequired.
func (f *FileSystem) Create(ctx context.Context, credentials Credentials, parent uint64, name string, flags int, mode uint32) (*File, *Attributes, error) {
	return f.CreateOrOpen(ctx, credentials, parent, name, flags, mode, func(uint64) {}, func(inode uint64) (*File, *Attributes, error) {
		return f.OpenFile(ctx, credentials, inode, flags)
	})
}

// CreateOrOpen is Create that opens an existing regular file with openExisting.
// beforeCommit receives each inode number that it tries to create.
func (f *FileSystem) CreateOrOpen(ctx context.Context, credentials Credentials, parent uint64, name string, flags int, mode uint32,
	beforeCommit func(inode uint64), openExisting func(inode uint64) (*File, *Attributes, error),
) (*File, *Attributes, error) {
	for restartCount := 0; ; restartCount++ {
		var existing Entry
		file, attributes, err := f.createFile(ctx, parent, flags, mode, func(template accessRecord) (attributes *Attributes, err error) {
			beforeCommit(template.inode)
			attributes, existing, err = f.createEntry(ctx, credentials, parent, name, template)
			return attributes, err
		})
		switch {
		case !errors.Is(err, syscall.EEXIST) || flags&syscall.O_EXCL != 0:
			return file, attributes, err
		case existing.isDirectory():
			return nil, nil, newEntryError(parent, name, syscall.EISDIR)
		case existing.Type != syscall.S_IFREG:
			return nil, nil, ErrLookupRequired
		}
		file, attributes, err = openExisting(existing.Inode)
		if !errors.Is(err, syscall.ESTALE) || errors.Is(err, ErrLookupRequired) || restartCount == maxRestartCount {
			return file, attributes, err
		}
	}
}

// CreateUnnamed creates and opens a regular file with no name, as O_TMPFILE
// does. Unless flags has O_EXCL, Link can name it.
func (f *FileSystem) CreateUnnamed(ctx context.Context, credentials Credentials, parent uint64, flags int, mode uint32) (*File, *Attributes, error) {
	return f.createUnnamed(ctx, credentials, parent, flags, mode, 0)
}

// createUnnamed is CreateUnnamed for a file that is kept for retention without a session.
func (f *FileSystem) createUnnamed(ctx context.Context, credentials Credentials, parent uint64, flags int, mode uint32, retention time.Duration) (*File, *Attributes, error) {
	return f.createFile(ctx, parent, flags, mode, func(template accessRecord) (*Attributes, error) {
		f.openTable.setLinkable(template.inode, flags&syscall.O_EXCL == 0)
		return f.createOrphan(ctx, credentials, parent, template, retention)
	})
}

// createFile opens a regular file with a new inode number, which create then stores.
func (f *FileSystem) createFile(ctx context.Context, parent uint64, flags int, mode uint32,
	create func(template accessRecord) (*Attributes, error),
) (file *File, attributes *Attributes, err error) {
	err = f.allocator.createWithNewInode(ctx, parent, syscall.S_IFREG, func(inode uint64) (err error) {
		opened := f.newFile(inode, flags)
		file, attributes, err = opened.keepIfOpened(create(accessRecord{inode: inode, mode: syscall.S_IFREG | mode&permissionMask}))
		return err
	})
	return file, attributes, err
}

// OpenPath resolves path and opens it, as open(2) does. Besides the flags of
// OpenFile, it honors O_CREAT, O_EXCL and O_NOFOLLOW.
func (f *FileSystem) OpenPath(ctx context.Context, credentials Credentials, path string, flags int, mode uint32) (*File, *Attributes, error) {
	if flags&syscall.O_CREAT != 0 && flags&syscall.O_DIRECTORY != 0 {
		return nil, nil, fmt.Errorf("flags %#o have both O_CREAT and O_DIRECTORY: %w", flags, syscall.EINVAL)
	}
	for restartCount := 0; ; restartCount++ {
		file, attributes, err := f.openPathOnce(ctx, credentials, path, flags, mode)
		if !errors.Is(err, syscall.ESTALE) || restartCount == maxRestartCount {
			return file, attributes, err
		}
	}
}

func (f *FileSystem) openPathOnce(ctx context.Context, credentials Credentials, path string, flags int, mode uint32) (*File, *Attributes, error) {
	creates := flags&syscall.O_CREAT != 0
	isExclusive := creates && flags&syscall.O_EXCL != 0
	generation := f.openTable.getGeneration()
	walk, err := f.walkPath(ctx, credentials, path, !isExclusive && flags&syscall.O_NOFOLLOW == 0)
	switch {
	case creates && walk.isLastNameMissing:
		return f.Create(ctx, credentials, walk.parent, walk.name, flags, mode)
	case err != nil:
		return nil, nil, err
	case isExclusive:
		return nil, nil, newEntryError(walk.parent, walk.name, syscall.EEXIST)
	}
	file := f.newFile(walk.inode, flags)
	access, attributes := walk.access, walk.attributes
	// Within one generation, it makes no difference whether the handle or the read came first.
	if attributes.LinkCount == 0 || f.openTable.getGeneration() != generation {
		access, attributes, err = f.readOpenedInode(ctx, file.open)
	}
	if err == nil {
		attributes, err = file.finishOpen(ctx, credentials, access, attributes)
	}
	return file.keepIfOpened(attributes, err)
}
