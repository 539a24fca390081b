package mount_test

import (
	"bytes"
	"os"
	"runtime"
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

// replyPageRecorder sends a page of the reply buffer of each large READ to pages.
type replyPageRecorder struct {
	fuse.RawFileSystem
	pages chan []byte
}

func (r replyPageRecorder) Read(cancel <-chan struct{}, input *fuse.ReadIn, destination []byte) (fuse.ReadResult, fuse.Status) {
	middle := destination[len(destination)/2:]
	r.pages <- middle[-uintptr(unsafe.Pointer(&middle[0]))%uintptr(os.Getpagesize()):][:os.Getpagesize()]
	return r.RawFileSystem.Read(cancel, input, destination)
}

func TestMemoryOfBlockedReadsIsBounded(t *testing.T) {
	const readerCount, holeLength, length = 240, 3 * mebibyte / 4, mebibyte - 8192
	requireFUSE(t)
	cluster := testcluster.Start(t, testcluster.Config{NodeCount: 3})
	fileSystem, pages := openFileSystem(t, cluster), make(chan []byte, readerCount+1)
	mountPoint := mount.StartIntercepted(t, fileSystem, func(handler fuse.RawFileSystem) fuse.RawFileSystem { return replyPageRecorder{handler, pages} })
	// A read fills its reply with the zeros of the hole before it fetches the rest.
	file, _, err := openFileSystem(t, cluster).OpenPath(t.Context(), fs.Credentials{}, "/file", unix.O_WRONLY|unix.O_CREAT, 0o644)
	require.NoError(t, err)
	require.NoError(t, file.Write(t.Context(), fs.Credentials{}, bytes.NewReader(generateBytes(mebibyte)), mebibyte+holeLength, mebibyte))
	descriptor, destination := openFile(t, mountPoint+"/file", unix.O_RDONLY), mapFile(t, -1, length, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)

	cluster.Network.SetMessageFaults(memnet.MessageFaults{DropRequestProbability: 1, Matches: func(source, _ string, method rpc.Method) bool {
		return strings.HasPrefix(source, "client") && method.ID == kvclient.MethodExecuteBulk.ID
	}})
	var readers sync.WaitGroup
	defer readers.Wait()
	defer cluster.Network.SetMessageFaults(memnet.MessageFaults{})
	for range readerCount {
		readers.Go(func() {
			count, err := unix.Pread(descriptor, destination, mebibyte)
			assert.NoError(t, err)
			assert.Equal(t, length, count)
		})
	}
	stacks := make([]byte, 16*mebibyte)
	require.Eventually(t, func() bool {
		return bytes.Count(stacks[:runtime.Stack(stacks, true)], []byte(".readPiece(")) >= readerCount
	}, conditionTimeout, 500*time.Millisecond, "each read waits for its bytes")
	filledCount := 0
	for range readerCount {
		filledCount += countResidentPages(t, <-pages)
	}
	require.LessOrEqual(t, filledCount*length, 128*mebibyte)
	require.NoError(t, getError(unix.Pread(descriptor, destination, 0)), "a read that needs no unavailable bytes")
}
