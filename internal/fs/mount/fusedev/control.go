package fusedev

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// OpenControlFile opens for writing a file that fusectl has for the connection of device.
func OpenControlFile(device uint64, fileName string) (*os.File, error) {
	return openControlPath(fmt.Sprintf("%d/%s", unix.Minor(device), fileName), os.O_WRONLY)
}

// OpenControlDirectory opens the root of fusectl, which is the same inode in all namespaces.
func OpenControlDirectory() (*os.File, error) { return openControlPath(".", os.O_RDONLY) }

func openControlPath(path string, flags int) (*os.File, error) {
	// A container rarely has fusectl mounted.
	root, err := createMount("fusectl", nil, 0)
	if err != nil {
		return nil, fmt.Errorf("a mount needs fusectl: %w", err)
	}
	defer unix.Close(root)
	return os.OpenFile(fmt.Sprintf("/proc/self/fd/%d/%s", root, path), flags, 0)
}

// abortConnection fails every request of the connection of abortFile. It has no effect on an ended connection.
func abortConnection(abortFile *os.File) error {
	_, err := abortFile.WriteString("1")
	return err
}
