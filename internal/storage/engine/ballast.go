package engine

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	ballastFileName = "BALLAST"
	maxBallastBytes = 16 << 20
	// A write that the engine cannot survive the failure of waits for space this long.
	spaceTimeout       = 10 * time.Minute
	spaceRetryInterval = 100 * time.Millisecond
	// compactionBackoff leaves the space of a failed compaction to the flushes and the log.
	compactionBackoff  = time.Second
	maxCompactionCount = 3
	// workingMemTableCount memtables are the space in which an engine can log, flush and release segments.
	workingMemTableCount = 2 * maxMemTableCount
)

// ballastFS keeps the engine running when another program fills its disk.
//
// The engine stops after a failed write to the log or the manifest. Such a write
// instead deletes a file of zeros, whose space lets the node apply
// deletions, and then waits until there is space. A write to a table fails, and
// Pebble repeats its flush or compaction.
type ballastFS struct {
	vfs.FS
	path   string
	length int64
	logger *slog.Logger
	// failsWithoutSpace is the field of the same name in Config.
	failsWithoutSpace bool
	// waiterCount is the number of writes that wait for space.
	waiterCount atomic.Int64
}

// restoreBallast creates the ballast file if it is absent and the disk has ample space for it. It also replaces one
// of another length: that from a larger disk would free more than the reserve, and new writes would take the space.
func (b *ballastFS) restoreBallast() error {
	if info, err := b.Stat(b.path); !errors.Is(err, fs.ErrNotExist) && (err != nil || info.Size() == b.length) {
		return err
	}
	if disk, err := b.GetDiskUsage(b.PathDir(b.path)); err != nil || int64(disk.AvailBytes) < 4*b.length {
		return nil //nolint:nilerr // An in-memory disk reports no usage, and needs no ballast.
	}
	file, err := b.FS.Create(b.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(make([]byte, b.length))
	return errors.Join(err, file.Close())
}

// releaseBallast reports whether there was a ballast file to delete.
func (b *ballastFS) releaseBallast() bool {
	err := b.Remove(b.path)
	if err == nil {
		b.logger.Warn("the disk is full: deleted the ballast file", "path", b.path)
	}
	return err == nil
}

// IsFullDiskError reports whether err says that the filesystem or the node's quota on it is exhausted.
func IsFullDiskError(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

func (b *ballastFS) retryWithoutSpace(operation func() error) error {
	err := operation()
	for waitTime := time.Duration(0); IsFullDiskError(err) && waitTime < spaceTimeout; err = operation() {
		if b.releaseBallast() {
			continue
		}
		if b.failsWithoutSpace {
			break
		}
		if waitTime == 0 {
			b.logger.Error("the disk is full: waiting for space", "error", err)
			b.waiterCount.Add(1)
			defer b.waiterCount.Add(-1)
		}
		time.Sleep(spaceRetryInterval)
		waitTime += spaceRetryInterval
	}
	return err
}

func (b *ballastFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == compactionCategory || category == flushCategory {
		return b.FS.Create(name, category)
	}
	return b.openFile(func() (vfs.File, error) { return b.FS.Create(name, category) })
}

func (b *ballastFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return b.openFile(func() (vfs.File, error) { return b.FS.OpenReadWrite(name, category, options...) })
}

func (b *ballastFS) Rename(oldName, newName string) error {
	return b.retryWithoutSpace(func() error { return b.FS.Rename(oldName, newName) })
}

func (b *ballastFS) openFile(open func() (vfs.File, error)) (vfs.File, error) {
	file := &retryingFile{fileSystem: b}
	if err := b.retryWithoutSpace(func() (err error) {
		file.File, err = open()
		return err
	}); err != nil {
		return nil, err
	}
	return file, nil
}

func (b *ballastFS) Unwrap() vfs.FS {
	return b.FS
}

// retryingFile continues a write that failed for lack of space.
type retryingFile struct {
	vfs.File
	fileSystem *ballastFS
}

func (f *retryingFile) Write(data []byte) (writtenBytes int, err error) {
	err = f.fileSystem.retryWithoutSpace(func() error {
		length, err := f.File.Write(data[writtenBytes:])
		writtenBytes += length
		return err
	})
	return writtenBytes, err
}

func (f *retryingFile) WriteAt(data []byte, offset int64) (writtenBytes int, err error) {
	err = f.fileSystem.retryWithoutSpace(func() (err error) {
		writtenBytes, err = f.File.WriteAt(data, offset)
		return err
	})
	return writtenBytes, err
}

// IsBlockedBySpace reports whether commits wait, or are about to, until the disk has space.
func (e *Engine) IsBlockedBySpace() bool {
	return e.ballast.waiterCount.Load() > 0 ||
		e.flushLacksSpace.Load() && (e.admission.backlog.Load() == maxMemTableCount-1 || e.stalls.startTime.Load() != nil)
}

// RestoreBallast creates the ballast file again after a full disk has consumed it.
func (e *Engine) RestoreBallast() error {
	return e.ballast.restoreBallast()
}

// GetFreeBytes returns the free space of the engine's device, with the reserve. An in-memory disk has no limit.
func (e *Engine) GetFreeBytes() int64 {
	if disk, err := e.config.FS.GetDiskUsage(e.config.Directory); err == nil {
		return int64(disk.AvailBytes)
	}
	return math.MaxInt64
}

// GetSurplusBytes returns the free space that the engine does not need for its own progress. It may be negative.
func (e *Engine) GetSurplusBytes() int64 {
	return e.GetFreeBytes() - workingMemTableCount*int64(e.options.MemTableSize)
}

// getCompactionConcurrency returns the least and the most concurrent compactions. Each frees its
// input only when it ends, so several that fit one at a time could otherwise keep failing together.
func (e *Engine) getCompactionConcurrency() (minCount, maxCount int) {
	return 1, int(min(max(e.compactionFreeBytes.Load()/(2*e.options.LBaseMaxBytes), 1), maxCompactionCount))
}

// admitCompactionOutput precedes each table of a compaction. The compaction holds its output until the manifest
// names it, and the manifest would wait for good if the compaction had taken the last of the disk.
func (e *Engine) admitCompactionOutput() error {
	if refusalTime := e.compactionRefusalTime.Load(); refusalTime != nil && time.Since(*refusalTime) < compactionBackoff {
		select {
		case <-time.After(compactionBackoff - time.Since(*refusalTime)):
		case <-e.closing:
			time.Sleep(spaceRetryInterval) // Pebble repeats a failed compaction without a delay, until it is closed too.
		}
	}
	freeBytes := e.GetFreeBytes()
	if e.compactionFreeBytes.Store(freeBytes); freeBytes < e.ballast.length/2 {
		e.compactionRefusalTime.Store(new(time.Now()))
		return fmt.Errorf("a compaction leaves the last %d bytes to the log: %w", freeBytes, syscall.ENOSPC)
	}
	return nil
}
