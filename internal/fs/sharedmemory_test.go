package fs_test

import (
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
)

type expiryRecorder struct {
	fs.Cache
	hasExpired atomic.Bool
}

func (r *expiryRecorder) Expire() { r.hasExpired.Store(true) }

func makeAttachment() fs.Lock {
	lock := makeRecordLock(fs.LockRead, 1, 0, 99)
	lock.MappingID, lock.IsMappingPending, lock.IsAttachment = 1, true, true
	return lock
}

func TestAttachmentAndConcurrentPageReadDoNotBothSucceed(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		clients := cluster.openClients(2)
		for round := range 20 {
			path := fmt.Sprint(round)
			clients[0].writeFile(path, []byte{0})
			claimant, file := clients[0].openFile(path), clients[1].openFile(path)
			require.NoError(t, claimant.AdmitPageRead(t.Context(), &expiryRecorder{}))
			// The locks do not overlap, so only a claim is refused.
			otherBytes := makeAttachment()
			otherBytes.FirstOffset, otherBytes.LastOffset = 100, 100
			require.NoError(t, claimant.SetLock(t.Context(), otherBytes, false))
			var lockError, readError error
			runConcurrently(2, func(index int) {
				if index == round%2 {
					lockError = file.SetLock(t.Context(), makeAttachment(), false)
				} else {
					readError = file.AdmitPageRead(t.Context(), &expiryRecorder{})
				}
			})
			require.ErrorIs(t, errors.Join(lockError, readError), syscall.ENOLCK)
			require.True(t, lockError == nil || readError == nil, "both calls were refused")
		}
	})
}

func TestLostAttachmentDropsAndRefusesPagesUntilItsFileIsClosed(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client, pageCache := cluster.openClient(), &expiryRecorder{}
		client.writeFile("file", []byte{0})
		attached, other := client.openFile("file"), client.openFile("file")
		require.NoError(t, attached.SetLock(t.Context(), makeAttachment(), false))
		require.NoError(t, attached.AdmitPageRead(t.Context(), pageCache))
		cluster.Network.Isolate(client.process.Name)
		cluster.WaitUntil("the session is removed", func() bool { return cluster.countSessionKeys() == 0 })
		cluster.Heal()
		require.ErrorIs(t, attached.AdmitPageRead(t.Context(), pageCache), fs.ErrSessionExpired)
		cluster.WaitUntil("the pages are dropped", pageCache.hasExpired.Load)
		require.ErrorIs(t, other.AdmitPageRead(t.Context(), pageCache), fs.ErrSessionExpired)
		require.NoError(t, attached.Close(t.Context()))
		require.NoError(t, other.AdmitPageRead(t.Context(), pageCache))
	})
}

// A program repairs its shared memory only if it finds no lock of another user.
func TestSharedMemoryOfDeadClientIsRefusedUntilItsReadersClose(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		clients, ctx := cluster.openClients(4), t.Context()
		clients[0].writeFile("index", []byte{0})
		lockByte := func(file *fs.File, offset int64, isMapped bool) error {
			lock := makeRecordLock(fs.LockRead, 1, offset, offset)
			lock.MappingID, lock.IsMappingPending = 1, !isMapped
			return file.SetLock(ctx, lock, false)
		}
		readers, successor := []*fs.File{clients[1].openFile("index"), clients[2].openFile("index")}, clients[3].openFile("index")
		for _, reader := range readers {
			require.NoError(t, lockByte(reader, 128, false))
		}
		require.NoError(t, lockByte(clients[0].openFile("index"), 128, true))
		require.NoError(t, lockByte(clients[0].openFile("index"), 120, true))
		cluster.Network.Isolate(clients[0].process.Name)
		cluster.WaitUntil("the locks are released", func() bool {
			conflict, err := successor.FindConflictingLock(ctx, makeRecordLock(fs.LockWrite, 1, 120, 120))
			return err == nil && conflict == nil
		})

		for _, reader := range readers {
			require.ErrorIs(t, lockByte(reader, 124, false), syscall.ENOLCK)
			require.ErrorIs(t, lockByte(reader, 124, true), syscall.ENOLCK)
			require.ErrorIs(t, lockByte(successor, 128, false), syscall.ENOLCK)
			require.ErrorIs(t, lockByte(successor, 120, true), syscall.ENOLCK)
			require.NoError(t, reader.Close(ctx))
		}
		require.NoError(t, lockByte(successor, 128, true))
	})
}
