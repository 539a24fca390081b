package fs_test

import (
	"context"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const databaseProcessID = 100

func (c *testClient) openInProcess(path string, flags int, processID uint32) *fs.File {
	file, _, err := c.OpenPath(c.t.Context(), superuser, path, flags|unix.O_CREAT, 0o644)
	require.NoError(c.t, err)
	file.SetOpener(func() uint32 { return processID })
	return file
}

func makeSharedMemoryLock() fs.Lock {
	lock := makeRecordLock(fs.LockWrite, 1, 0, 0)
	lock.MappingID, lock.ProcessID = 1, databaseProcessID
	return lock
}

func TestLostLockOfSharedMemoryFencesTheReadWriteFilesOfItsProcess(t *testing.T) {
	changes := map[string]func(t *testing.T, client *testClient, file, writeOnlyFile *fs.File) error{
		"write":            func(t *testing.T, _ *testClient, file, _ *fs.File) error { return writeAt(t, file, []byte("new"), 0) },
		"write-only write": func(t *testing.T, _ *testClient, _, file *fs.File) error { return writeAt(t, file, []byte("new"), 0) },
		"hole": func(t *testing.T, _ *testClient, file, _ *fs.File) error {
			return file.Allocate(t.Context(), superuser, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, 1)
		},
		"truncation": func(t *testing.T, client *testClient, file, _ *fs.File) error {
			_, err := client.SetAttributes(t.Context(), superuser, file.GetInode(), fs.AttributeChanges{Size: new(int64(1)), File: file})
			return err
		},
		"transaction": func(t *testing.T, _ *testClient, file, _ *fs.File) error {
			transaction, err := file.Begin(t.Context(), superuser)
			require.NoError(t, err)
			require.NoError(t, transaction.WriteAt(t.Context(), []byte("new"), 0))
			return transaction.Commit(t.Context())
		},
		"writeback": func(t *testing.T, _ *testClient, file, _ *fs.File) error {
			return file.ReopenForPages().WriteChanges(t.Context(), superuser, []byte("new"), []byte("old"), 0)
		},
	}
	for name, change := range changes {
		// After the longer delay, the client has replaced its session.
		for _, delay := range []time.Duration{0, 10 * time.Second} {
			t.Run(fmt.Sprintf("%s,delay=%v", name, delay), func(t *testing.T) {
				runWithCluster(t, func(t *testing.T, cluster *testCluster) {
					client, lock := cluster.openClient(), makeSharedMemoryLock()
					lockFile := client.openInProcess("/lock", unix.O_RDWR, databaseProcessID)
					file := client.openInProcess("/data", unix.O_RDWR, databaseProcessID)
					writeOnlyFile := client.openInProcess("/data", unix.O_WRONLY, databaseProcessID)
					require.NoError(t, lockFile.SetLock(t.Context(), lock, false))
					for range 100 { // These get a write delegation.
						require.NoError(t, writeAt(t, file, []byte("old"), 0))
					}
					cluster.removeSession(client.GetSessionID())
					time.Sleep(delay)

					require.ErrorIs(t, change(t, client, file, writeOnlyFile), fs.ErrSessionExpired)
					assert.Equal(t, "old", string(client.readFile("data")))
					require.NoError(t, lockFile.ReleaseLocks(t.Context(), lock.Owner))
					if delay == 0 { // That release has found the session ended, before the client has.
						require.NoError(t, lockFile.Close(t.Context()))
					}
					assert.NoError(t, change(t, client, file, writeOnlyFile), "a process that has closed its shared memory expects no lock")
				})
			})
		}
	}
}

// removeSession has the effect of the expiry of sessionID.
func (c *testCluster) removeSession(sessionID uint64) {
	sessions := fs.NewSessionTable(c.kv)
	require.NoError(c.t, sessions.EndSession(c.t.Context(), sessionID, &wire.Condition{Kind: wire.Condition_EXISTS}))
	require.NoError(c.t, sessions.RemoveEndedSession(c.t.Context(), sessionID))
}

func TestLostLockOfSharedMemoryFencesNoOtherOutput(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		require.NoError(t, client.openInProcess("/lock", unix.O_RDWR, databaseProcessID).SetLock(t.Context(), makeSharedMemoryLock(), false))
		client.openInProcess("/data", unix.O_RDWR, databaseProcessID)
		files := map[string]*fs.File{
			"write-only file": client.openInProcess("/output", unix.O_WRONLY, databaseProcessID),
			"another process": client.openInProcess("/data", unix.O_RDWR, databaseProcessID+1),
		}
		sessionID := client.GetSessionID()
		cluster.removeSession(sessionID)
		cluster.WaitUntil("the session is replaced", func() bool { return client.GetSessionID() != sessionID })
		files["later open"] = client.openInProcess("/report", unix.O_RDWR, databaseProcessID)
		for name, file := range files {
			assert.NoError(t, writeAt(t, file, []byte("new"), 0), name)
		}
	})
}

func TestClaimOfDeadClientEndsOnlyAfterItsDependentPins(t *testing.T) {
	runWithNodes(t, 5, func(t *testing.T, cluster *testCluster) {
		victim := cluster.openClient()
		directories := cluster.makeDirectoriesInTwoRanges(victim)
		file := victim.openInProcess(directories[0]+"/data", unix.O_RDWR, databaseProcessID)
		require.NoError(t, victim.openFile(directories[1]+"/lock").SetLock(t.Context(), makeSharedMemoryLock(), false))
		require.NoError(t, victim.openFile(directories[1]+"/other").SetLock(t.Context(), exclusiveFlock(1), false))
		require.NoError(t, writeAt(t, file, []byte("old"), 0))
		successor := cluster.openClient()
		lockFile, otherFile := successor.openFile(directories[1]+"/lock"), successor.openFile(directories[1]+"/other")

		crashedIndexes := cluster.CrashMajorityOf(file.GetInode())
		time.Sleep(3 * time.Second)
		requireLockRelease(t, victim, otherFile, func() {})
		time.Sleep(sessionExpiryBound)
		require.ErrorIs(t, lockFile.SetLock(t.Context(), makeSharedMemoryLock(), false), syscall.EAGAIN)
		for _, index := range crashedIndexes {
			cluster.RestartNode(index)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.NoError(t, lockFile.SetLock(ctx, makeSharedMemoryLock(), true))
		assert.Nil(t, cluster.getValue(file.GetInode(), schema.PinKey(victim.GetSessionID())))
	})
}
