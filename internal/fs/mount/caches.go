package mount

// This file connects the packages mapping, sizecache and readgate to the server and to each other.

import (
	"context"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nereidfs/nereid/internal/fs/mount/caller"
	"github.com/nereidfs/nereid/internal/fs/mount/mapping"
	"github.com/nereidfs/nereid/internal/fs/mount/pagereads"
	"github.com/nereidfs/nereid/internal/fs/mount/sizecache"
	"github.com/nereidfs/nereid/internal/fs/mount/transfer"
)

// regularFileState is the part of a node that only a regular file uses.
type regularFileState struct {
	// cache is set by the first call of getCache.
	cache          *sizecache.Cache
	cacheOnce      sync.Once
	sizes          transfer.SizeLog
	lockedRequests lockedRequests
}

// startCaches sets s.mappings and s.sizeCaches. After an error, the server can still be served and closed.
func (s *server) startCaches() (err error) {
	if s.kernel.HasMappingInodes {
		s.mappings, err = mapping.Start(mapping.Config{
			FileSystem:     s.fileSystem,
			MainConnection: s.connection,
			GuardedPages:   s.guardedPages,
			NewContext: func(byteCount int64) (context.Context, context.CancelFunc) {
				return s.withRequestTimeout(s.ctx, byteCount)
			},
			NewReadContext: func(threadID uint32) (context.Context, context.CancelFunc) {
				caller.RecordPageRead()
				return s.newReadContext(threadID)
			},
			GetCredentials: getWriteCredentials,
			OnWritable: func(inode uint64) {
				s.syncBarrier.Activate()
				s.sizeCaches.DropPages(inode)
			},
			Logger: s.logger,
		})
	}
	s.sizeCaches = sizecache.NewTable(sizecache.Config{
		FileSystem: s.fileSystem, Connection: s.connection, Gate: s.gate, Inspector: s.inspector,
		GuardedPages: s.guardedPages, Mappings: s.mappings, HasMappedPages: s.mappings == nil,
		Tasks: s.cacheTasks, Lifetime: s.ctx, NewReadContext: s.newReadContext,
	})
	return err
}

// newReadContext returns the context of a read by threadID that is no request of the main connection.
func (s *server) newReadContext(threadID uint32) (context.Context, context.CancelFunc) {
	const opcodeRead = 15
	ctx := s.beginRequest(smallRequestLength)
	ctx.header = &fuse.InHeader{Opcode: opcodeRead, Caller: fuse.Caller{Pid: threadID}}
	return ctx, func() { s.endRequest(ctx, ctx.header) }
}

// getCache returns the cache of target, a regular file.
func (s *server) getCache(target *node) *sizecache.Cache {
	target.cacheOnce.Do(func() { target.cache = s.sizeCaches.NewCache(target.ID, target.Inode, kernelInode{s, target}) })
	return target.cache
}

// completeChange must precede the reply to a request with header that has replaced the bytes changed of target, and after which the
// kernel raises its cached size to endOffset. It has its own timeout, because the commit of a long call can outlast that of the request.
func (s *server) completeChange(header *fuse.InHeader, target *node, changed pagereads.Interval, endOffset int64) error {
	ctx := s.beginRequest(smallRequestLength)
	defer s.endRequest(ctx, header)
	if err := s.mappings.UpdatePages(ctx, target.Inode, changed); err != nil {
		return err
	}
	return s.getCache(target).CompleteChange(ctx, header.Pid, endOffset)
}
