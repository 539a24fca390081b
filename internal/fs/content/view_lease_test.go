package content_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/maintenance"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// openLeasedView returns a view of a new client, which has delivered its header and written its lease.
func (f *fixture) openLeasedView(length int) (*content.View, *testcluster.Client) {
	store, client := f.startClient()
	view, err := store.NewReader(f.inode).OpenView(f.ctx, 0, int64(length))
	require.NoError(f.t, err)
	view.GetHeader()
	time.Sleep(content.RetentionTime)
	return view, client
}

func (f *fixture) requireViewContent(view *content.View, expected []byte) {
	f.t.Helper()
	actual := make([]byte, len(expected))
	_, err := view.ReadAt(f.ctx, actual, 0)
	require.NoError(f.t, err)
	requireSameBytes(f.t, expected, actual)
}

func TestViewLeaseOutlastsAnOutage(t *testing.T) {
	for _, outageDuration := range []time.Duration{25 * time.Second, 40 * time.Second, 3 * time.Minute} {
		t.Run(outageDuration.String(), func(t *testing.T) {
			runWithFixture(t, 1, func(t *testing.T, f *fixture) {
				// Like a paused leader, the collector keeps its rows and its clock, but commits nothing during the outage.
				collector := f.cluster.StartClient()
				var tasks sync.WaitGroup
				tasks.Go(func() { maintenance.Run(f.ctx, maintenance.Config{KV: collector.KV, ScanMarks: f.scanMarks}) })
				t.Cleanup(tasks.Wait)
				expected := f.writeRandom(0, 2*mebibyte)
				view, client := f.openLeasedView(len(expected))
				f.writeRandom(0, len(expected))
				time.Sleep(time.Second)

				f.cluster.Network.Isolate(collector.Name)
				f.cluster.Network.Isolate(client.Name)
				time.Sleep(outageDuration)
				f.cluster.Heal()
				f.cluster.Network.Isolate(client.Name)
				const reconnectionDelay = 10 * time.Second
				time.Sleep(reconnectionDelay)
				f.cluster.Heal()
				time.Sleep(2 * content.LeaseTimeout)

				f.requireViewContent(view, expected)
				view.Close()
				f.waitUntilIdle()
				require.Equal(t, len(expected), f.countStoredBytes())
			})
		})
	}
}

func TestViewWithExpiredLeaseContinuesAfterARecoding(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		expected := f.writeRandom(0, schema.ChunkSize)
		view, client := f.openLeasedView(len(expected))
		defer view.Close()
		header := view.GetHeader()
		f.cluster.Network.Isolate(client.Name)
		f.enableCoding()
		f.startMaintenance(f.scanMarks)
		f.waitForSpace(wire.SpaceCoded, len(expected))
		time.Sleep(time.Second) // Followers apply the deletions.
		f.cluster.Heal()

		f.requireViewContent(view, expected)
		require.Same(t, header, view.GetHeader())
	})
}

func TestViewWithExpiredLeaseRefusesAnOverwriteWithARestoredModifyTime(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.startMaintenance(f.scanMarks)
		original := f.writeRandom(0, mebibyte)
		view, client := f.openLeasedView(len(original))
		defer view.Close()
		f.cluster.Network.Isolate(client.Name)
		f.writeRandom(0, len(original))
		f.commit(kvclient.Update(f.inode, schema.StatKey(), kvclient.SetField(schema.StatFieldModifyTime, view.GetHeader().GetField(schema.StatFieldModifyTime))))
		f.waitUntilIdle()
		f.cluster.Heal()

		_, err := view.ReadAt(f.ctx, original, 0)
		require.ErrorIs(t, err, kvclient.ErrBytesMissing)
	})
}
