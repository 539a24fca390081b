package mapping

import (
	"context"
	"hash/maphash"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/semaphore"

	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
	"github.com/nereidfs/nereid/internal/fs/mount/pageguard"
	"github.com/nereidfs/nereid/internal/fs/mount/pagereads"
)

const (
	maxRequestLength = 1 << 20
	// maxWritebackCount bounds the writebacks in service.
	maxWritebackCount = 128
	// maxThreadCount bounds the drops, and the flushes in the background, whatever the number of files.
	maxThreadCount = 128
)

// Config connects a Server to its mount.
type Config struct {
	FileSystem *fs.FileSystem
	// MainConnection gets the backing files.
	MainConnection *fusedev.Connection
	// GuardedPages may be nil.
	GuardedPages *pageguard.Table
	// NewContext returns the context of a step that moves byteCount bytes. It must end before Close.
	NewContext func(byteCount int64) (context.Context, context.CancelFunc)
	// NewReadContext is NewContext for a page read of threadID, which a fatal signal may end.
	NewReadContext func(threadID uint32) (context.Context, context.CancelFunc)
	// GetCredentials returns the credentials with which a writeback commits.
	GetCredentials func(*fuse.WriteIn) fs.Credentials
	// OnWritable is called once MayHaveStores has become true for inode, before a store is possible. It must not wait for the cluster.
	OnWritable func(inode uint64)
	Logger     *slog.Logger
}

// Server serves the mapping inodes of one mount. Its methods that take an inode
// are cheap if that is not mapped, and do nothing on a nil Server.
type Server struct {
	config     Config
	connection *fusedev.Connection
	// served is closed when the connection and all tasks have ended.
	served                chan struct{}
	tasks                 *concurrent.Group
	budget                copyBudget
	retention             retentionBudget
	dropSlots, flushSlots *semaphore.Weighted
	// dropCount counts the running calls of dropAllPages. All files share the kernel's slots for
	// writebacks, so only a few of those wait for their commits meanwhile.
	dropCount atomic.Int32
	// writebackCount counts the unanswered writebacks.
	writebackCount atomic.Int32
	writableFiles  writableFiles
	commitProgress progressTime
	// lastWatch is the last pass of watchFiles, and lastDropRisk the last call of recordDropRisk for a file that may have stores.
	lastWatch, lastDropRisk progressTime
	// failedInodes has a key for each file with mappedFile.unseenFailure.
	failedInodes sync.Map
	failureCount atomic.Uint64
	// readCount counts the page reads.
	readCount            atomic.Uint64
	storeInterceptor     atomic.Pointer[func(nodeID uint64) error]
	retrievalInterceptor atomic.Pointer[func()]
	// inspectingThreads has a key for the ID of each thread that is in inspectPages.
	inspectingThreads sync.Map
	// isEnding is set by CommitLastStores.
	isEnding atomic.Bool

	mutex sync.RWMutex
	// These hold the same files: the open ones, and the closed ones that the kernel may still cache.
	filesByInode, filesByNodeID map[uint64]*mappedFile
	// watchedFiles holds the open files that have pages, and closedFiles the files that sweepClosedFiles has yet to examine.
	watchedFiles, closedFiles map[*mappedFile]struct{}
	backingFiles              map[uint64]backingFile
	lastID                    uint64
}

// Start mounts and serves the private connection.
func Start(config Config) (*Server, error) {
	controlDirectory, err := fusedev.OpenControlDirectory()
	if err != nil {
		return nil, err
	}
	connection, err := fusedev.MountDetached(fusedev.Options{
		Subtype: fusedev.FilesystemSubtype + "-mappings", MaxRequestLength: maxRequestLength, ReadaheadLength: maxRequestLength,
		SkipsPermissionChecks: true, HasHandover: true, Logger: config.Logger,
	})
	if err != nil {
		_ = controlDirectory.Close()
		return nil, err
	}
	tasks, lifetime := concurrent.NewGroup()
	s := &Server{
		config: config, connection: connection, served: make(chan struct{}), tasks: tasks,
		dropSlots: semaphore.NewWeighted(maxThreadCount), flushSlots: semaphore.NewWeighted(maxThreadCount),
		filesByInode: map[uint64]*mappedFile{}, filesByNodeID: map[uint64]*mappedFile{},
		watchedFiles: map[*mappedFile]struct{}{}, closedFiles: map[*mappedFile]struct{}{},
		backingFiles: map[uint64]backingFile{}, lastID: fuse.FUSE_ROOT_ID,
	}
	s.writableFiles.directory = controlDirectory
	s.budget.maxPageCount.Store(computeMaxCopyCount())
	s.retention.threadSlots, s.retention.seed = semaphore.NewWeighted(maxRetainingFileCount), maphash.MakeSeed()
	s.SetRetentionTimeout(defaultRetentionTimeout)
	tasks.StartTask(func() { s.watchFiles(lifetime) })
	tasks.StartTask(func() { s.sweepRetainedBlocks(lifetime) })
	tasks.StartTask(func() { s.sweepClosedFiles(lifetime) })
	// Close must not wait for a scan, which can wait for a process that hangs in another filesystem.
	go s.scanMappings(lifetime)
	go func() {
		defer close(s.served)
		connection.Serve(&handler{fuse.NewDefaultRawFileSystem(), s}, fuse.MountOptions{
			MaxBackground: maxWritebackCount,
			// Readahead would need a background slot, for which it waits unseen with its pages locked.
			SyncRead:                 true,
			ExplicitDataCacheControl: true,
			// A backing file must be on a filesystem that cannot have backing files itself.
			DisabledCapabilities: fuse.CAP_PASSTHROUGH,
		}, tasks.Cancel, tasks.Wait)
	}()
	return s, nil
}

// Close ends the connection, and releases the backing files that the kernel has not.
func (s *Server) Close(ctx context.Context) {
	_ = s.connection.Unmount() // It fails only if the connection has ended.
	<-s.served
	for id, backing := range s.backingFiles {
		delete(s.backingFiles, id)
		backing.close(ctx)
	}
	s.releaseBlocks(true)
	_ = s.budget.spill.file.Close() // It can be nil, and nothing needs its bytes.
	_ = s.writableFiles.directory.Close()
}

// GetConnection returns the private connection, which the guard must abort too.
func (s *Server) GetConnection() *fusedev.Connection { return s.connection }

// CountPageReads returns the number of READ requests so far.
func (s *Server) CountPageReads() uint64 { return s.readCount.Load() }

// MayHaveStores reports whether inode may have a dirty page.
func (s *Server) MayHaveStores(inode uint64) bool {
	file := s.findFile(inode)
	return file != nil && file.mayHaveStores.Load()
}

// FlushStores returns once the earlier stores to inode have been committed, or recorded as lost.
func (s *Server) FlushStores(ctx context.Context, inode uint64) error {
	if file := s.findFile(inode); file != nil {
		return file.flushStores(ctx)
	}
	return nil
}

// UpdatePages must follow each change of inode by this mount. changed holds the bytes that it may have replaced, apart from a change of the size.
func (s *Server) UpdatePages(ctx context.Context, inode uint64, changed pagereads.Interval) error {
	if file := s.findFile(inode); file != nil {
		return file.updatePages(ctx, changed)
	}
	return nil
}

// ShowChanges must separate each read of the bytes or attributes of inode from the reply that reveals them. It returns once the
// pages that can get stores have every committed change, whose later update would overwrite a store that follows that reply.
func (s *Server) ShowChanges(ctx context.Context, inode uint64) error {
	if file := s.findFile(inode); file != nil {
		return file.showChanges(ctx)
	}
	return nil
}

// ShowSize must precede each reply that tells a program that inode has size bytes or more. It returns once a mapping can use the bytes.
func (s *Server) ShowSize(ctx context.Context, inode uint64, size int64) error {
	if file := s.findFile(inode); file != nil && !file.recordShownSize(size) {
		return file.updatePages(ctx, pagereads.Interval{})
	}
	return nil
}

func (s *Server) findFile(inode uint64) *mappedFile {
	if s == nil {
		return nil
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.filesByInode[inode]
}

func (s *Server) findNode(nodeID uint64) *mappedFile {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.filesByNodeID[nodeID]
}

func (s *Server) listWatchedFiles() []*mappedFile {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Collect(maps.Keys(s.watchedFiles))
}

// startStep runs step in the background, with the timeout of a request.
func (s *Server) startStep(step func(context.Context)) bool {
	return s.tasks.StartTask(func() {
		ctx, cancel := s.config.NewContext(maxRequestLength)
		defer cancel()
		step(ctx)
	})
}

// HasCache reports whether cache is a mapping inode, for which UpdatePages replaces the refresh after a change by this mount.
func (*Server) HasCache(cache fs.Cache) bool {
	_, isMappedFile := cache.(*mappedFile)
	return isMappedFile
}
