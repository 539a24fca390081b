package diskcache

import (
	"context"
	"fmt"
	"log/slog"
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/base/metrics"
)

const (
	lookupTimeout = time.Second
	// closeTimeout bounds the wait for the pending writes.
	closeTimeout       = 5 * time.Second
	spaceCheckInterval = 5 * time.Second
	writerCount        = 8
	// maxPendingBytes bounds the memory of the pending writes, each of which counts for minPendingBytes at least.
	maxPendingBytes = 64 << 20
	minPendingBytes = 32 << 10
)

// Config describes a Cache.
type Config struct {
	// Path is created unless it exists. One process uses it at a time.
	Path string
	// MaxBytes, if positive, lowers the limit of half the space that would be available without the cache.
	MaxBytes int64
	// Namespace is a part of every Key.
	Namespace uint64
}

// Cache holds intervals of streams, none of which crosses a multiple of WindowBytes. It is safe for concurrent use. A nil Cache keeps nothing.
type Cache struct {
	directory *directory
	logger    *slog.Logger
	tasks     *concurrent.Group
	// A write takes the token of one of writerSlots, so that the writes of one window do not overlap. The tokens appear once the index is loaded.
	writerSlots [writerCount]chan struct{}

	overdueLookupCount, pendingBytes   atomic.Int64
	hitBytes, droppedBytes, errorCount atomic.Int64
}

// Open returns the cache in config.Path. The caller must Close it.
func Open(config Config, logger *slog.Logger) (*Cache, error) {
	opened, err := openDirectory(config)
	if err != nil {
		return nil, fmt.Errorf("open the cache directory %s: %w", config.Path, err)
	}
	return startCache(opened, logger), nil
}

func startCache(opened *directory, logger *slog.Logger) *Cache {
	tasks, lifetime := concurrent.NewGroup()
	c := &Cache{directory: opened, logger: logger, tasks: tasks}
	for index := range c.writerSlots {
		c.writerSlots[index] = make(chan struct{}, 1)
	}
	tasks.StartTask(func() { c.maintainDirectory(lifetime) })
	return c
}

// maintainDirectory loads the index, and then follows the available space until ctx ends.
func (c *Cache) maintainDirectory(ctx context.Context) {
	c.recordError(c.directory.loadIndex())
	for _, slot := range c.writerSlots {
		slot <- struct{}{}
	}
	for isRunning := true; isRunning; isRunning = clock.Sleep(ctx, spaceCheckInterval) {
		c.recordError(c.directory.evictExcess())
	}
}

// Close completes the pending writes and unlocks the directory. It returns after closeTimeout at the latest.
func (c *Cache) Close() {
	if c == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	c.tasks.Cancel()
	go func() {
		defer cancel()
		c.tasks.Wait()
		c.directory.close()
	}()
	<-ctx.Done()
}

// Find returns length bytes at offset of the stream key, or nil. length must be positive. The caller must release the result.
func (c *Cache) Find(key Key, offset int64, length int) *buffer.Buffer {
	if c == nil || c.overdueLookupCount.Load() > 0 {
		return nil
	}
	results, abandoned := make(chan *buffer.Buffer), make(chan struct{})
	isStarted := c.tasks.StartTask(func() {
		data, err := c.directory.readBytes(window{key, offset / WindowBytes}, int(offset%WindowBytes), length)
		c.recordError(err)
		select {
		case results <- data:
		case <-abandoned:
			data.Release()
			c.overdueLookupCount.Add(-1)
		}
	})
	if !isStarted {
		return nil
	}
	select {
	case data := <-results:
		c.hitBytes.Add(int64(len(data.Bytes())))
		return data
	case <-time.After(lookupTimeout):
		c.overdueLookupCount.Add(1)
		close(abandoned)
		c.recordError(fmt.Errorf("a read has not returned within %v", lookupTimeout))
		return nil
	}
}

// Add retains data, the bytes at offset of the stream key, and writes them in the background.
func (c *Cache) Add(key Key, offset int64, data *buffer.Buffer) {
	if c == nil {
		return
	}
	destination, chargedBytes := window{key, offset / WindowBytes}, int64(max(len(data.Retain().Bytes()), minPendingBytes))
	endWrite := func() {
		data.Release()
		c.pendingBytes.Add(-chargedBytes)
	}
	isStarted := c.pendingBytes.Add(chargedBytes) <= maxPendingBytes && c.tasks.StartTask(func() {
		defer endWrite()
		slot := c.writerSlots[(key[0]+key[1]+uint64(destination.index))%writerCount]
		token := <-slot
		c.recordError(c.directory.writeBytes(destination, int(offset%WindowBytes), data.Bytes()))
		slot <- token
	})
	if !isStarted {
		c.droppedBytes.Add(int64(len(data.Bytes())))
		endWrite()
	}
}

// recordError counts err unless it is nil, and logs the errors whose number is a power of two.
func (c *Cache) recordError(err error) {
	if err == nil {
		return
	}
	if count := c.errorCount.Add(1); bits.OnesCount64(uint64(count)) == 1 {
		c.logger.Warn("an access to the cache directory failed", "path", c.directory.config.Path, "count", count, "error", err)
	}
}

// WriteMetrics writes the figures of the one cache of a process, which are 0 if it has none.
func (c *Cache) WriteMetrics(w metrics.Writer) {
	if c == nil {
		c = &Cache{directory: &directory{}}
	}
	w.WriteGauge("disk_cache_bytes", "Disk space of the cache directory.", float64(c.directory.index.getByteCount()))
	w.WriteGauge("disk_cache_limit_bytes", "The size to which the cache directory may grow.", float64(c.directory.limitBytes.Load()))
	w.WriteCounter("disk_cache_hit_bytes_total", "Bytes that the cache directory has served.", float64(c.hitBytes.Load()))
	w.WriteCounter("disk_cache_dropped_bytes_total", "Fetched bytes that were not cached, because the disk was behind.", float64(c.droppedBytes.Load()))
	w.WriteCounter("disk_cache_errors_total", "Wrong checksums, I/O errors and timeouts in the cache directory.", float64(c.errorCount.Load()))
}
