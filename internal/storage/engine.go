package storage

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// DefaultCacheBytes is the default of Config.CacheBytes.
	DefaultCacheBytes = 256 << 20
	// MinCacheBytes is the smallest Config.CacheBytes. It suits simulations.
	MinCacheBytes = 2 << 20
)

// ErrDirectoryInUse reports that another engine holds the directory's lock.
var ErrDirectoryInUse = errors.New("directory is in use by another node")

// Config configures an Engine.
type Config struct {
	FS        vfs.FS
	Directory string
	// CacheBytes is the memory that the memtables and the block cache share.
	// Memtable and file sizes scale with it. Zero selects DefaultCacheBytes.
	CacheBytes int64
	Logger     *slog.Logger
	// OnFatal, if not nil, is called by Engine.Fail before it panics. It should
	// exit the process.
	OnFatal func(error)
}

// Engine is the one Pebble instance of a node.
type Engine struct {
	*pebble.DB
	lock    *pebble.Lock
	logger  *slog.Logger
	onFatal func(error)
}

// Open locks config.Directory and opens the engine in it, creating both if necessary.
func Open(config Config) (*Engine, error) {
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
	engine := &Engine{lock: lock, logger: config.Logger, onFatal: config.OnFatal}
	if err := checkFormatVersion(config.FS, config.Directory); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	if engine.DB, err = pebble.Open(config.Directory, engine.buildOptions(config)); err != nil {
		return nil, errors.Join(fmt.Errorf("open engine in %s: %w", config.Directory, err), lock.Close())
	}
	return engine, nil
}

func (e *Engine) buildOptions(config Config) *pebble.Options {
	// Most log entries and inline extents are deleted within seconds. Large
	// memtables let them reach few sstables, or none.
	memTableBytes := min(config.CacheBytes/8, 256<<20)
	options := &pebble.Options{
		FS:     paddingFS{FS: config.FS, zeros: make([]byte, memTableBytes/128)},
		Lock:   e.lock,
		Merger: counterMerger,
		Logger: pebbleLogger{e},
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { e.logger.Error("engine background error", "error", err) },
			DataCorruption:  func(info pebble.DataCorruptionInfo) { e.Fail(info.Details) },
			WriteStallBegin: func(info pebble.WriteStallBeginInfo) { e.logger.Warn("engine write stall", "reason", info.Reason) },
		},
		FormatMajorVersion:          pebble.FormatValueSeparation,
		CacheSize:                   config.CacheBytes,
		MemTableSize:                uint64(memTableBytes),
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       4,
		// A stall blocks the Raft logs of every range, which costs more than
		// read amplification does.
		L0StopWritesThreshold:      1000,
		LBaseMaxBytes:              8 * memTableBytes,
		CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
		FlushDelayDeleteRange:      time.Minute,
		MaxOpenFiles:               4096,
	}
	options.TargetFileSizes[0] = memTableBytes / 4
	options.Experimental.FileCacheShards = 2
	options.Levels[0].BlockSize = 16 << 10
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	return options
}

// Sync makes every batch that was committed before the call durable.
func (e *Engine) Sync() error {
	return e.LogData(nil, pebble.Sync)
}

// Fail stops the node after an error that leaves the disk's state unknown, such
// as a failed sync: the kernel may have discarded the dirty pages, so a retry
// could succeed without the data. It does not return.
func (e *Engine) Fail(err error) {
	e.logger.Error("fatal storage error", "error", err)
	if e.onFatal != nil {
		e.onFatal(err)
	}
	panic(fmt.Errorf("fatal storage error: %w", err))
}

// Close closes the engine and unlocks its directory.
func (e *Engine) Close() error {
	return errors.Join(e.DB.Close(), e.lock.Close())
}

// pebbleLogger adapts the engine's logger to pebble.Logger.
type pebbleLogger struct {
	engine *Engine
}

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.engine.logger.Debug(fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.engine.logger.Error(fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.engine.Fail(fmt.Errorf(format, arguments...))
}
