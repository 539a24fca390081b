package mount

// This file connects package syncbarrier to the server.

import (
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nereidfs/nereid/internal/fs/mount/syncbarrier"
)

// addSyncBarrier sets s.syncBarrier if the mount can have stores, and returns the handler that replaces next.
func (s *server) addSyncBarrier(next fuse.RawFileSystem) (_ fuse.RawFileSystem, err error) {
	// Flags.IsReadOnly does not exclude stores, because a remount can clear it.
	if s.mappings == nil || s.fileSystem.IsReadOnly() || s.isSnapshotMount {
		return next, nil
	}
	s.syncBarrier, err = syncbarrier.New(syncbarrier.Config{
		Connection: s.connection, Stores: s.mappings, Logger: s.logger,
		NewContext:  func() (context.Context, context.CancelFunc) { return s.withRequestTimeout(s.ctx, smallRequestLength) },
		WrapOwnCall: func(function func() error) func() error { return s.wrapOwnCall(&ownCall{}, function) },
	})
	if err != nil {
		return next, err
	}
	s.background.Go(func() { s.syncBarrier.RunDeactivation(s.ctx) })
	return s.syncBarrier.WrapHandler(next), nil
}
