package content_test

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/payloadclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/vfs/errorfs"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func TestTransfersOnSaturatedLinkOutlastTheTimeout(t *testing.T) {
	const timeout = 5 * time.Second
	for name, config := range map[string]testcluster.Config{"replicated": {}, "coded": {NodeCount: 6, CodedRangeCount: 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				config.ConfigureClient = func(config *kvclient.Config) { config.Timeout = timeout }
				f := newFixture(t, config)
				store, client := f.startClient()
				f.cluster.Network.LimitBandwidth(client.Name, 512<<10)
				data, startTime := f.generateBytes(24*mebibyte), time.Now()
				_, err := store.NewWriter(f.inode).Write(f.ctx, makeRequest(data, 0))
				require.NoError(t, err)
				actual, err := f.readSpan(store.NewReader(f.inode), 0, len(data))
				require.NoError(t, err)
				requireSameBytes(t, data, actual)
				require.Greater(t, time.Since(startTime), timeout)
			})
		})
	}
}

func TestReadOnSlowLinkOutlastsTheTimeoutWithoutDuplicates(t *testing.T) {
	for name, config := range map[string]testcluster.Config{"replicated": {}, "coded": {NodeCount: 6, CodedRangeCount: 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, config)
				expected, client := f.writeRandom(0, 4*mebibyte), f.cluster.StartClient()
				store := content.New(content.Config{KV: client.KV, CacheBytes: content.NoCache})
				defer store.Close()
				var requestCount atomic.Int64
				f.cluster.Network.SetMessageFaults(memnet.MessageFaults{Matches: func(source, _ string, method rpc.Method) bool {
					if source == client.Name && method.Class == rpc.ClassBulk {
						requestCount.Add(1)
					}
					return false
				}})
				_, extents := f.readExtentMap()
				readFile := func(bytesPerSecond int) {
					f.cluster.Network.LimitBandwidth(client.Name, bytesPerSecond)
					actual := make([]byte, len(expected))
					require.NoError(t, store.ReadExtents(f.ctx, f.inode, extents, actual, 0))
					requireSameBytes(t, expected, actual)
				}
				// The first read asks other nodes too, and learns that they are no faster. Their responses then drain.
				readFile(512 << 10)
				time.Sleep(15 * time.Second)
				requestCount.Store(0)
				readFile(512 << 10)
				assert.EqualValues(t, 4, requestCount.Load())
				readFile(36 << 10)
			})
		})
	}
}

func TestReadsAvoidTwoNodesWithSlowLinks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Config{NodeCount: 6, CodedRangeCount: 1})
		expected, client := f.writeRandom(0, 12*mebibyte), f.cluster.StartClient()
		store := content.New(content.Config{KV: client.KV, CacheBytes: content.NoCache})
		defer store.Close()
		_, extents := f.readExtentMap()
		for index := range 2 {
			f.cluster.Network.LimitBandwidth(f.cluster.GetNodeName(index), 100<<10)
		}
		for range 3 {
			actual, startTime := make([]byte, len(expected)), time.Now()
			require.NoError(t, store.ReadExtents(f.ctx, f.inode, extents, actual, 0))
			requireSameBytes(t, expected, actual)
			require.Less(t, time.Since(startTime), 8*time.Second, "virtual time; a slow node sends a fragment in 10 s")
		}
	})
}

func TestSlowWritesStayWithinTheirBudget(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		client := f.cluster.StartClient()
		store := content.New(content.Config{KV: client.KV, StagingBytes: schema.ChunkSize})
		defer store.Close()
		f.cluster.Network.LimitBandwidth(client.Name, 200<<10)
		var startedCount atomic.Int64
		f.cluster.Network.SetMessageFaults(memnet.MessageFaults{Matches: func(_, address string, method rpc.Method) bool {
			if method == payloadclient.MethodStore && address == f.cluster.GetNodeName(0) {
				startedCount.Add(1)
			}
			return false
		}})
		var writers sync.WaitGroup
		defer writers.Wait()
		data := f.generateBytes(mebibyte)
		for range 6 {
			writers.Go(func() {
				_, err := store.NewWriter(f.inode).Write(f.ctx, makeRequest(data, 0))
				assert.NoError(t, err)
			})
		}
		time.Sleep(4 * time.Second)
		require.EqualValues(t, 4, startedCount.Load())
	})
}

func TestReadAvoidsLeaderWithStalledDataDrive(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var stalledIndex, stalledReadCount atomic.Int64
		stalledIndex.Store(-1)
		f := newFixture(t, testcluster.Config{DataRangeCount: 1, ConfigureNode: func(index int, config *node.Config) {
			config.FS = errorfs.Wrap(config.FS, func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileReadAt && strings.Contains(operation.Path, "/payload/") && stalledIndex.Load() == int64(index) {
					for stalledReadCount.Add(1); stalledIndex.Load() >= 0; {
						time.Sleep(100 * time.Millisecond)
					}
				}
				return nil
			})
		}})
		expected := f.writeRandom(0, 2*mebibyte)
		defer stalledIndex.Store(-1)
		stalledIndex.Store(int64(f.cluster.WaitForLeader(wire.FirstDataGroup)))
		for readCount := 0; stalledReadCount.Load() < 3; readCount++ {
			startTime := time.Now()
			f.requireContent(expected)
			require.Less(t, time.Since(startTime), 2*time.Second, "virtual time")
			require.Less(t, readCount, 100, "no read has reached the stalled drive")
		}
	})
}

// checkCallsBesideOutage starts blockedCount calls of runBlocked, and then requires call to be prompt.
func checkCallsBesideOutage(t *testing.T, blockedCount int, runBlocked func(ctx context.Context) error, call func()) {
	time.Sleep(2 * time.Second) // The other ranges elect their leaders.
	ctx, cancel := context.WithCancel(t.Context())
	var blocked sync.WaitGroup
	defer blocked.Wait()
	defer cancel()
	for range blockedCount {
		blocked.Go(func() {
			assert.Error(t, runBlocked(ctx))
			assert.Error(t, ctx.Err(), "runBlocked has returned before the end of call")
		})
	}
	time.Sleep(100 * time.Millisecond)
	startTime := time.Now()
	call()
	require.Less(t, time.Since(startTime), 2*time.Second, "virtual time")
}

func TestWritesToUnavailableInodeDelayNoOthers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Config{NodeCount: 5})
		unavailableInode, data := schema.MakeInode(0xffff, 1), f.generateBytes(128<<10)
		f.cluster.CrashMajorityOf(unavailableInode)
		checkCallsBesideOutage(t, 70, func(ctx context.Context) error {
			_, err := f.store.NewWriter(unavailableInode).Write(ctx, makeRequest(data, 0))
			return err
		}, func() { f.writeRandom(0, 1) })
	})
}

func TestTransfersToUnavailableRangeDelayNoOthers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Config{NodeCount: 5})
		findRange := func(offset int) uint64 {
			return f.cluster.GetNode(0).GetGossipCache().FindRoute(schema.GetDataGroup(f.inode, int64(offset))).Range.FirstGroup
		}
		unavailableOffset := 0
		for findRange(unavailableOffset) == findRange(0) {
			unavailableOffset += 16 * mebibyte
		}
		data, expected := f.generateBytes(mebibyte), f.generateBytes(4*mebibyte)
		store := content.New(content.Config{KV: f.kv, StagingBytes: schema.ChunkSize, CacheBytes: content.NoCache, Relocation: content.RelocateNever})
		defer store.Close()
		f.cluster.CrashMajorityOf(findRange(unavailableOffset))
		checkCallsBesideOutage(t, 6, func(ctx context.Context) error {
			_, err := store.NewWriter(f.inode).Write(ctx, makeRequest(data, unavailableOffset))
			return err
		}, func() {
			_, err := store.NewWriter(f.inode).Write(f.ctx, makeRequest(expected, 0))
			require.NoError(t, err)
		})
		_, extents := f.readExtentMap()
		checkCallsBesideOutage(t, 40, func(ctx context.Context) error {
			missing := &wire.Extent{Length: mebibyte, SourceId: 1, SourceOffset: int64(unavailableOffset)}
			return store.ReadExtents(ctx, f.inode, []*wire.Extent{missing}, make([]byte, mebibyte), 0)
		}, func() {
			actual := make([]byte, len(expected))
			require.NoError(t, store.ReadExtents(f.ctx, f.inode, extents, actual, 0))
			requireSameBytes(t, expected, actual)
		})
	})
}
