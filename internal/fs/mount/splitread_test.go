package mount_test

import (
	"bytes"
	"sync"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// readObserver calls afterRead before the reply to each READ, which it marks as an outage does.
type readObserver struct {
	fuse.RawFileSystem
	afterRead func()
}

func (o readObserver) Read(cancel <-chan struct{}, input *fuse.ReadIn, destination []byte) (fuse.ReadResult, fuse.Status) {
	defer o.afterRead()
	input.ReadFlags |= fusedev.ReadFlagStalled
	return o.RawFileSystem.Read(cancel, input, destination)
}

func TestReadThatHasBegunToReturnNeedsNoCluster(t *testing.T) {
	requireFUSE(t)
	cluster := testcluster.Start(t, testcluster.Config{NodeCount: 3})
	// The file is longer than the readahead.
	data := generateBytes(48*mebibyte + 5)
	writer, _, err := openFileSystem(t, cluster).OpenPath(t.Context(), fs.Credentials{}, "/file", unix.O_WRONLY|unix.O_CREAT, 0o644)
	require.NoError(t, err)
	require.NoError(t, writer.Write(t.Context(), fs.Credentials{}, bytes.NewReader(data), 0, int64(len(data))))
	client := cluster.StartClient()
	fileSystem, err := fs.Open(t.Context(), fs.Config{KV: client.KV, Logger: cluster.GetLogger()})
	require.NoError(t, err)
	t.Cleanup(fileSystem.Close)
	mountPoint := mount.StartIntercepted(t, fileSystem, func(handler fuse.RawFileSystem) fuse.RawFileSystem {
		return readObserver{handler, sync.OnceFunc(func() {
			cluster.Network.Isolate(client.Name)
			mount.HoldStalledReadBudget(t, handler)
		})}
	})
	defer cluster.Heal()
	content := readAt(t, openFile(t, mountPoint+"/file", unix.O_RDWR), len(data)+mebibyte, 0)
	require.Equal(t, len(data), len(content))
	require.True(t, bytes.Equal(data, content))
}

func TestSplitReadChangesOnlyItsOwnBytesOfTheBuffer(t *testing.T) {
	runWithBothRequestSizes(t, func(t *testing.T, mounts mountPair) {
		writerPath, readerPath := mounts.getPaths("file")
		data := generateBytes(3*mebibyte + 7)
		writeFile(t, writerPath, data)
		reader := openFile(t, readerPath, unix.O_RDWR)

		buffer := bytes.Repeat([]byte{'x'}, 4*mebibyte)
		assert.Equal(t, len(data), getLength(t)(unix.Pread(reader, buffer[1:], 0)))
		assert.True(t, bytes.Equal(data, buffer[1:][:len(data)]) && buffer[0] == 'x' && isUniform(buffer[1+len(data):]))

		// A segment that occurs three times keeps the bytes of its last use.
		buffer = make([]byte, mebibyte)
		assert.Equal(t, 3*mebibyte, getLength(t)(unix.Preadv(reader, [][]byte{buffer, buffer, buffer}, 0)))
		assert.True(t, bytes.Equal(data[2*mebibyte:3*mebibyte], buffer))
	})
}

func TestSplitReadFillsWriteOnlyBuffer(t *testing.T) {
	runWithBothRequestSizes(t, func(t *testing.T, mounts mountPair) {
		writerPath, readerPath := mounts.getPaths("file")
		data := generateBytes(3 * mebibyte)
		writeFile(t, writerPath, data)
		buffer, err := unix.Mmap(-1, 0, len(data), unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
		require.NoError(t, err)
		require.Equal(t, len(data), getLength(t)(unix.Pread(openFile(t, readerPath, unix.O_RDWR), buffer, 0)))
		require.NoError(t, unix.Mprotect(buffer, unix.PROT_READ))
		require.True(t, bytes.Equal(data, buffer))
	})
}

func getLength(t *testing.T) func(int, error) int {
	return func(length int, err error) int {
		require.NoError(t, err)
		return length
	}
}
