package mount_test

import (
	"bytes"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	immutableFlag = 0x10
	// sealedFileSize is large enough for the page cache, and ends within a page.
	sealedFileSize = 4*mebibyte + 100
)

func runChattr(t *testing.T, arguments ...string) {
	t.Helper()
	output, err := exec.Command("chattr", arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// clearFlags outlasts the releases of closed descriptors, which are asynchronous.
func clearFlags(t *testing.T, descriptor int) {
	t.Helper()
	waitUntil(t, "the flags are cleared", func() bool { return unix.IoctlSetPointerInt(descriptor, unix.FS_IOC_SETFLAGS, 0) == nil })
}

func TestChattrProtectsATreeOnEveryMount(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		directory, remoteDirectory := mounts.getPaths("directory")
		require.NoError(t, os.Mkdir(directory, 0o755))
		writer := openFile(t, remoteDirectory+"/file", unix.O_WRONLY|unix.O_CREAT)
		runChattr(t, "-R", "+i", directory)
		flags, err := unix.IoctlGetUint32(writer, unix.FS_IOC_GETFLAGS)
		require.NoError(t, err)
		assert.Equal(t, uint32(immutableFlag), flags)
		assert.ErrorIs(t, getError(unix.Write(writer, []byte("!"))), unix.EPERM)
		assert.ErrorIs(t, os.WriteFile(remoteDirectory+"/file", nil, 0), unix.EPERM)
		assert.ErrorIs(t, os.WriteFile(remoteDirectory+"/new", nil, 0), unix.EPERM)
		assert.ErrorIs(t, unix.Unlink(remoteDirectory+"/file"), unix.EPERM)
		assert.ErrorIs(t, unix.IoctlSetPointerInt(writer, unix.FS_IOC_SETFLAGS, immutableFlag<<1), unix.EOPNOTSUPP)
		runChattr(t, "-R", "-i", directory)
		writeAt(t, writer, []byte("!"), 0)
		require.NoError(t, os.RemoveAll(remoteDirectory))
	})
}

func TestImmutableFlagChangesWhileItsFileIsOpenAndMapped(t *testing.T) {
	requireWritableMappings(t)
	runOnMounts(t, func(mounts mountPair) {
		path, remotePath := mounts.getPaths("file")
		expected := generateBytes(sealedFileSize)
		writeFile(t, path, expected)
		descriptor, mapping := mapForWriting(t, path, len(expected))
		expected[0]++
		mapping[0]++
		runChattr(t, "+i", path)
		requireContent(t, path, expected)

		sealed := openFile(t, remotePath, unix.O_RDONLY)
		require.True(t, bytes.Equal(expected, mapFile(t, sealed, len(expected), unix.PROT_READ, unix.MAP_SHARED)))
		requireContent(t, remotePath, expected)
		require.ErrorIs(t, unix.IoctlSetPointerInt(descriptor, unix.FS_IOC_SETFLAGS, 0), unix.EBUSY)

		clearFlags(t, sealed)
		remoteDescriptor, remoteMapping := mapForWriting(t, remotePath, len(expected))
		expected[1]++
		remoteMapping[1]++
		require.NoError(t, unix.Fsync(remoteDescriptor))
		require.True(t, bytes.Equal(expected, mapping))
		require.Error(t, getError(unix.Pread(sealed, make([]byte, 2), 0)))
		require.NoError(t, unix.IoctlSetPointerInt(sealed, unix.FS_IOC_SETFLAGS, immutableFlag))
		requireContent(t, remotePath, expected)
	})
}

// readCounter counts the READ requests.
type readCounter struct {
	fuse.RawFileSystem
	readCount atomic.Int64
}

func (c *readCounter) Read(cancel <-chan struct{}, input *fuse.ReadIn, destination []byte) (fuse.ReadResult, fuse.Status) {
	c.readCount.Add(1)
	return c.RawFileSystem.Read(cancel, input, destination)
}

func TestSecondReadOfAnImmutableFileSendsNoReadRequest(t *testing.T) {
	requireWritableMappings(t)
	file, counter, expected := startRemoteFile(t), &readCounter{}, generateBytes(sealedFileSize)
	fileSystem := openFileSystem(t, file.cluster)
	path := mount.StartIntercepted(t, fileSystem, func(handler fuse.RawFileSystem) fuse.RawFileSystem {
		counter.RawFileSystem = handler
		return counter
	}) + "/file"
	file.write(t, expected, 0)
	require.NoError(t, fileSystem.SetImmutable(t.Context(), fs.Credentials{}, file.writer.GetInode(), true, 0))
	// A stall of the machine or a shortage of memory drops the pages.
	waitUntil(t, "a whole read sends no request", func() bool {
		counter.readCount.Store(0)
		content, err := os.ReadFile(path)
		return assert.NoError(t, err) && assert.True(t, bytes.Equal(expected, content)) && counter.readCount.Load() == 0
	})
}

func TestCachedReadOfAnImmutableFileIsNotStaleAfterTheEndOfItsSession(t *testing.T) {
	requireWritableMappings(t)
	file := startRemoteFile(t)
	administrator, inode := openFileSystem(t, file.cluster), file.writer.GetInode()
	file.write(t, make([]byte, sealedFileSize), 0)
	require.NoError(t, administrator.SetImmutable(t.Context(), fs.Credentials{}, inode, true, 0))
	descriptor := openFile(t, file.path, unix.O_RDONLY)
	require.Equal(t, []byte{0}, readAt(t, descriptor, 1, 0))

	file.cluster.Network.Isolate(file.mountClient.Name)
	client := file.cluster.NewClient()
	require.NoError(t, client.VisitPrefix(t.Context(), inode, schema.PinPrefix(), func(pins []*wire.Row) error {
		index := slices.IndexFunc(pins, func(pin *wire.Row) bool { return pin.Value.GetField(schema.PinFieldSealedChangeTime) != 0 })
		require.GreaterOrEqual(t, index, 0)
		return fs.NewSessionTable(client).EndSession(t.Context(), schema.ParseTrailingID(pins[index].Key), kvclient.Exists())
	}))
	require.NoError(t, administrator.SetImmutable(t.Context(), fs.Credentials{}, inode, false, 0))
	file.write(t, []byte{1}, 0)
	var read sync.WaitGroup
	read.Go(func() { assert.Error(t, getError(unix.Pread(descriptor, make([]byte, 1), 0))) })
	time.Sleep(unblockedCallDelay)
	file.cluster.Heal()
	read.Wait()
	require.Equal(t, []byte{1}, readAt(t, openFile(t, file.path, unix.O_RDONLY), 1, 0))
}
