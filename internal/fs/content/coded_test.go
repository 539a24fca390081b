package content_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/placement"
	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/maintenance"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/chunkclient"
	"github.com/nereidfs/nereid/internal/net/payloadclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// runWithCodedFixture gives the coded space one range of six voters.
func runWithCodedFixture(t *testing.T, test func(*testing.T, *fixture)) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.enableCoding()
		test(t, f)
	})
}

func (f *fixture) enableCoding() {
	f.cluster.WaitForLeader(wire.FirstCodedGroup)
	if leader, _ := f.cluster.FindLeader(wire.FirstCodedGroup); leader.GetDescriptor().FirstGroup != wire.FirstCodedGroup {
		f.cluster.SplitRange(wire.FirstCodedGroup)
	}
	for f.cluster.CountNodes() < 6 {
		nodeID := f.cluster.GetNode(f.cluster.AddNode()).GetID()
		f.cluster.WaitForLeader(wire.FirstCodedGroup)
		leader, leaderIndex := f.cluster.FindLeader(wire.FirstCodedGroup)
		action := &wire.PlacementAction{Kind: wire.PlacementAction_ADD_REPLICA, Range: leader.GetDescriptor(), TargetNodeId: nodeID}
		_, err := placement.SendAction(f.ctx, f.cluster.Admin, f.cluster.GetNodeName(leaderIndex), action)
		require.NoError(f.t, err)
	}
	f.setSealed(false)
}

func (f *fixture) setSealed(isSealed bool) {
	leader, _ := f.cluster.FindLeader(wire.FirstCodedGroup)
	code := &wire.ErasureCode{DataFragmentCount: 4, ParityFragmentCount: 2}
	require.NoError(f.t, leader.SetCode(f.ctx, leader.GetDescriptor().Generation, code, isSealed))
	store, client := f.startClient()
	f.store = store
	f.cluster.WaitUntil("the client knows the code", func() bool { return isSealed || client.Chunks.CanCode(f.ctx, wire.FirstCodedGroup) })
}

// listLedRanges returns the ranges of the whole cluster.
func (f *fixture) listLedRanges() (ranges []maintenance.LedRange) {
	for index := range f.cluster.CountNodes() {
		for _, replica := range f.cluster.GetStore(index).GetHost().ListReplicas() {
			if replica.IsLeader() {
				ranges = append(ranges, maintenance.LedRange{AppliedIndex: replica.GetStatus().AppliedIndex, Descriptor: replica.GetDescriptor()})
			}
		}
	}
	return ranges
}

func (f *fixture) listExtentSpaces() (areCoded []bool) {
	_, extents := f.readExtentMap()
	for _, extent := range extents {
		areCoded = append(areCoded, extent.IsCoded)
	}
	return areCoded
}

// waitForSpace waits until the file's length bytes are stored once, all in space.
func (f *fixture) waitForSpace(space wire.Space, length int) {
	f.t.Helper()
	f.cluster.WaitUntil("every intent is in the expected space", func() bool {
		time.Sleep(time.Second)
		return !slices.ContainsFunc(f.listIntents(), func(row *wire.Row) bool { return wire.GetSpace(row.Group) != space })
	})
	require.Equal(f.t, length, f.countStoredBytes())
}

// dropFragments affects only the last node, which holds no replicated range.
func (f *fixture) dropFragments() {
	f.cluster.Network.SetMessageFaults(memnet.MessageFaults{DropRequestProbability: 1, Matches: func(_, destination string, method rpc.Method) bool {
		return destination == f.cluster.GetNodeName(5) && method == payloadclient.MethodStore
	}})
}

func TestWriteCodesEachLongPartOfAChunk(t *testing.T) {
	runWithCodedFixture(t, func(t *testing.T, f *fixture) {
		const offset = schema.ChunkSize - 100
		expected := slices.Concat(make([]byte, offset), f.writeRandom(offset, 100+2*schema.ChunkSize+content.MinCodedLength))
		assert.Equal(t, []bool{false, true}, f.listExtentSpaces())
		assert.Equal(t, content.StagedBytes{Coded: 2*schema.ChunkSize + content.MinCodedLength, Replicated: 100}, f.store.GetStagedBytes())
		assert.Len(t, f.listIntents(), 4)
		f.requireContent(expected)

		// This leaves the first coded chunk sparse.
		f.startMaintenance(f.scanMarks)
		copy(expected[schema.ChunkSize+7:], f.writeRandom(schema.ChunkSize+7, 3*mebibyte))
		f.waitUntilIdle()
		assert.Equal(t, len(expected)-offset, f.countStoredBytes())
		f.requireContent(expected)
		f.requireCompleteReclamation()
	})
}

func TestAppendInTwoSpacesKeepsItsOrder(t *testing.T) {
	runWithCodedFixture(t, func(t *testing.T, f *fixture) {
		var expected []byte
		writers := []*content.Writer{f.store.NewWriter(f.inode), f.store.NewWriter(f.inode)}
		for index, length := range []int{schema.ChunkSize - 5, 200 * kibibyte, schema.ChunkSize + 10} {
			data := f.generateBytes(length)
			request := makeRequest(data, 0)
			request.IsAppend = true
			_, err := writers[index%2].Write(f.ctx, request)
			require.NoError(t, err)
			expected = append(expected, data...)
		}
		assert.Equal(t, []bool{true, false, false, true, false}, f.listExtentSpaces())
		f.requireContent(expected)
	})
}

func TestFallbackLeavesNoCodedKeyAndIsRecoded(t *testing.T) {
	runWithCodedFixture(t, func(t *testing.T, f *fixture) {
		expected := f.generateBytes(2 * schema.ChunkSize)
		transaction := f.store.Begin(f.inode)
		require.NoError(t, transaction.WriteAt(f.ctx, expected[:schema.ChunkSize], 0))
		f.cluster.WaitUntil("the first chunk is coded", func() bool { return f.store.GetStagedBytes().Coded > 0 })
		f.dropFragments()
		require.NoError(t, transaction.WriteAt(f.ctx, expected[schema.ChunkSize:], schema.ChunkSize))
		_, err := transaction.Commit(f.ctx)
		require.NoError(t, err)
		f.cluster.Network.SetMessageFaults(memnet.MessageFaults{})
		assert.Equal(t, []bool{true, false}, f.listExtentSpaces())
		assert.EqualValues(t, schema.ChunkSize, f.store.GetStagedBytes().Fallback)
		f.requireContent(expected)

		header, _ := f.readExtentMap()
		f.startMaintenance(f.scanMarks)
		f.waitForSpace(wire.SpaceCoded, len(expected))
		recodedHeader, _ := f.readExtentMap()
		assert.Equal(t, header.Fields, recodedHeader.Fields)
		f.requireContent(expected)
		f.requireCompleteReclamation()
	})
}

func TestRecodingFollowsTheCodedSpaceInBothDirections(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		var expected []byte
		for range 105 {
			expected = append(expected, f.writeRandom(len(expected), 200*kibibyte)...)
		}
		f.enableCoding()
		f.startMaintenance(f.scanMarks)
		f.waitForSpace(wire.SpaceCoded, len(expected))
		f.waitUntilIdle()
		redundancy, err := f.store.GetChunkClient().MeasureRedundancy(f.ctx, 2)
		require.NoError(t, err)
		assert.Equal(t, chunkclient.PayloadRedundancy{Count: 6, MinSpareCount: 2}, redundancy)
		f.requireContent(expected)

		f.setSealed(true)
		f.waitForSpace(wire.SpaceReplicated, len(expected))
		f.requireContent(expected)
		f.requireCompleteReclamation()
	})
}

func TestRecodingIncludesAdjacentInlineBytes(t *testing.T) {
	runWithFixture(t, 1, func(_ *testing.T, f *fixture) {
		expected := slices.Concat(f.writeRandom(0, content.MinCodedLength), f.writeRandom(content.MinCodedLength, 100))
		f.enableCoding()
		f.startMaintenance(f.scanMarks)
		f.waitForSpace(wire.SpaceCoded, len(expected))
		f.requireContent(expected)
	})
}

func TestRecodingLeavesShortRunsAlone(t *testing.T) {
	runWithCodedFixture(t, func(t *testing.T, f *fixture) {
		for index := range 8 {
			f.writeRandom(index*content.MinCodedLength, content.MinCodedLength-1)
		}
		header, _ := f.readExtentMap()
		f.startMaintenance(f.scanMarks)
		time.Sleep(time.Minute)
		laterHeader, _ := f.readExtentMap()
		assert.Equal(t, header.Timestamp, laterHeader.Timestamp)
	})
}

func TestRedundancyScanCountsTheFragmentsOfAnUnresponsiveNodeAsMissing(t *testing.T) {
	runWithCodedFixture(t, func(t *testing.T, f *fixture) {
		f.writeRandom(0, 2*schema.ChunkSize)
		f.startMaintenance(f.scanMarks)
		f.waitUntilIdle()
		f.cluster.Network.SetMessageFaults(memnet.MessageFaults{DropRequestProbability: 1, Matches: func(_, destination string, method rpc.Method) bool {
			return destination == f.cluster.GetNodeName(5) && method == payloadclient.MethodInventory
		}})
		redundancy, err := f.store.GetChunkClient().MeasureRedundancy(f.ctx, 2)
		require.NoError(t, err)
		assert.Equal(t, chunkclient.PayloadRedundancy{Count: 2, IncompleteCount: 2, MinSpareCount: 1}, redundancy)
	})
}
