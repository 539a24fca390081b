package fs_test

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
)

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
			require.NoError(t, claimant.AdmitPageRead(t.Context()))
			// The locks do not overlap, so only a claim is refused.
			otherBytes := makeAttachment()
			otherBytes.FirstOffset, otherBytes.LastOffset = 100, 100
			require.NoError(t, claimant.SetLock(t.Context(), otherBytes, false))
			var lockError, readError error
			runConcurrently(2, func(index int) {
				if index == round%2 {
					lockError = file.SetLock(t.Context(), makeAttachment(), false)
				} else {
					readError = file.AdmitPageRead(t.Context())
				}
			})
			require.ErrorIs(t, errors.Join(lockError, readError), syscall.ENOLCK)
			require.True(t, lockError == nil || readError == nil, "both calls were refused")
		}
	})
}

func TestLostAttachmentFailsOnlyThePageReadsOfItsFile(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		client.writeFile("file", []byte{0})
		attached := client.openFile("file")
		require.NoError(t, attached.SetLock(t.Context(), makeAttachment(), false))
		cluster.Network.Isolate(client.process.Name)
		cluster.WaitUntil("the session is removed", func() bool { return cluster.countSessionKeys() == 0 })
		cluster.Heal()
		require.NoError(t, client.openFile("file").AdmitPageRead(t.Context()))
		require.ErrorIs(t, attached.AdmitPageRead(t.Context()), fs.ErrSessionExpired)
	})
}
