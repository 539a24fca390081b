package caller

// The mount takes no part in a read of another filesystem, so only the descriptors of a process show that it can make one that pins its buffer.

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// aioPathname is the start of the name of the mapping of a Linux AIO context.
	aioPathname = "/[aio]"
	// processScanTimeout bounds the wait for the mmap_lock of one process, which can hang in another filesystem.
	processScanTimeout = 2 * time.Second
)

// ForeignReaderScanner finds the files that a read of another filesystem may be filling. Concurrent calls share their scans.
type ForeignReaderScanner struct {
	// mutex is held during a scan.
	mutex        sync.Mutex
	startedCount atomic.Uint64
	// runningProcessIDs is the set of the processes whose inspection has not returned.
	runningProcessIDs sync.Map
}

// ScanProcesses returns after a scan that has begun since the call, and has passed st_ino of those files to recordInodes.
// The result for a process that exceeds processScanTimeout follows later. All calls must have the same device and recordInodes.
func (s *ForeignReaderScanner) ScanProcesses(ctx context.Context, device uint64, recordInodes func([]uint64)) {
	earlierCount := s.startedCount.Load()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.startedCount.CompareAndSwap(earlierCount, earlierCount+1) {
		return
	}
	processIDs := listNumericNames("/proc")
	queue, results := make(chan uint32, len(processIDs)), make(chan struct{}, len(processIDs))
	for _, processID := range processIDs {
		queue <- processID
	}
	close(queue)
	drainQueue := func() error {
		for processID := range queue {
			if _, isRunning := s.runningProcessIDs.LoadOrStore(processID, nil); !isRunning {
				recordInodes(listForeignBufferInodes(processID, device))
				s.runningProcessIDs.Delete(processID)
			}
			results <- struct{}{}
		}
		return nil
	}
	// MeasureMappings has the reason for the isolated thread.
	startWorker := func() { go func() { _ = runWithoutDescriptors(drainQueue) }() }
	startWorker()
	for resultCount := 0; resultCount < len(processIDs); {
		select {
		case <-results:
			resultCount++
		case <-ctx.Done():
			return
		case <-time.After(processScanTimeout):
			if len(queue) == 0 {
				return
			}
			startWorker()
		}
	}
}

// listForeignBufferInodes returns st_ino of each file on device of which processID has a shared mapping, if it has a readable
// descriptor on another device: with O_DIRECT, or else of a FUSE file beside an AIO context or a ring.
func listForeignBufferInodes(processID uint32, device uint64) (inodes []uint64) {
	if int(processID) == os.Getpid() {
		return nil
	}
	content := readFileDirectly(threadFile{processID, "maps"})
	for mapping := range parseMappings(content, device) {
		if mapping.isShared {
			inodes = append(inodes, mapping.inode)
		}
	}
	if len(inodes) == 0 {
		return nil
	}
	var fuseDevices []uint64
	if bytes.Contains(content, []byte(ringPathname)) || bytes.Contains(content, []byte(aioPathname)) {
		fuseDevices = listFUSEDevices(processID)
	}
	for _, descriptor := range listNumericNames(threadFile{processID, "fd"}.getPath()) {
		// A FUSE filesystem of another user refuses the status.
		status, err := readFileStatus(processID, int32(descriptor))
		fileType, fileDevice := status.Mode&unix.S_IFMT, unix.Mkdev(status.Dev_major, status.Dev_minor)
		if err == nil && (fileDevice == device || fileType != unix.S_IFREG && fileType != unix.S_IFBLK) {
			continue
		}
		flags := readDescriptorFlags(processID, descriptor)
		if flags&unix.O_ACCMODE != unix.O_WRONLY && (flags&unix.O_DIRECT != 0 || slices.Contains(fuseDevices, fileDevice)) {
			return inodes
		}
	}
	return nil
}

// listFUSEDevices returns st_dev of each FUSE filesystem in the mount namespace of processID.
func listFUSEDevices(processID uint32) (devices []uint64) {
	for line := range bytes.Lines(readFileDirectly(threadFile{processID, "mountinfo"})) {
		var major, minor uint32
		if bytes.Contains(line, []byte(" - fuse")) {
			_, _ = fmt.Sscanf(string(line), "%d %d %d:%d", new(int), new(int), &major, &minor)
			devices = append(devices, unix.Mkdev(major, minor))
		}
	}
	return devices
}

// readDescriptorFlags returns 0 if the descriptor has been closed.
func readDescriptorFlags(processID, descriptor uint32) (flags uint64) {
	if fields := findFields(readFileDirectly(threadFile{processID, fmt.Sprint("fdinfo/", descriptor)}), "flags:"); len(fields) > 0 {
		flags, _ = strconv.ParseUint(string(fields[0]), 8, 64)
	}
	return flags
}
