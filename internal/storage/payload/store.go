package payload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

const (
	// DefaultSegmentBytes is the default of Config.SegmentBytes.
	DefaultSegmentBytes = 256 << 20
	// StagingTimeout is how long Stage keeps a payload that gets no reference.
	StagingTimeout = time.Minute
	// pressuredStagingTimeout replaces it for pressureDuration after a refusal for lack of space, because
	// such payloads are then mostly copies of writes that another replica refused. Any other is sent again.
	pressuredStagingTimeout = 500 * time.Millisecond
	pressureDuration        = 5 * time.Second
	// releaseInterval is the period of releasing segments and of measuring the engine.
	releaseInterval = time.Second
)

var (
	// ErrNoSpace reports that a payload does not fit outside the reserve.
	ErrNoSpace = errors.New("no space for the payload")
	// ErrNotFound reports that the store has no such payload.
	ErrNotFound = errors.New("payload not found")
	// ErrCorrupt reports bytes that are unreadable or differ from their checksums.
	ErrCorrupt = errors.New("payload is corrupt")
)

// Config configures a Store.
type Config struct {
	Engine    *engine.Engine
	FS        vfs.FS
	Directory string
	// SeparateEngineDirectory is the directory of Engine if the directory is on another device than Directory, and otherwise empty.
	SeparateEngineDirectory string
	// CapacityBytes limits the payloads and the engine together. Zero selects
	// the size of the filesystem.
	CapacityBytes int64
	// SegmentBytes is the size of a segment file; a larger payload gets a
	// segment of its own. Zero selects DefaultSegmentBytes. An in-memory disk
	// copies a whole file on each sync, so it needs a small value.
	SegmentBytes int64
	// OnRefusal, if not nil, is called each time that Stage returns ErrNoSpace.
	OnRefusal func()
	Logger    *slog.Logger
}

// Store holds the payloads of one node. Its methods may be called concurrently.
type Store struct {
	config      Config
	engine      *engine.Engine
	files       *fileCache
	allocator   *allocator
	versionFile versionFile

	engineBytes, promisedBytes, retiredBytes atomic.Int64
	// writingBytes counts the payloads that are admitted, and that the free space of the disk may not show yet.
	writingBytes atomic.Int64
	// refusalTime is the time of the last ErrNoSpace, or nil.
	refusalTime atomic.Pointer[time.Time]
	// scrubProgress is nil between the passes of the scrub.
	scrubProgress atomic.Pointer[wire.ScrubProgress]
	// lastSequenceNumber is the sequence number of the newest candidate record.
	lastSequenceNumber atomic.Uint64

	// corruptionMutex orders the changes of PayloadLocation.IsCorrupt with the changes of the missing records.
	corruptionMutex           sync.RWMutex
	corruptCount, repairCount atomic.Uint64

	// mutex guards entries and their fields.
	mutex sync.Mutex
	// entries holds the payloads that are pinned, staged or being deleted.
	entries map[wire.PayloadID]*entry

	cancelWorkers context.CancelFunc
	workers       sync.WaitGroup
}

// Open opens the store in config.Directory, which it creates if necessary.
func Open(config Config) (*Store, error) {
	config.SegmentBytes = cmp.Or(config.SegmentBytes, DefaultSegmentBytes)
	if config.SegmentBytes < 0 || config.SegmentBytes%buffer.Alignment != 0 {
		return nil, fmt.Errorf("SegmentBytes is %d, expected a positive multiple of %d", config.SegmentBytes, buffer.Alignment)
	}
	if config.CapacityBytes < 0 {
		return nil, fmt.Errorf("CapacityBytes is %d, expected zero or more", config.CapacityBytes)
	}
	if err := engine.CreateDirectory(config.FS, config.Directory); err != nil {
		return nil, err
	}
	s := &Store{config: config, engine: config.Engine, entries: make(map[wire.PayloadID]*entry)}
	s.files = &fileCache{engine: s.engine, fileSystem: config.FS, directory: config.Directory, files: make(map[uint64]*segmentFile)}
	s.allocator = &allocator{
		engine:         s.engine,
		files:          s.files,
		segmentBytes:   config.SegmentBytes,
		canPreallocate: s.hasSpareDisk,
		activeLock:     make(chan struct{}, 1),
		segments:       make(map[uint64]*segment),
		releaseTimes:   make(map[*segment]time.Time),
	}
	lastSequenceNumber, err := readLastSequenceNumber(s.engine)
	if s.lastSequenceNumber.Store(lastSequenceNumber); err == nil {
		err = s.resolvePendingWrites()
	}
	if err = errors.Join(err, s.allocator.loadSegments()); err == nil {
		err = s.checkVersion()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open payload store in %s: %w", config.Directory, err), s.files.closeFiles())
	}
	s.updateEngineBytes()

	ctx, cancel := context.WithCancel(context.Background())
	s.cancelWorkers = cancel
	s.startWorker(ctx, "collect payloads", collectionInterval, (&collector{store: s}).collectPayloads)
	s.startWorker(ctx, "release space", releaseInterval, s.releaseSpace)
	s.startWorker(ctx, "compact the engine", compactionInterval, s.compactEngine)
	s.startWorker(ctx, "compact the idle engine", idleInterval, (&idleCompactor{store: s}).compactIfIdle)
	s.startSegmentWatcher(ctx)
	return s, nil
}

func (s *Store) startWorker(ctx context.Context, name string, interval time.Duration, run func(context.Context) error) {
	s.workers.Go(func() {
		for clock.Sleep(ctx, interval) {
			if err := run(ctx); err != nil {
				s.config.Logger.Error("payload maintenance failed", "task", name, "error", err)
			}
		}
	})
}

func (s *Store) releaseSpace(ctx context.Context) error {
	var spareError error
	if s.isNearlyFull() {
		spareError = s.engine.RemoveSpareSegments()
	}
	s.updateEngineBytes()
	deadline := time.Now()
	if !s.hasSpareDisk() {
		deadline = deadline.Add(releaseDelay)
	}
	return errors.Join(spareError, s.allocator.releaseSegments(ctx, deadline))
}

// Close stops the background work and closes the segment files. It follows the
// last call of every other method, and precedes the engine's Close.
func (s *Store) Close() error {
	s.cancelWorkers()
	s.workers.Wait()
	return errors.Join(s.files.closeFiles(), s.versionFile.close())
}
