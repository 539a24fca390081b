package acceptance

import (
	"bytes"
	"crypto/x509"
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/client"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/logclient"
	"github.com/nereidfs/nereid/internal/net/payloadclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// newStoreClient returns a client of the store that applies none of the checks of the filesystem.
func (d *deployment) newStoreClient(machine string) (*kvclient.Client, *rpc.Client) {
	credential := d.loadCredential(machine)
	rpcClient := d.newRPCClient(credential.NewClientTLS(nil))
	store := kvclient.New(kvclient.Config{RPC: rpcClient, SeedAddresses: d.addresses, OwnerID: uint64(credential.GetIdentity().ID)})
	d.t.Cleanup(store.Close)
	return store, rpcClient
}

func scanGroup(t *testing.T, store *kvclient.Client, group uint64, prefix []byte) []*wire.Row {
	results, err := store.Read(t.Context(), kvclient.ScanKeys(group, prefix, []byte{prefix[0] + 1}, 0))
	require.NoError(t, err)
	return results[0].Rows
}

func TestReadOnlyWorkerReadsAndKeepsOpenFiles(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, "")
	d.joinMachine("writer", "worker")
	d.joinMachine("reader", "read-only")
	writerMount, _ := d.startMount("writer")
	readerMount, reader := d.startMount("reader")
	content := generateBytes(5 * mebibyte)
	require.NoError(t, os.MkdirAll(filepath.Join(writerMount, "a", "b"), 0o755))
	writeFile(t, filepath.Join(writerMount, "a", "b", "file"), content)
	path := filepath.Join(readerMount, "a", "b", "file")
	assertContent(t, content, path)
	for _, err := range []error{os.WriteFile(path, nil, 0o644), os.Mkdir(path+"2", 0o755), os.Remove(path), os.Chmod(path, 0), os.Rename(path, path+"2")} {
		assert.ErrorIs(t, err, syscall.EROFS)
	}
	d.run("reader", "fsck")
	d.run("reader", "status")

	file, err := os.Open(path)
	require.NoError(t, err)
	info, err := file.Stat()
	require.NoError(t, err)
	store, _ := d.newStoreClient("writer")
	inode, readerID := info.Sys().(*syscall.Stat_t).Ino, uint64(d.loadCredential("reader").GetIdentity().ID)
	isPinned := func() bool {
		for _, row := range scanGroup(t, store, inode, schema.PinPrefix()) {
			if kvclient.IsOwnedID(readerID, schema.ParseTrailingID(row.Key)) {
				return true
			}
		}
		return false
	}
	require.NoError(t, os.Remove(filepath.Join(writerMount, "a", "b", "file")))
	waitUntil(t, "the reader has pinned the file", isPinned)
	actual, err := io.ReadAll(file)
	require.NoError(t, err)
	assert.True(t, bytes.Equal(content, actual))
	require.NoError(t, file.Close())
	waitUntil(t, "the reader has released the file", func() bool { return !isPinned() })
	reader.stop(t)
	assert.NotContains(t, reader.log.String(), "access denied")
}

func TestReadOnlyWorkerCannotWriteThroughGoClient(t *testing.T) {
	t.Parallel()
	d, ctx := deployCluster(t, ""), t.Context()
	d.joinMachine("reader", "read-only")
	requireSuccess(t, d.newCommand("node0", "write /file", "content"))
	clientConfig, err := client.LoadConfig(d.getPath("reader", "client.toml"))
	require.NoError(t, err)
	reader, err := client.Connect(ctx, clientConfig)
	require.NoError(t, err)
	defer reader.Close()
	_, openErr := reader.OpenFile(ctx, "/file", os.O_RDWR, 0)
	_, createErr := reader.OpenFile(ctx, "/new", os.O_RDWR|os.O_CREATE, 0o644)
	_, beginErr := reader.BeginWrite(ctx, "/file", 0o644)
	for index, err := range []error{
		openErr, createErr, beginErr,
		reader.WriteFile(ctx, "/file", generateBytes(5*mebibyte), 0o644),
		reader.Mkdir(ctx, "/directory", 0o755),
		reader.Remove(ctx, "/file"),
		reader.Rename(ctx, "/file", "/new"),
		reader.Link(ctx, "/file", "/new"),
		reader.Symlink(ctx, "file", "/new"),
		reader.Chmod(ctx, "/file", 0),
		reader.Truncate(ctx, "/file", 0),
	} {
		assert.ErrorIs(t, err, syscall.EROFS, "call %d", index)
	}
	d.assertFailure("reader", "write /file", "read-only file system")
	content, err := reader.ReadFile(ctx, "/file")
	require.NoError(t, err)
	assert.Equal(t, "content", string(content))
}

func TestNodesEnforceRolesOnRawRequests(t *testing.T) {
	t.Parallel()
	d, ctx := deployCluster(t, ""), t.Context()
	d.joinMachine("reader", "read-only")
	d.joinMachine("worker", "worker")
	readerStore, reader := d.newStoreClient("reader")
	workerStore, worker := d.newStoreClient("worker")
	routes, err := workerStore.ListRoutes(ctx)
	require.NoError(t, err)

	// A node that a busy machine has delayed counts as unreachable for a moment, and then gets no request.
	sendRequest := func(caller *rpc.Client, address string, method rpc.Method, request rpc.Message) (err error) {
		waitUntil(t, "the request is sent", func() bool {
			_, err = caller.Call(ctx, address, method, request, nil, nil)
			return !errors.Is(err, rpc.ErrNotSent)
		})
		return err
	}
	// Each request goes to every node, and names each node as unreachable, which makes a follower forward it.
	assertDenied := func(caller *rpc.Client, request *wire.RangeRequest) {
		t.Helper()
		for _, address := range d.addresses {
			for _, replica := range routes[0].Range.Replicas {
				request.UnreachableNodeId = replica.NodeId
				for _, method := range []rpc.Method{kvclient.MethodExecute, kvclient.MethodExecuteBulk, kvclient.MethodWatch} {
					err := sendRequest(caller, address, method, request)
					assert.ErrorIs(t, err, rpc.ErrAccessDenied, "%v", request)
				}
			}
		}
	}
	assertTransactionDenied := func(operations ...*wire.Operation) {
		t.Helper()
		transaction := &wire.Transaction{AnchorGroup: operations[0].Group, Operations: operations}
		assertDenied(reader, &wire.RangeRequest{Group: transaction.AnchorGroup, Body: &wire.RangeRequest_Transaction{Transaction: transaction}})
	}
	const root = schema.RootInode
	ownSession, otherSession := readerStore.NewID(), workerStore.NewID()
	ownGroup, otherGroup := schema.GetSessionGroup(ownSession), schema.GetSessionGroup(otherSession)
	for _, operation := range []*wire.Operation{
		kvclient.Put(root, schema.EntryKey("name"), &wire.Value{}),
		kvclient.Put(root, append(schema.EntryPrefix(), schema.PinKey(ownSession)...), &wire.Value{}),
		kvclient.Delete(root, schema.AccessKey()),
		kvclient.Check(root, schema.StatKey()).WithReturnedValue(),
		kvclient.Check(root, schema.StatKey()).WithMark(),
		kvclient.Put(root, schema.LockTableKey(), &wire.Value{}),
		kvclient.Update(root, schema.OrphanKey(), kvclient.SetField(schema.OrphanFieldIsPassed, 1)).WithGuards(kvclient.Exists()).WithMark(),
		kvclient.Update(schema.EpochGroup, schema.EpochKey(), kvclient.AddToField(schema.EpochFieldSafe, 100)),
		kvclient.Delete(otherGroup, schema.HeartbeatKey(otherSession)),
		kvclient.Put(otherGroup, schema.EndedSessionKey(otherSession), &wire.Value{}).WithMark(),
		kvclient.Delete(otherGroup, schema.PinIndexKey(otherSession, ownSession)),
		kvclient.Delete(root, schema.PinKey(otherSession)),
		kvclient.Delete(root, schema.ViewLeaseKey(otherSession)),
		kvclient.Put(root, schema.PinKey(ownSession), &wire.Value{Data: []byte("data")}),
		kvclient.ClearMarks(root, schema.PinKey(ownSession), []byte{0xff}, math.MaxInt64),
		kvclient.Put(wire.FirstDataGroup, schema.PinKey(ownSession), &wire.Value{}),
	} {
		assertTransactionDenied(kvclient.Check(operation.Group, nil), operation)
	}
	assertTransactionDenied(kvclient.Put(ownGroup, schema.HeartbeatKey(ownSession), &wire.Value{}), kvclient.Check(root, schema.StatKey()))
	assertTransactionDenied(slices.Repeat([]*wire.Operation{kvclient.Check(root, nil)}, kvclient.MaxBatchLength+1)...)
	assertDenied(reader, &wire.RangeRequest{Group: root, Body: &wire.RangeRequest_Watch{Watch: &wire.WatchRequest{PendingChange: &wire.Change{Group: root}}}})
	for _, caller := range []*rpc.Client{reader, worker} {
		err = sendRequest(caller, d.addresses[0], payloadclient.MethodInventory, &wire.PayloadInventoryRequest{OfferingNodeId: 1})
		assert.ErrorIs(t, err, rpc.ErrAccessDenied)
	}
	lease := schema.ViewLeaseKey(readerStore.NewID())
	_, err = readerStore.CommitIdempotent(ctx, kvclient.Put(root, lease, &wire.Value{Fields: []int64{1}}).WithMark(), kvclient.Delete(root, lease))
	assert.NoError(t, err, "the lease of a long read")
	otherID, err := workerStore.NewRequestID(ctx)
	require.NoError(t, err)
	assertDenied(reader, &wire.RangeRequest{Group: root, Body: &wire.RangeRequest_Settle{Settle: &wire.SettleRequest{Id: otherID}}})
	assertDenied(reader, &wire.RangeRequest{Group: root, Body: &wire.RangeRequest_Transaction{Transaction: &wire.Transaction{Id: otherID, AnchorGroup: root}}})
	assertDenied(reader, &wire.RangeRequest{Group: root, Body: &wire.RangeRequest_Read{Read: &wire.ReadRequest{LeaseClientId: otherID.SenderId}}})
	err = sendRequest(reader, d.addresses[0], kvclient.MethodPollRecalls, &wire.RecallRequest{ClientId: otherID.SenderId})
	assert.ErrorIs(t, err, rpc.ErrAccessDenied)
	for _, address := range d.addresses {
		for _, caller := range []*rpc.Client{reader, worker} {
			request := &wire.RangeRequest{Group: root, ObservedTimestamp: time.Now().Add(day).UnixNano(), Body: &wire.RangeRequest_Read{Read: &wire.ReadRequest{}}}
			assert.NoError(t, sendRequest(caller, address, kvclient.MethodExecute, request))
		}
	}
	outcome, err := workerStore.CommitIdempotent(ctx, kvclient.Check(root, nil))
	require.NoError(t, err)
	assert.Less(t, time.Until(time.Unix(0, outcome.Timestamp)), time.Minute)
	for _, caller := range []*rpc.Client{reader, worker} {
		assertDenied(caller, &wire.RangeRequest{Group: root, Body: &wire.RangeRequest_Prepare{Prepare: &wire.PrepareRequest{AttemptId: otherID, RequestId: otherID}}})
		assertDenied(caller, &wire.RangeRequest{Group: root, Body: &wire.RangeRequest_Resolve{Resolve: &wire.ResolveRequest{AttemptId: otherID}}})
	}

	// The IDs are those of replication, the catch-up of payloads, reading a log, gossip, placement, installing a cluster, node operations, and the registry.
	for _, id := range []uint8{19, 20, 35, 41, 42, 48, 56, 65, 72, 73, 74, 75, 76, 77, 78, 79, 83, 84, 85, 86} {
		err := sendRequest(worker, d.addresses[0], rpc.Method{ID: id}, nil)
		assert.ErrorIs(t, err, rpc.ErrAccessDenied, "method %d", id)
	}
	assertDenied(reader, &wire.RangeRequest{Group: wire.FirstDataGroup, Body: &wire.RangeRequest_LogKey{LogKey: &wire.LogKeyRequest{Action: wire.LogKeyRequest_CLOSE, DelegationId: otherID}}})
	assert.ErrorIs(t, sendRequest(reader, d.addresses[0], logclient.MethodAppendLogs, nil), rpc.ErrAccessDenied)
	err = sendRequest(reader, d.addresses[0], rpc.Method{ID: 32, Name: "stage a payload"}, nil)
	assert.ErrorIs(t, err, rpc.ErrAccessDenied)
}

func TestWorkerCannotActAsAdministratorOrNode(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, "")
	d.joinMachine("worker", "worker")
	d.joinMachine("admin", "admin")
	for _, commandLine := range []string{
		"token create --role node", "token list", "credential list", "credential revoke " + d.getCredentialID("admin"), "node drain " + d.addresses[1],
	} {
		d.assertFailure("worker", commandLine, "requires the admin role, but the certificate has the worker role")
	}
	for _, machine := range []string{"worker", "admin"} {
		d.assertFailure("", "node --config node0/node.toml --credential "+machine+"/credential.pem", "a node cannot run with "+machine)
	}

	// The whole keyspace is readable to a worker, so it must hold no key and no record.
	store, _ := d.newStoreClient("worker")
	authorityKey, err := x509.MarshalPKCS8PrivateKey(d.loadCredential("node0").GetAuthority().Key)
	require.NoError(t, err)
	routes, err := store.ListRoutes(t.Context())
	require.NoError(t, err)
	for _, route := range routes {
		scan := &wire.Read{Group: route.Range.FirstGroup, Selection: &wire.Read_Scan{Scan: &wire.Scan{SpansGroups: true}}}
		results, err := store.Read(t.Context(), scan)
		require.NoError(t, err)
		for _, row := range results[0].Rows {
			assert.Contains(t, []uint64{schema.EpochGroup, schema.RootInode}, row.Group)
			assert.False(t, bytes.Contains(row.Value.Data, authorityKey))
		}
	}
}
