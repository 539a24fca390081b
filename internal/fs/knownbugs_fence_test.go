package fs_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/verify/knownbug"
)

// A writeback does not show which process has stored its bytes.
func TestLostLockFailsNoStoreOfAnotherProcess(t *testing.T) {
	var result error
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		client.writeFile("file", []byte("old"))
		require.NoError(t, client.openFile("file").SetLock(t.Context(), makeRecordLock(fs.LockWrite, 1, 99, 99), false))
		cluster.Network.Isolate(client.process.Name)
		cluster.WaitUntil("the session is removed", func() bool { return cluster.countSessionKeys() == 0 })
		cluster.Heal()
		result = client.openFile("file").WriteChanges(t.Context(), superuser, []byte("new"), []byte("old"), 0)
	})
	knownbug.ExpectFailure(t, "N19", func() error { return result })
}
