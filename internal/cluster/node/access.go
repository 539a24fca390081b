package node

import (
	"slices"

	"github.com/nereidfs/nereid/internal/cluster/access"
	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// openEndpoints creates the server and the client. With a credential, both use TLS and enforce revocations.
func (i *instance) openEndpoints() (err error) {
	config := i.config
	serverConfig := rpc.ServerConfig{Network: config.Network, Address: config.ListenAddress, Credential: config.Credential, Logger: config.Logger}
	serverConfig.IsStalled = func() bool {
		m := i.services.Load()
		return m != nil && (m.store.GetHost().IsStalled() || m.gossip.HasMissedRecovery())
	}
	serverConfig.AnswerGreeting = i.greeter.AnswerGreeting
	if err := i.openClient(i.greeter.GreetServer); err != nil {
		return err
	}
	serverConfig.Relay = &rpc.RelayConfig{Client: i.client, IsDestination: func(address string) bool { return slices.Contains(i.listPeerAddresses(), address) }}
	if i.access != nil {
		serverConfig.AdmitPeer, serverConfig.AuthorizeCall = i.access.AdmitPeer, i.access.AdmitCall
	}
	i.server, err = rpc.NewServer(serverConfig)
	return err
}

// openClient sets client and access. greet is the field of the same name in rpc.ClientConfig.
func (i *instance) openClient(greet func(rpc.Exchange) error) (err error) {
	config := i.config
	clientConfig := rpc.ClientConfig{Network: config.Network, Greet: greet, Logger: config.Logger}
	if !config.DisablesRelays {
		clientConfig.ListRelays = i.listPeerAddresses
	}
	if config.Credential != nil {
		i.access, err = access.OpenService(access.ServiceConfig{
			Credential:            config.Credential,
			DataDirectory:         config.DataDirectory,
			MarkerDirectory:       config.MarkerDirectory,
			GetManifest:           i.getManifest,
			SeedAddresses:         config.JoinAddresses,
			CertificateLifetime:   config.CertificateLifetime,
			Logger:                config.Logger,
			OnRevoked:             i.fail,
			ListLiveAddresses:     i.listLiveAddresses,
			ListRetainedAddresses: func() []string { return i.listNodeAddresses(gossip.Node.IsRetained) },
		})
		if err != nil {
			return err
		}
		clientConfig.TLS = config.Credential.NewClientTLS(i.access.AdmitNode)
	}
	i.client = rpc.NewClient(clientConfig)
	return nil
}

// getManifest returns nil unless the store is open and belongs to a cluster.
func (i *instance) getManifest() *wire.ClusterManifest {
	if i.identity == nil {
		return nil
	}
	return i.identity.GetRecord().Manifest
}

// listPeerAddresses returns the addresses of the other members, whatever their liveness.
func (i *instance) listPeerAddresses() []string {
	return i.listNodeAddresses(func(clusterNode gossip.Node) bool { return clusterNode.Record.NodeId != i.self.NodeId })
}

func (i *instance) listLiveAddresses() []string {
	return i.listNodeAddresses(func(clusterNode gossip.Node) bool { return clusterNode.Liveness == gossip.Live })
}

func (i *instance) listNodeAddresses(isSelected func(gossip.Node) bool) (addresses []string) {
	m := i.services.Load()
	if m == nil {
		return nil
	}
	for _, clusterNode := range m.gossip.ListNodes() {
		if isSelected(clusterNode) {
			addresses = append(addresses, clusterNode.Record.Address)
		}
	}
	return addresses
}

// startAccess starts the access service and, on the first node of a new cluster, the formation.
func (i *instance) startAccess() {
	if i.access == nil {
		return
	}
	i.access.Attach(i.server, i.client, i.self.Address)
	i.tasks.Go(func() { i.access.Run(i.lifetime) })
	i.tasks.Go(func() {
		if err := i.formCluster(); err != nil {
			i.fail(err)
		}
	})
}
