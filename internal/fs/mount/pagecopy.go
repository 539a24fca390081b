package mount

import (
	"maps"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// copyMemoryDivisor is the ratio of the machine's memory to that of a mount's page copies.
const copyMemoryDivisor = 16

// pageCopies holds each page of a node that may become dirty, as the kernel last read or
// wrote it. A writeback commits only the bytes that differ. The kernel does not report
// that it has evicted a page, so a copy stays until the last close or until copyBudget evicts it.
type pageCopies struct {
	mutex sync.Mutex
	// pages is keyed by offset.
	pages map[int64]pageCopy
	// generation rises before each eviction.
	generation uint64
}

type pageCopy struct {
	data       []byte
	generation uint64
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

func (p *pageCopies) storeBytes(data []byte, offset int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.pages == nil {
		p.pages = map[int64]pageCopy{}
	}
	visitPages(data, offset, func(pageOffset int64, startIndex int, part []byte) {
		page := p.pages[pageOffset].data
		if page == nil {
			page = make([]byte, os.Getpagesize())
		}
		copy(page[startIndex:], part)
		p.pages[pageOffset] = pageCopy{data: page, generation: p.generation}
	})
}

// buildBase returns what data, which belongs at offset, was before its pages became dirty.
// Every byte of a page without a copy counts as changed.
func (p *pageCopies) buildBase(data []byte, offset int64) []byte {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	base := make([]byte, 0, len(data))
	visitPages(data, offset, func(pageOffset int64, startIndex int, part []byte) {
		if page, hasCopy := p.pages[pageOffset]; hasCopy {
			base = append(base, page.data[startIndex:startIndex+len(part)]...)
			return
		}
		for _, value := range part {
			base = append(base, ^value)
		}
	})
	return base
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
	if maps.DeleteFunc(p.pages, func(_ int64, page pageCopy) bool { return page.generation < generation }); len(p.pages) == 0 {
		p.pages = nil
	}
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
	pageCounts map[*node]int
	isEvicting bool
}

func newCopyBudget() *copyBudget {
	var system unix.Sysinfo_t
	_ = unix.Sysinfo(&system) // It fails only for an invalid address.
	memoryPageCount := int(system.Totalram * uint64(system.Unit) / uint64(os.Getpagesize()))
	return &copyBudget{maxPageCount: memoryPageCount / copyMemoryDivisor, pageCounts: map[*node]int{}}
}

func (b *copyBudget) updateCountLocked(target *node) {
	pageCount := target.cache.copies.countPages()
	b.totalPageCount += pageCount - b.pageCounts[target]
	if b.pageCounts[target] = pageCount; pageCount == 0 {
		delete(b.pageCounts, target)
	}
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
	b.isEvicting = true
	return largest
}

func (b *copyBudget) endEviction() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isEvicting = false
}

// storeCopies records that the kernel's pages and the file both have data at offset.
func (c nodeCache) storeCopies(data []byte, offset int64) {
	c.copies.storeBytes(data, offset)
	c.enforceCopyBudget()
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
