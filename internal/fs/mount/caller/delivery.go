package caller

// The kernel pins the pages of a direct read's buffer before it sends the request, and fills them at the
// reply. A page of a FUSE file's shared mapping can be dropped from the page cache in between, by its
// mount or by any mmap of that file, and the bytes then reach no file. So the mount first stores them itself.

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// maxDeliveryCount bounds the stores to one page, each of which loses only a race of a few instructions.
const maxDeliveryCount = 100

// maxDeliveredBatchLength bounds the calls of io_submit that are searched, because each of their requests reads all entries.
const maxDeliveredBatchLength = 256

// mappingQuery is struct procmap_query of Linux 6.11.
type mappingQuery struct {
	size, flags, address     uint64
	startAddress, endAddress uint64
	mappingFlags, _, _, _    uint64
	deviceMajor, deviceMinor uint32
	_                        [3]uint64
}

const (
	// ioctlQueryMapping is PROCMAP_QUERY.
	ioctlQueryMapping = 0xc0006611 | unsafe.Sizeof(mappingQuery{})<<16
	// mappingIsShared is PROCMAP_QUERY_VMA_SHARED. As a filter of the query, it would walk all later mappings.
	mappingIsShared = 0x08
)

// getSharedMemoryDevice returns the device of anonymous shared memory, or 0.
var getSharedMemoryDevice = sync.OnceValue(func() uint64 {
	var status unix.Stat_t
	if descriptor, err := unix.MemfdCreate("probe", unix.MFD_CLOEXEC); err == nil {
		_, _ = unix.Fstat(descriptor, &status), unix.Close(descriptor)
	}
	return status.Dev
})

// mayBeFUSE reports whether the filesystem of device may drop a pinned page.
func mayBeFUSE(device uint64) bool {
	return unix.Major(device) == 0 && device != getSharedMemoryDevice()
}

// CanQueryMappings reports whether DeliverRead is cheap for a buffer that is no shared mapping.
var CanQueryMappings = sync.OnceValue(func() bool {
	_, err := queryMappings(uint32(os.Getpid()), []unix.RemoteIovec{newSegment(0, 1)})
	return err == nil
})

func overlapsSegment(segments []unix.RemoteIovec, startAddress, endAddress uint64) bool {
	return slices.ContainsFunc(segments, func(segment unix.RemoteIovec) bool {
		return uint64(segment.Base) < endAddress && startAddress < uint64(segment.Base)+uint64(segment.Len)
	})
}

// queryMappings is hasMappedSegment for Linux 6.11 and later.
func queryMappings(threadID uint32, segments []unix.RemoteIovec) (bool, error) {
	descriptor, err := unix.Open(threadFile{threadID, "maps"}.getPath(), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return false, err
	}
	defer unix.Close(descriptor)
	var query mappingQuery
	for _, segment := range segments {
		for address := uint64(segment.Base); address < uint64(segment.Base)+uint64(segment.Len); address = query.endAddress {
			if query.startAddress <= address && address < query.endAddress {
				continue
			}
			query = mappingQuery{size: uint64(unsafe.Sizeof(query)), address: address}
			if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), ioctlQueryMapping, uintptr(unsafe.Pointer(&query))); errno == unix.ENOENT {
				return false, nil // The call ends at this address.
			} else if errno != 0 {
				return false, errno
			}
			if query.mappingFlags&mappingIsShared != 0 && mayBeFUSE(unix.Mkdev(query.deviceMajor, query.deviceMinor)) {
				return true, nil
			}
		}
	}
	return false, nil
}

// hasMappedSegment reports whether one of segments may be in the shared mapping of a FUSE file.
func hasMappedSegment(threadID uint32, segments []unix.RemoteIovec) (bool, error) {
	if CanQueryMappings() {
		return queryMappings(threadID, segments)
	}
	mappings, err := listMappings(threadID)
	return slices.ContainsFunc(mappings, func(mapping *procfs.ProcMap) bool {
		return mapping.Perms.Shared && mayBeFUSE(mapping.Dev) && overlapsSegment(segments, uint64(mapping.StartAddr), uint64(mapping.EndAddr))
	}), err
}

// DeliverRead stores data, the reply to request, in the buffer of the blocked read call or AIO read that has made
// request, if that buffer is a shared mapping. It can block in a page fault on a file of the mount.
func (i *Inspector) DeliverRead(request Request, data []byte) error {
	blockedCall, err := i.readSystemCall(request.ThreadID)
	if err != nil {
		return ignoreNotInspectable(err)
	}
	arguments, err := decodeRead(request, blockedCall)
	if err != nil || arguments.isWrite {
		return ignoreNotInspectable(err)
	}
	if isMapped, err := hasMappedSegment(request.ThreadID, arguments.segments); err != nil {
		return ignoreNotInspectable(classifyError("the mappings of a reader", err))
	} else if !isMapped {
		return nil
	}
	offset, err := arguments.readOffset(request.ThreadID)
	if err == nil {
		err = verifyFile(request, arguments.descriptor)
	}
	position := request.Offset - offset
	if err != nil || position < 0 || position+int64(request.Length) > sumLengths(arguments.segments) {
		return ignoreNotInspectable(err)
	}
	hasRequestLength := i.limits.getRequestLength(arguments.segments, position, sumLengths(arguments.segments)) == request.Length
	if (!hasRequestLength || blockedCall.number == unix.SYS_IO_SUBMIT) && hasRing(request.ThreadID) {
		return nil // A ring may have made the request on the return path of that call.
	}
	return runWithoutDescriptors(func() error {
		return storeSegments(request.ThreadID, sliceSegments(arguments.segments, position, len(data)), data)
	})
}

// decodeRead is decodeTransfer that also finds the read of an io_submit that contains request.
// Several such reads are an error, because the program can already be reusing the buffer of one that has completed.
func decodeRead(request Request, blockedCall systemCall) (transfer, error) {
	if blockedCall.number != unix.SYS_IO_SUBMIT || blockedCall.arguments[1] > maxDeliveredBatchLength {
		return decodeTransfer(request.ThreadID, blockedCall)
	}
	submissions, err := listAIOSubmissions(request.ThreadID, blockedCall, false)
	if err != nil {
		return transfer{}, err
	}
	var matches []transfer
	for _, candidate := range submissions {
		if candidate.offset < 0 || candidate.offset > request.Offset {
			continue
		}
		segments, err := candidate.listSegments(request.ThreadID)
		if err != nil {
			return transfer{}, err
		}
		if request.Offset-candidate.offset+int64(request.Length) <= sumLengths(segments) {
			matches = append(matches, transfer{descriptor: candidate.descriptor, segments: segments, offset: candidate.offset})
		}
	}
	if len(matches) > 1 {
		matches = slices.DeleteFunc(matches, func(match transfer) bool { return isOfOtherFile(request, match.descriptor) })
	}
	if len(matches) != 1 {
		return transfer{}, fmt.Errorf("%w: %d AIO reads of thread %d contain the request", ErrNotInspectable, len(matches), request.ThreadID)
	}
	return matches[0], nil
}

// isOfOtherFile reports whether descriptor is known not to refer to the file of request.
func isOfOtherFile(request Request, descriptor int32) bool {
	status, err := readFileStatus(request.ThreadID, descriptor)
	return err == nil && (status.Ino != request.Inode || unix.Mkdev(status.Dev_major, status.Dev_minor) != request.Device)
}

// storeSegments returns once the current pages of segments have had data. The store pins
// its pages too, so it takes one at a time, and repeats until a read shows the bytes.
func storeSegments(threadID uint32, segments []unix.RemoteIovec, data []byte) error {
	pageLength := os.Getpagesize()
	stored := make([]byte, pageLength)
	for _, segment := range segments {
		for segment.Len > 0 {
			part := []unix.RemoteIovec{{Base: segment.Base, Len: min(segment.Len, pageLength-int(segment.Base%uintptr(pageLength)))}}
			length := part[0].Len
			if err := storePage(threadID, part, data[:length], stored[:length]); err != nil {
				return err
			}
			segment.Base, segment.Len, data = segment.Base+uintptr(length), segment.Len-length, data[length:]
		}
	}
	return nil
}

func storePage(threadID uint32, part []unix.RemoteIovec, data, stored []byte) error {
	local := []unix.Iovec{{Base: &data[0]}}
	local[0].SetLen(len(data))
	for range maxDeliveryCount {
		if _, err := unix.ProcessVMWritev(int(threadID), local, part, 0); errors.Is(err, unix.EFAULT) {
			return ErrBadAddress
		} else if err != nil {
			return ignoreNotInspectable(classifyError(fmt.Sprintf("memory of thread %d", threadID), err))
		}
		err := copySegments(threadID, part, stored)
		if errors.Is(err, ErrBadAddress) {
			err = readWriteOnlyMemory(threadID, part[0].Base, stored)
		}
		if err != nil || bytes.Equal(data, stored) {
			return ignoreNotInspectable(err)
		}
	}
	return fmt.Errorf("the page at %#x of thread %d has lost %d stores in a row", part[0].Base, threadID, maxDeliveryCount)
}

// readWriteOnlyMemory reads a mapping with PROT_WRITE alone, which process_vm_readv refuses. A kernel
// with proc_mem.force_override refuses this too, and the error is then ErrNotInspectable.
func readWriteOnlyMemory(threadID uint32, address uintptr, destination []byte) error {
	descriptor, err := unix.Open(threadFile{threadID, "mem"}.getPath(), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err == nil {
		defer unix.Close(descriptor)
		_, err = unix.Pread(descriptor, destination, int64(address))
	}
	if errors.Is(err, unix.EIO) {
		return fmt.Errorf("%w: its page at %#x is not readable", ErrNotInspectable, address)
	} else if err != nil {
		return classifyError(fmt.Sprintf("memory of thread %d", threadID), err)
	}
	return nil
}
