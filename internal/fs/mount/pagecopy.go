package mount

import (
	"maps"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// copyMemoryDivisor is the ratio of the memory that a mount may use to that of its page copies.
const copyMemoryDivisor = 16

// pageCopies holds each page of a node that may become dirty, as the kernel last read or
// wrote it. A writeback commits only the bytes that differ. The kernel does not report
// that it has evicted a page, so a copy stays until the last close or until copyBudget evicts it.
type pageCopies struct {
	mutex sync.Mutex
	// pages is keyed by offset.
	pages map[int64]*pageCopy
	// generation rises before each eviction.
	generation uint64
}

type pageCopy struct {
	data       []byte
	generation uint64
	// isUnstable is nil, or marks the bytes that the kernel may zero. See stablesize.go.
	isUnstable []bool
	// isUncommitted is nil, or marks the bytes of a failed writeback, whose value in the file is unknown.
	isUncommitted []bool
}

func roundUpToPage(offset int64) int64 {
	pageLength := int64(os.Getpagesize())
	return (offset + pageLength - 1) / pageLength * pageLength
}

// visitPages calls visit for each part of data, which belongs at offset, that lies in one page.
func visitPages(data []byte, offset int64, visit func(pageOffset int64, startIndex int, part []byte)) {
	for len(data) > 0 {
		startIndex := int(offset % int64(os.Getpagesize()))
		length := min(len(data), os.Getpagesize()-startIndex)
		visit(offset-int64(startIndex), startIndex, data[:length])
		data, offset = data[length:], offset+int64(length)
	}
}

// replacePages records that the kernel has been given pages, which belong at offset.
func (p *pageCopies) replacePages(pages []byte, offset int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	visitPages(pages, offset, func(pageOffset int64, startIndex int, part []byte) {
		page := p.getOrAddPageLocked(pageOffset)
		page.isUnstable, page.isUncommitted = nil, nil
		copy(page.data[startIndex:], part)
	})
}

func (p *pageCopies) getOrAddPageLocked(pageOffset int64) *pageCopy {
	if p.pages == nil {
		p.pages = map[int64]*pageCopy{}
	}
	page := p.pages[pageOffset]
	if page == nil {
		page = &pageCopy{data: make([]byte, os.Getpagesize())}
		p.pages[pageOffset] = page
	}
	page.generation = p.generation
	return page
}

// markUnstable marks the bytes of [offset, endOffset) that are not zero, and reports whether there is one.
func (p *pageCopies) markUnstable(offset, endOffset int64) (isMarked bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	pageLength := int64(os.Getpagesize())
	for pageOffset := offset - offset%pageLength; pageOffset < endOffset; pageOffset += pageLength {
		page := p.pages[pageOffset]
		for index := max(0, offset-pageOffset); page != nil && index < min(pageLength, endOffset-pageOffset); index++ {
			if page.data[index] == 0 {
				continue
			}
			if page.isUnstable == nil {
				page.isUnstable = make([]bool, pageLength)
			}
			page.isUnstable[index], isMarked = true, true
		}
	}
	return isMarked
}

// exchangeBytes records the writeback of data at offset, and returns what data was before programs stored to it.
// Every byte of a page without a copy counts as changed.
func (p *pageCopies) exchangeBytes(data []byte, offset int64) []byte {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	base := make([]byte, 0, len(data))
	visitPages(data, offset, func(pageOffset int64, startIndex int, part []byte) {
		hasCopy := p.pages[pageOffset] != nil
		page := p.getOrAddPageLocked(pageOffset)
		previous := page.data[startIndex:][:len(part)]
		for index := 0; index < len(part) && (!hasCopy || page.isUnstable != nil || page.isUncommitted != nil); index++ {
			isUnstable := page.isUnstable != nil && page.isUnstable[startIndex+index]
			if isUnstable && part[index] != previous[index] {
				page.isUnstable[startIndex+index] = false
			}
			switch {
			case isUnstable && part[index] == 0:
				previous[index] = 0
			case !hasCopy:
				previous[index] = ^part[index]
			case page.isUncommitted != nil && page.isUncommitted[startIndex+index]:
				previous[index], page.isUncommitted[startIndex+index] = ^part[index], false
			}
		}
		base = append(base, previous...)
		copy(previous, part)
	})
	return base
}

// markUncommitted follows an exchangeBytes of data at offset that returned base, and whose commit has failed.
func (p *pageCopies) markUncommitted(data, base []byte, offset int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	visitPages(data, offset, func(pageOffset int64, startIndex int, part []byte) {
		page := p.pages[pageOffset]
		if page != nil && page.isUncommitted == nil {
			page.isUncommitted = make([]bool, len(page.data))
		}
		for index := 0; page != nil && index < len(part); index++ {
			page.isUncommitted[startIndex+index] = page.isUncommitted[startIndex+index] || part[index] != base[index]
		}
		base = base[len(part):]
	})
}

func (p *pageCopies) beginGeneration() uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.generation++
	return p.generation
}

func (p *pageCopies) discardBefore(generation uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if maps.DeleteFunc(p.pages, func(_ int64, page *pageCopy) bool { return page.generation < generation }); len(p.pages) == 0 {
		p.pages = nil
	}
}

// listOffsets returns those of the pages in interval.
func (p *pageCopies) listOffsets(interval pageInterval) (offsets []int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for offset := range p.pages {
		if interval.offset <= offset && offset < interval.endOffset {
			offsets = append(offsets, offset)
		}
	}
	return offsets
}

func (p *pageCopies) countPages() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.pages)
}

// copyBudget bounds the page copies of all nodes. Its mutex is taken before that of a pageCopies.
type copyBudget struct {
	mutex                        sync.Mutex
	maxPageCount, totalPageCount int
	// pageCounts holds the nodes that have copies.
	pageCounts             map[*node]int
	isEvicting, hasEvicted bool
}

func newCopyBudget() *copyBudget {
	var system unix.Sysinfo_t
	_ = unix.Sysinfo(&system) // It fails only for an invalid address.
	memoryPageCount := int(min(system.Totalram*uint64(system.Unit), readMemoryLimit(os.DirFS("/"))) / uint64(os.Getpagesize()))
	return &copyBudget{maxPageCount: memoryPageCount / copyMemoryDivisor, pageCounts: map[*node]int{}}
}

func (b *copyBudget) updateCountLocked(target *node) {
	pageCount := target.cache.copies.countPages()
	b.totalPageCount += pageCount - b.pageCounts[target]
	if b.pageCounts[target] = pageCount; pageCount == 0 {
		delete(b.pageCounts, target)
	}
}

// hasCopies reports whether a page of this mount may be mapped for writing.
func (b *copyBudget) hasCopies() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.totalPageCount > 0 || b.hasEvicted
}

// discardCopies discards the copies of target that are older than generation.
func (b *copyBudget) discardCopies(target *node, generation uint64) {
	target.cache.copies.discardBefore(generation)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.updateCountLocked(target)
}

// beginEviction counts the copies of target. Unless it returns nil, the caller must evict that node and call endEviction.
func (b *copyBudget) beginEviction(target *node) (largest *node) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.updateCountLocked(target); b.isEvicting || b.totalPageCount <= b.maxPageCount {
		return nil
	}
	for candidate, pageCount := range b.pageCounts {
		if pageCount > b.pageCounts[largest] {
			largest = candidate
		}
	}
	b.isEvicting, b.hasEvicted = true, true
	return largest
}

func (b *copyBudget) endEviction() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isEvicting = false
}

func (c nodeCache) enforceCopyBudget() {
	if largest := c.server.copyBudget.beginEviction(c.node); largest != nil {
		c.server.cacheTasks.StartTask(c.server.getCache(largest).evictCopies)
	}
}

// evictCopies drops the node's pages, and then their copies.
func (c nodeCache) evictCopies() {
	generation := c.copies.beginGeneration()
	c.refreshLock.lock()
	c.mutex.Lock()
	c.dropPagesLocked(0)
	c.mutex.Unlock()
	c.refreshLock.unlock()
	// A kernel that writes back from temporary pages drops a page before its writeback has ended.
	c.flushPages()
	c.server.copyBudget.discardCopies(c.node, generation)
	c.server.copyBudget.endEviction()
	c.enforceCopyBudget()
}
