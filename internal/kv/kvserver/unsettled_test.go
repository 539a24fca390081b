package kvserver_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func TestCachedReadWaitsForUnsettledWriteToAnotherKeyOfItsGroup(t *testing.T) {
	runWithLease(t, func(t *testing.T, cluster *testcluster.Cluster, reader *testcluster.Client) {
		cluster.Network.Isolate(reader.Name)
		writeContext, cancelWrite := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancelWrite()
		_, err := commit(writeContext, reader.KV, kvclient.Update(getGroup(0), []byte("another key"), kvclient.SetField(0, 1)))
		require.ErrorIs(t, err, kvclient.ErrUnavailable)

		readContext, cancelRead := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancelRead()
		_, err = reader.KV.ReadCached(readContext, kvclient.ReadKey(getGroup(0), testKey))
		require.ErrorIs(t, err, kvclient.ErrUnavailable)
	})
}
