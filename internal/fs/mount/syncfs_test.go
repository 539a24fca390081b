package mount_test

import (
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/fs/mount/kernelprobe"
	"github.com/nereidfs/nereid/internal/verify/knownbug"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// readCommittedByte returns the byte at offset as another client sees it.
func (f *remoteFile) readCommittedByte(t *testing.T, offset int) byte {
	data := make([]byte, 1)
	assert.NoError(t, getError(f.writer.ReadAt(t.Context(), data, int64(offset))))
	return data[0]
}

// startMappedFile returns a file of length zeros, its writable mapping, and a descriptor of its directory.
func startMappedFile(t *testing.T, length int) (file *remoteFile, mapping childMapping, directory int) {
	requireWritableMappings(t)
	mapper, file := startMapperProcess(t), startRemoteFileWithShortTimeout(t)
	file.write(t, make([]byte, length), 0)
	return file, mapper.mapForWriting(t, file.path, length), openFile(t, filepath.Dir(file.path), unix.O_RDONLY)
}

// U8
func TestSyncfsCommitsMappedStores(t *testing.T) {
	file, mapping, directory := startMappedFile(t, 1)
	for value := byte(1); value <= 5; value++ {
		mapping.storeByte(t, 0, value)
		require.NoError(t, unix.Syncfs(directory))
		require.Equal(t, value, file.readCommittedByte(t, 0))
	}
}

func TestSyncfsDuringAnotherCommitsItsOwnStores(t *testing.T) {
	file, mapping, directory := startMappedFile(t, mebibyte)
	mapping.getInterval(mebibyte-1, 1).requireBytes(t, []byte{0})
	committed, stored, results := newEvent(), newEvent(), make(chan error, 1)
	file.runAfterNextCommit(t, func() {
		committed.signal()
		stored.wait(t, "second store")
	})
	mapping.storeByte(t, 0, 1)
	go func() { results <- unix.Syncfs(directory) }()
	committed.wait(t, "first commit")
	var processID int
	require.NoError(t, mapping.process.callFunction(&processID, "call_libc", "getpid"))
	storeResults := make(chan error, 1)
	go func() {
		storeResults <- mapping.process.callFunction(nil, "store_bytes", mapping.address+mebibyte-1, []byte{2})
	}()
	// Linux 6.12 can write the page back between the fault and the store, which then waits for the first syncfs.
	waitUntil(t, "the store has ended or waits for a writeback", func() bool {
		return len(storeResults) > 0 || slices.Contains(listThreadFiles(processID, "wchan"), "fuse_wait_on_page_writeback")
	})
	stored.signal()
	require.NoError(t, <-storeResults)
	require.NoError(t, unix.Syncfs(directory))
	require.EqualValues(t, 2, file.readCommittedByte(t, mebibyte-1))
	require.NoError(t, <-results)
}

func TestSyncfsReportsLostStores(t *testing.T) {
	file, mapping, directory := startMappedFile(t, 1)
	file.isolateAfterNextCommit(t)
	mapping.storeByte(t, 0, 1)
	require.ErrorIs(t, unix.Syncfs(directory), unix.EIO)
}

func TestSyncBarrierLetsUnmountedFilesystemEnd(t *testing.T) {
	requireWritableMappings(t)
	mapper, file := startMapperProcess(t), startRemoteFile(t)
	file.write(t, []byte{0}, 0)
	descriptor := mapper.openFile(t, file.path, unix.O_RDWR)
	mapping := mapper.mapFile(t, descriptor, 1, unix.PROT_READ|unix.PROT_WRITE)
	mapping.storeByte(t, 0, 1)
	require.NoError(t, mapper.callFunction(nil, "call_libc", "munmap", mapping.address, mapping.length))
	require.NoError(t, mapper.callFunction(nil, "call_libc", "close", descriptor))
	require.NoError(t, unix.Unmount(filepath.Dir(file.path), unix.MNT_DETACH))
	file.mount.Wait()
}

func TestSyncfsFailsIfItsMountIsKilled(t *testing.T) {
	requireWritableMappings(t)
	server, mountPoint := startMountProcess(t, stopDuringCommit)
	if server == nil {
		return
	}
	mapper := startMapperProcess(t)
	writeFile(t, mountPoint+"/file", []byte{0})
	waiting, later := openFile(t, mountPoint, unix.O_RDONLY), openFile(t, mountPoint, unix.O_RDONLY)
	mapper.mapForWriting(t, mountPoint+"/file", 1).storeByte(t, 0, 1)
	results := make(chan error, 1)
	go func() { results <- unix.Syncfs(waiting) }()
	waitUntilStopped(t, server)
	require.NoError(t, server.Process.Kill())
	require.ErrorIs(t, <-results, unix.EIO)
	require.ErrorIs(t, unix.Syncfs(later), unix.EIO)
}

// T410
func TestSyncfsCommitsStoresBesideReadOnlyMountPoint(t *testing.T) {
	requireWritableMappings(t)
	mapper, file, bindPoint := startMapperProcess(t), startRemoteFile(t), t.TempDir()
	file.write(t, []byte{0}, 0)
	require.NoError(t, unix.Mount(filepath.Dir(file.path), bindPoint, "", unix.MS_BIND, ""))
	t.Cleanup(func() { assert.NoError(t, unix.Unmount(bindPoint, unix.MNT_DETACH)) })
	require.NoError(t, unix.Mount("", filepath.Dir(file.path), "", unix.MS_REMOUNT|unix.MS_BIND|unix.MS_RDONLY, ""))
	mapper.mapForWriting(t, bindPoint+"/file", 1).storeByte(t, 0, 1)
	require.NoError(t, unix.Syncfs(openFile(t, bindPoint, unix.O_RDONLY)))
	require.EqualValues(t, 1, file.readCommittedByte(t, 0))
}

// T411
func TestSyncBarrierCausesNoInotifyEvent(t *testing.T) {
	file, mapping, directory := startMappedFile(t, 1)
	watcher, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	require.NoError(t, err)
	defer unix.Close(watcher)
	require.NoError(t, getError(unix.InotifyAddWatch(watcher, filepath.Dir(file.path), unix.IN_CLOSE_WRITE)))
	mapping.storeByte(t, 0, 1)
	require.NoError(t, unix.Syncfs(directory))
	require.ErrorIs(t, getError(unix.Read(watcher, make([]byte, mebibyte))), unix.EAGAIN)
}

// T520
func TestSyncfsCommitsStoresAfterWritableRemount(t *testing.T) {
	requireWritableMappings(t)
	mapper, file, mountPoint := startMapperProcess(t), startRemoteFile(t), t.TempDir()
	file.write(t, []byte{0}, 0)
	start := mount.NewAdaptedStart(func(_ *kernelprobe.Behavior, config *mount.Config) { config.Flags.IsReadOnly = true }, nil)
	startMountWith(t, start, openFileSystem(t, file.cluster), mountPoint)
	require.ErrorIs(t, getError(unix.Open(mountPoint+"/file", unix.O_RDWR, 0)), unix.EROFS)
	require.NoError(t, unix.Mount("", mountPoint, "", unix.MS_REMOUNT, ""))
	mapper.mapForWriting(t, mountPoint+"/file", 1).storeByte(t, 0, 1)
	require.NoError(t, unix.Syncfs(openFile(t, mountPoint, unix.O_RDONLY)))
	require.EqualValues(t, 1, file.readCommittedByte(t, 0))
}

func TestSyncfsFailsIfItsMountIsKilledWithItsGuard(t *testing.T) {
	requireWritableMappings(t)
	server, mountPoint := startMountProcess(t, stopDuringCommit)
	if server == nil {
		return
	}
	defer func() { _ = unix.Unmount(mountPoint, unix.MNT_FORCE) }() // It ends the calls of a failed test.
	mapper := startMapperProcess(t)
	writeFile(t, mountPoint+"/file", []byte{0})
	directory, results := openFile(t, mountPoint, unix.O_RDONLY), make(chan error, 1)
	mapper.mapForWriting(t, mountPoint+"/file", 1).storeByte(t, 0, 1)
	go func() { results <- unix.Syncfs(directory) }()
	waitUntilStopped(t, server)
	killGuardOfStoppedMount(t, server)
	require.NoError(t, server.Process.Kill())
	waitUntil(t, "syncfs has returned", func() bool { return len(results) > 0 })
	knownbug.ExpectFailure(t, "U8", func() error { return compareErrno(unix.EIO, <-results) })
}

func TestSyncfsAfterForcedUnmountFollowsTheStores(t *testing.T) {
	file, mapping, directory := startMappedFile(t, 1)
	mapping.requireBytes(t, []byte{0})
	resume := sync.OnceFunc(file.mount.SuspendCommits(file.writer.GetInode()))
	defer resume()
	mapping.storeByte(t, 0, 1)
	require.NoError(t, mount.Detach(filepath.Dir(file.path)))
	results := make(chan error, 1)
	go func() { results <- unix.Syncfs(directory) }()
	knownbug.ExpectFailure(t, "U8", func() error {
		select {
		case err := <-results:
			return compareErrno(unix.EIO, err)
		case <-time.After(conditionTimeout):
			return nil
		}
	})
}

// The other case of T414, a sync that waits for a stopped mount, needs a kernel such as Linux 6.12, and would block every sync of the machine.
func TestReadOnlyRemountSucceedsAfterLastWritableMapping(t *testing.T) {
	requireWritableMappings(t)
	mapper, file := startMapperProcess(t), startRemoteFile(t)
	file.write(t, []byte{0}, 0)
	descriptor := mapper.openFile(t, file.path, unix.O_RDWR)
	mapping := mapper.mapFile(t, descriptor, 1, unix.PROT_READ|unix.PROT_WRITE)
	mapping.storeByte(t, 0, 1)
	resume := file.mount.SuspendBarrierDeactivation()
	defer resume()
	require.NoError(t, mapper.callFunction(nil, "call_libc", "munmap", mapping.address, mapping.length))
	require.NoError(t, mapper.callFunction(nil, "call_libc", "close", descriptor))
	remount := func() error { return unix.Mount("", filepath.Dir(file.path), "", unix.MS_REMOUNT|unix.MS_RDONLY, "") }
	err := remount()
	resume()
	waitUntil(t, "the remount succeeds", func() bool { return remount() == nil })
	knownbug.ExpectFailure(t, "T414", func() error { return err })
}

// startDelayer delays each GETATTR of another thread than creatorID until a CREATE has arrived.
type startDelayer struct {
	fuse.RawFileSystem
	t         *testing.T
	creatorID atomic.Uint32
	creation  event
}

func (d *startDelayer) GetAttr(cancel <-chan struct{}, input *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	if input.Pid != d.creatorID.Load() {
		d.creation.wait(d.t, "CREATE request")
	}
	return d.RawFileSystem.GetAttr(cancel, input, out)
}

func (d *startDelayer) Create(cancel <-chan struct{}, input *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	d.creation.signal()
	return d.RawFileSystem.Create(cancel, input, name, out)
}

// T415: the CREATE holds the lock of the root directory, which the lookups of the barrier's files need.
func TestMountStartsDuringCreationInItsRoot(t *testing.T) {
	requireFUSE(t)
	requireWritableMappings(t)
	delayer, mountPoint, results := &startDelayer{t: t, creation: newEvent()}, t.TempDir(), make(chan error, 1)
	createFile := func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		delayer.creatorID.Store(uint32(unix.Gettid()))
		descriptor, err := unix.Open(mountPoint+"/file", unix.O_WRONLY|unix.O_CREAT|unix.O_CLOEXEC, 0o644)
		if err == nil {
			err = unix.Close(descriptor)
		}
		results <- err
	}
	start := mount.NewAdaptedStart(func(_ *kernelprobe.Behavior, config *mount.Config) {
		config.OnGuardStart = func(int) { go createFile() }
	}, func(handler fuse.RawFileSystem) fuse.RawFileSystem {
		delayer.RawFileSystem = handler
		return delayer
	})
	startMountWith(t, start, openFileSystem(t, testcluster.Start(t, testcluster.Config{NodeCount: 3})), mountPoint)
	require.NoError(t, <-results)
}
