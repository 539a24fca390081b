package mount

// Every reply with the attributes of a regular file passes through this file, because the kernel copies its size into the cache.

import (
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/pagereads"
)

func replaceSize(attributes *fs.Attributes, size int64) *fs.Attributes {
	if attributes.Size == size {
		return attributes
	}
	replaced := *attributes
	replaced.Size = size
	return &replaced
}

// readAttributes returns the reply to a GETATTR or STATX request with getattrFlags.
func (s *server) readAttributes(ctx context.Context, threadID uint32, target *node, getattrFlags uint32, handleID uint64) (*fs.Attributes, error) {
	switch call := s.findOwnCall(threadID); {
	case call != nil && !call.readsAttributes && target.ID == fuse.FUSE_ROOT_ID:
		return target.LastAttributes.Load(), nil // OpenNode opens the root.
	case target.IsDirectory():
		return s.resolver.ReadDirectoryAttributes(ctx, threadID, target.Node)
	case !target.IsRegular:
		return s.fileSystem.GetAttributes(ctx, target.Inode)
	case call != nil:
		return s.answerOwnStat(ctx, call, target)
	}
	mayHaveStores := s.mappings.MayHaveStores(target.Inode)
	ignoresStores := mayHaveStores && s.inspector.IsCheckingPermission(threadID)
	// The block count and the times must include the stores.
	if mayHaveStores && !ignoresStores {
		if err := s.mappings.FlushStores(ctx, target.Inode); err != nil {
			return nil, err
		}
	}
	attributes, err := s.readFileAttributes(ctx, threadID, target)
	if err == nil && !ignoresStores {
		if err = s.fileSystem.UpdateOtherMappings(ctx, attributes); err == nil {
			err = s.mappings.ShowChanges(ctx, target.Inode)
		}
	}
	if err != nil {
		return nil, err
	}
	size, err := s.prepareSize(ctx, threadID, target, getattrFlags, handleID, attributes.GetContentVersion())
	if err != nil {
		return nil, err
	}
	return replaceSize(attributes, size), s.mappings.ShowSize(ctx, target.Inode, size)
}

// prepareSize returns the size for the reply to a GETATTR that has read version.
func (s *server) prepareSize(ctx context.Context, threadID uint32, target *node, getattrFlags uint32, handleID uint64, version fs.ContentVersion) (int64, error) {
	cache := s.getCache(target)
	cache.RecordRequest(threadID)
	if getattrFlags&fuse.FUSE_GETATTR_FH == 0 {
		defer s.settleSizes(target)
		return version.Length, cache.PrepareStatReply(ctx, threadID, version)
	}
	// Of the calls on a file with direct I/O, only lseek names its handle.
	if handle := s.files.find(handleID); handle != nil && handle.isBuffered && !s.inspector.IsSeeking(threadID) {
		return cache.PrepareBufferedRead(ctx, threadID, handle.file, version)
	}
	defer target.lockedRequests.beginRequest().endRequest()
	return cache.PrepareSeekReply(ctx, version)
}

// prepareEntry fills the reply to threadID that gives the kernel a reference to target. After an error, it has dropped that reference.
func (s *server) prepareEntry(ctx context.Context, threadID uint32, out *fuse.EntryOut, target *node, attributes *fs.Attributes) error {
	if target.IsRegular {
		cache := s.getCache(target)
		cache.RecordRequest(threadID)
		size, err := cache.PrepareLookupReply(ctx, attributes.GetContentVersion())
		if err != nil {
			s.nodes.Forget(target.ID, 1)
			return err
		}
		attributes = replaceSize(attributes, size)
	}
	fillEntry(out, target, attributes)
	return nil
}

// updateFile commits a SETATTR request on the regular file target, and returns its reply.
func (s *server) updateFile(ctx context.Context, input *fuse.SetAttrIn, target *node) (*fs.Attributes, error) {
	cache, isTruncation := s.getCache(target), input.Valid&fuse.FATTR_SIZE != 0
	defer target.lockedRequests.beginRequest().endRequest()
	if cache.RecordExclusiveRequest(); isTruncation {
		defer cache.BeginResize()()
	}
	// A later writeback would replace the time.
	if isTruncation || input.Valid&fuse.FATTR_MTIME != 0 {
		if err := s.mappings.FlushStores(ctx, target.Inode); err != nil {
			return nil, err
		}
	}
	if !isTruncation && input.Valid&(fuse.FATTR_MODE|fuse.FATTR_UID|fuse.FATTR_GID) != 0 {
		if err := s.mappings.PublishStores(ctx, target.Inode); err != nil {
			return nil, err
		}
	}
	attributes, err := s.changeAttributes(ctx, input, target)
	if err == nil && isTruncation {
		if attributes.Size == 0 {
			s.mappings.ForgetFailure(target.Inode)
		}
		err = s.mappings.UpdatePages(ctx, target.Inode, pagereads.NewSuffix(attributes.Size))
	}
	if err != nil {
		return nil, err
	}
	size, err := cache.CompleteUpdate(ctx, input.Pid, attributes.GetContentVersion())
	if err != nil {
		return nil, err
	}
	target.sizes.RecordUpdate(size)
	return replaceSize(attributes, size), nil
}
