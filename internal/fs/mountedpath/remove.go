package mountedpath

import (
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// listingPageLength is the number of names that a removal holds for each level of its tree.
const listingPageLength = 1024

var errMountPoint = errors.New("it is a mount point, and cannot be removed")

// RemoveTree removes path and everything below it. It follows no symbolic link there and crosses no mount point, and continues after a refusal.
func RemoveTree(path string) error {
	directoryPath, name := splitPath(path)
	parent, err := unix.Open(directoryPath, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return &os.PathError{Op: "open", Path: directoryPath, Err: err}
	}
	defer unix.Close(parent)
	var removal treeRemoval
	removal.removeEntry(parent, name, path)
	return removal.failure
}

type treeRemoval struct {
	// failure is the first refusal, or the outage that has ended the removal.
	failure   error
	hasOutage bool
}

// removeEntry needs path only for errors.
func (r *treeRemoval) removeEntry(parent int, name, path string) {
	unlinkErr := unix.Unlinkat(parent, name, 0)
	// The kernel checks the permissions of parent before the type. A directory that must stay can still be emptied.
	if !errors.Is(unlinkErr, unix.EISDIR) && !errors.Is(unlinkErr, os.ErrPermission) {
		r.recordResult(path, unlinkErr)
		return
	}
	// RESOLVE_NO_XDEV refuses every mount point, whereas a bind mount of the same filesystem has the st_dev of its parent.
	how := unix.OpenHow{Flags: unix.O_DIRECTORY | unix.O_NOFOLLOW | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_XDEV}
	descriptor, err := unix.Openat2(parent, name, &how)
	switch {
	case err == nil:
		directory := os.NewFile(uintptr(descriptor), path)
		r.removeEntries(directory)
		_ = directory.Close()
		if !r.hasOutage {
			err = unix.Unlinkat(parent, name, unix.AT_REMOVEDIR)
		}
	case errors.Is(err, unix.EXDEV):
		err = errMountPoint
	case errors.Is(err, unix.ENOTDIR):
		err = unlinkErr
	case errors.Is(err, unix.EACCES) && unix.Unlinkat(parent, name, unix.AT_REMOVEDIR) == nil: // An empty directory need not be readable.
		err = nil
	}
	r.recordResult(path, err)
}

// removeEntries relies on the listing of a mount, which is one snapshot, so that a removal makes it skip no name.
func (r *treeRemoval) removeEntries(directory *os.File) {
	for !r.hasOutage {
		names, err := directory.Readdirnames(listingPageLength)
		for _, name := range names {
			if !r.hasOutage {
				r.removeEntry(int(directory.Fd()), name, directory.Name()+"/"+name)
			}
		}
		if errors.Is(err, io.EOF) {
			return
		} else if err != nil {
			r.recordResult(directory.Name(), errors.Unwrap(err))
			return
		}
	}
}

func (r *treeRemoval) recordResult(path string, err error) {
	if err == nil || errors.Is(err, unix.ENOENT) {
		return
	}
	if r.hasOutage = errors.Is(err, unix.EIO) || errors.Is(err, unix.ENOTCONN); r.failure == nil || r.hasOutage {
		r.failure = &os.PathError{Op: "remove", Path: path, Err: err}
	}
}
