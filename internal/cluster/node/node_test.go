package node_test

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/access"
	"github.com/nereidfs/nereid/internal/cluster/monitor"
	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/certificate/certificatetest"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

const testGroup = wire.FirstMetadataGroup + 100

func putValue(t *testing.T, client *kvclient.Client, data string) {
	t.Helper()
	_, err := client.CommitIdempotent(t.Context(), kvclient.Put(testGroup, []byte("key"), &wire.Value{Data: []byte(data)}))
	require.NoError(t, err)
}

func getValue(t *testing.T, client *kvclient.Client) string {
	t.Helper()
	value, err := client.Get(t.Context(), testGroup, []byte("key"))
	require.NoError(t, err)
	return string(value.GetData())
}

// buildConfig returns the configuration of a node on the disk of the node index that the test starts by itself.
func buildConfig(cluster *testcluster.Cluster, index int, address string) node.Config {
	disk := cluster.GetDisk(index)
	return node.Config{
		DataDirectory: disk.Directory,
		FS:            disk.FS,
		ListenAddress: address,
		Network:       cluster.Network.NewEndpoint(address),
		CacheBytes:    engine.MinCacheBytes,
		CapacityBytes: 1 << 30,
		Logger:        cluster.GetLogger(),
	}
}

func TestStartRefusesBadConfig(t *testing.T) {
	directory := t.TempDir()
	file := filepath.Join(directory, "file")
	require.NoError(t, os.WriteFile(file, nil, 0o600))
	for expectedText, config := range map[string]node.Config{
		"data directory is empty":      {ListenAddress: "127.0.0.1:0"},
		"listen address is empty":      {DataDirectory: directory},
		`wildcard address "0.0.0.0:0"`: {DataDirectory: directory, ListenAddress: "0.0.0.0:0"},
		"repair delay is -1s":          {DataDirectory: directory, ListenAddress: "127.0.0.1:0", RepairDelay: -time.Second},
		"not a directory":              {DataDirectory: file, ListenAddress: "127.0.0.1:0"},
	} {
		_, err := node.Start(config)
		assert.ErrorContains(t, err, expectedText)
	}
}

func TestClusterOnSocketsRefusesAPortOrDirectoryInUse(t *testing.T) {
	authority := certificatetest.GenerateAuthority(t)
	connect := func(role certificate.Role) *rpc.Client {
		client := rpc.NewClient(rpc.ClientConfig{Network: rpc.TCPNetwork{}, TLS: certificatetest.IssueCredential(t, authority, role).NewClientTLS(nil)})
		t.Cleanup(client.Close)
		return client
	}
	config := node.Config{ListenAddress: "127.0.0.1:0", CacheBytes: engine.MinCacheBytes, Logger: slog.New(slog.DiscardHandler)}
	var addresses []string
	for range 3 {
		config.DataDirectory, config.Credential = t.TempDir(), certificatetest.IssueCredential(t, authority, certificate.RoleNode)
		require.NoError(t, access.CreateRegistry(config.DataDirectory, authority))
		started, err := node.Start(config)
		require.NoError(t, err)
		t.Cleanup(func() { assert.NoError(t, started.Close()) })
		addresses = append(addresses, started.GetAddress())
	}

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	require.ErrorContains(t, node.Initialize(ctx, connect(certificate.RoleWorker), addresses), "admin")
	admin := connect(certificate.RoleAdmin)
	require.NoError(t, node.InitializeWithLayout(ctx, admin, addresses, smallLayout))
	client := kvclient.New(kvclient.Config{RPC: admin, SeedAddresses: addresses})
	defer client.Close()
	putValue(t, client, "kept")

	_, err := node.Start(config)
	require.ErrorIs(t, err, engine.ErrDirectoryInUse)
	config.DataDirectory, config.ListenAddress = t.TempDir(), addresses[0]
	_, err = node.Start(config)
	require.ErrorContains(t, err, "address already in use")

	require.NoError(t, node.WaitUntilUsable(ctx, admin, addresses))
	assert.Equal(t, "kept", getValue(t, client))
}

func TestRestartNeedsNoJoinAddressAndNoSystemRange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{ConfigureNode: func(index int, config *node.Config) {
			if index < 3 {
				config.JoinAddresses = nil
			}
		}})
		// The test range moves to node 0 and two nodes that are not in the manifest.
		cluster.MoveReplica(testGroup, 1, cluster.AddNode())
		cluster.MoveReplica(testGroup, 2, cluster.AddNode())
		putValue(t, cluster.NewClient(), "before")

		cluster.CrashNode(0, 1, 2, 3, 4)
		cluster.RestartNode(0)
		restarted, err := node.Start(buildConfig(cluster, 3, "node3"))
		require.NoError(t, err)
		defer func() { assert.NoError(t, restarted.Close()) }()

		client := cluster.NewClient()
		assert.Equal(t, "before", getValue(t, client))
		putValue(t, client, "after")
		_, err = client.Get(t.Context(), wire.FirstSystemGroup, []byte("key"))
		assert.ErrorIs(t, err, kvclient.ErrUnavailable)
	})
}

func TestEveryNodeChangesItsAddressInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		prefix := "first"
		cluster := testcluster.Start(t, testcluster.Config{ConfigureNode: func(index int, config *node.Config) {
			config.ListenAddress, config.JoinAddresses = fmt.Sprint(prefix, index), nil
		}})
		client := cluster.NewClient()
		prefix = "second"
		for index := range 3 {
			cluster.CrashNode(index)
			putValue(t, client, fmt.Sprint(index))
			cluster.RestartNode(index)
			cluster.WaitUntilUsable()
			cluster.TransferLeadership(testGroup, index)
			assert.Equal(t, fmt.Sprint(index), getValue(t, client))
		}
	})
}

func TestStatusReportsFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{})
		putValue(t, cluster.NewClient(), "counted")
		status := cluster.GetStatus()
		assert.Positive(t, status.Ranges[1].SizeBytes)
		assert.Equal(t, 3*status.Nodes[0].CapacityBytes, status.CapacityBytes)

		cluster.CrashNode(2)
		cluster.WaitUntil("the failure is reported", func() bool {
			status = cluster.GetStatus()
			return status.UnderReplicatedRangeCount == 5 && status.UnavailableRangeCount == 0
		})
		assert.Equal(t, "unreachable", status.Nodes[2].Liveness)
		assert.Equal(t, 2*status.Nodes[0].CapacityBytes, status.CapacityBytes)

		cluster.CrashNode(1)
		cluster.WaitUntil("no range is available", func() bool { return cluster.GetStatus().UnavailableRangeCount == 5 })
		assert.False(t, slices.ContainsFunc(cluster.GetStatus().Ranges, func(r monitor.RangeStatus) bool { return r.Leader != 0 }))
	})
}
