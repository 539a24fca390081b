package payloadserver_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/cluster/placement"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/payloadserver"
	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/net/payloadclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/vfs"
	"github.com/nereidfs/nereid/internal/storage/vfs/errorfs"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

const (
	codedGroup      = wire.FirstCodedGroup + 1000
	replicatedGroup = wire.FirstDataGroup + 1000
)

// fixture is a cluster in which the nodes from 0 to voterCount-1 hold the range of group, and node 0 leads it.
type fixture struct {
	*testcluster.Cluster
	t          *testing.T
	client     *testcluster.Client
	group      uint64
	voterCount int
	payloads   []testPayload
	// stallEnd, if set, blocks the payload files of node 1 until it is closed.
	stallEnd atomic.Pointer[chan struct{}]
	// dataSyncCount counts the calls of fdatasync by node 1.
	dataSyncCount atomic.Int64
}

type testPayload struct {
	group     uint64
	prefix    []byte
	data      []byte
	reference *wire.PayloadReference
}

func (p testPayload) getKey() []byte {
	return wire.AppendOffset(p.prefix, int64(len(p.data)))
}

// runInBothSpaces runs test on a replicated and on a coded range.
func runInBothSpaces(t *testing.T, test func(*testing.T, *fixture)) {
	t.Run("replicated", func(t *testing.T) { runFixture(t, nil, test) })
	t.Run("coded", func(t *testing.T) { runCoded(t, test) })
}

func runCoded(t *testing.T, test func(*testing.T, *fixture)) {
	runFixture(t, &wire.ErasureCode{DataFragmentCount: 4, ParityFragmentCount: 2}, test)
}

func runFixture(t *testing.T, code *wire.ErasureCode, test func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, group: replicatedGroup, voterCount: 3}
		f.Cluster = testcluster.Start(t, testcluster.Config{ConfigureNode: f.configureNode})
		if code != nil {
			f.group, f.voterCount = codedGroup, code.GetFragmentCount()
			f.SplitRange(wire.FirstCodedGroup)
		}
		f.TransferLeadership(f.group, 0)
		for f.CountNodes() < f.voterCount {
			require.NoError(t, f.sendAction(wire.PlacementAction_ADD_REPLICA, 0, f.AddNode()))
		}
		if leader := f.getReplica(0); code != nil {
			require.NoError(t, leader.SetCode(t.Context(), leader.GetDescriptor().Generation, code, false))
		}
		f.client = f.StartClient()
		f.WaitUntil("the client knows the code", func() bool { return code == nil || f.client.Chunks.CanCode(t.Context(), f.group) })
		test(t, f)
	})
}

func (f *fixture) configureNode(index int, config *node.Config) {
	config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if end := f.stallEnd.Load(); index == 1 && end != nil && strings.HasSuffix(operation.Path, ".segment") {
			<-*end
		}
		if index == 1 && operation.Kind == errorfs.OpFileSyncData {
			f.dataSyncCount.Add(1)
		}
		return nil
	}))
}

func (f *fixture) getReplica(index int) *replication.Replica {
	return f.GetStore(index).GetHost().FindReplica(f.group)
}

func (f *fixture) getServer(index int) *payloadserver.Server {
	return f.GetStore(index).GetPayloadServer()
}

func (f *fixture) sendAction(kind wire.PlacementAction_Kind, sourceNodeID uint64, targetIndex int) error {
	leader, leaderIndex := f.FindLeader(f.group)
	action := &wire.PlacementAction{Kind: kind, Range: leader.GetDescriptor(), SourceNodeId: sourceNodeID, TargetNodeId: f.GetNode(targetIndex).GetID()}
	_, err := placement.SendAction(f.t.Context(), f.Admin, f.GetNodeName(leaderIndex), action)
	return err
}

func (f *fixture) tryWrite(group uint64, length int) (testPayload, error) {
	data := buffer.Allocate(length)
	defer data.Release()
	rand.Read(data.Bytes())
	written := testPayload{group: group, prefix: []byte(rand.Text()), data: bytes.Clone(data.Bytes())}
	put, commit := kvclient.Put(group, written.getKey(), &wire.Value{}).WithGuards(kvclient.IsAbsent()), f.client.Chunks.CommitPayload
	if wire.GetSpace(group) == wire.SpaceCoded {
		commit = f.client.Chunks.CommitCodedPayload
	}
	err := commit(f.t.Context(), put, data)
	written.reference = put.GetPut().Payload
	return written, err
}

func (f *fixture) writePayloads(lengths ...int) {
	f.t.Helper()
	for _, length := range lengths {
		written, err := f.tryWrite(f.group, length)
		require.NoError(f.t, err)
		f.payloads = append(f.payloads, written)
	}
}

// requireContent reads each payload whole, and in parts that begin and end inside blocks.
func (f *fixture) requireContent() {
	f.t.Helper()
	for _, expected := range f.payloads {
		length := len(expected.data)
		for _, bounds := range [][2]int{{0, length}, {length / 3, length/2 + 1}, {length - 1, length}} {
			data, err := f.client.Chunks.ReadBytes(f.t.Context(), expected.group, expected.prefix, int64(bounds[0]), bounds[1]-bounds[0])
			require.NoError(f.t, err)
			require.True(f.t, bytes.Equal(expected.data[bounds[0]:bounds[1]], data.Bytes()), "bytes %v of %d", bounds, length)
			data.Release()
		}
	}
}

// countStoredParts counts the copies and fragments of f.payloads on a node, whatever its slot.
func (f *fixture) countStoredParts(index int) (count int) {
	request := &wire.PayloadInventoryRequest{NodeId: f.GetNode(index).GetID()}
	for _, written := range f.payloads {
		for slot := range max(written.reference.Code.GetFragmentCount(), 1) {
			request.Parts = append(request.Parts, written.reference.GetStoredPart(uint32(slot)))
		}
	}
	var response *wire.PayloadInventoryResponse
	f.WaitUntil("the node answers", func() bool {
		response, _ = payloadclient.QueryInventory(f.t.Context(), f.Admin, f.GetNodeName(index), request)
		return response != nil
	})
	for _, isStored := range response.IsStored {
		if isStored {
			count++
		}
	}
	return count
}

func (f *fixture) waitForParts(index, expectedCount int) {
	f.t.Helper()
	f.WaitUntil(fmt.Sprintf("node %d has %d parts", index, expectedCount), func() bool { return f.countStoredParts(index) == expectedCount })
}

// dropCalls drops the calls of methods to destination, or to any node if that is empty.
func (f *fixture) dropCalls(destination string, methods ...rpc.Method) {
	f.Network.SetMessageFaults(memnet.MessageFaults{DropRequestProbability: 1, Matches: func(_, actual string, method rpc.Method) bool {
		return (destination == "" || actual == destination) && slices.Contains(methods, method)
	}})
}

// listMinority returns the indexes of the largest minority of voters that begins at firstIndex.
func (f *fixture) listMinority(firstIndex int) (indexes []int) {
	for offset := range (f.voterCount - 1) / 2 {
		indexes = append(indexes, (firstIndex+offset)%f.voterCount)
	}
	return indexes
}

// corruptParts inverts a byte in each page of a node's segments.
func (f *fixture) corruptParts(index int) {
	disk := f.GetDisk(index)
	directory := disk.FS.PathJoin(disk.Directory, "store", "payload")
	names, err := disk.FS.List(directory)
	require.NoError(f.t, err)
	for _, name := range names {
		content, err := engine.ReadFile(disk.FS, disk.FS.PathJoin(directory, name))
		require.NoError(f.t, err)
		for offset := 0; offset < len(content); offset += buffer.Alignment {
			content[offset] ^= 0xff
		}
		file, err := disk.FS.OpenReadWrite(disk.FS.PathJoin(directory, name), vfs.WriteCategoryUnspecified)
		require.NoError(f.t, err)
		_, err = file.WriteAt(content, 0)
		require.NoError(f.t, errors.Join(err, file.Close()))
	}
}
