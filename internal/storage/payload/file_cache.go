package payload

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/base/metrics"
	"github.com/nereidfs/nereid/internal/storage/directio"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

const (
	segmentSuffix = ".segment"
	// maxOpenFileCount bounds the open segment files, apart from the files in use.
	maxOpenFileCount = 512
	userPollInterval = 10 * time.Millisecond
)

// fileCache names, opens and removes segment files.
type fileCache struct {
	syncDurations metrics.Histogram
	operations    operationTracker

	engine     *engine.Engine
	fileSystem vfs.FS
	directory  string

	mutex sync.Mutex
	files map[uint64]*segmentFile
}

func (c *fileCache) getPath(segmentID uint64) string {
	return c.fileSystem.PathJoin(c.directory, fmt.Sprintf("%08d%s", segmentID, segmentSuffix))
}

func (c *fileCache) listSegmentIDs() ([]uint64, error) {
	names, err := c.fileSystem.List(c.directory)
	var segmentIDs []uint64
	for _, name := range names {
		digits, hasSuffix := strings.CutSuffix(name, segmentSuffix)
		if segmentID, err := strconv.ParseUint(digits, 10, 64); hasSuffix && err == nil {
			segmentIDs = append(segmentIDs, segmentID)
		}
	}
	return segmentIDs, err
}

// useFile calls operation with the file of a segment, which it creates if it is
// absent. The caller prevents the segment's removal meanwhile.
func (c *fileCache) useFile(segmentID uint64, operation func(*segmentFile) error) error {
	defer c.operations.endOperation(c.operations.beginOperation())
	file := c.retainFile(segmentID, nil)
	if file == nil {
		opened, err := c.openFile(segmentID)
		if err != nil {
			return fmt.Errorf("open %s: %w", c.getPath(segmentID), err)
		}
		if file = c.retainFile(segmentID, opened); file != opened {
			_ = opened.Close() // Nothing was written through it.
		}
	}
	defer func() {
		c.mutex.Lock()
		file.userCount--
		c.mutex.Unlock()
	}()
	return operation(file)
}

// retainFile returns the cached file. If there is none, it caches opened, which may be nil.
func (c *fileCache) retainFile(segmentID uint64, opened *segmentFile) *segmentFile {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	file := c.files[segmentID]
	if file == nil {
		if opened == nil {
			return nil
		}
		c.evictFiles()
		file = opened
		c.files[segmentID] = file
	}
	file.userCount++
	return file
}

// evictFiles closes arbitrary unused files until one more fits.
func (c *fileCache) evictFiles() {
	for segmentID, file := range c.files {
		if len(c.files) < maxOpenFileCount {
			return
		}
		if file.userCount == 0 {
			_ = file.Close() // Every acknowledged write has been synced.
			delete(c.files, segmentID)
		}
	}
}

func (c *fileCache) openFile(segmentID uint64) (*segmentFile, error) {
	file, err := c.fileSystem.OpenReadWrite(c.getPath(segmentID), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	opened := &segmentFile{File: file, engine: c.engine, syncDurations: &c.syncDurations, syncLock: make(chan struct{}, 1)}
	if err := directio.Enable(opened); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return opened, nil
}

// createFile ensures that the file of a segment exists, also after a power failure.
func (c *fileCache) createFile(segmentID uint64) error {
	return c.useFile(segmentID, func(*segmentFile) error {
		directory, err := c.fileSystem.OpenDir(c.directory)
		if err != nil {
			return err
		}
		if err := directory.Sync(); err != nil {
			c.engine.Fail(fmt.Errorf("sync directory %s: %w", c.directory, err))
		}
		return directory.Close()
	})
}

// closeReplacedFile reports whether the cached file of a segment has lost its name. It then closes that file, once it has no user.
func (c *fileCache) closeReplacedFile(ctx context.Context, segmentID uint64) bool {
	file := c.retainFile(segmentID, nil)
	if file == nil {
		return false
	}
	cached, cachedErr := file.Stat()
	named, err := c.fileSystem.Stat(c.getPath(segmentID))
	isReplaced := errors.Is(err, fs.ErrNotExist) || err == nil && cachedErr == nil && getInodeNumber(cached) != getInodeNumber(named)
	c.mutex.Lock()
	file.userCount--
	if isReplaced = isReplaced && c.files[segmentID] == file; isReplaced {
		delete(c.files, segmentID)
	}
	c.mutex.Unlock()
	if !isReplaced {
		return false
	}
	for c.isInUse(file) && clock.Sleep(ctx, userPollInterval) { // No user remains when ctx ends.
	}
	_ = file.Close() // Its bytes are lost.
	return true
}

func (c *fileCache) isInUse(file *segmentFile) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return file.userCount > 0
}

func getInodeNumber(info vfs.FileInfo) uint64 {
	if stat, isOnDisk := info.Sys().(*syscall.Stat_t); isOnDisk {
		return stat.Ino
	}
	return 0
}

// removeFile deletes the file of a segment that has no user.
func (c *fileCache) removeFile(segmentID uint64) error {
	c.mutex.Lock()
	file := c.files[segmentID]
	delete(c.files, segmentID)
	c.mutex.Unlock()
	var closeErr error
	if file != nil {
		closeErr = file.Close()
	}
	if err := c.fileSystem.Remove(c.getPath(segmentID)); !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(closeErr, err)
	}
	return closeErr
}

func (c *fileCache) closeFiles() (err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, file := range c.files {
		err = errors.Join(err, file.Close())
	}
	clear(c.files)
	return err
}
