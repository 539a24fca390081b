package mapping

import (
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/nereidfs/nereid/internal/fs/mount/pagereads"
)

// blockPageCount is the number of pages in the kernel's default readahead.
const blockPageCount = 32

// unknownFingerprint is the fingerprint of a page whose copy has stores. It makes the next update compare the bytes.
const unknownFingerprint = math.MaxUint64

var (
	pageLength  = pagereads.PageLength
	blockLength = blockPageCount * pageLength
)

// pageTable describes the pages that the kernel may cache for one file. The kernel does not report an eviction,
// so an entry stays until the mount drops its page. The table does no I/O, and mappedFile.mutex guards it.
type pageTable struct {
	// fingerprints is keyed by the offset of a block. It has the fs.View.GetFingerprint of each supplied page, and 0 for the others.
	fingerprints map[int64]*[blockPageCount]uint64
	// copies holds the pages that may become dirty, by offset. updatedCopies holds the pages with pageCopy.isUpdated.
	copies, updatedCopies map[int64]*pageCopy
	// spilledBlocks holds the other copies, by the offset of their block. It is nil exactly if copies is.
	spilledBlocks map[int64]*spilledBlock
	// sequence counts the supplies and updates.
	sequence uint64
}

// splitPages yields the offset and the bytes of each page of data, which begins at the page boundary offset.
func splitPages(data []byte, offset int64) iter.Seq2[int64, []byte] {
	return func(yield func(int64, []byte) bool) {
		for page := range slices.Chunk(data, int(pageLength)) {
			if !yield(offset, page) {
				return
			}
			offset += pageLength
		}
	}
}

func (t *pageTable) getFingerprint(offset int64) uint64 {
	if block := t.fingerprints[offset-offset%blockLength]; block != nil {
		return block[offset%blockLength/pageLength]
	}
	return 0
}

func (t *pageTable) setFingerprint(offset int64, fingerprint uint64) {
	blockOffset := offset - offset%blockLength
	if t.fingerprints == nil {
		t.fingerprints = map[int64]*[blockPageCount]uint64{}
	}
	if t.fingerprints[blockOffset] == nil {
		t.fingerprints[blockOffset] = new([blockPageCount]uint64)
	}
	t.fingerprints[blockOffset][offset%blockLength/pageLength] = fingerprint
}

// listSpans returns sorted page intervals of at most maxLength bytes that cover the supplied pages of interval.
func (t *pageTable) listSpans(interval pagereads.Interval, maxLength int64) (spans []pagereads.Interval) {
	var blockOffsets []int64
	for offset := range t.fingerprints {
		if interval.Overlaps(pagereads.Interval{Offset: offset, EndOffset: offset + blockLength}) {
			blockOffsets = append(blockOffsets, offset)
		}
	}
	slices.Sort(blockOffsets)
	for _, offset := range blockOffsets {
		endOffset := pagereads.RoundUp(min(offset+blockLength, interval.EndOffset))
		if last := len(spans) - 1; last >= 0 && endOffset-spans[last].Offset <= maxLength {
			spans[last].EndOffset = endOffset
		} else {
			spans = append(spans, pagereads.Interval{Offset: max(offset, pagereads.RoundDown(interval.Offset)), EndOffset: endOffset})
		}
	}
	return spans
}

// copyPage records that the kernel gets content, the file's bytes within the page at offset.
func (t *pageTable) copyPage(offset int64, content []byte) {
	page := t.copies[offset]
	if page == nil {
		if t.copies == nil {
			t.copies, t.updatedCopies, t.spilledBlocks = map[int64]*pageCopy{}, map[int64]*pageCopy{}, map[int64]*spilledBlock{}
		}
		if block, index := t.findSpilledCopy(offset); block != nil {
			block.supplySequences[index] = 0
		}
		page = &pageCopy{data: make([]byte, pageLength)}
		t.copies[offset] = page
	}
	t.sequence++
	page.length, page.supplySequence, page.isUncommitted = copy(page.data, content), t.sequence, nil
	clear(page.data[page.length:])
}

// updateCopy is pageCopy.applyUpdate for the page at offset, which has a copy.
func (t *pageTable) updateCopy(offset int64, content []byte) []byteRun {
	page := t.copies[offset]
	runs := page.applyUpdate(content)
	if len(runs) > 0 {
		t.sequence++
		page.updateSequence, page.isStoring, t.updatedCopies[offset] = t.sequence, true, page
	}
	return runs
}

// endUpdate records that the kernel has the runs of updateCopy.
func (t *pageTable) endUpdate(page *pageCopy) {
	t.sequence++
	page.updateSequence, page.isStoring = t.sequence, false
}

// settleUpdates records that every writeback that the kernel has taken until sequence has arrived.
func (t *pageTable) settleUpdates(sequence uint64) {
	for offset, page := range t.updatedCopies {
		if page.updateSequence <= sequence && !page.isStoring && page.retrievalCount == 0 {
			page.isUpdated = nil
			delete(t.updatedCopies, offset)
		}
	}
}

// findSpilledCopy returns the block and the index of the page at offset, or nil unless its copy is spilled.
func (t *pageTable) findSpilledCopy(offset int64) (block *spilledBlock, index int64) {
	block, index = t.spilledBlocks[offset-offset%blockLength], offset%blockLength/pageLength
	if block == nil || block.supplySequences[index] == 0 {
		return nil, 0
	}
	return block, index
}

func (t *pageTable) hasCopy(offset int64) bool {
	block, _ := t.findSpilledCopy(offset)
	return block != nil || t.copies[offset] != nil
}

// isSuppliedUntil reports whether the page at offset has a copy whose last supply is not after sequence.
func (t *pageTable) isSuppliedUntil(offset int64, sequence uint64) bool {
	if block, index := t.findSpilledCopy(offset); block != nil {
		return block.supplySequences[index] <= sequence
	}
	return t.copies[offset] != nil && t.copies[offset].supplySequence <= sequence
}

// truncateCopy records that the page at offset is beyond the end of the file.
func (t *pageTable) truncateCopy(offset int64) {
	if block, index := t.findSpilledCopy(offset); block != nil {
		block.lengths[index] = 0
	} else if page := t.copies[offset]; page != nil {
		page.length = 0
	}
}

// findSettledBlock returns the offset of a random block that has a settled copy in memory.
func (t *pageTable) findSettledBlock() (blockOffset int64, isFound bool) {
	for offset, page := range t.copies {
		if page.isSettled() {
			return offset - offset%blockLength, true
		}
	}
	return 0, false
}

// collectCopiedBlocks returns the set of the offsets of the blocks that have a copy or a slot.
func (t *pageTable) collectCopiedBlocks() map[int64]bool {
	offsets := map[int64]bool{}
	for offset := range t.copies {
		offsets[offset-offset%blockLength] = true
	}
	for offset := range t.spilledBlocks {
		offsets[offset] = true
	}
	return offsets
}

// blockFilter selects blocks by their offset.
type blockFilter func(blockOffset int64) bool

func selectEveryBlock(int64) bool { return true }

// discardCopies removes the copies of the selected pages that were supplied until sequence.
// It returns the number of those that were in memory, and the slots of the spill file that have become free.
func (t *pageTable) discardCopies(sequence uint64, isSelected blockFilter) (copyCount int, slotOffsets []int64) {
	formerCount := len(t.copies)
	isDiscarded := func(offset int64, page *pageCopy) bool {
		return page.supplySequence <= sequence && isSelected(offset-offset%blockLength)
	}
	maps.DeleteFunc(t.updatedCopies, isDiscarded)
	maps.DeleteFunc(t.copies, isDiscarded)
	for offset, block := range t.spilledBlocks {
		if !isSelected(offset) {
			continue
		}
		for index, supplySequence := range block.supplySequences {
			if supplySequence <= sequence {
				block.supplySequences[index] = 0
			}
		}
		if slices.Max(block.supplySequences[:]) == 0 {
			slotOffsets = append(slotOffsets, block.slotOffset)
			delete(t.spilledBlocks, offset)
		}
	}
	if len(t.copies) == 0 && len(t.spilledBlocks) == 0 {
		t.copies, t.updatedCopies, t.spilledBlocks = nil, nil, nil
	}
	return formerCount - len(t.copies), slotOffsets
}
