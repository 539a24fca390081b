package mount_test

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// readInterceptor runs its hooks around each READ request.
type readInterceptor struct {
	fuse.RawFileSystem
	afterRead     func()
	hasDirectRead atomic.Bool
}

func (i *readInterceptor) Read(cancel <-chan struct{}, input *fuse.ReadIn, destination []byte) (fuse.ReadResult, fuse.Status) {
	i.hasDirectRead.Store(input.ReadFlags&fuse.READ_LOCKOWNER != 0)
	defer i.afterRead()
	return i.RawFileSystem.Read(cancel, input, destination)
}

// The refresh for another client's change waits for a page read, as it does on a slow link.
func TestOpenDoesNotWaitForBlockedRefresh(t *testing.T) {
	requireFUSE(t)
	cluster, pageRead, openReturn := testcluster.Start(t, testcluster.Config{NodeCount: 3}), newEvent(), newEvent()
	hooks := &readInterceptor{afterRead: func() {
		pageRead.signal()
		openReturn.wait(t, "return of the open")
	}}
	path := mount.StartIntercepted(t, openFileSystem(t, cluster), func(handler fuse.RawFileSystem) fuse.RawFileSystem {
		hooks.RawFileSystem = handler
		return hooks
	}) + "/file"
	writeFile(t, path, []byte("old"))
	writer, _, err := openFileSystem(t, cluster).OpenPath(t.Context(), fs.Credentials{}, "/file", unix.O_RDWR, 0)
	require.NoError(t, err)
	descriptor := openFile(t, path, unix.O_RDONLY)
	var reader sync.WaitGroup
	defer reader.Wait()
	defer openReturn.signal()
	sink := openFile(t, "/dev/null", unix.O_WRONLY)
	reader.Go(func() { assert.NoError(t, getError(unix.Sendfile(sink, descriptor, new(int64), 1))) })
	if pageRead.wait(t, "page read"); hooks.hasDirectRead.Load() {
		t.Skip("this kernel splices without the page cache")
	}
	require.NoError(t, writer.WriteChanges(new(fs.PendingChange).Defer(t.Context()), fs.Credentials{}, []byte("new"), []byte("old"), 0))
	waitUntil(t, "the refresh is blocked", func() bool { return mount.HasBlockedRefresh(hooks.RawFileSystem) })
	assert.NoError(t, unix.Close(openDescriptor(t, path, unix.O_RDONLY)))
}

// After a pause of the process, the renewal can precede the timer that calls Expire.
func TestRenewalAfterLapseDoesNotCoverOldPages(t *testing.T) {
	file := startRemoteFile(t)
	fileSystem := file.mount.GetFileSystem()
	opened, _, err := fileSystem.OpenPath(t.Context(), fs.Credentials{}, "/file", unix.O_RDONLY, 0)
	require.NoError(t, err)
	set := fileSystem.AddCache(opened.GetInode(), &callbackCache{func(fs.ContentVersion) {}})
	_, err = set.Confirm(t.Context(), fs.ContentVersion{}, true)
	require.NoError(t, err)
	isCovered := mount.WatchCoverage(set)
	file.cluster.Network.Isolate(file.mountClient.Name)
	waitUntil(t, "the subscription expires", set.HasExpired)
	file.cluster.Heal()
	waitUntil(t, "the subscription is renewed", func() bool { return !set.HasExpired() })
	require.False(t, isCovered())
}
