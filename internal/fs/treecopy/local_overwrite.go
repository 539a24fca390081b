package treecopy

// cp(1) overwrites a file in place, so it needs write permission and keeps the metadata. A local
// filesystem is atomic only for a rename. This file gives a rename the same conditions and result.

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/acl"
	"github.com/nereidfs/nereid/internal/fs/mountedpath"
)

// contentXattrs are valid only for the bytes of their file.
var contentXattrs = xattrFilter{capabilityXattrName, "security.ima", "security.evm"}

// PendingFile is a local file under a temporary name, which takes the name of its destination at Commit.
//
// Other users may change the directory meanwhile. The destination is therefore resolved once, and only the file that was there then supplies metadata.
type PendingFile struct {
	*os.File
	parent              descriptor
	name, temporaryName string
	// existing is nil if the destination was absent.
	existing *localInode
}

// CreatePendingFile follows a symbolic link at path. permissions apply if no file is there. The caller must call Abort, also after Commit.
func CreatePendingFile(path string, permissions fs.FileMode) (*PendingFile, error) {
	parent, name, err := resolveLocalPath(path)
	if err != nil {
		return nil, fmt.Errorf("create %s: %w", path, err)
	}
	// The temporary name does not contain name, which may already have the maximum length.
	f := &PendingFile{parent: parent, name: name, temporaryName: ".nereid-cp-" + rand.Text()}
	if err := f.openFiles(path, permissions); err != nil {
		f.Abort()
		return nil, err
	}
	return f, nil
}

// openDestination does not use /proc, which a copy to a new name does not need.
func (f *PendingFile) openDestination() (descriptor, error) {
	number, err := unix.Openat(int(f.parent), f.name, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	return descriptor(number), err
}

func (f *PendingFile) openFiles(path string, permissions fs.FileMode) error {
	existing, err := f.openDestination()
	if err == nil {
		f.existing, permissions = &localInode{existing}, privateFileMode
		err = checkOverwrite(existing)
	}
	if err != nil && !errors.Is(err, unix.ENOENT) {
		return fmt.Errorf("overwrite %s: %w", path, err)
	}
	number, err := unix.Openat(int(f.parent), f.temporaryName, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, uint32(permissions))
	if err != nil {
		return fmt.Errorf("create %s: %w", path, err)
	}
	f.File = os.NewFile(uintptr(number), path)
	return nil
}

// checkOverwrite fails unless existing is a regular file that the caller may write, and whose owner and mode another file may get.
func checkOverwrite(existing descriptor) error {
	found, err := existing.findEntry(context.Background(), "")
	if err != nil {
		return err
	} else if !found.IsRegular() {
		return errDestinationChanged
	}
	// Before Linux 5.8, AT_EACCESS is emulated without ACLs.
	if err := unix.Faccessat(unix.AT_FDCWD, existing.getPath(), unix.W_OK, 0); err != nil {
		return err
	}
	switch userID := os.Geteuid(); {
	case userID != 0 && userID != int(found.UserID):
		return fmt.Errorf("an atomic replacement cannot keep its owner %d, so remove it first: %w", found.UserID, unix.EPERM)
	case userID == 0 && found.LinkCount > 1 && found.Mode&(unix.S_ISUID|unix.S_ISGID) != 0: // Any user may have made this link.
		return fmt.Errorf("it has %d names, and a replacement of one must not get the set-ID mode %#o, so remove it first: %w", found.LinkCount, found.Mode&^unix.S_IFMT, unix.EPERM)
	default:
		return nil
	}
}

// Commit gives the file the owner, the mode and the extended attributes of the existing destination, and replaces that durably.
func (f *PendingFile) Commit() error {
	written := localInode{descriptor(f.Fd())}
	if f.existing != nil {
		if err := checkOverwrite(f.existing.descriptor); err != nil {
			return fmt.Errorf("overwrite %s: %w", f.Name(), err)
		}
		if err := inheritMetadata(context.Background(), *f.existing, written); err != nil {
			return fmt.Errorf("keep the metadata of %s: %w", f.Name(), err)
		}
	}
	if err := f.Sync(); err != nil {
		return err
	}
	if err := f.replaceDestination(written); err != nil {
		return fmt.Errorf("replace %s: %w", f.Name(), err)
	}
	directory, err := unix.Openat(int(f.parent), ".", unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if errors.Is(err, fs.ErrPermission) { // Only a reader can open a directory, and a copy needs no read permission.
		return unix.Syncfs(int(f.Fd()))
	} else if err != nil {
		return os.NewSyscallError("open the directory", err)
	}
	defer unix.Close(directory)
	return os.NewSyscallError("sync the directory", unix.Fsync(directory))
}

// replaceDestination overwrites a file that has appeared in a mount, because another client may have it open.
func (f *PendingFile) replaceDestination(written localInode) error {
	origin, err := written.getOrigin(context.Background())
	if err != nil {
		return err
	}
	if origin.Inode != 0 {
		if err := f.parent.renameChild(f.temporaryName, f.name, unix.RENAME_NOREPLACE); !errors.Is(err, unix.EEXIST) {
			return err
		}
	}
	current, err := f.openDestination()
	if errors.Is(err, unix.ENOENT) {
		return f.parent.renameChild(f.temporaryName, f.name, 0)
	} else if err != nil {
		return err
	}
	defer current.close()
	if err := f.checkCurrentEntry(localInode{current}, written); err != nil {
		return err
	} else if origin.Inode != 0 {
		return omitPath(overwriteMountedFile(current, written.descriptor))
	}
	return f.parent.renameChild(f.temporaryName, f.name, 0)
}

func overwriteMountedFile(destination, source descriptor) error {
	input, err := source.reopenFile("")
	if err != nil {
		return err
	}
	defer input.Close()
	output, err := mountedpath.BeginWrite(destination.getPath())
	if err != nil {
		return err
	}
	defer output.Abort()
	if err := output.Truncate(0); err != nil {
		return err
	}
	// The wrappers hide copy_file_range, which is no part of a transaction.
	if _, err := io.CopyBuffer(struct{ io.Writer }{output}, struct{ io.Reader }{input}, make([]byte, bufferBytes)); err != nil {
		return err
	}
	return output.Commit()
}

// checkCurrentEntry accepts another inode than f.existing only if it has the permissions of written, as the result of a concurrent copy has.
func (f *PendingFile) checkCurrentEntry(opened, written localInode) error {
	ctx := context.Background()
	current, err := opened.findEntry(ctx, "")
	if err != nil {
		return err
	}
	if f.existing != nil {
		if existing, err := f.existing.findEntry(ctx, ""); err != nil || existing.getFileID() == current.getFileID() {
			return err
		}
	}
	expected, err := written.findEntry(ctx, "")
	if err != nil {
		return err
	}
	// An error leaves a list empty, as it is without an ACL.
	expectedACL, _ := written.getXattr(ctx, acl.AccessName)
	currentACL, _ := opened.getXattr(ctx, acl.AccessName)
	if current.LinkCount > 1 { // Any user may have made this link.
		return fmt.Errorf("%w, and has %d names", errDestinationChanged, current.LinkCount)
	} else if current.Mode != expected.Mode || current.UserID != expected.UserID || current.GroupID != expected.GroupID || string(currentACL) != string(expectedACL) {
		return fmt.Errorf("%w, and has another type, owner, mode or ACL than its replacement", errDestinationChanged)
	}
	return nil
}

// Unlink removes the temporary name, after which Commit fails. It may run concurrently with every method but Abort.
func (f *PendingFile) Unlink() { _ = unix.Unlinkat(int(f.parent), f.temporaryName, 0) }

// Abort also ends a committed file, whose temporary name is then absent.
func (f *PendingFile) Abort() {
	if f.File != nil {
		_ = f.Close()
		f.Unlink()
	}
	if f.existing != nil {
		f.existing.close()
	}
	f.parent.close()
}

func inheritMetadata(ctx context.Context, existing, replacement localInode) error {
	attributes, attributesErr := existing.getAttributes(ctx)
	xattrs, xattrsErr := contentXattrs.readXattrs(ctx, existing)
	written, err := replacement.getAttributes(ctx)
	if err := errors.Join(attributesErr, xattrsErr, err); err != nil {
		return err
	}
	attributes.AccessTime, attributes.ModifyTime = written.AccessTime, written.ModifyTime
	if os.Geteuid() != 0 { // An unprivileged write clears these bits.
		if attributes.Mode &^= unix.S_ISUID; attributes.Mode&unix.S_IXGRP != 0 {
			attributes.Mode &^= unix.S_ISGID
		}
	}
	return metadata{Attributes: attributes, xattrs: xattrs, filter: contentXattrs}.applyTo(ctx, replacement)
}
