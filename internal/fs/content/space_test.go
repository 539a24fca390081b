package content_test

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func TestRepeatedWriteThatCannotFitLeavesTheSpaceToOthers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Config{ConfigureNode: func(_ int, config *node.Config) { config.CapacityBytes = 32 * mebibyte }})
		data := make([]byte, 40*mebibyte)
		write := func(store *content.Store, length int64) error {
			_, err := store.NewWriter(f.inode).Write(f.ctx, content.WriteRequest{Data: bytes.NewReader(data), Length: length})
			return err
		}
		require.ErrorIs(t, write(f.store, 40*mebibyte), kvclient.ErrNoSpace)
		time.Sleep(10 * time.Second)

		other, _ := f.startClient()
		for range 3 {
			require.ErrorIs(t, write(f.store, 40*mebibyte), kvclient.ErrNoSpace)
			require.NoError(t, write(other, 4*mebibyte))
		}
		require.NoError(t, write(f.store, 4*mebibyte))
	})
}
