package mapping

// A commit does not wait for the caches of other mounts, whose updates can be waiting for their own writebacks.
// A publication does that afterwards. One runs, and the commits that end meanwhile share the next. Otherwise
// each would leave a request at the leader, and thousands of those delay the commits that they wait for.

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs"
)

// maxPublishingCount bounds the concurrent flushes of PublishAllStores.
const maxPublishingCount = 16

// publicationState is the part of mappedFile that describes the publications.
type publicationState struct {
	// unpublishedChange needs no mutex.
	unpublishedChange fs.PendingChange
	// lastPublication is nil, or closed at the end of the latest publication.
	lastPublication chan struct{}
	// isPublicationQueued reports that the latest publication has not begun.
	isPublicationQueued bool
}

// queuePublicationLocked follows a commit.
func (f *mappedFile) queuePublicationLocked() {
	if f.isPublicationQueued {
		return
	}
	previous, done, set := f.lastPublication, make(chan struct{}), f.set
	f.isPublicationQueued = f.server.startStep(func(ctx context.Context) {
		defer close(done)
		version := getLiveVersion(set)
		if previous != nil {
			<-previous
		}
		f.mutex.Lock()
		f.isPublicationQueued = false
		f.mutex.Unlock()
		if err := f.publishChanges(ctx, set, version); err != nil {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			f.recordFailureLocked(err)
		}
	})
	if f.isPublicationQueued {
		f.lastPublication = done
	}
}

// publishChanges outlasts ctx while the file advances from version, because another mount's update waits for the commits of that mount.
func (f *mappedFile) publishChanges(ctx context.Context, set *fs.CacheSet, version fs.ContentVersion) error {
	config := f.server.config
	err := config.FileSystem.WaitForCaches(ctx, &f.unpublishedChange)
	for errors.Is(err, context.DeadlineExceeded) && getLiveVersion(set).IsAfter(version) {
		version = getLiveVersion(set)
		ctx, cancel := config.NewContext(0)
		err = config.FileSystem.WaitForCaches(ctx, &f.unpublishedChange)
		cancel()
	}
	return err
}

// getLiveVersion returns the newest known version, or zero unless set is a current subscription.
func getLiveVersion(set *fs.CacheSet) (version fs.ContentVersion) {
	ctx, cancel := context.WithCancel(context.Background())
	if cancel(); set != nil {
		version, _ = set.Confirm(ctx, fs.ContentVersion{}, false)
	}
	return version
}

// getLastPublication returns a channel that is closed once the commits that have ended are published.
func (f *mappedFile) getLastPublication() chan struct{} {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.lastPublication == nil {
		f.lastPublication = make(chan struct{})
		close(f.lastPublication)
	}
	return f.lastPublication
}

// waitUntilPublished returns once the writebacks that have arrived are visible on every mount, or recorded as lost.
// It needs no timeout, because each commit and publication has one.
func (f *mappedFile) waitUntilPublished() {
	_ = f.waitForWritebacks(context.Background())
	<-f.getLastPublication()
}

// PublishStores precedes a call by which programs announce that inode is complete, such as its rename. It returns once the earlier
// stores are durable and visible. After a loss, it fails until a sync has reported that, so a repeated call cannot hide it.
func (s *Server) PublishStores(ctx context.Context, inode uint64) error {
	f := s.findFile(inode)
	if f == nil {
		return nil
	}
	if err := f.CommitStores(ctx); err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.unseenFailure != nil {
		return fmt.Errorf("%w; truncate or delete the file, or accept its content with fsync", f.describeFailure(f.unseenFailure))
	}
	return nil
}

// CommitStores implements fs.WritableCache.
func (f *mappedFile) CommitStores(ctx context.Context) error {
	if err := f.flushStores(ctx); err != nil {
		return err
	}
	f.detectLostReads()
	published := f.getLastPublication()
	if isClosed(published) {
		return nil
	}
	// The publication has its own timeout, which the progress of other mounts restarts.
	defer clock.BeginQueueWait(ctx, time.Now)()
	return waitForAll(ctx, []chan struct{}{published})
}

// MayHaveUnpublishedStores reports whether PublishStores can wait or fail for any inode.
func (s *Server) MayHaveUnpublishedStores() bool {
	return s.HasWritableFiles() || len(s.ListFailedInodes()) > 0
}

// ListFailedInodes returns the inodes for which PublishStores fails.
func (s *Server) ListFailedInodes() (inodes []uint64) {
	if s == nil {
		return nil
	}
	for inode := range s.failedInodes.Range {
		inodes = append(inodes, inode.(uint64))
	}
	return inodes
}

// PublishAllStores is PublishStores for every inode.
func (s *Server) PublishAllStores(ctx context.Context) error {
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(maxPublishingCount)
	for _, file := range s.listWatchedFiles() {
		if file.mayHaveStores.Load() {
			workers.Go(func() error { return s.PublishStores(ctx, file.inode) })
		}
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	if inodes := s.ListFailedInodes(); len(inodes) > 0 {
		return fmt.Errorf("%w: the writeback of mapped pages of inodes %#x failed", unix.EIO, inodes)
	}
	return nil
}

func isClosed(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}
