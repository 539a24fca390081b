package caller

import (
	"bytes"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// MeasureMappings returns an upper bound of the resident bytes of each mapping of a file with st_dev device, by st_ino.
// It omits the processes that it cannot inspect, and the processes with less than minResidentLength bytes of all files.
// It waits for the mmap_lock of the others.
func MeasureMappings(device uint64, minResidentLength int64) map[uint64][]int64 {
	lengths, processIDs := map[uint64][]int64{}, listNumericNames("/proc")
	deviceField := fmt.Appendf(nil, " %02x:%02x ", unix.Major(device), unix.Minor(device))
	// If a process exits meanwhile, this thread can be the one that unmaps its files and waits for their writeback.
	_ = runWithoutDescriptors(func() error {
		for _, processID := range processIDs {
			var filePageCount int64
			_, _ = fmt.Sscan(string(readFileDirectly(threadFile{processID, "statm"})), new(int64), new(int64), &filePageCount)
			residentLength := filePageCount * int64(os.Getpagesize())
			if residentLength < minResidentLength {
				continue
			}
			for line := range bytes.Lines(readFileDirectly(threadFile{processID, "maps"})) {
				if before, after, isOnDevice := bytes.Cut(line, deviceField); isOnDevice {
					var startAddress, endAddress, inode uint64
					_, _ = fmt.Sscanf(string(before), "%x-%x", &startAddress, &endAddress)
					_, _ = fmt.Sscan(string(after), &inode)
					lengths[inode] = append(lengths[inode], min(int64(endAddress-startAddress), residentLength))
				}
			}
		}
		return nil
	})
	return lengths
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
