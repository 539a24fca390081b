package mount_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/locktable"
	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

const writableProtection = unix.PROT_READ | unix.PROT_WRITE

// createSharedFile creates a file of size bytes, with a shared lock on byte 0 that fails every exclusive one.
func createSharedFile(t *testing.T, path string, size int) {
	writeFile(t, path, make([]byte, size))
	require.NoError(t, setRecordLock(openFile(t, path, unix.O_RDONLY), unix.F_OFD_SETLK, unix.F_RDLCK, 0, 1))
}

// lockAfterConflict opens path, fails to get an exclusive lock of its first length bytes, and requests a shared one.
// A length of 0 covers the whole file.
func lockAfterConflict(t *testing.T, path string, length int64) (int, error) {
	descriptor := openFile(t, path, unix.O_RDWR)
	require.ErrorIs(t, setRecordLock(descriptor, unix.F_OFD_SETLK, unix.F_WRLCK, 0, length), unix.EAGAIN)
	return descriptor, setRecordLock(descriptor, unix.F_OFD_SETLKW, unix.F_RDLCK, 0, length)
}

// attachFile is a lockAfterConflict that must succeed.
func attachFile(t *testing.T, path string, length int64) int {
	descriptor, err := lockAfterConflict(t, path, length)
	require.NoError(t, err)
	return descriptor
}

// loadFromNewMapping returns EFAULT where a load from a shared mapping gives SIGBUS.
func loadFromNewMapping(t *testing.T, descriptor, protection int) error {
	mapping, err := unix.Mmap(descriptor, 0, 1, protection, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()
	return getError(unix.Write(openFile(t, t.TempDir()+"/output", unix.O_WRONLY|unix.O_CREAT), mapping))
}

// Both descriptors find another user and take their shared lock before either maps the file.
func TestFirstFaultAfterASharedLockClaimsTheMapping(t *testing.T) {
	requireWritableMappings(t)
	runOnMounts(t, func(mounts mountPair) {
		firstPath, secondPath := mounts.getPaths("file")
		createSharedFile(t, firstPath, 1)
		first, second := attachFile(t, firstPath, 1), attachFile(t, secondPath, 1)
		require.NoError(t, setRecordLock(second, unix.F_OFD_SETLK, unix.F_RDLCK, 1, 1))

		require.NoError(t, loadFromNewMapping(t, first, writableProtection))
		require.ErrorIs(t, getError(lockAfterConflict(t, secondPath, 1)), unix.ENOLCK)
		require.ErrorIs(t, loadFromNewMapping(t, second, writableProtection), unix.EFAULT)
		require.ErrorIs(t, setRecordLock(second, unix.F_OFD_SETLK, unix.F_RDLCK, 2, 1), unix.ENOLCK)
		require.ErrorIs(t, loadFromNewMapping(t, second, unix.PROT_READ), unix.EFAULT)
		require.ErrorIs(t, loadFromNewMapping(t, openFile(t, secondPath, unix.O_RDONLY), unix.PROT_READ), unix.EFAULT)
		require.ErrorIs(t, loadFromNewMapping(t, second, writableProtection), unix.EFAULT)
		require.Equal(t, []byte{0}, readAt(t, second, 1, 0))
		require.NoError(t, setRecordLock(second, unix.F_OFD_SETLK, unix.F_UNLCK, 0, 0))
		require.NoError(t, loadFromNewMapping(t, second, writableProtection), "the locks have been released")

		require.NoError(t, loadFromNewMapping(t, attachFile(t, firstPath, 1), writableProtection))
	})
}

// A writable mapping of a cached page sends no request.
func TestReadOnlyFaultAfterASharedLockClaimsTheMapping(t *testing.T) {
	requireWritableMappings(t)
	runOnMounts(t, func(mounts mountPair) {
		for _, usesOtherDescriptor := range []bool{false, true} {
			firstPath, secondPath := mounts.getPaths(fmt.Sprint(usesOtherDescriptor))
			createSharedFile(t, firstPath, 8192)
			first, second := attachFile(t, firstPath, 0), attachFile(t, secondPath, 0)
			reader := second
			if usesOtherDescriptor {
				reader = openFile(t, secondPath, unix.O_RDONLY)
			}
			require.NoError(t, loadFromNewMapping(t, reader, unix.PROT_READ))
			require.ErrorIs(t, loadFromNewMapping(t, first, writableProtection), unix.EFAULT)
			require.NoError(t, loadFromNewMapping(t, second, writableProtection))
		}
	})
}

func TestSharedLockAfterAFaultClaimsTheMapping(t *testing.T) {
	requireWritableMappings(t)
	runOnMounts(t, func(mounts mountPair) {
		firstPath, secondPath := mounts.getPaths("file")
		createSharedFile(t, firstPath, 8192)
		require.NoError(t, loadFromNewMapping(t, openFile(t, firstPath, unix.O_RDONLY), unix.PROT_READ))
		second, first := attachFile(t, secondPath, 0), attachFile(t, firstPath, 0)
		require.ErrorIs(t, loadFromNewMapping(t, second, writableProtection), unix.EFAULT)
		require.NoError(t, loadFromNewMapping(t, first, writableProtection))
	})
}

// The kernel keeps the pages of a closed file. Its RELEASE can precede or follow the next open.
func TestPageOfAClosedFileHidesNoMapping(t *testing.T) {
	requireWritableMappings(t)
	runOnMounts(t, func(mounts mountPair) {
		firstPath, secondPath := mounts.getPaths("file")
		createSharedFile(t, firstPath, 8192)
		closed := openDescriptor(t, secondPath, unix.O_RDWR)
		require.NoError(t, loadFromNewMapping(t, closed, unix.PROT_READ))
		require.NoError(t, unix.Close(closed))
		first, second := attachFile(t, firstPath, 0), attachFile(t, secondPath, 0)
		results := []error{loadFromNewMapping(t, first, writableProtection), loadFromNewMapping(t, second, writableProtection)}
		require.ElementsMatch(t, []error{nil, unix.EFAULT}, results)
	})
}

func TestLockOfLMDBIsRefusedBeforeAnyFault(t *testing.T) {
	requireWritableMappings(t)
	runOnMounts(t, func(mounts mountPair) {
		firstPath, secondPath := mounts.getPaths("lock.mdb")
		createSharedFile(t, firstPath, 8192)
		second := attachFile(t, secondPath, 1)
		first, err := lockAfterConflict(t, firstPath, 1)
		require.ErrorIs(t, err, unix.ENOLCK)
		require.NoError(t, loadFromNewMapping(t, second, writableProtection))

		require.NoError(t, setRecordLock(second, unix.F_OFD_SETLK, unix.F_UNLCK, 0, 0))
		require.NoError(t, setRecordLock(first, unix.F_OFD_SETLK, unix.F_RDLCK, 0, 1))
		require.ErrorIs(t, getError(lockAfterConflict(t, secondPath, 1)), unix.ENOLCK)
		require.NoError(t, loadFromNewMapping(t, attachFile(t, firstPath, 1), writableProtection))
	})
}

func TestReadersShareLocksAcrossMounts(t *testing.T) {
	requireWritableMappings(t)
	runOnMounts(t, func(mounts mountPair) {
		for name, testCase := range map[string]struct{ size, lockLength int }{"cache": {8192, 0}, "lock": {0, 1}, "pid": {8, 1}} {
			createSharedFile(t, mounts[0]+"/"+name, testCase.size)
			for _, mountPoint := range mounts {
				descriptor := attachFile(t, mountPoint+"/"+name, int64(testCase.lockLength))
				require.Len(t, readAt(t, descriptor, 8192, 0), testCase.size)
			}
		}
		createSharedFile(t, mounts[0]+"/mapped", 8192)
		for _, mountPoint := range mounts {
			descriptor := openFile(t, mountPoint+"/mapped", unix.O_RDWR)
			require.NoError(t, setRecordLock(descriptor, unix.F_OFD_SETLK, unix.F_RDLCK, 0, 1))
			require.NoError(t, loadFromNewMapping(t, descriptor, unix.PROT_READ))
		}
	})
}

type sessionEndFunction func(ctx context.Context, store *kvclient.Client, sessionID uint64) error

// endLockSession ends the session that has the first lock of inode, as a long outage would.
func endLockSession(ctx context.Context, store *kvclient.Client, inode uint64, endSession sessionEndFunction) error {
	value, err := store.Get(ctx, inode, schema.LockTableKey())
	if err != nil {
		return err
	}
	table, err := locktable.Decode(value.GetData())
	if err != nil {
		return err
	}
	return endSession(ctx, store, table[0].Owner.SessionID)
}

// newSessionFault returns a fault that waits for the file /attached, and ends the session of its first lock. Its pins stay.
func newSessionFault(t *testing.T) faultFunction {
	return newSessionFaultWith(t, func(ctx context.Context, store *kvclient.Client, sessionID uint64) error {
		return getError(store.CommitIdempotent(ctx, kvclient.Delete(schema.GetSessionGroup(sessionID), schema.HeartbeatKey(sessionID))))
	})
}

// removeSession also releases the pins and the locks of sessionID.
func removeSession(ctx context.Context, store *kvclient.Client, sessionID uint64) error {
	sessions := fs.NewSessionTable(store)
	return errors.Join(sessions.EndSession(ctx, sessionID, kvclient.Exists()), sessions.RemoveEndedSession(ctx, sessionID))
}

func newSessionFaultWith(t *testing.T, endSession sessionEndFunction) faultFunction {
	return func(ctx context.Context, cluster *testcluster.Cluster, _ []string) {
		client := cluster.StartClient()
		fileSystem := openFileSystemOn(t, client)
		for clock.Sleep(ctx, 10*time.Millisecond) {
			if file, _, err := fileSystem.OpenPath(ctx, fs.Credentials{}, "/attached", unix.O_RDONLY, 0); err == nil {
				assert.NoError(t, endLockSession(t.Context(), client.KV, file.GetInode(), endSession))
				return
			}
		}
	}
}

// LMDB commits to another file and makes no further lock call, so only its mapping can stop it.
// The faults are made by another process: a failed one is repeated under the mmap_lock, which the mount can need.
func TestLostSharedLockFailsFaultsOfItsSharedMemory(t *testing.T) {
	requireWritableMappings(t)
	runOnMountsWithFaults(t, mount.Start, newSessionFault(t), func(mounts mountPair) {
		path := mounts[0] + "/file"
		writeFile(t, path, make([]byte, 8192))
		descriptor := openFile(t, path, unix.O_RDWR)
		require.NoError(t, setRecordLock(descriptor, unix.F_OFD_SETLK, unix.F_WRLCK, 0, 1))
		mapping := mapFile(t, descriptor, 1, writableProtection, unix.MAP_SHARED)
		mapping[0] = 1
		require.NoError(t, setRecordLock(descriptor, unix.F_OFD_SETLK, unix.F_RDLCK, 0, 1))

		require.NoError(t, unix.Link(path, mounts[0]+"/attached"))
		output := openFile(t, t.TempDir()+"/output", unix.O_WRONLY|unix.O_CREAT)
		waitUntil(t, "a fault fails", func() bool { return errors.Is(getError(unix.Pwrite(output, mapping, 0)), unix.EFAULT) })
		require.ErrorIs(t, loadFromNewMapping(t, openFile(t, path, unix.O_RDONLY), unix.PROT_READ), unix.EFAULT)
	})
}

// A transaction that has begun needs neither a fault nor a lock call to commit.
func TestLostLockOfSharedMemoryFailsWritesToTheDatabase(t *testing.T) {
	requireWritableMappings(t)
	runOnMountsWithFaults(t, mount.Start, newSessionFault(t), func(mounts mountPair) {
		database := openFile(t, mounts[0]+"/data", unix.O_RDWR|unix.O_CREAT)
		output := openFile(t, mounts[0]+"/output", unix.O_WRONLY|unix.O_CREAT)
		writeFile(t, mounts[0]+"/lock", make([]byte, 8192))
		descriptor, mapping := mapForWriting(t, mounts[0]+"/lock", 1)
		mapping[0] = 1
		require.NoError(t, setRecordLock(descriptor, unix.F_SETLK, unix.F_WRLCK, 0, 1))
		writeAt(t, database, []byte("old"), 0)

		require.NoError(t, unix.Link(mounts[0]+"/lock", mounts[0]+"/attached"))
		waitUntil(t, "a write fails", func() bool { return errors.Is(getError(unix.Pwrite(database, []byte("old"), 0)), unix.EIO) })
		require.ErrorIs(t, unix.Ftruncate(database, 0), unix.EIO)
		require.ErrorIs(t, unix.Truncate(mounts[0]+"/data", 0), unix.EIO)
		requireContent(t, mounts[1]+"/data", []byte("old"))
		writeAt(t, output, []byte("error"), 0)
	})
}

// SQLite's reader without write permission shares a lock of the index, and takes another for each transaction.
func TestReaderThatPrecedesTheClaimGetsNoFurtherLock(t *testing.T) {
	requireWritableMappings(t)
	runOnMounts(t, func(mounts mountPair) {
		writerPath, readerPath := mounts.getPaths("index")
		writeFile(t, writerPath, []byte{0})
		reader := openFile(t, readerPath, unix.O_RDONLY)
		require.NoError(t, setRecordLock(reader, unix.F_OFD_SETLK, unix.F_RDLCK, 128, 1))
		writer, mapping := mapForWriting(t, writerPath, 1)
		mapping[0] = 1
		require.NoError(t, setRecordLock(writer, unix.F_OFD_SETLK, unix.F_RDLCK, 128, 1))

		require.ErrorIs(t, setRecordLock(reader, unix.F_OFD_SETLK, unix.F_RDLCK, 124, 1), unix.ENOLCK)
		require.NoError(t, setRecordLock(writer, unix.F_OFD_SETLK, unix.F_UNLCK, 0, 0))
		require.NoError(t, setRecordLock(reader, unix.F_OFD_SETLK, unix.F_RDLCK, 124, 1))
	})
}
