package fs_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
)

func TestLostLockFencesEveryKindOfChange(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		const owner, processID = 1, 100
		client, ctx := cluster.openClient(), t.Context()
		client.writeFile("file", []byte("old bytes"))
		locked, lock := client.openFile("file"), makeRecordLock(fs.LockWrite, owner, 0, 99)
		lock.ProcessID = processID
		require.NoError(t, locked.SetLock(ctx, lock, false))
		cluster.Network.Isolate(client.process.Name)
		cluster.WaitUntil("the session is removed", func() bool { return cluster.countSessionKeys() == 0 })
		cluster.Heal()

		punchHole := func(processID uint32) error {
			file := client.openFile("file").FenceByProcess(func() uint32 { return processID })
			return file.Allocate(ctx, superuser, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 8, 1)
		}
		writeBack := func() error {
			return client.openFile("file").WriteChanges(ctx, superuser, []byte("new"), []byte("old"), 0)
		}
		relock := func() error {
			return client.openFile("file").SetLock(ctx, makeRecordLock(fs.LockWrite, owner, 200, 200), false)
		}
		assert.ErrorIs(t, punchHole(processID), fs.ErrSessionExpired)
		assert.ErrorIs(t, punchHole(0), fs.ErrSessionExpired, "an unknown process may be the holder")
		assert.ErrorIs(t, writeBack(), fs.ErrSessionExpired)
		assert.ErrorIs(t, relock(), fs.ErrSessionExpired)
		assert.Equal(t, "old bytes", string(client.readFile("file")))
		assert.NoError(t, punchHole(processID+1))
		assert.NoError(t, client.openFile("file").SetLock(ctx, makeRecordLock(fs.LockWrite, owner+1, 0, 0), false))

		require.NoError(t, locked.ReleaseLocks(ctx, owner))
		assert.NoError(t, relock(), "a process that has closed the file expects no lock")
		assert.NoError(t, writeBack())
		assert.ErrorIs(t, writeAt(t, locked, []byte("stale"), 0), fs.ErrSessionExpired)
	})
}

func TestLostLockOfReadOnlyFileFencesNoWriteback(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client, ctx := cluster.openClient(), t.Context()
		client.writeFile("file", []byte("old"))
		reader, _, err := client.OpenPath(ctx, superuser, "/file", unix.O_RDONLY, 0)
		require.NoError(t, err)
		require.NoError(t, reader.SetLock(ctx, exclusiveFlock(1), false))
		require.NoError(t, reader.SetLock(ctx, makeRecordLock(fs.LockRead, 1, 0, 99), false))
		cluster.Network.Isolate(client.process.Name)
		cluster.WaitUntil("the session is removed", func() bool { return cluster.countSessionKeys() == 0 })
		cluster.Heal()
		assert.NoError(t, client.openFile("file").WriteChanges(ctx, superuser, []byte("new"), []byte("old"), 0))
	})
}

// T403
func TestLostReadLockFencesTheWritebacksOfItsProcess(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client, ctx := cluster.openClient(), t.Context()
		client.writeFile("file", []byte("old"))
		reader, _, err := client.OpenPath(ctx, superuser, "/file", unix.O_RDONLY, 0)
		require.NoError(t, err)
		lock := makeRecordLock(fs.LockRead, 1, 0, 99)
		lock.ProcessID = 10
		require.NoError(t, reader.SetLock(ctx, lock, false))
		cluster.Network.Isolate(client.process.Name)
		cluster.WaitUntil("the session is removed", func() bool { return cluster.countSessionKeys() == 0 })
		cluster.Heal()
		writeBack := func(processID uint32) error {
			mapped := client.openFile("file")
			mapped.SetOpener(func() uint32 { return processID })
			return mapped.WriteChanges(ctx, superuser, []byte("new"), []byte("old"), 0)
		}
		assert.NoError(t, writeBack(lock.ProcessID+1))
		assert.ErrorIs(t, writeBack(lock.ProcessID), fs.ErrSessionExpired)
	})
}

func TestLostLockFencesNoChangeOfAnotherProcess(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		const holderID, otherID = 100, 101
		client, ctx := cluster.openClient(), t.Context()
		client.writeFile("file", []byte("old"))
		locked, lock := client.openFile("file"), makeRecordLock(fs.LockWrite, 1, 0, 99)
		lock.ProcessID = holderID
		require.NoError(t, locked.SetLock(ctx, lock, false))
		cluster.Network.Isolate(client.process.Name)
		cluster.WaitUntil("the session is removed", func() bool { return cluster.countSessionKeys() == 0 })
		cluster.Heal()

		for processID, expected := range map[uint32]error{holderID: fs.ErrSessionExpired, 0: fs.ErrSessionExpired, otherID: nil} {
			credentials := fs.Credentials{GetProcessID: func() uint32 { return processID }}
			_, err := client.SetAttributes(ctx, credentials, locked.GetInode(), fs.AttributeChanges{Size: new(int64(1))})
			assert.ErrorIs(t, err, expected, "truncation by process %d", processID)
			transaction, err := client.openFile("file").Begin(ctx, superuser)
			require.NoError(t, err)
			require.NoError(t, transaction.Extend(2))
			transaction.FenceByProcess(processID)
			transaction.FenceByProcess(otherID)
			assert.ErrorIs(t, transaction.Commit(ctx), expected, "transaction of process %d", processID)
		}
	})
}
