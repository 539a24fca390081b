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

// unknownFingerprint is that of a page whose copy has stores. It makes the next update compare the bytes.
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
	// copies holds the pages that may become dirty, by offset. updatedCopies holds those with pageCopy.isUpdated.
	copies, updatedCopies map[int64]*pageCopy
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
			t.copies, t.updatedCopies = map[int64]*pageCopy{}, map[int64]*pageCopy{}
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

// discardCopies removes the copies of the pages that were supplied until sequence, and returns their number.
func (t *pageTable) discardCopies(sequence uint64) int {
	formerCount := len(t.copies)
	isDiscarded := func(_ int64, page *pageCopy) bool { return page.supplySequence <= sequence }
	maps.DeleteFunc(t.updatedCopies, isDiscarded)
	if maps.DeleteFunc(t.copies, isDiscarded); len(t.copies) == 0 {
		t.copies, t.updatedCopies = nil, nil
	}
	return formerCount - len(t.copies)
}
