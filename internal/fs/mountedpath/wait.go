package mountedpath

import (
	"errors"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount"
)

// pollInterval applies during an outage, and in a directory that the process may search but not open.
const pollInterval = 250 * time.Millisecond

// WaitForPath returns once path exists, and outlasts outages. It takes no context, because only the exit of the process ends a blocked stat.
func WaitForPath(path string) error {
	for {
		switch err := checkExistence(path); {
		case errors.Is(err, unix.ENOENT):
			if waitForEntry(findAncestor(path, checkExistence)) != nil {
				time.Sleep(pollInterval)
			}
		case errors.Is(err, unix.EIO), errors.Is(err, unix.ESTALE):
			time.Sleep(pollInterval)
		default:
			return err
		}
	}
}

func checkExistence(path string) error {
	_, err := os.Stat(path)
	return err
}

func waitForEntry(directoryPath, name string) error {
	descriptor, err := unix.Open(directoryPath, unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	var argument [fs.MaxNameLength + 1]byte
	copy(argument[:], name)
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), mount.IoctlWaitForEntry, uintptr(unsafe.Pointer(&argument))); errno != 0 {
		return errno
	}
	return nil
}
