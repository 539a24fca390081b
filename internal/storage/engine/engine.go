package engine

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/nereidfs/nereid/internal/storage/wal"
)

const (
	// DefaultCacheBytes is the default of Config.CacheBytes.
	DefaultCacheBytes = 256 << 20
	// MinCacheBytes is the smallest Config.CacheBytes. It suits simulations.
	MinCacheBytes = 2 << 20
	// logInterval is the least time between two reports of a recurring event.
	logInterval = 10 * time.Second
)

// ErrDirectoryInUse reports that another engine holds the directory's lock.
var ErrDirectoryInUse = errors.New("directory is in use by another node")

var (
	filterPolicy       = bloom.FilterPolicy(10)
	tableReaderOptions = sstable.ReaderOptions{Merger: counterMerger, Filters: map[string]pebble.FilterPolicy{filterPolicy.Name(): filterPolicy}}
)

// Config configures an Engine.
type Config struct {
	FS        vfs.FS
	Directory string
	// CacheBytes is the memory that the memtables and the block cache share.
	// Memtable and file sizes scale with it. Zero selects DefaultCacheBytes.
	CacheBytes int64
	// CapacityBytes is the disk space of the node. Zero selects the filesystem's.
	CapacityBytes int64
	// FailsWithoutSpace makes a write to a full disk fail instead of waiting, as a short command needs. That can call OnFatal.
	FailsWithoutSpace bool
	Logger            *slog.Logger
	// OnFatal, if not nil, is called by Engine.Fail before it panics. It should
	// exit the process.
	OnFatal func(error)
	// OnWrite is wal.Config.OnWrite.
	OnWrite func(frame wal.PendingFrame) (onSync func())
	// OnCorruption receives an ErrCorrupt each time that a read, a compaction or
	// the scrub finds damage, before that operation fails. It must not block.
	// The default is Engine.Fail.
	OnCorruption func(error)
}

// Engine is the one Pebble instance of a node.
type Engine struct {
	reader
	// db has no write-ahead log of its own, so only applyLogged, the checkpointer and Repair may write to it.
	db      *pebble.DB
	config  Config
	options *pebble.Options
	ballast *ballastFS
	lock    *pebble.Lock
	stalls  stallMeter
	// flushLacksSpace is true if the last flush failed for lack of space.
	flushLacksSpace atomic.Bool
	// compactionRefusalTime is the time of the last refusal by admitCompactionOutput, or nil.
	compactionRefusalTime atomic.Pointer[time.Time]
	// compactionFreeBytes is its last measurement of the disk.
	compactionFreeBytes atomic.Int64

	log *wal.Log
	// commitSlots holds the commit slots that no commit is using.
	commitSlots chan *commitSlot
	// allSlotsMutex keeps two callers that need every commit slot from taking some each.
	allSlotsMutex sync.Mutex
	loggedBytes   atomic.Uint64
	// damageEnd is the result of GetDamageEnd.
	damageEnd atomic.Uint64
	// firstAttachment is a wal.Position at or before every attachment in use, or noAttachment.
	firstAttachment atomic.Uint64
	admission       *admission

	syncSignal, checkpointSignal, backlogSignal signal
	closing                                     chan struct{}
	workers                                     sync.WaitGroup
}

// Open locks config.Directory and opens the engine in it, creating both if necessary.
// It returns ErrCorrupt if it finds damage.
func Open(config Config) (*Engine, error) {
	engine, err := lockEngine(config)
	if err != nil {
		return nil, err
	}
	if err := engine.recoverState(); err != nil {
		return nil, errors.Join(fmt.Errorf("open engine in %s: %w", config.Directory, markCorruption(err)), engine.lock.Close())
	}
	return engine, nil
}

// lockEngine returns an engine that has locked its directory and opened nothing else.
func lockEngine(config Config) (*Engine, error) {
	if config.CacheBytes == 0 {
		config.CacheBytes = DefaultCacheBytes
	}
	if config.CacheBytes < MinCacheBytes {
		return nil, fmt.Errorf("CacheBytes is %d, below the minimum of %d", config.CacheBytes, MinCacheBytes)
	}
	if err := CreateDirectory(config.FS, config.Directory); err != nil {
		return nil, err
	}
	lock, err := lockDirectory(config.FS, config.Directory)
	if err != nil {
		return nil, err
	}
	memTableBytes := computeMemTableBytes(config)
	engine := &Engine{
		config:           config,
		lock:             lock,
		commitSlots:      make(chan *commitSlot, commitSlotCount),
		admission:        newAdmission(memTableBytes),
		syncSignal:       newSignal(),
		checkpointSignal: newSignal(),
		backlogSignal:    newSignal(),
		closing:          make(chan struct{}),
	}
	engine.ballast = &ballastFS{
		FS:     config.FS,
		path:   config.FS.PathJoin(config.Directory, ballastFileName),
		length: min(maxBallastBytes, 4*memTableBytes),
		logger: config.Logger,

		failsWithoutSpace: config.FailsWithoutSpace,
	}
	engine.options = engine.buildOptions(memTableBytes)
	version, err := readFormatVersion(config.FS, config.Directory)
	if err == nil && version != 0 {
		engine.freeStartupSpace()
	}
	// An earlier binary must never open what this one has written.
	if err == nil && version < FormatVersion {
		err = writeFormatVersion(engine.ballast, config.Directory, FormatVersion)
	}
	if err = errors.Join(err, engine.RestoreBallast()); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return engine, nil
}

// openFiles sets log and db.
func (e *Engine) openFiles(options *pebble.Options) (err error) {
	if err := errors.Join(reconcileManifest(e.ballast, e.config.Directory), e.removeFiles(isOptionsFile)); err != nil {
		return err
	}
	e.log, err = wal.Open(wal.Config{
		FS:            e.ballast,
		Directory:     e.config.Directory,
		SegmentBytes:  int(e.GetSegmentBytes()),
		MaxSpareCount: maxReleasableSegmentCount,
		OnSpareExpiry: e.checkpointSignal.notify,
		OnWrite:       e.config.OnWrite,
		Logger:        e.config.Logger,
		OnSegmentFull: func() {
			e.syncSignal.notify()
			e.checkpointSignal.notify()
			e.backlogSignal.notify()
		},
	})
	if err != nil {
		return err
	}
	if e.db, err = pebble.Open(e.config.Directory, options); err != nil {
		return err
	}
	e.reader = reader{source: e.db}
	return nil
}

// openFilesWithoutBackgroundReads is openFiles for tables that may be corrupt.
func (e *Engine) openFilesWithoutBackgroundReads() error {
	options := e.options.Clone()
	options.DisableAutomaticCompactions, options.DisableTableStats = true, true
	return e.openFiles(options)
}

func (e *Engine) recoverState() error {
	if err := e.removeSingleDeletions(); err != nil {
		return err
	}
	if err := e.openFiles(e.options); err != nil {
		return err
	}
	var flushed checkpoint
	err := e.checkTableSizes()
	if err == nil {
		flushed, err = e.readFlushedCheckpoint()
	}
	if err == nil {
		err = errors.Join(e.removeFiles(isOrphan), e.replayLog(flushed))
	}
	for index := range byte(commitSlotCount) {
		e.commitSlots <- &commitSlot{index: index}
	}
	checkpoints := &checkpointer{engine: e}
	if err == nil {
		err = checkpoints.writeCheckpoint()
	}
	if err == nil && e.GetLogEnd() != flushed.replayStart {
		_, err = e.db.AsyncFlush() // The next start need not repeat the replay.
	}
	if err != nil {
		return errors.Join(err, e.db.Close(), e.log.Close())
	}
	e.startWorker("sync the log", e.syncSignal, e.Sync)
	e.startWorker("release log segments", e.checkpointSignal, checkpoints.releaseSegments)
	e.startWorker("measure the memtables", e.backlogSignal, e.measureBacklog)
	e.checkpointSignal.notify()
	return nil
}

// computeMemTableBytes also determines the sizes of the logs, the tables and the base level.
//
// Most log entries and inline extents are deleted within seconds. Large memtables
// let them reach few sstables, or none. On a small disk, however, the
// log and one compaction must fit in the reserve, which is an eighth of it.
func computeMemTableBytes(config Config) int64 {
	capacityBytes := cmp.Or(config.CapacityBytes, math.MaxInt64)
	if disk, err := config.FS.GetDiskUsage(config.Directory); err == nil {
		capacityBytes = min(capacityBytes, int64(disk.TotalBytes))
	}
	return max(MinCacheBytes/8, min(config.CacheBytes/8, capacityBytes/256, 256<<20))
}

// corruptReadDelay paces the repeated reads of a corrupt block. Pebble repeats a failed compaction at
// once, and each attempt searches for a flipped bit in time quadratic in the block's length.
const corruptReadDelay = 250 * time.Millisecond

func (e *Engine) buildOptions(memTableBytes int64) *pebble.Options {
	config := e.config
	// Pebble repeats a failed flush without a delay.
	errorRate, stallRate := &rate.Sometimes{Interval: logInterval}, &rate.Sometimes{Interval: logInterval}
	var hasCorruption atomic.Bool
	options := &pebble.Options{
		FS:     flushOrderFS{FS: redundantFS{FS: e.ballast, onReadError: e.reportCorruption}, engine: e},
		Lock:   e.lock,
		Merger: counterMerger,
		Logger: pebbleLogger{e},
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) {
				errorRate.Do(func() { e.config.Logger.Error("engine background error", "error", err.Error()) })
			},
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				e.reportCorruption(info.Path, info.Details)
				if hasCorruption.Swap(true) {
					select {
					case <-time.After(corruptReadDelay):
					case <-e.closing:
					}
				}
			},
			FlushEnd: func(info pebble.FlushInfo) {
				e.flushLacksSpace.Store(IsFullDiskError(info.Err))
				e.admission.observeFlush(info)
				e.backlogSignal.notify()
				e.checkpointSignal.notify()
			},
			FlushBegin:    func(pebble.FlushInfo) { e.backlogSignal.notify() },
			WriteStallEnd: e.stalls.endStall,
			WriteStallBegin: func(info pebble.WriteStallBeginInfo) {
				e.stalls.beginStall()
				stallRate.Do(func() { e.config.Logger.Warn("engine write stall", "reason", info.Reason) })
			},
		},
		FormatMajorVersion:          pebble.FormatValueSeparation,
		CacheSize:                   config.CacheBytes,
		MemTableSize:                uint64(memTableBytes),
		MemTableStopWritesThreshold: maxMemTableCount,
		DisableWAL:                  true,
		DisableConsistencyCheck:     true, // checkTableSizes reports ErrCorrupt instead.
		L0CompactionThreshold:       4,
		// A stall blocks the Raft logs of every range, which costs more than
		// read amplification does.
		L0StopWritesThreshold:      1000,
		LBaseMaxBytes:              8 * memTableBytes,
		CompactionConcurrencyRange: e.getCompactionConcurrency,
		FlushDelayDeleteRange:      time.Minute,
		MaxManifestFileSize:        memTableBytes,
		MaxOpenFiles:               4096,
	}
	options.TargetFileSizes[0] = memTableBytes / 4
	options.Experimental.FileCacheShards = 2
	// No table holds both local and replicated rows, whose parity and repair differ.
	options.Experimental.SpanPolicyFunc = func(startKey []byte) (policy pebble.SpanPolicy, endKey []byte, err error) {
		if !isReplicatedKey(startKey) {
			endKey = []byte{firstReplicatedTable}
		}
		return policy, endKey, nil
	}
	options.Levels[0].BlockSize = 16 << 10
	options.Levels[0].FilterPolicy = filterPolicy
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	options.EnsureDefaults()
	return options
}

// Fail stops the node after an error that leaves the disk's state unknown, such
// as a failed sync: the kernel may have discarded the dirty pages, so a retry
// could succeed without the data. It does not return.
func (e *Engine) Fail(err error) {
	e.config.Logger.Error("fatal storage error", "error", err)
	if e.config.OnFatal != nil {
		e.config.OnFatal(err)
	}
	panic(fmt.Errorf("fatal storage error: %w", err))
}

// Close closes the engine and unlocks its directory.
func (e *Engine) Close() error {
	close(e.closing)
	e.workers.Wait()
	return errors.Join(e.db.Close(), e.log.Close(), e.lock.Close())
}

// Metrics returns Pebble's metrics, with the input and the size of the write-ahead log.
func (e *Engine) Metrics() *pebble.Metrics {
	measured := e.db.Metrics()
	measured.WAL.BytesIn, measured.WAL.PhysicalSize = e.loggedBytes.Load(), e.log.GetDiskBytes()
	return measured
}

// pebbleLogger adapts the engine's logger to pebble.Logger.
type pebbleLogger struct {
	engine *Engine
}

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.engine.config.Logger.Debug(fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.engine.config.Logger.Error(fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.engine.Fail(fmt.Errorf(format, arguments...))
}
