package payload

import (
	"context"
	"errors"
	"time"

	"github.com/nereidfs/nereid/internal/storage/engine"
)

const (
	// The engine is idle if it has written less than maxIdleBytes in idleInterval.
	idleInterval = 10 * time.Second
	maxIdleBytes = 1 << 20
	// minPassBytes must be written between two passes, so that an engine at rest does no work.
	minPassBytes = 64 << 10

	// A pass rewrites every table, so beside writes it needs minBusyGarbageBytes. It also follows the previous one only
	// after busyPauseFactor times the duration of that, or once the garbage is the tables divided by urgentGarbageDivisor.
	minBusyGarbageBytes  = 16 << 20
	busyPauseFactor      = 10
	urgentGarbageDivisor = 4
)

// idleCompactor frees the space of deleted keys, and once the writes have stopped, of spare log files. The engine
// compacts only in response to many writes, so it would keep that space indefinitely, also under a light load.
type idleCompactor struct {
	store *Store
	// lastCheckBytes and lastPassBytes are the bytes that the engine had written at those times.
	lastCheckBytes, lastPassBytes uint64
	// pauseEndTime follows from the last pass of compactBesideWrites.
	pauseEndTime time.Time
}

func (c *idleCompactor) compactIfIdle(ctx context.Context) error {
	writtenBytes := c.store.engine.Metrics().WAL.BytesIn
	isIdle := writtenBytes-c.lastCheckBytes < maxIdleBytes
	c.lastCheckBytes = writtenBytes
	hasNewWrites := writtenBytes-c.lastPassBytes >= minPassBytes
	if !isIdle {
		return c.compactBesideWrites(ctx)
	}
	if err := c.store.engine.RemoveSpareSegments(); err != nil || !hasNewWrites {
		return err
	}
	if err := c.store.engine.CompactDeletions(ctx); err != nil {
		return err
	}
	c.lastPassBytes = writtenBytes
	return nil
}

func (c *idleCompactor) compactBesideWrites(ctx context.Context) error {
	var startTime time.Time
	err := c.store.engine.CompactDeletionsIf(ctx, func(measured engine.Garbage) bool {
		isUrgent := measured.GarbageBytes >= measured.TableBytes/urgentGarbageDivisor
		if measured.GarbageBytes >= minBusyGarbageBytes && (isUrgent || !time.Now().Before(c.pauseEndTime)) {
			startTime = time.Now()
		}
		return !startTime.IsZero()
	})
	if !startTime.IsZero() {
		c.pauseEndTime = time.Now().Add(busyPauseFactor * time.Since(startTime))
	}
	// So many writes make the engine compact by itself.
	if errors.Is(err, engine.ErrStatisticsIncomplete) {
		return nil
	}
	return err
}
