package mount

// Programs announce a complete file with rename, link, chmod or setxattr, often without msync. On a local filesystem,
// the next stage then reads the stores from the page cache. So those calls first publish the stores of this mount.

import (
	"context"
	"errors"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/mount/dentry"
)

// treeSearchDelay is how long the rename of a directory waits for all files of the mount before it searches for those below it.
const treeSearchDelay = 20 * time.Millisecond

// publishLockedFile is mapping.Server.PublishStores for a request whose caller holds the inode lock of target.
func (s *server) publishLockedFile(ctx context.Context, target *node) error {
	if !target.IsRegular {
		return nil
	}
	defer target.lockedRequests.beginRequest().endRequest()
	s.getCache(target).RecordExclusiveRequest()
	return s.mappings.PublishStores(ctx, target.Inode)
}

// publishRenamedFiles precedes the rename of source to target with flags.
func (s *server) publishRenamedFiles(ctx context.Context, source, target dentry.Location, flags uint32) error {
	if !s.mappings.MayHaveUnpublishedStores() {
		return nil
	}
	if err := s.publishEntry(ctx, source); err != nil || flags&unix.RENAME_EXCHANGE == 0 {
		return err
	}
	return s.publishEntry(ctx, target)
}

func (s *server) publishEntry(ctx context.Context, location dentry.Location) error {
	entry, err := s.fileSystem.ReadEntry(ctx, location.Parent.Inode, location.Name)
	switch {
	case err != nil:
		return err
	case entry.Type == unix.S_IFDIR:
		return s.publishTree(ctx, entry.Inode)
	}
	return s.mappings.PublishStores(ctx, entry.Inode)
}

// publishTree publishes the files below directory. A file has no reference to its directories, and any mount can move or link it.
// So this publishes all files, which is usually quick. A search of the tree keeps a slow or failed file elsewhere from affecting it.
func (s *server) publishTree(ctx context.Context, directory uint64) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	published := make(chan struct{})
	workers.Go(func() {
		s.forgetDeletedFiles(ctx)
		if s.mappings.PublishAllStores(ctx) == nil {
			close(published)
			cancel()
		}
	})
	clock.Sleep(ctx, treeSearchDelay)
	err := s.publishListedFiles(ctx, directory)
	select {
	case <-published:
		return nil
	default:
		return err
	}
}

// forgetDeletedFiles keeps the failure of a file that no longer exists from causing searches.
func (s *server) forgetDeletedFiles(ctx context.Context) {
	for _, inode := range s.mappings.ListFailedInodes() {
		if _, err := s.fileSystem.GetAttributes(ctx, inode); errors.Is(err, syscall.ESTALE) {
			s.mappings.ForgetFailure(inode)
		}
	}
}

// publishListedFiles publishes each file that a search below root finds.
func (s *server) publishListedFiles(ctx context.Context, root uint64) error {
	for pending := []uint64{root}; len(pending) > 0; {
		if err := ctx.Err(); err != nil {
			return err
		}
		last := len(pending) - 1
		subdirectories, err := s.publishDirectory(ctx, pending[last])
		// These mean that the directory has been removed.
		if err != nil && !errors.Is(err, syscall.ESTALE) && !errors.Is(err, syscall.ENOENT) {
			return err
		}
		pending = append(pending[:last], subdirectories...)
	}
	return nil
}

func (s *server) publishDirectory(ctx context.Context, inode uint64) (subdirectories []uint64, _ error) {
	directory, err := s.fileSystem.OpenDirectory(ctx, superuserCredentials, inode)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	for offset := int64(0); ; {
		entries, err := directory.ReadEntries(ctx, offset)
		if err != nil || len(entries) == 0 {
			return subdirectories, err
		}
		clock.RecordProgress(ctx)
		offset += int64(len(entries))
		for _, entry := range entries {
			if entry.Type == unix.S_IFDIR && entry.Name != "." && entry.Name != ".." {
				subdirectories = append(subdirectories, entry.Inode)
			} else if err := s.mappings.PublishStores(ctx, entry.Inode); err != nil {
				return nil, err
			}
		}
	}
}
