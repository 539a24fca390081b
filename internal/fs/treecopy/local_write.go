package treecopy

import (
	"context"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mountedpath"
)

func (d localDirectory) makeDirectory(_ context.Context, name string) error {
	return d.changeEntry(func() error { return unix.Mkdir(d.getChildPath(name), incompleteDirectoryMode) })
}

func (d localDirectory) renameDirectory(_ context.Context, oldName, newName string) error {
	return d.renameEntry(targetName{}, oldName, newName, unix.RENAME_NOREPLACE)
}

func (d localDirectory) removeDirectory(_ context.Context, name string) error {
	return d.changeEntry(func() error { return unix.Rmdir(d.getChildPath(name)) })
}

func (d localDirectory) isInNereid(ctx context.Context) (bool, error) {
	origin, err := localInode{d.descriptor}.getOrigin(ctx)
	return origin.Inode != 0, err
}

func (d localDirectory) createEntry(ctx context.Context, target targetName, expected metadata, writeContent func(writeFunction) error) (created *entry, _ error) {
	err := d.replaceEntry(target, func(temporaryPath string) error {
		var number descriptor
		err := d.changeEntry(func() (err error) {
			number, err = createLocalInode(temporaryPath, expected)
			return err
		})
		if err != nil {
			return fmt.Errorf("create the destination: %w", err)
		}
		output := os.NewFile(uintptr(number), target.name)
		defer output.Close()
		if created, err = number.findEntry(ctx, ""); err != nil {
			return err
		} else if !expected.IsRegular() && !isCreatedSpecialFile(created, expected) {
			return errDestinationChanged
		}
		created.name = target.name
		if created = created.withMetadata(expected); !expected.IsRegular() {
			return expected.applyTo(ctx, localInode{number})
		}
		if expected.Size >= minLockedFileSize {
			defer lockTemporaryFile(ctx, number)()
		}
		if err := writeContent(func(data []byte, offset int64) error {
			_, err := output.WriteAt(data, offset)
			return err
		}); err != nil {
			return err
		}
		if err := output.Truncate(expected.Size); err != nil {
			return err
		}
		if err := expected.applyTo(ctx, localInode{number}); err != nil {
			return err
		}
		return output.Sync()
	})
	return created, err
}

// isCreatedSpecialFile checks opened, which whoever can write the directory could have put in place of the created inode.
func isCreatedSpecialFile(opened *entry, expected metadata) bool {
	hasExpectedOwner := opened.UserID == uint32(os.Geteuid()) || opened.UserID == expected.UserID
	return hasExpectedOwner && opened.getType() == expected.Mode&unix.S_IFMT && opened.LinkCount == 1
}

// createLocalInode returns a descriptor, which for a regular file is open for writing.
func createLocalInode(path string, expected metadata) (descriptor, error) {
	var err error
	switch {
	case expected.IsRegular():
		number, err := unix.Open(path, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, privateFileMode)
		return descriptor(number), err
	case expected.IsSymlink():
		err = unix.Symlink(expected.target, path)
	default:
		err = unix.Mknod(path, expected.Mode&unix.S_IFMT|privateFileMode, int(expected.Device))
	}
	if err != nil {
		return -1, err
	}
	return openDescriptor(path, unix.O_NOFOLLOW)
}

func (d localDirectory) beginOverwrite(_ context.Context, child *entry) (transaction, error) {
	opened, err := openExpected(d.getChildPath(child.name), child)
	if err != nil {
		return nil, err
	}
	defer opened.close()
	begun, err := mountedpath.BeginWrite(opened.getPath())
	return mountedTransaction{begun}, omitPath(err)
}

// mountedTransaction implements transaction.
type mountedTransaction struct{ begun mountedpath.Transaction }

func (t mountedTransaction) WriteAt(_ context.Context, data []byte, offset int64) error {
	_, err := t.begun.WriteAt(data, offset)
	return omitPath(err)
}

func (t mountedTransaction) Truncate(_ context.Context, size int64) error {
	return omitPath(t.begun.Truncate(size))
}

func (t mountedTransaction) commit(_ context.Context, change fs.MetadataChange) error {
	if err := t.begun.ChangeMetadata(change); err != nil {
		return omitPath(err)
	}
	return omitPath(t.begun.Commit())
}

func (t mountedTransaction) abort() { t.begun.Abort() }

// omitPath removes a path in /proc from err.
func omitPath(err error) error {
	if pathError, hasPath := errors.AsType[*os.PathError](err); hasPath {
		return os.NewSyscallError(pathError.Op, pathError.Err)
	}
	return err
}

func (d localDirectory) createLink(_ context.Context, target targetName, original *entry, originalPath string) error {
	opened, err := openExpected(d.rootPath+"/"+originalPath, original)
	if err != nil {
		return err
	}
	defer opened.close()
	return d.replaceEntry(target, func(temporaryPath string) error {
		return d.changeEntry(func() error {
			return unix.Linkat(unix.AT_FDCWD, opened.getPath(), unix.AT_FDCWD, temporaryPath, unix.AT_SYMLINK_FOLLOW)
		})
	})
}

func (d localDirectory) syncFilesystem() error {
	opened, err := d.reopenFile(".")
	if err != nil { // Only a reader can open a directory, and a copy needs no read permission on the parent of its destination.
		unix.Sync()
		return nil
	}
	defer opened.Close()
	return os.NewSyscallError("syncfs", unix.Syncfs(int(opened.Fd())))
}
