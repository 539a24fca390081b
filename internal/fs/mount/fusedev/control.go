package fusedev

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

const controlDirectory = "/sys/fs/fuse/connections"

// OpenControlFile opens for writing a file that fusectl has for the connection of device.
func OpenControlFile(device uint64, fileName string) (*os.File, error) {
	name := fmt.Sprintf("%d/%s", unix.Minor(device), fileName)
	file, openError := os.OpenFile(controlDirectory+"/"+name, os.O_WRONLY, 0)
	if openError == nil {
		return file, nil
	}
	// A container rarely has fusectl mounted, and one with a user namespace cannot mount it.
	root, err := createMount("fusectl", nil, 0)
	if err != nil {
		return nil, fmt.Errorf("a mount needs fusectl (mount it on %s, or bind that directory into the container): %w; %w", controlDirectory, openError, err)
	}
	defer unix.Close(root)
	return os.OpenFile(fmt.Sprintf("/proc/self/fd/%d/%s", root, name), os.O_WRONLY, 0)
}

// abortConnection fails every request of the connection of abortFile. It has no effect on an ended connection.
func abortConnection(abortFile *os.File) error {
	_, err := abortFile.WriteString("1")
	return err
}
