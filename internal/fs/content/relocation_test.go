package content_test

import (
	"slices"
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
	"github.com/nereidfs/nereid/internal/storage/vfs"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// wideCluster has ranges of both spaces that avoid any two nodes.
var wideCluster = testcluster.Config{NodeCount: 9, DataRangeCount: 9, CodedRangeCount: 9}

func runWithWideFixture(t *testing.T, config testcluster.Config, test func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, config)
		f.cluster.Network.SetLatency(100*time.Microsecond, 0)
		test(t, f)
	})
}

func (f *fixture) relocateEveryStripe() {
	f.store = content.New(content.Config{KV: f.cluster.NewClient(), Relocation: content.RelocateAlways})
	f.t.Cleanup(f.store.Close)
}

// stripeCount stripes include each range of wideCluster with a probability of 98%.
const stripeCount = 32

// writeStripes commits data at the start of stripeCount stripes, in one transaction.
func (f *fixture) writeStripes(data []byte) error {
	transaction := f.store.Begin(f.inode)
	defer transaction.Abort()
	for index := range int64(stripeCount) {
		if err := transaction.WriteAt(f.ctx, data, index*schema.StripeSize); err != nil {
			return err
		}
	}
	_, err := transaction.Commit(f.ctx)
	return err
}

func (f *fixture) requireStripes(expected []byte) {
	store, _ := f.startClient()
	for index := range stripeCount {
		actual, err := f.readSpan(store.NewReader(f.inode), index*schema.StripeSize, len(expected))
		require.NoError(f.t, err)
		requireSameBytes(f.t, expected, actual)
	}
}

// findSeparateStripe returns a stripe, and at least two nodes of its replicated range that do not hold the inode.
func (f *fixture) findSeparateStripe() (offset int64, nodeIndexes []int) {
	inodeIndexes := f.cluster.ListReplicaNodes(f.inode)
	for ; ; offset += schema.StripeSize {
		require.Less(f.t, offset, int64(stripeCount*schema.StripeSize))
		nodeIndexes = slices.DeleteFunc(f.cluster.ListReplicaNodes(schema.GetDataGroup(f.inode, offset)), func(index int) bool { return slices.Contains(inodeIndexes, index) })
		if len(nodeIndexes) >= 2 {
			return offset, nodeIndexes
		}
	}
}

func (f *fixture) waitUntilRoutesNameLeaders() {
	f.cluster.WaitUntil("every route names its leader", func() bool {
		return !slices.ContainsFunc(f.cluster.ListAddresses(), func(address string) bool {
			response := &wire.LocateResponse{}
			_, err := f.cluster.Admin.Call(f.ctx, address, kvclient.MethodLocate, &wire.LocateRequest{}, response, nil)
			return err != nil || slices.ContainsFunc(response.Routes, func(route *wire.Route) bool { return route.LeaderNodeId == 0 })
		})
	})
}

func TestHealthyClusterRelocatesNothing(t *testing.T) {
	runWithWideFixture(t, wideCluster, func(t *testing.T, f *fixture) {
		f.waitUntilRoutesNameLeaders()
		require.NoError(t, f.writeStripes(f.generateBytes(content.MinCodedLength)))
		require.NoError(t, f.writeStripes(f.generateBytes(kibibyte)))
		assert.Equal(t, content.StagedBytes{Coded: stripeCount * content.MinCodedLength, Replicated: stripeCount * kibibyte}, f.store.GetStagedBytes())
	})
}

func TestChunksStayCodedWhileANodeFails(t *testing.T) {
	for name, injectFault := range map[string]func(f *fixture, nodeIndex int){
		"isolated": func(f *fixture, nodeIndex int) { f.cluster.IsolateNode(nodeIndex) },
		"fragments dropped": func(f *fixture, nodeIndex int) {
			f.cluster.Network.SetMessageFaults(memnet.MessageFaults{DropRequestProbability: 1, Matches: func(_, destination string, method rpc.Method) bool {
				return destination == f.cluster.GetNodeName(nodeIndex) && method == payloadclient.MethodStore
			}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithWideFixture(t, wideCluster, func(t *testing.T, f *fixture) {
				_, nodeIndexes := f.findSeparateStripe()
				injectFault(f, nodeIndexes[0])
				data := f.generateBytes(content.MinCodedLength)
				require.NoError(t, f.writeStripes(data))
				staged := f.store.GetStagedBytes()
				t.Logf("%+v", staged)
				assert.Zero(t, staged.Replicated)
				assert.Positive(t, staged.Relocated)

				f.cluster.Heal()
				f.cluster.Network.SetMessageFaults(memnet.MessageFaults{})
				f.startMaintenance(f.scanMarks)
				f.cluster.WaitUntil("the keys of the failed attempts are deleted", func() bool { return len(f.listMarks()) == 0 && len(f.listIntents()) == stripeCount })
				f.requireStripes(data)
				f.requireCompleteReclamation()
			})
		})
	}
}

func TestWriteAvoidsRangesWithoutAMajority(t *testing.T) {
	runWithWideFixture(t, wideCluster, func(t *testing.T, f *fixture) {
		_, nodeIndexes := f.findSeparateStripe()
		f.cluster.IsolateNode(nodeIndexes[0])
		f.cluster.IsolateNode(nodeIndexes[1])
		data, startTime := f.generateBytes(kibibyte), time.Now()
		require.NoError(t, f.writeStripes(data))
		assert.Less(t, time.Since(startTime), 5*time.Second, "virtual time")
		f.requireStripes(data)
	})
}

// fillableFS reports no free space while isFull is set.
type fillableFS struct {
	vfs.FS
	isFull *atomic.Bool
}

func (f fillableFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	const diskBytes, reserveBytes = 16 << 30, 1 << 30
	if f.isFull.Load() {
		return vfs.DiskUsage{TotalBytes: diskBytes, AvailBytes: reserveBytes}, nil
	}
	return vfs.DiskUsage{TotalBytes: diskBytes, AvailBytes: diskBytes}, nil
}

func TestWriteAvoidsAFullNode(t *testing.T) {
	config, areFull := wideCluster, make([]atomic.Bool, wideCluster.NodeCount)
	config.ConfigureNode = func(index int, config *node.Config) { config.FS = fillableFS{config.FS, &areFull[index]} }
	runWithWideFixture(t, config, func(t *testing.T, f *fixture) {
		_, nodeIndexes := f.findSeparateStripe()
		areFull[nodeIndexes[0]].Store(true)
		for _, length := range []int{kibibyte, content.MinCodedLength} {
			f.store, _ = f.startClient()
			data := f.generateBytes(length)
			require.NoError(t, f.writeStripes(data))
			f.requireStripes(data)
		}
		assert.Zero(t, f.store.GetStagedBytes().Replicated)

		for index := range areFull {
			areFull[index].Store(true)
		}
		require.ErrorIs(t, f.writeStripes(f.generateBytes(mebibyte)), kvclient.ErrNoSpace)
	})
}

func TestCommitNeedsNoLeaderOfADataRange(t *testing.T) {
	runWithWideFixture(t, wideCluster, func(t *testing.T, f *fixture) {
		store := content.New(content.Config{KV: f.cluster.NewClient(), Relocation: content.RelocateNever})
		defer store.Close()
		offset, _ := f.findSeparateStripe()
		data, transaction := f.generateBytes(mebibyte), store.Begin(f.inode)
		require.NoError(t, transaction.WriteAt(f.ctx, data[:kibibyte], offset))
		require.NoError(t, transaction.Truncate(f.ctx, offset+kibibyte))
		f.cluster.WaitUntil("the bytes are staged", func() bool { return store.GetStagedBytes().Replicated > 0 })
		members := f.cluster.ListReplicaNodes(schema.GetDataGroup(f.inode, offset))
		for position, index := range members {
			f.cluster.Network.Partition([]string{f.cluster.GetNodeName(index)}, []string{f.cluster.GetNodeName(members[(position+1)%len(members)])})
		}
		time.Sleep(5 * time.Second)
		_, err := transaction.Commit(f.ctx)
		require.NoError(t, err)

		// A client that has not seen the election fail also leaves the range.
		require.NoError(t, f.writeStripes(data[:kibibyte]))
		f.requireStripes(data[:kibibyte])
	})
}

func TestSequentialWritesJoinWithinARelocatedStripe(t *testing.T) {
	runWithCodedFixture(t, func(t *testing.T, f *fixture) {
		f.relocateEveryStripe()
		expected, writer := f.generateBytes(schema.StripeSize+2*mebibyte), f.store.NewWriter(f.inode)
		for offset := 0; offset < len(expected); offset += 3 * mebibyte {
			_, err := writer.Write(f.ctx, makeRequest(expected[offset:offset+3*mebibyte], offset))
			require.NoError(t, err)
		}
		_, extents := f.readExtentMap()
		require.Len(t, extents, 2)
		assert.NotEqual(t, extents[0].SourceId, extents[1].SourceId)
		f.requireContent(expected)
	})
}

func TestShortRelocatedStripesAreRecodedTogether(t *testing.T) {
	runWithCodedFixture(t, func(_ *testing.T, f *fixture) {
		f.relocateEveryStripe()
		expected := slices.Concat(f.writeRandom(0, 200*kibibyte), f.writeRandom(200*kibibyte, 200*kibibyte))
		f.startMaintenance(f.scanMarks)
		f.waitForSpace(wire.SpaceCoded, len(expected))
		f.requireContent(expected)
	})
}

func TestOpenTransactionEvacuatesItsRelocatedChunks(t *testing.T) {
	runWithCodedFixture(t, func(t *testing.T, f *fixture) {
		f.relocateEveryStripe()
		store, expected := f.store, f.generateBytes(5*mebibyte)
		transaction := store.Begin(f.inode)
		require.NoError(t, transaction.WriteAt(f.ctx, expected, 0))
		f.cluster.WaitUntil("the chunks are coded", func() bool { return store.GetStagedBytes().Coded == int64(len(expected)) })
		f.setSealed(true)
		f.waitForSpace(wire.SpaceReplicated, len(expected))
		_, err := transaction.Commit(f.ctx)
		require.NoError(t, err)
		f.requireContent(expected)
		f.startMaintenance(f.scanMarks)
		f.requireCompleteReclamation()
	})
}

func TestLongTransactionStopsRelocatingAndCommits(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.relocateEveryStripe()
		transaction := f.store.Begin(f.inode)
		const firstOffset, intervalCount = content.MaxFileSize / 2, 2500
		for index := range int64(intervalCount) {
			require.NoError(t, transaction.WriteAt(f.ctx, []byte{1}, firstOffset+index*schema.StripeSize))
		}
		result, err := transaction.Commit(f.ctx)
		require.NoError(t, err)
		assert.EqualValues(t, intervalCount, result.Header.GetField(wire.ExtentFieldCoveredBytes))
		assert.Positive(t, f.store.GetStagedBytes().Relocated)
		assert.Less(t, f.store.GetStagedBytes().Relocated, int64(intervalCount))
	})
}
