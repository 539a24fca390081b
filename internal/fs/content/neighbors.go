package content

// A reader may fetch twice the bytes that it returns. Random reads leave half of that credit unused, and cache hits all of it.
// If the file fits in the cache, a miss spends it on the whole surrounding piece. See journal/design/read-cache.md.

import (
	"sync"

	"github.com/nereidfs/nereid/internal/base/bytecache"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	maxCreditBytes = 8 * PieceSize
	// maxNeighborFetchCount limits those fetches in the whole Store, so that reads do not queue behind them.
	maxNeighborFetchCount = 4
)

// fetchCredit holds the bytes that a Reader may still fetch. It is safe for concurrent use.
type fetchCredit struct {
	mutex     sync.Mutex
	byteCount int64
}

func (c *fetchCredit) addBytes(byteCount int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.byteCount = min(c.byteCount+byteCount, maxCreditBytes)
}

// recordRead counts a read of returnedBytes and its readahead, which may be nil, in a file of size bytes.
func (c *fetchCredit) recordRead(returnedBytes int64, readahead *readaheadPlan, size int64) {
	byteCount := 2 * min(max(returnedBytes, 0), maxReadaheadBytes)
	if readahead != nil {
		for _, planned := range readahead.spans {
			byteCount -= max(min(planned.endOffset, size)-planned.offset, 0)
		}
	}
	c.addBytes(byteCount)
}

// spendBytes reports false, without effect, if the credit is below byteCount.
func (c *fetchCredit) spendBytes(byteCount int64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byteCount < byteCount {
		return false
	}
	c.byteCount -= byteCount
	return true
}

// recordMiss charges the fetch of missing to the reader of file, and may start to fetch the surrounding piece.
func (s *Store) recordMiss(file fetchedFile, missing *wire.Extent) {
	if file.credit == nil {
		return
	}
	file.credit.addBytes(-missing.Length)
	if missing.Length > maxRandomReadLength || file.size > s.cache.retained.GetStreamedCapacity() || !s.neighborFetches.TryAcquire(1) {
		return
	}
	isStarted := file.credit.spendBytes(PieceSize) && s.tasks.StartTask(func() {
		defer s.neighborFetches.Release(1)
		s.fetchNeighbors(file.inode, GetNextBoundary(missing.Offset, PieceSize))
	})
	if !isStarted {
		s.neighborFetches.Release(1)
	}
}

// fetchNeighbors caches the PieceSize bytes before endOffset. After an error, their reader fetches them itself and reports it.
func (s *Store) fetchNeighbors(inode uint64, endOffset int64) {
	scan := &wire.ExtentScan{Offset: endOffset - PieceSize, EndOffset: endOffset, ExtentLimit: readaheadExtentLimit, OmitsData: true}
	results, err := s.kv.ReadCached(s.lifetime, BuildExtentRead(inode, scan))
	if err != nil {
		return
	}
	for _, extent := range results[0].Extents {
		for piece := range SplitSource(extent, PieceSize) {
			if piece.SourceId == 0 || s.cache.hasPiece(inode, piece) {
				continue
			}
			data, err := s.fetchPiece(s.lifetime, inode, piece)
			if err != nil {
				return
			}
			s.cache.retained.Add(makeCacheKey(inode, piece), piece.SourceOffset, data.Bytes(), bytecache.Streamed)
			data.Release()
		}
	}
}
