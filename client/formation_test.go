package client_test

import (
	"context"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/client"
	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// The store of a new cluster answers before its first node has created the filesystem, whose last key is the epoch.
func TestWaitOutlastsASlowFormation(t *testing.T) {
	t.Parallel()
	authority, err := certificate.GenerateAuthority()
	require.NoError(t, err)
	directory, credential := t.TempDir(), issueCredential(authority, certificate.RoleAdmin)
	clientConfig := client.Config{CredentialPath: filepath.Join(directory, "admin.pem"), Timeout: time.Second}
	require.NoError(t, credential.Save(clientConfig.CredentialPath))
	for index := range 3 {
		runningNode := startNode(authority, filepath.Join(directory, strconv.Itoa(index)))
		t.Cleanup(func() { assert.NoError(t, runningNode.Close()) })
		clientConfig.Addresses = append(clientConfig.Addresses, runningNode.GetAddress())
	}
	rpcClient := rpc.NewClient(rpc.ClientConfig{Network: rpc.TCPNetwork{}, TLS: credential.NewClientTLS(nil)})
	defer rpcClient.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	require.NoError(t, node.InitializeWithLayout(ctx, rpcClient, clientConfig.Addresses, node.Layout{MetadataRangeCount: 1, DataRangeCount: 1}))
	store := kvclient.New(kvclient.Config{RPC: rpcClient, SeedAddresses: clientConfig.Addresses})
	defer store.Close()
	deletion := kvclient.Delete(schema.EpochGroup, schema.EpochKey())
	_, err = store.Commit(ctx, &wire.Transaction{AnchorGroup: deletion.Group, Operations: []*wire.Operation{deletion}})
	require.NoError(t, err)

	result := make(chan error, 1)
	go func() { result <- client.Wait(ctx, clientConfig, "/") }()
	select {
	case err := <-result:
		t.Fatalf("Wait returned %v before the filesystem existed", err)
	case <-time.After(3 * clientConfig.Timeout):
	}
	require.NoError(t, fs.Format(ctx, store))
	require.NoError(t, <-result)
}
