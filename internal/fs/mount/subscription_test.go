package mount_test

import (
	"bytes"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// These tests control the cluster, so they run in the process of the mount. They
// touch a mapping only within a system call, where a page fault does not block the garbage collector.

// remoteFile is a file that one client has mounted and another writes.
type remoteFile struct {
	cluster     *testcluster.Cluster
	mountClient *testcluster.Client
	mount       *mount.Mount
	path        string
	writer      *fs.File
}

func startRemoteFile(t *testing.T) *remoteFile {
	return startRemoteFileWith(t, testcluster.Config{NodeCount: 3})
}

func startRemoteFileWith(t *testing.T, config testcluster.Config) *remoteFile {
	requireFUSE(t)
	cluster, mountPoint := testcluster.Start(t, config), createMountPoint(t)
	client := cluster.StartClient()
	fileSystem, err := fs.Open(t.Context(), fs.Config{KV: client.KV, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(fileSystem.Close)
	writer, _, err := openFileSystem(t, cluster).OpenPath(t.Context(), fs.Credentials{}, "/file", unix.O_RDWR|unix.O_CREAT, 0o644)
	require.NoError(t, err)
	return &remoteFile{cluster, client, startMount(t, fileSystem, mountPoint), mountPoint + "/file", writer}
}

func (f *remoteFile) write(t *testing.T, data []byte, offset int64) {
	require.NoError(t, f.writer.Write(t.Context(), fs.Credentials{}, bytes.NewReader(data), offset, int64(len(data))))
}

// copyInKernel is copy through a local file.
func copyInKernel(t *testing.T, destination, source []byte) {
	descriptor := openFile(t, t.TempDir()+"/copy", unix.O_RDWR|unix.O_CREAT)
	writeAt(t, descriptor, source, 0)
	_, err := unix.Pread(descriptor, destination, 0)
	require.NoError(t, err)
}

func requireMapped(t *testing.T, expected, mapping []byte) {
	actual := make([]byte, len(mapping))
	copyInKernel(t, actual, mapping)
	require.True(t, bytes.Equal(expected, actual))
}

func TestIsolatedMountStopsUsingItsKernelCache(t *testing.T) {
	file, data := startRemoteFile(t), generateBytes(mebibyte)
	file.write(t, data, 0)
	readBytes := startMappedReader(t, file.path, mebibyte)
	descriptor := openFile(t, file.path, unix.O_RDONLY)
	mapping := mapFile(t, descriptor, mebibyte, unix.PROT_READ, unix.MAP_PRIVATE)
	require.True(t, bytes.Equal(data, readBytes()))
	requireMapped(t, data, mapping)

	file.cluster.Network.Isolate(file.mountClient.Name)
	data = generateBytes(2 * mebibyte)
	file.write(t, data, 0)
	require.Zero(t, countResidentPages(t, mapping))
	file.cluster.Heal()

	appended := make([]byte, 100)
	require.Equal(t, len(appended), runAIO(t, asyncRequest{descriptor: descriptor, data: appended, offset: mebibyte}))
	require.Equal(t, data[mebibyte:][:len(appended)], appended)
	require.True(t, bytes.Equal(data[:mebibyte], readBytes()))
}

// FIONREAD and AT_STATX_DONT_SYNC use the cached size.
func TestTailingReaderKeepsTheExactSize(t *testing.T) {
	file := startRemoteFile(t)
	descriptor := openFile(t, file.path, unix.O_RDONLY|unix.O_DIRECT)
	var size int64
	for size < 200 {
		file.write(t, []byte("record"), size)
		data := make([]byte, 100)
		require.Equal(t, "record", string(data[:runAIO(t, asyncRequest{descriptor: descriptor, data: data, offset: size})]))
		size += int64(len("record"))
		require.Equal(t, size, getStatus(t, file.path).Size)
		// An overloaded machine can let the subscription expire.
		waitUntil(t, "the cached size is exact", func() bool { return getCachedSize(t, descriptor) == size })
	}
	endOffset, err := unix.Seek(descriptor, 0, unix.SEEK_END)
	require.NoError(t, err)
	require.Equal(t, size, endOffset)
}

func TestSeekToEndFollowsRemoteTruncationsBesideStats(t *testing.T) {
	file := startRemoteFile(t)
	descriptor, truncator := openFile(t, file.path, unix.O_RDONLY), openFileSystem(t, file.cluster)
	defer repeatInBackground(t, func() { _ = unix.Fstat(descriptor, new(unix.Stat_t)) })()
	for size := int64(300); size > 0; size-- {
		truncateRemotely(t, truncator, file.writer.GetInode(), size)
		endOffset, err := unix.Seek(descriptor, 0, unix.SEEK_END)
		require.NoError(t, err)
		require.Equal(t, size, endOffset)
	}
	require.Zero(t, file.mount.CountFailedOwnCalls())
}
