package mount_test

import (
	"bytes"
	"os"
	"strings"
	"sync"
	"testing"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// replyPageRecorder passes each READ on as one that has passed a stalled gate, and sends a page of its reply buffer to pages.
type replyPageRecorder struct {
	fuse.RawFileSystem
	pages chan []byte
}

func (r replyPageRecorder) Read(cancel <-chan struct{}, input *fuse.ReadIn, destination []byte) (fuse.ReadResult, fuse.Status) {
	middle := destination[len(destination)/2:]
	page := middle[-uintptr(unsafe.Pointer(&middle[0]))%uintptr(os.Getpagesize()):][:os.Getpagesize()]
	_ = unix.Madvise(page, unix.MADV_DONTNEED)
	r.pages <- page
	input.ReadFlags |= mount.ReadFlagStalled
	return r.RawFileSystem.Read(cancel, input, destination)
}

// getUncachedReadMode returns O_RDONLY, unless such a descriptor reads through the page cache on this kernel.
func getUncachedReadMode() int {
	if hasWritableMappings() {
		return unix.O_RDONLY
	}
	return unix.O_RDWR
}

func TestBlockedReadTakesNoMemoryBeyondItsBudget(t *testing.T) {
	const holeLength, length = 3 * mebibyte / 4, mebibyte - 8192
	requireFUSE(t)
	cluster := testcluster.Start(t, testcluster.Config{NodeCount: 3})
	fileSystem, recorder := openFileSystem(t, cluster), &replyPageRecorder{pages: make(chan []byte, 2)}
	mountPoint := mount.StartIntercepted(t, fileSystem, func(handler fuse.RawFileSystem) fuse.RawFileSystem {
		recorder.RawFileSystem = handler
		return recorder
	})
	// A read fills its reply with the zeros of the hole before it fetches the rest.
	file, _, err := openFileSystem(t, cluster).OpenPath(t.Context(), fs.Credentials{}, "/file", unix.O_WRONLY|unix.O_CREAT, 0o644)
	require.NoError(t, err)
	require.NoError(t, file.Write(t.Context(), fs.Credentials{}, bytes.NewReader(generateBytes(mebibyte)), mebibyte+holeLength, mebibyte))
	descriptor, destination := openFile(t, mountPoint+"/file", getUncachedReadMode()), mapFile(t, -1, length, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)

	fetch := newEvent()
	cluster.Network.SetMessageFaults(memnet.MessageFaults{DropRequestProbability: 1, Matches: func(source, _ string, method rpc.Method) bool {
		isFetch := strings.HasPrefix(source, "client") && method.Class == kvclient.MethodExecuteBulk.Class
		if isFetch {
			fetch.signal()
		}
		return isFetch
	}})
	var reader sync.WaitGroup
	defer reader.Wait()
	defer cluster.Network.SetMessageFaults(memnet.MessageFaults{})
	reader.Go(func() {
		count, err := unix.Pread(descriptor, destination, mebibyte)
		assert.NoError(t, err)
		assert.Equal(t, length, count)
	})
	fetch.wait(t, "fetch of the unavailable bytes")
	replyPage := <-recorder.pages
	require.Zero(t, countResidentPages(t, replyPage))
	require.NoError(t, getError(unix.Pread(descriptor, destination, 0)), "a read that needs no unavailable bytes")

	defer mount.HoldStalledReadBudget(t, recorder.RawFileSystem)()
	cluster.Network.SetMessageFaults(memnet.MessageFaults{})
	time.Sleep(500 * time.Millisecond)
	require.Zero(t, countResidentPages(t, replyPage))
}

func TestCompletedReadRestartsTheTimeoutsOfQueuedReads(t *testing.T) {
	requireFUSE(t)
	cluster := testcluster.Start(t, testcluster.Config{NodeCount: 3})
	recorder := &replyPageRecorder{pages: make(chan []byte, 1)}
	mountPoint := mount.StartIntercepted(t, openFileSystem(t, cluster), func(handler fuse.RawFileSystem) fuse.RawFileSystem {
		recorder.RawFileSystem = handler
		return recorder
	})
	// A read of a hole transfers no chunk, which would restart the timeouts too.
	descriptor := openFile(t, mountPoint+"/file", unix.O_RDWR|unix.O_CREAT)
	require.NoError(t, unix.Ftruncate(descriptor, mebibyte))
	require.Zero(t, mount.GetStalledReadAdvanceTime(t, recorder.RawFileSystem))
	startTime := time.Now()
	require.Len(t, readAt(t, descriptor, mebibyte/2, 0), mebibyte/2)
	require.False(t, mount.GetStalledReadAdvanceTime(t, recorder.RawFileSystem).Before(startTime))
}
