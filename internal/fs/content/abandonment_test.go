package content_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
)

func TestTransactionOutlastsAnIsolationOfItsCallTimeout(t *testing.T) {
	for _, callTimeout := range []time.Duration{kvclient.DefaultTimeout, 3 * time.Minute} {
		t.Run(callTimeout.String(), func(t *testing.T) {
			runWithFixture(t, 1, func(t *testing.T, f *fixture) {
				f.startMaintenance(f.scanMarks)
				process := f.cluster.StartClient()
				client := kvclient.New(kvclient.Config{RPC: process.RPC, SeedAddresses: f.cluster.ListAddresses(), Timeout: callTimeout})
				defer client.Close()
				store := content.New(content.Config{KV: client})
				defer store.Close()
				transaction, expected := store.Begin(f.inode), f.generateBytes(5*mebibyte)
				defer transaction.Abort()
				require.NoError(t, transaction.WriteAt(f.ctx, expected, 0))
				time.Sleep(2*kvclient.HeartbeatInterval - time.Millisecond)

				f.cluster.Network.Isolate(process.Name)
				time.Sleep(callTimeout)
				f.cluster.Heal()
				_, err := transaction.Commit(f.ctx)
				require.NoError(t, err)
				f.requireContent(expected)
			})
		})
	}
}

func TestIntentsOfAnAbortedTransactionAreDeletedWithoutATimeout(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.startMaintenance(f.scanMarks)
		store, _ := f.startClient()
		transaction := store.Begin(f.inode)
		require.NoError(t, transaction.WriteAt(f.ctx, f.generateBytes(5*mebibyte), 0))
		f.cluster.WaitUntil("the pieces are staged", func() bool { return len(f.listIntents()) == 5 })
		transaction.Abort()
		abortTime := time.Now()
		f.waitUntilIdle()
		require.Less(t, time.Since(abortTime), 15*time.Second)
	})
}
