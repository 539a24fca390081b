package mount

import (
	"bytes"
	"context"
	"fmt"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func TestRequestOutlastsItsTimeoutWhileTransfersComplete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{})
		client := cluster.StartClient()
		fileSystem, err := fs.Open(t.Context(), fs.Config{KV: client.KV, Logger: cluster.GetLogger()})
		require.NoError(t, err)
		defer fileSystem.Close()
		file, _, err := fileSystem.OpenPath(t.Context(), fs.Credentials{}, "/file", syscall.O_RDWR|syscall.O_CREAT, 0o644)
		require.NoError(t, err)
		cluster.Network.LimitBandwidth(client.Name, 100<<10)

		const length = 20 << 20
		ctx, startTime := (&server{ctx: t.Context(), fileSystem: fileSystem}).beginRequest(length), time.Now()
		defer ctx.close()
		require.NoError(t, file.Write(ctx, fs.Credentials{}, bytes.NewReader(make([]byte, length)), 0, length))
		require.Greater(t, time.Since(startTime), ctx.server.getRequestTimeout(length))
		<-ctx.Done()
		require.ErrorIs(t, ctx.Err(), context.DeadlineExceeded)
	})
}

func TestRequestWaitsForLongStoreTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{ConfigureClient: func(config *kvclient.Config) { config.Timeout = 2 * time.Minute }})
		client := cluster.StartClient()
		fileSystem, err := fs.Open(t.Context(), fs.Config{KV: client.KV, Logger: cluster.GetLogger()})
		require.NoError(t, err)
		defer fileSystem.Close()
		for _, byteCount := range []int64{0, smallRequestLength} {
			cluster.Network.Isolate(client.Name)
			time.AfterFunc(time.Minute, cluster.Heal)
			ctx := (&server{ctx: t.Context(), fileSystem: fileSystem}).beginRequest(byteCount)
			_, err := fileSystem.MakeDirectory(ctx, fs.Credentials{}, fs.RootInode, fmt.Sprint(byteCount), 0o755)
			ctx.close()
			require.NoError(t, err)
		}
	})
}
