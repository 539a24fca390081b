package caller

import (
	"bytes"
	"fmt"
	"iter"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// MeasureMappings returns an upper bound of the resident bytes of each mapping of a file with st_dev device, by st_ino.
// It omits the processes that it cannot inspect, and the processes with less than minResidentLength bytes of all files.
// It waits for the mmap_lock of the others.
func MeasureMappings(device uint64, minResidentLength int64) map[uint64][]int64 {
	lengths, processIDs := map[uint64][]int64{}, listNumericNames("/proc")
	// If a process exits meanwhile, this thread can be the one that unmaps its files and waits for their writeback.
	_ = runWithoutDescriptors(func() error {
		for _, processID := range processIDs {
			var filePageCount int64
			_, _ = fmt.Sscan(string(readFileDirectly(threadFile{processID, "statm"})), new(int64), new(int64), &filePageCount)
			residentLength := filePageCount * int64(os.Getpagesize())
			if residentLength < minResidentLength {
				continue
			}
			for mapping := range parseMappings(readFileDirectly(threadFile{processID, "maps"}), device) {
				lengths[mapping.inode] = append(lengths[mapping.inode], min(mapping.length, residentLength))
			}
		}
		return nil
	})
	return lengths
}

// fileMapping is a line of proc_pid_maps(5).
type fileMapping struct {
	inode    uint64
	length   int64
	isShared bool
}

// parseMappings yields the lines of content whose file has st_dev device.
func parseMappings(content []byte, device uint64) iter.Seq[fileMapping] {
	deviceField := fmt.Appendf(nil, " %02x:%02x ", unix.Major(device), unix.Minor(device))
	return func(yield func(fileMapping) bool) {
		for line := range bytes.Lines(content) {
			before, after, isOnDevice := bytes.Cut(line, deviceField)
			if !isOnDevice {
				continue
			}
			var startAddress, endAddress, inode uint64
			var permissions string
			_, _ = fmt.Sscanf(string(before), "%x-%x %s", &startAddress, &endAddress, &permissions)
			_, _ = fmt.Sscan(string(after), &inode)
			if !yield(fileMapping{inode, int64(endAddress - startAddress), strings.HasSuffix(permissions, "s")}) {
				return
			}
		}
	}
}

// readFileDirectly returns the readable part of file. Unlike package os, it uses no descriptor that an isolated thread lacks.
func readFileDirectly(file threadFile) (content []byte) {
	descriptor, err := unix.Open(file.getPath(), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	defer unix.Close(descriptor)
	for buffer := make([]byte, 4096); ; {
		length, _ := unix.Read(descriptor, buffer)
		if length <= 0 {
			return content
		}
		content = append(content, buffer[:length]...)
	}
}

// listNamesDirectly is readFileDirectly for the names in the directory at path.
func listNamesDirectly(path string) (names []string) {
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	defer unix.Close(descriptor)
	for buffer := make([]byte, 8192); ; {
		length, _ := unix.ReadDirent(descriptor, buffer)
		if length <= 0 {
			return names
		}
		_, _, names = unix.ParseDirent(buffer[:length], -1, names)
	}
}
