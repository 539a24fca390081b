package payload

import (
	"context"
	"time"
)

const (
	// The engine is idle if it has written less than maxIdleBytes in idleInterval.
	idleInterval = 10 * time.Second
	maxIdleBytes = 1 << 20
	// minPassBytes must be written between two passes, so that an engine at rest does no work.
	minPassBytes = 64 << 10
)

// idleCompactor frees the space of deleted keys and of spare log files once the writes have stopped.
// The engine compacts only in response to writes, so it would keep that space indefinitely.
type idleCompactor struct {
	store *Store
	// lastCheckBytes and lastPassBytes are the bytes that the engine had written at those times.
	lastCheckBytes, lastPassBytes uint64
}

func (c *idleCompactor) compactIfIdle(ctx context.Context) error {
	writtenBytes := c.store.engine.Metrics().WAL.BytesIn
	isIdle := writtenBytes-c.lastCheckBytes < maxIdleBytes
	c.lastCheckBytes = writtenBytes
	hasNewWrites := writtenBytes-c.lastPassBytes >= minPassBytes
	if !isIdle {
		return nil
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
