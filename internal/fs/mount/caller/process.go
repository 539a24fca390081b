package caller

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// FindProcessID returns the process of threadID, or 0 if the process is unknown.
func FindProcessID(threadID uint32) uint32 {
	// Signal 0 is not sent. It finds the thread only if the thread leads its process, and is cheaper than /proc.
	if unix.Tgkill(int(threadID), int(threadID), 0) == nil {
		return threadID
	}
	content, err := readFile(threadFile{threadID, "status"})
	if err != nil {
		return 0
	}
	processID, _ := findNumber(content, "Tgid:")
	return uint32(processID)
}

// ReadCommandName returns the name of the program of threadID, or "" if the name is unknown.
func ReadCommandName(threadID uint32) string {
	name, _ := readFile(threadFile{FindProcessID(threadID), "comm"})
	return strings.TrimSpace(string(name))
}

// FindOpenPath returns the path under which the thread of request has opened its file, or "" if the path is unknown.
func FindOpenPath(request Request) string {
	descriptors := listDescriptors(request)
	if len(descriptors) == 0 {
		return ""
	}
	path, _ := os.Readlink(threadFile{request.ThreadID, fmt.Sprint("fd/", descriptors[0])}.getPath())
	return path
}

// listDescriptors returns the descriptors that the thread of request has of its file.
func listDescriptors(request Request) []uint32 {
	return slices.DeleteFunc(listNumericNames(threadFile{request.ThreadID, "fd"}.getPath()), func(descriptor uint32) bool {
		return verifyFile(request, int32(descriptor)) != nil
	})
}

// IsProgramRunning reports whether the file with st_dev device and st_ino inode is the program of a process.
func IsProgramRunning(device, inode uint64) bool {
	return slices.ContainsFunc(listNumericNames("/proc"), func(processID uint32) bool {
		var status unix.Statx_t
		err := unix.Statx(unix.AT_FDCWD, threadFile{processID, "exe"}.getPath(), unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &status)
		return err == nil && status.Ino == inode && unix.Mkdev(status.Dev_major, status.Dev_minor) == device
	})
}
