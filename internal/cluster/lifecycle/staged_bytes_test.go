package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func TestTransactionDoesNotCommitBytesThatARecoveryHasLost(t *testing.T) {
	runWithConfig(t, testcluster.Config{RunsPlacement: true}, func(t *testing.T, f *fixture) {
		files := f.createChunkFiles(1)
		time.Sleep(time.Second)
		transaction, err := files[0].Begin(t.Context(), superuser)
		require.NoError(t, err)
		defer transaction.Abort()
		f.StopNode(0)
		require.NoError(t, transaction.WriteAt(t.Context(), make([]byte, 1<<20), 0))
		time.Sleep(3 * time.Second)
		f.CrashNode(1, 2)
		f.RestartNode(0)
		f.recoverInSteps(1, 2)
		require.ErrorIs(t, transaction.Commit(t.Context()), kvclient.ErrAborted)
		f.verifyChunkFiles(files)

		transaction, err = files[0].Begin(t.Context(), superuser)
		require.NoError(t, err)
		require.NoError(t, transaction.WriteAt(t.Context(), make([]byte, 1<<20), 0))
		time.Sleep(3 * time.Second)
		require.NoError(t, transaction.Commit(t.Context()))
	})
}

func TestRetriedCommitDoesNotNameBytesThatARecoveryHasLost(t *testing.T) {
	runWithConfig(t, testcluster.Config{RunsPlacement: true}, func(t *testing.T, f *fixture) {
		files := f.createChunkFiles(1)
		time.Sleep(time.Second)
		f.StopNode(0)
		time.Sleep(3 * time.Second)
		transaction, err := files[0].Begin(t.Context(), superuser)
		require.NoError(t, err)
		require.NoError(t, transaction.WriteAt(t.Context(), make([]byte, 1<<20), 0))
		time.Sleep(time.Second)
		f.CrashNode(1, 2)
		result := make(chan error, 1)
		go func() { result <- transaction.Commit(t.Context()) }()
		f.RestartNode(0)
		f.recoverInSteps(1, 2)
		require.ErrorContains(t, <-result, "has been recovered")
		f.verifyChunkFiles(files)
	})
}
