package access

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/randomid"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/certificate/certificatetest"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// startService starts one with node0 as its seed, as a member of a cluster of node0 to node2.
func startService(t *testing.T, network *memnet.Network, authority certificate.Authority, address string, hasRegistry bool) *Service {
	directory := t.TempDir()
	if hasRegistry {
		require.NoError(t, CreateRegistry(directory, authority))
	}
	logger := slog.New(slog.DiscardHandler)
	credential, err := authority.IssueCredential(setLifetime(certificate.Identity{ID: certificate.ID(randomid.GenerateSecure(64)), Name: address, Role: certificate.RoleNode}, time.Hour))
	require.NoError(t, err)
	service, err := OpenService(ServiceConfig{
		Credential: credential, DataDirectory: directory, SeedAddresses: []string{"node0"}, Logger: logger,
		ListRetainedAddresses: func() []string { return []string{"node0", "node1", "node2"} },
	})
	require.NoError(t, err)
	endpoint := network.NewEndpoint(address)
	server, err := rpc.NewServer(rpc.ServerConfig{Network: endpoint, Address: address, Logger: logger})
	require.NoError(t, err)
	client := rpc.NewClient(rpc.ClientConfig{Network: endpoint, Logger: logger})
	service.Attach(server, client, address)
	server.Start()
	var task sync.WaitGroup
	task.Go(func() { service.Run(t.Context()) })
	t.Cleanup(func() {
		task.Wait()
		client.Close()
		server.Close()
	})
	<-service.synchronized
	return service
}

func startServices(t *testing.T, network *memnet.Network) (services []*Service) {
	authority := certificatetest.GenerateAuthority(t)
	for index := range 3 {
		services = append(services, startService(t, network, authority, fmt.Sprint("node", index), index == 0))
	}
	return services
}

func generateWorker() certificate.Peer {
	return certificate.Peer{Identity: setLifetime(certificate.Identity{ID: certificate.ID(randomid.GenerateSecure(64)), Name: "worker", Role: certificate.RoleWorker}, time.Hour)}
}

func TestNodeWithoutARegistryAdmitsNoClientUntilAnExchange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, authority, revoked := memnet.New(1), certificatetest.GenerateAuthority(t), generateWorker()
		network.Isolate("node0")
		emptied, peer := startService(t, network, authority, "node0", false), startService(t, network, authority, "node1", true)
		record := buildCredentialRecord(revoked.Identity)
		record.RevocationTime = time.Now().Unix()
		require.NoError(t, peer.applyRecords(record))
		require.Error(t, emptied.AdmitPeer(revoked))

		network.Heal()
		time.Sleep(time.Minute)
		require.ErrorIs(t, emptied.AdmitPeer(revoked), rpc.ErrRevoked)
		require.NoError(t, emptied.AdmitPeer(generateWorker()))
	})
}

func TestNodesWithoutARegistryWaitForEveryMember(t *testing.T) {
	for name, hasRegistry := range map[string]bool{"one has a registry": true, "none has a registry": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network, authority := memnet.New(1), certificatetest.GenerateAuthority(t)
				emptied := []*Service{startService(t, network, authority, "node0", false), startService(t, network, authority, "node1", false)}
				for _, service := range emptied {
					require.Error(t, service.AdmitPeer(generateWorker()))
					require.NoFileExists(t, service.registry.path)
				}
				for _, service := range append(emptied, startService(t, network, authority, "node2", hasRegistry)) {
					require.NoError(t, service.AdmitPeer(generateWorker()))
				}
			})
		})
	}
}

func TestCallOfTheNodeRoleWaitsForTheRevocations(t *testing.T) {
	for _, request := range []rpc.Message{&wire.CreateTokenRequest{}, &wire.RangeRequest{}} {
		synctest.Test(t, func(t *testing.T) {
			network, authority, revoked := memnet.New(1), certificatetest.GenerateAuthority(t), generateWorker().Identity
			revoked.Role = certificate.RoleNode
			network.Isolate("node0")
			emptied, peer := startService(t, network, authority, "node0", false), startService(t, network, authority, "node1", true)
			record := buildCredentialRecord(revoked)
			record.RevocationTime = time.Now().Unix()
			require.NoError(t, peer.applyRecords(record))
			time.AfterFunc(time.Second, network.Heal)
			require.NoError(t, emptied.AdmitCall(peer.config.Credential.GetIdentity(), &wire.ExchangeAccessRequest{}))
			require.ErrorIs(t, emptied.AdmitCall(revoked, request), rpc.ErrRevoked)
			require.NoError(t, emptied.AdmitCall(peer.config.Credential.GetIdentity(), request))
		})
	}
}

func TestUnansweredExchangesDoNotDelayTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := memnet.New(1)
		startServices(t, network)
		time.Sleep(time.Minute)
		var exchangeCount atomic.Int64
		network.SetMessageFaults(memnet.MessageFaults{DelayProbability: 1, MinDelay: time.Minute, MaxDelay: time.Hour, Matches: func(source, _ string, method rpc.Method) bool {
			if source == "node0" && method == methodExchange {
				exchangeCount.Add(1)
			}
			return true
		}})
		time.Sleep(20*exchangeInterval + exchangeInterval/2)
		require.GreaterOrEqual(t, exchangeCount.Load(), int64(20))
	})
}

func TestIsolatedNodeRefusesARevokedCredentialOnceItReachesAPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := memnet.New(1)
		services := startServices(t, network)
		worker := generateWorker()
		require.NoError(t, services[0].AdmitPeer(worker))
		network.Isolate("node2")
		_, _, err := services[0].handleRevoke(context.Background(), &wire.RevokeRequest{Id: uint64(worker.ID)}, nil)
		require.NoError(t, err)
		require.ErrorIs(t, services[1].AdmitPeer(worker), rpc.ErrRevoked)
		time.Sleep(time.Minute)
		require.NoError(t, services[2].AdmitPeer(generateWorker()), "it may be the only survivor")
		network.Heal()
		time.Sleep(time.Minute)
		require.ErrorIs(t, services[2].AdmitPeer(worker), rpc.ErrRevoked)
	})
}

func TestRestoreOfTheDataDirectoryReadmitsNoCredential(t *testing.T) {
	authority, worker, retired := certificatetest.GenerateAuthority(t), generateWorker(), generateWorker()
	retired.Role = certificate.RoleNode
	credential, err := authority.IssueCredential(setLifetime(certificate.Identity{ID: certificate.ID(randomid.GenerateSecure(64)), Name: "node", Role: certificate.RoleNode}, time.Hour))
	require.NoError(t, err)
	config := ServiceConfig{Credential: credential, MarkerDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	openBackup := func() *Service {
		config.DataDirectory = t.TempDir()
		require.NoError(t, CreateRegistry(config.DataDirectory, authority))
		service, err := OpenService(config)
		require.NoError(t, err)
		return service
	}
	original := openBackup()
	for _, peer := range []certificate.Peer{worker, retired} {
		record := buildCredentialRecord(peer.Identity)
		record.RevocationTime = time.Now().Unix()
		require.NoError(t, original.applyRecords(record))
	}
	restored := openBackup()
	require.ErrorIs(t, restored.checkRevocation(worker.Identity), rpc.ErrRevoked)
	require.ErrorIs(t, restored.checkRevocation(retired.Identity), rpc.ErrRevoked)
}
