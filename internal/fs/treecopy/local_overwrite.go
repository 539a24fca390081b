package treecopy

// cp(1) overwrites a file in place, so it needs write permission and keeps the metadata. A local
// filesystem is atomic only for a rename. This file gives a rename the same conditions and result.

import (
	"context"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// contentXattrs are valid only for the bytes of their file.
var contentXattrs = xattrFilter{"security.capability", "security.ima", "security.evm"}

// CheckOverwrite fails unless the caller may write the local file at path, and may give another file its owner.
func CheckOverwrite(path string) error {
	var existing unix.Stat_t
	err := unix.Faccessat(unix.AT_FDCWD, path, unix.W_OK, 0) // Before Linux 5.8, AT_EACCESS is emulated without ACLs.
	if err == nil {
		err = unix.Stat(path, &existing)
	}
	if userID := os.Geteuid(); err == nil && userID != 0 && userID != int(existing.Uid) {
		err = fmt.Errorf("an atomic replacement cannot keep its owner %d, so remove it first: %w", existing.Uid, unix.EPERM)
	}
	if err != nil {
		return fmt.Errorf("overwrite %s: %w", path, err)
	}
	return nil
}

// PrepareOverwrite gives the complete file replacement the owner, the mode and the extended attributes of the local file at path, if the file exists.
func PrepareOverwrite(path string, replacement *os.File) error {
	existing, err := openDescriptor(path, 0)
	if errors.Is(err, unix.ENOENT) {
		return nil
	} else if err != nil {
		return fmt.Errorf("open %s: %w", path, err)
	}
	defer existing.close()
	if err := CheckOverwrite(path); err != nil {
		return err
	}
	if err := inheritMetadata(context.Background(), localInode{existing}, localInode{descriptor(replacement.Fd())}); err != nil {
		return fmt.Errorf("keep the metadata of %s: %w", path, err)
	}
	return nil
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
