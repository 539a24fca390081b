package fs

import (
	"fmt"
	"strings"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs/content"
)

// The limits of the filesystem, each with the error that exceeding it gives.
const (
	// MaxNameLength bounds the bytes of a name (ENAMETOOLONG).
	MaxNameLength = 255
	// MaxPathLength bounds the bytes of a path and of a symbolic link's target (ENAMETOOLONG).
	MaxPathLength = 4095
	// MaxSymlinkCount bounds the symbolic links that one path resolution follows (ELOOP).
	MaxSymlinkCount = 40
	// MaxLinkCount bounds the hard links of a file (EMLINK).
	MaxLinkCount = 65000
	// MaxFileSize bounds the size of a file (EFBIG).
	MaxFileSize = content.MaxFileSize
	// MaxXattrNameLength bounds the bytes of an extended attribute's name (ERANGE).
	MaxXattrNameLength = 255
	// MaxXattrValueLength bounds the bytes of an extended attribute's value (E2BIG).
	MaxXattrValueLength = 64 << 10
	// MaxXattrCount bounds the extended attributes of an inode (ENOSPC), so that
	// their names always fit in the 64 KiB that listxattr(2) can return.
	MaxXattrCount = 256
	// MaxLockCount bounds the locked intervals of an inode (ENOLCK).
	MaxLockCount = 8192
)

func validateName(name string) error {
	if len(name) > MaxNameLength {
		return fmt.Errorf("name of %d bytes exceeds %d: %w", len(name), MaxNameLength, syscall.ENAMETOOLONG)
	}
	if name == "" || name == "." || name == ".." || strings.ContainsAny(name, "/\x00") {
		return fmt.Errorf("%q is not a valid entry name: %w", name, syscall.EINVAL)
	}
	return nil
}

func validatePath(path string) error {
	switch {
	case path == "":
		return fmt.Errorf("path is empty: %w", syscall.ENOENT)
	case len(path) > MaxPathLength:
		return fmt.Errorf("path of %d bytes exceeds %d: %w", len(path), MaxPathLength, syscall.ENAMETOOLONG)
	case strings.Contains(path, "\x00"):
		return fmt.Errorf("path %q contains a null byte: %w", path, syscall.EINVAL)
	}
	return nil
}
