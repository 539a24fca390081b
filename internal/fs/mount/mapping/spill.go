package mapping

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// The spill file leaves a tenth of its filesystem free, or maxSpillReserveLength if that is less.
const (
	spillReserveDivisor   = 10
	maxSpillReserveLength = 4 << 30
)

// spilledBlock describes those copies of one block that are in the spill file instead of pageTable.copies.
type spilledBlock struct {
	slotOffset int64
	// These have the fields of pageCopy. A page is spilled unless its sequence is 0.
	supplySequences [blockPageCount]uint64
	lengths         [blockPageCount]int32
}

// isSettled reports whether a spilledBlock can describe the copy, and no update or retrieval refers to it.
func (p *pageCopy) isSettled() bool { return p.isUncommitted == nil && p.isUpdated == nil }

// spillFile is an unnamed local file with a slot for each spilledBlock. Its mutex is a leaf.
type spillFile struct {
	mutex sync.Mutex
	// directory is empty for the default.
	directory string
	// file is nil until the first allocation, and constant afterwards.
	file            *os.File
	length          int64
	freeSlotOffsets []int64
}

func (s *spillFile) allocateSlot() (offset int64, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.file == nil {
		if s.file, err = os.OpenFile(cmp.Or(s.directory, os.Getenv("TMPDIR"), "/var/tmp"), unix.O_TMPFILE|unix.O_EXCL|unix.O_RDWR, 0o600); err != nil {
			return 0, err
		}
	}
	if last := len(s.freeSlotOffsets) - 1; last >= 0 {
		offset, s.freeSlotOffsets = s.freeSlotOffsets[last], s.freeSlotOffsets[:last]
		return offset, nil
	}
	var status unix.Statfs_t
	if err := unix.Fstatfs(int(s.file.Fd()), &status); err != nil {
		return 0, err
	}
	if status.Bavail < min(status.Blocks/spillReserveDivisor, maxSpillReserveLength/uint64(status.Bsize)) {
		return 0, fmt.Errorf("%s has only %d free bytes", s.file.Name(), status.Bavail*uint64(status.Bsize))
	}
	s.length += blockLength
	return s.length - blockLength, nil
}

func (s *spillFile) freeSlots(offsets []int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.freeSlotOffsets = append(s.freeSlotOffsets, offsets...)
}

// countPages returns the number of pages that fit in the allocated slots, and in the whole file.
func (s *spillFile) countPages() (allocatedCount, totalCount int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.length/pageLength - int64(len(s.freeSlotOffsets))*blockPageCount, s.length / pageLength
}

// truncateIfUnused must not overlap allocateSlot.
func (s *spillFile) truncateIfUnused() {
	if allocatedCount, totalCount := s.countPages(); allocatedCount == 0 && totalCount > 0 && s.file.Truncate(0) == nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.length, s.freeSlotOffsets = 0, nil
	}
}

// spillBlock moves the settled copies of a random block to the spill file, and reports whether it has found one.
// It needs copyBudget.spillMutex, so a slot that is freed during the write is not reused before its end.
func (f *mappedFile) spillBlock() (isFound bool, err error) {
	budget := &f.server.budget
	f.mutex.Lock()
	defer f.mutex.Unlock()
	blockOffset, isFound := f.pages.findSettledBlock()
	if !isFound {
		return false, nil
	}
	block := f.pages.spilledBlocks[blockOffset]
	if block == nil {
		block = &spilledBlock{}
		if block.slotOffset, err = budget.spill.allocateSlot(); err != nil {
			return true, err
		}
		f.pages.spilledBlocks[blockOffset] = block
	}
	var written [blockPageCount][]byte
	for index := range written {
		if page := f.pages.copies[blockOffset+int64(index)*pageLength]; page != nil {
			written[index] = bytes.Clone(page.data)
		}
	}

	// An expiry must not wait for these writes.
	f.mutex.Unlock()
	for index := 0; index < len(written) && err == nil; index++ {
		_, err = budget.spill.file.WriteAt(written[index], block.slotOffset+int64(index)*pageLength)
	}
	f.mutex.Lock()
	if err != nil || f.pages.spilledBlocks[blockOffset] != block {
		return true, err
	}
	for index, data := range written {
		offset := blockOffset + int64(index)*pageLength
		if page := f.pages.copies[offset]; page != nil && page.isSettled() && bytes.Equal(page.data, data) {
			block.supplySequences[index], block.lengths[index] = page.supplySequence, int32(page.length)
			delete(f.pages.copies, offset)
			budget.pageCount.Add(-1)
		}
	}
	return true, nil
}

// loadCopyLocked returns the copy of the page at offset, which it moves back to memory if needed.
// It returns nil if there is none. After an error, the page has no copy.
func (f *mappedFile) loadCopyLocked(offset int64) (*pageCopy, error) {
	block, index := f.pages.findSpilledCopy(offset)
	if block == nil {
		return f.pages.copies[offset], nil
	}
	page := &pageCopy{data: make([]byte, pageLength), length: int(block.lengths[index]), supplySequence: block.supplySequences[index]}
	block.supplySequences[index] = 0
	if _, err := f.server.budget.spill.file.ReadAt(page.data, block.slotOffset+index*pageLength); err != nil {
		return nil, describeKernelError("read a spilled page copy", f.inode, err)
	}
	f.pages.copies[offset] = page
	f.server.budget.pageCount.Add(1)
	return page, nil
}
