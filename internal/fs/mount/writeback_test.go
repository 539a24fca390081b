package mount_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// closeDuplicate causes the FLUSH request that exec causes for an inherited descriptor.
func closeDuplicate(t *testing.T, descriptor int) error {
	duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
	require.NoError(t, err)
	return unix.Close(duplicate)
}

func (f *remoteFile) isolateAfterNextCommit(t *testing.T) {
	f.runAfterNextCommit(t, func() { f.cluster.Network.Isolate(f.mountClient.Name) })
	t.Cleanup(f.cluster.Heal)
}

func startRemoteFileWithShortTimeout(t *testing.T) *remoteFile {
	return startRemoteFileWith(t, testcluster.Config{NodeCount: 3, ConfigureClient: func(config *kvclient.Config) { config.Timeout = 4 * time.Second }})
}

// startDirtyFile returns a descriptor of a file whose mapping has a store.
func startDirtyFile(t *testing.T) (file *remoteFile, descriptor int, mapping []byte) {
	requireWritableMappings(t)
	file = startRemoteFileWithShortTimeout(t)
	file.write(t, []byte("old"), 0)
	descriptor, mapping = mapForWriting(t, file.path, len("old"))
	copyInKernel(t, mapping, []byte("new"))
	return file, descriptor, mapping
}

func (f *remoteFile) reconnect(t *testing.T) {
	f.cluster.Heal()
	waitUntil(t, "the mount is connected", func() bool { return os.Chtimes(f.path, time.Now(), time.Time{}) == nil })
}

func TestCloseAfterFailedTruncationNeedsNoMajority(t *testing.T) {
	file := startRemoteFileWithShortTimeout(t)
	descriptor := openFile(t, file.path, unix.O_RDWR)
	file.isolateAfterNextCommit(t)
	require.ErrorIs(t, unix.Ftruncate(descriptor, 1), unix.EIO)
	require.NoError(t, closeDuplicate(t, descriptor))
}

func TestCloseOfUnchangedFileNeedsNoMajority(t *testing.T) {
	file := startRemoteFileWithShortTimeout(t)
	require.NoError(t, os.Link(file.path, file.path+"-link"))
	descriptor := openFile(t, file.path, unix.O_RDWR)
	openFile(t, file.path+"-link", unix.O_RDONLY)
	require.NoError(t, unix.Ftruncate(descriptor, 1))

	file.cluster.Network.Isolate(file.mountClient.Name)
	defer file.cluster.Heal()
	file.write(t, []byte("."), 0) // This returns once the mount's subscription has expired.
	require.NoError(t, closeDuplicate(t, descriptor))
}

func TestCloseFailsAfterUnpublishedStoresUntilASyncSucceeds(t *testing.T) {
	file, descriptor, mapping := startDirtyFile(t)
	require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
	file.isolateAfterNextCommit(t)
	// One late renewal would commit a store that preceded the hook.
	copyInKernel(t, mapping, []byte("end"))
	require.ErrorIs(t, unix.Msync(mapping, unix.MS_SYNC), unix.EIO)
	require.ErrorIs(t, closeDuplicate(t, descriptor), unix.EIO)
	file.reconnect(t)
	require.NoError(t, unix.Fsync(descriptor))
	require.NoError(t, closeDuplicate(t, descriptor))
}

func TestUnlockAndCloseReportLostStores(t *testing.T) {
	file, descriptor, mapping := startDirtyFile(t)
	file.cluster.Network.Isolate(file.mountClient.Name)
	// The process has no lock, so only the writeback can fail.
	require.ErrorIs(t, setRecordLock(descriptor, unix.F_SETLK, unix.F_UNLCK, 0, 0), unix.EIO)
	file.reconnect(t)
	_, _ = os.ReadFile(file.path) // This clears the flag from which the kernel reports the failure.
	requireMapped(t, readAt(t, descriptor, len(mapping), 0), mapping)
	require.ErrorIs(t, closeDuplicate(t, descriptor), unix.EIO)
	require.ErrorIs(t, closeDuplicate(t, descriptor), unix.EIO)
	require.ErrorIs(t, unix.Fsync(descriptor), unix.EIO)
	require.NoError(t, closeDuplicate(t, openFile(t, file.path, unix.O_RDWR)), "a later open has lost nothing")
}

func TestUnlockWritesBackStoresAfterLazyUnmount(t *testing.T) {
	requireWritableMappings(t)
	file := startRemoteFile(t)
	t.Cleanup(file.mount.Wait)
	file.write(t, []byte("old"), 0)
	descriptor, mapping := mapForWriting(t, file.path, len("old"))
	require.NoError(t, unix.Flock(descriptor, unix.LOCK_EX))
	require.NoError(t, unix.Unmount(filepath.Dir(file.path), unix.MNT_DETACH))
	copyInKernel(t, mapping, []byte("new"))
	require.NoError(t, unix.Flock(descriptor, unix.LOCK_UN))
	data := make([]byte, len("new"))
	_, err := file.writer.ReadAt(t.Context(), data, 0)
	require.NoError(t, err)
	require.Equal(t, "new", string(data))
}

// The kernel writes dirty pages back before a read, but not before SEEK_DATA.
func TestSeekFindsStoresToAHole(t *testing.T) {
	requireWritableMappings(t)
	file := startRemoteFile(t)
	descriptor, mapping := mapForWriting(t, file.path, mebibyte)
	require.NoError(t, unix.Ftruncate(descriptor, mebibyte))
	copyInKernel(t, mapping[:1], []byte("!"))
	blockCount := getStatus(t, file.path).Blocks
	offset, err := unix.Seek(descriptor, 0, unix.SEEK_DATA)
	require.NoError(t, unix.Fsync(descriptor))
	require.NoError(t, err)
	require.Zero(t, offset)
	require.NotZero(t, blockCount)
}
