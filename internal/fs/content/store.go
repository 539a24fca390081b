package content

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/semaphore"

	"github.com/nereidfs/nereid/internal/base/bytecache"
	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/base/diskcache"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/chunkclient"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// NoCache is the Config.CacheBytes of a Store that reads no byte twice.
const NoCache = -1

// MaxFileSize is the largest size of a file.
const MaxFileSize = 1 << 62

const (
	// PieceSize is the size and alignment, in source offsets, of a full replicated intent and of a fetch.
	PieceSize = 1 << 20
	// maxInlineLength is the longest write that is committed as an inline extent.
	maxInlineLength = 128 << 10

	defaultStagingBytes = 48 << 20
	defaultCacheBytes   = 48 << 20
	// inlineBytes limits the bytes in flight for inline writes.
	inlineBytes = 8 << 20
	// fetchBytes limits the bytes in flight for reads that miss the cache.
	fetchBytes = 32 << 20
	// checkpointBytes limits what CommitExtents stages at once, because its callers hold those bytes in memory too.
	checkpointBytes = 5 * schema.ChunkSize
)

// The errors of this package wrap the errno that a system call reports for them.
var (
	// ErrInodeGone means that the inode was reclaimed.
	ErrInodeGone = fmt.Errorf("inode no longer exists: %w", syscall.ESTALE)
	// ErrTooLarge means that the file would exceed MaxFileSize, or a Transaction its interval limit.
	ErrTooLarge = fmt.Errorf("size limit exceeded: %w", syscall.EFBIG)
	// ErrInvalidOffset means that an offset or a length is negative, or outside a View.
	ErrInvalidOffset = fmt.Errorf("invalid offset or length: %w", syscall.EINVAL)
	// ErrPastEnd means that a seek found no matching offset before the end of the file.
	ErrPastEnd = fmt.Errorf("no such offset before the end of the file: %w", syscall.ENXIO)
	// ErrTransactionEnded means that Commit or Abort was already called.
	ErrTransactionEnded = fmt.Errorf("transaction has ended: %w", syscall.EINVAL)
)

// Config holds the dependencies and memory limits of a Store.
type Config struct {
	KV *kvclient.Client
	// StagingBytes limits the bytes that all writes have in flight. 0 selects 48 MiB.
	StagingBytes int64
	// CacheBytes limits the cache of prefetched bytes and small reads. 0 selects 48 MiB.
	CacheBytes int64
	// MaxReadCacheBytes limits a further cache of the bytes that were read, which follows the available memory. 0 disables it.
	MaxReadCacheBytes int64
	// DiskCache, which is borrowed and may be nil, gets all fetched bytes.
	DiskCache *diskcache.Cache
	// RequiresCode makes staging fail with chunkclient.ErrNotCoded instead of falling back to the replicated space.
	RequiresCode bool
	// IsBackground makes the staged chunks yield to the chunks of clients at each node.
	IsBackground bool
	Relocation   Relocation
	// AdmitsGroup, if not nil, is asked before each intent is sent. Staging avoids the groups that
	// it refuses, and without another fails with kvclient.ErrNoSpace or chunkclient.ErrNotCoded.
	AdmitsGroup func(ctx context.Context, group uint64) bool
}

// Store reads and writes the bytes of files. It is safe for concurrent use.
type Store struct {
	kv                *kvclient.Client
	chunks            *chunkclient.Client
	stagingBudget     *budget
	inlineBudget      *budget
	fetchBudget       *budget
	checkpointBudget  *budget
	cache             *cache
	diskCache         *diskcache.Cache
	neighborFetches   *semaphore.Weighted
	fetchedBytes      atomic.Int64
	appends           appendBatcher
	requiresCode      bool
	placer            *stripePlacer
	counters          stagingCounters
	space             spaceCheck
	transactionMemory memoryAccounts

	// lifetime ends at Close.
	lifetime context.Context
	tasks    *concurrent.Group
}

// New returns a Store. The caller must Close it before it closes config.KV.
func New(config Config) *Store {
	newChunkClient := chunkclient.New
	if config.IsBackground {
		newChunkClient = chunkclient.NewBackgroundClient
	}
	chunks := newChunkClient(config.KV)
	store := &Store{
		chunks:           chunks,
		kv:               config.KV,
		stagingBudget:    newBudget(config.KV, max(cmp.Or(config.StagingBytes, defaultStagingBytes), schema.ChunkSize)),
		requiresCode:     config.RequiresCode,
		placer:           newStripePlacer(config, chunks),
		appends:          appendBatcher{MaxSlotCount: 1, MaxBatchLength: wire.MaxSharedAppendLength},
		inlineBudget:     newBudget(config.KV, inlineBytes),
		neighborFetches:  semaphore.NewWeighted(maxNeighborFetchCount),
		fetchBudget:      newBudget(config.KV, fetchBytes),
		checkpointBudget: newBudget(config.KV, checkpointBytes),
		cache:            newCache(cmp.Or(config.CacheBytes, defaultCacheBytes), config.MaxReadCacheBytes),
		diskCache:        config.DiskCache,
	}
	store.transactionMemory.byUser = map[uint32]transactionMemory{}
	store.tasks, store.lifetime = concurrent.NewGroup()
	return store
}

// GetChunkClient returns the client through which the store transfers chunks.
func (s *Store) GetChunkClient() *chunkclient.Client { return s.chunks }

// Close stops readahead, heartbeats and view leases, and waits for them.
func (s *Store) Close() {
	s.tasks.Cancel()
	s.tasks.Wait()
	s.cache.retained.Close()
}

// GetReadCacheStatistics describes the cache of Config.MaxReadCacheBytes.
func (s *Store) GetReadCacheStatistics() bytecache.Statistics {
	return s.cache.retained.GetStatistics()
}

// GetFetchedBytes returns the bytes of chunks that the store has received.
func (s *Store) GetFetchedBytes() int64 { return s.fetchedBytes.Load() }

// ValidateSpan checks that [offset, offset+length) can be part of a file.
func ValidateSpan(offset, length int64) error {
	if offset < 0 || length < 0 {
		return fmt.Errorf("offset %d, length %d: %w", offset, length, ErrInvalidOffset)
	}
	if length > MaxFileSize-offset {
		return fmt.Errorf("offset %d plus length %d is above %d: %w", offset, length, int64(MaxFileSize), ErrTooLarge)
	}
	return nil
}

// GetNextBoundary returns the lowest multiple of alignment above offset.
func GetNextBoundary(offset, alignment int64) int64 {
	return offset - offset%alignment + alignment
}
