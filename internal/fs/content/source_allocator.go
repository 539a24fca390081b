package content

import (
	"sync"

	"github.com/nereidfs/nereid/internal/base/randomid"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// maxSourceAllocationCount limits the writes that join into one extent. Each
// join leaves an engine tombstone, which a read of that extent steps over until
// it is compacted (journal/design/extent-tombstones.md).
const maxSourceAllocationCount = 64

// SourceAllocator continues one source while its offsets ascend, so that the
// store joins the extents of sequential writes. It is safe for concurrent use.
type SourceAllocator struct {
	mutex    sync.Mutex
	sourceID uint64
	// endOffset is above every offset allocated under sourceID, whether or not its write succeeded.
	endOffset       int64
	allocationCount int
}

// allocateAt returns an extent whose source offset is offset, and whose source interval is unused.
func (a *SourceAllocator) allocateAt(offset, length int64) *wire.Extent {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.sourceID == 0 || offset < a.endOffset || a.allocationCount == maxSourceAllocationCount {
		a.sourceID, a.allocationCount = randomid.Generate(), 0
	}
	a.allocationCount++
	a.endOffset = offset + length
	return &wire.Extent{Offset: offset, Length: length, SourceId: a.sourceID, SourceOffset: offset}
}

// getEndOffset returns 0 before the first allocation.
func (a *SourceAllocator) getEndOffset() int64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.endOffset
}
