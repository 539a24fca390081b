package fs

import (
	"context"
	"log/slog"
	"sync"

	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/base/diskcache"
	"github.com/nereidfs/nereid/internal/base/metrics"
	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/delegation"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// Config configures a FileSystem.
type Config struct {
	// KV is borrowed, and must stay open until FileSystem.Close returns.
	KV *kvclient.Client
	// ClientName identifies the session in the status of the cluster. It may be empty.
	ClientName string
	// Logger may be nil.
	Logger *slog.Logger
	// CacheBytes, MaxReadCacheBytes and StagingBytes bound the memory for file bytes, as in content.Config.
	CacheBytes        int64
	MaxReadCacheBytes int64
	StagingBytes      int64
	// DiskCache and Relocation are those of content.Config.
	DiskCache  *diskcache.Cache
	Relocation content.Relocation
}

// FileSystem is one client of the filesystem, with its own session. It is safe for concurrent use.
type FileSystem struct {
	*transactor
	content     *content.Store
	delegations *delegation.Manager
	logger      *slog.Logger
	allocator   *inodeAllocator
	session     *session
	openTable   *openTable
	prefetcher  *prefetcher

	recordLockOwners recordLockOwners
	unlocks          unlockBarrier
	// countDecrements runs the commits of CacheSet.endWritableCache.
	countDecrements       *concurrent.Group
	countContext          context.Context
	cancelCountDecrements context.CancelFunc

	stopBackground context.CancelFunc
	background     sync.WaitGroup
	closeOnce      sync.Once
}

// Open starts a session on a formatted store. ctx bounds only this call.
func Open(ctx context.Context, config Config) (*FileSystem, error) {
	logger := getLogger(config.Logger)
	clientSession, err := startSession(ctx, config.KV, config.ClientName)
	if err != nil {
		return nil, err
	}
	lifetime, stop := context.WithCancel(context.WithoutCancel(ctx))
	fileSystem := &FileSystem{
		transactor: newTransactor(config.KV),
		content: content.New(content.Config{
			KV: config.KV, CacheBytes: config.CacheBytes, MaxReadCacheBytes: config.MaxReadCacheBytes, StagingBytes: config.StagingBytes,
			DiskCache: config.DiskCache, Relocation: config.Relocation,
		}),
		logger:         logger,
		session:        clientSession,
		openTable:      &openTable{callTimeout: getCallTimeout(config.KV), inodes: map[uint64]*openInode{}},
		prefetcher:     newPrefetcher(config.KV),
		stopBackground: stop,
	}
	fileSystem.countDecrements, _ = concurrent.NewGroup()
	fileSystem.countContext, fileSystem.cancelCountDecrements = context.WithCancel(context.Background())
	fileSystem.limits = &clientSession.limits
	fileSystem.allocator = newInodeAllocator(config.KV, fileSystem.openTable)
	fileSystem.delegations = delegation.NewManager(delegation.Config{KV: config.KV, Store: fileSystem.content, HasProjects: fileSystem.limits.hasProjects, Logger: logger})
	fileSystem.openTable.newStream = fileSystem.delegations.NewStream
	fileSystem.background.Go(func() { fileSystem.runHeartbeats(lifetime) })
	fileSystem.background.Go(func() { fileSystem.runOrphanConversions(lifetime) })
	fileSystem.background.Go(func() { clientSession.runKeepalives(lifetime, config.KV) })
	return fileSystem, nil
}

func getLogger(logger *slog.Logger) *slog.Logger {
	if logger == nil {
		return slog.New(slog.DiscardHandler)
	}
	return logger
}

// Close ends the session, which releases its pins and locks. If the store is
// unavailable, the session expires instead.
func (f *FileSystem) Close() {
	f.closeOnce.Do(func() {
		f.finishCountDecrements()
		f.delegations.Close()
		f.stopBackground()
		f.background.Wait()
		f.prefetcher.close()
		f.content.Close()
		if err := endOwnSession(f.kv, f.session.id.Load()); err != nil {
			f.logger.Warn("could not end the session, so it will expire", "error", err)
		}
	})
}

// GetDelegationCounts returns what the client has done with write delegations.
func (f *FileSystem) GetDelegationCounts() delegation.Counts { return f.delegations.GetCounts() }

// GetStagedBytes returns the bytes that this client has stored in chunks, by space.
func (f *FileSystem) GetStagedBytes() content.StagedBytes {
	return f.content.GetStagedBytes()
}

// WriteReadMetrics writes the metrics of the reads of chunks.
func (f *FileSystem) WriteReadMetrics(w metrics.Writer) {
	f.content.GetReadCacheStatistics().WriteMetrics(w)
	w.WriteCounter("mount_fetched_bytes_total", "Bytes of chunks that the mount has fetched from nodes.", float64(f.content.GetFetchedBytes()))
}

// GetSpace returns the capacity and the free space of the cluster, in bytes of files.
func (f *FileSystem) GetSpace(ctx context.Context) (*Space, error) {
	space, err := f.kv.GetSpace(ctx)
	return space.GetFiles(), err
}

// Space is the result of GetSpace.
type Space = wire.FileSpace
