package treecopy

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

func (d localDirectory) makeDirectory(_ context.Context, name string) error {
	return unix.Mkdir(d.getChildPath(name), incompleteDirectoryMode)
}

// replaceEntry lets create complete an entry under a temporary path, and renames that to target.
func (d localDirectory) replaceEntry(target targetName, create func(temporaryPath string) error) error {
	temporaryPath := d.getChildPath(d.temporaryPrefix + rand.Text())
	err := create(temporaryPath)
	if err == nil {
		err = os.NewSyscallError("rename", target.changeParent(func() error { return d.renameEntry(temporaryPath, target) }))
	}
	if err == nil {
		return nil
	}
	if unlinkErr := target.changeParent(func() error { return unix.Unlink(temporaryPath) }); unlinkErr != nil && !errors.Is(unlinkErr, unix.ENOENT) {
		return fmt.Errorf("remove the temporary file after %q: %w", err.Error(), unlinkErr)
	}
	return err
}

// renameEntry obeys target.replacement. No system call compares and replaces an existing file atomically.
func (d localDirectory) renameEntry(temporaryPath string, target targetName) error {
	path := d.getChildPath(target.name)
	if maxModifyTime := target.replacement.MaxModifyTime; maxModifyTime != nil {
		err := unix.Renameat2(unix.AT_FDCWD, temporaryPath, unix.AT_FDCWD, path, unix.RENAME_NOREPLACE)
		if !errors.Is(err, unix.EEXIST) && !errors.Is(err, unix.EINVAL) { // NFS refuses the flag with EINVAL.
			return err
		}
		if existing, err := os.Lstat(path); err == nil && existing.ModTime().After(*maxModifyTime) {
			return unix.EEXIST
		} else if err != nil && !errors.Is(err, unix.ENOENT) {
			return err
		}
	}
	return unix.Rename(temporaryPath, path)
}

func (d localDirectory) createEntry(ctx context.Context, target targetName, expected metadata, writeContent func(writeFunction) error) (created *entry, _ error) {
	err := d.replaceEntry(target, func(temporaryPath string) error {
		number, err := createLocalInode(temporaryPath, expected)
		if err != nil {
			return fmt.Errorf("create the destination: %w", err)
		}
		output := os.NewFile(uintptr(number), target.name)
		defer output.Close()
		// Whoever can write the directory could have replaced a special file before it was opened.
		if created, err = number.findEntry(ctx, ""); err != nil {
			return err
		} else if created.Mode&unix.S_IFMT != expected.Mode&unix.S_IFMT || created.LinkCount != 1 {
			return errSourceChanged
		}
		if created.name = target.name; !expected.IsRegular() {
			return expected.applyTo(ctx, localInode{number})
		}
		if err := writeContent(func(data []byte, offset int64) error {
			_, err := output.WriteAt(data, offset)
			return err
		}); err != nil {
			return err
		}
		return errors.Join(output.Truncate(expected.Size), expected.applyTo(ctx, localInode{number}), output.Sync())
	})
	return created, err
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

func (d localDirectory) createLink(_ context.Context, target targetName, original *entry, originalPath string) error {
	opened, err := openExpected(d.rootPath+"/"+originalPath, original)
	if err != nil {
		return err
	}
	defer opened.close()
	return d.replaceEntry(target, func(temporaryPath string) error {
		return unix.Linkat(unix.AT_FDCWD, opened.getPath(), unix.AT_FDCWD, temporaryPath, unix.AT_SYMLINK_FOLLOW)
	})
}

func (d localDirectory) removeTemporaryFiles(entries, sourceEntries map[string]*entry) error {
	for name, existing := range entries {
		if strings.HasPrefix(name, d.temporaryPrefix) && !existing.IsDirectory() && sourceEntries[name] == nil {
			if err := unix.Unlink(d.getChildPath(name)); err != nil {
				return fmt.Errorf("remove temporary file %q: %w", name, err)
			}
		}
	}
	return nil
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
