package mount_test

import (
	"sync"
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
	afterRead func()
}

func (i *readInterceptor) Read(cancel <-chan struct{}, input *fuse.ReadIn, destination []byte) (fuse.ReadResult, fuse.Status) {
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
	mapping := mapFile(t, openFile(t, path, unix.O_RDONLY), len("old"), unix.PROT_READ, unix.MAP_PRIVATE)
	var reader sync.WaitGroup
	defer reader.Wait()
	defer openReturn.signal()
	reader.Go(func() { copyInKernel(t, make([]byte, 1), mapping[:1]) })
	pageRead.wait(t, "page read")
	require.NoError(t, writer.WriteChanges(new(fs.PendingChange).Defer(t.Context()), fs.Credentials{}, []byte("new"), []byte("old"), 0))
	waitUntil(t, "the refresh is blocked", func() bool { return mount.HasBlockedRefresh(hooks.RawFileSystem) })
	assert.NoError(t, unix.Close(openDescriptor(t, path, unix.O_RDONLY)))
}
