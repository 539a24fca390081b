package fs_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
)

func TestCommitEndsTheWaitForAnEntry(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		clients, result := cluster.openClients(2), make(chan error, 1)
		directory, err := clients[0].MakeDirectory(t.Context(), superuser, fs.RootInode, "private", 0o700)
		require.NoError(t, err)
		require.ErrorIs(t, clients[1].WaitForEntry(t.Context(), fs.Credentials{UserID: 1000}, directory.Inode, "name"), syscall.EACCES)
		go func() { result <- clients[1].WaitForEntry(t.Context(), superuser, directory.Inode, "name") }()
		time.Sleep(1100 * time.Millisecond)
		require.Empty(t, result)
		clients[0].makeDirectory("private/name")
		commitTime := time.Now()
		require.NoError(t, <-result)
		require.Less(t, time.Since(commitTime), 10*time.Millisecond, "virtual time")
	})
}
