package mapping

// A commit does not wait for the caches of other mounts, whose updates can be waiting for their own writebacks.
// A publication does that afterwards. One runs, and the commits that end meanwhile share the next. Otherwise
// each would leave a request at the leader, and thousands of those delay the commits that they wait for.

import (
	"context"
	"errors"

	"github.com/nereidfs/nereid/internal/fs"
)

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
