package pageguard

import (
	"io"
	"math"
	"os"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Role says how programs use a kernel inode.
type Role uint32

const (
	// MainInode is on the first device. The read gate protects its pages and its size.
	MainInode Role = iota + 1
	// MappedMainInode is a MainInode on a kernel without mapping inodes, so that mappings use its pages.
	MappedMainInode
	// MappingInode is on the second device. A fault beyond its size fails in any case.
	MappingInode
)

func (r Role) getDeviceIndex() int {
	if r == MappingInode {
		return 1
	}
	return 0
}

// record is one slot of the table's file. A free slot is zero.
type record struct {
	nodeID uint64
	// endOffset bounds the cached pages.
	endOffset int64
	// deadline is the expiry of the subscription on CLOCK_BOOTTIME, or 0 if no page can be mapped.
	deadline time.Duration
	// The mount has recently updated pages in [updatedOffset, updatedEndOffset).
	updatedOffset, updatedEndOffset int64
	role                            Role
	// isWritable reports that a direct read can have pinned a page as its buffer, whose bytes a drop loses.
	isWritable bool
}

const recordLength = int64(unsafe.Sizeof(record{}))

func (r *record) getBytes() []byte { return unsafe.Slice((*byte)(unsafe.Pointer(r)), recordLength) }

// readRecords returns the records of file that are in use.
func readRecords(file *os.File) []record {
	return slices.DeleteFunc(readSlots(file), func(listed record) bool { return listed.role == 0 })
}

// readSlots returns all records of file.
func readSlots(file *os.File) (records []record) {
	content, _ := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64)) // No read of a memfd fails.
	for ; int64(len(content)) >= recordLength; content = content[recordLength:] {
		var next record
		copy(next.getBytes(), content)
		records = append(records, next)
	}
	return records
}

// readBootTime reads a clock that both processes share, and that includes a suspension of the machine.
func readBootTime() time.Duration {
	var reading unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &reading) // Only an unknown clock fails.
	return time.Duration(reading.Nano())
}
