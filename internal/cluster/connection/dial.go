package connection

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"github.com/nereidfs/nereid/internal/base/config"
	"github.com/nereidfs/nereid/internal/cluster/access"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
)

// Client is an RPC client whose certificate and known nodes are kept current until Close.
type Client struct {
	RPC        *rpc.Client
	Credential *certificate.Credential
	// Addresses are the known and the configured nodes, first the nodes that were live at Dial.
	Addresses []string

	stopTasks context.CancelFunc
	tasks     sync.WaitGroup
}

// Dial loads the credential and renews it if a renewal is due. It fails only if the
// cause is certain, so it succeeds while the nodes do not answer. ctx bounds only this call.
// Of options it uses Network, Logger, Name and OmitsSession, which are optional.
func Dial(ctx context.Context, clientConfig config.Client, options Options) (*Client, error) {
	network, logger := cmp.Or[rpc.Network](options.Network, rpc.TCPNetwork{}), cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if err := clientConfig.Validate(); err != nil {
		return nil, err
	}
	credential, err := certificate.LoadCredential(clientConfig.CredentialPath)
	if err != nil {
		return nil, err
	}
	nodes := loadKnownNodes(clientConfig, logger)
	renewer := access.Renewer{Credential: credential, Network: network, Addresses: nodes.listAddresses(), Logger: logger}
	if err := renewer.RenewIfDue(ctx); err != nil {
		return nil, err
	}
	var rpcClient *rpc.Client
	initialAddresses := nodes.listAddresses()
	listRelays := func() []string { return slices.Concat(initialAddresses, rpcClient.ListConnectedAddresses()) }
	rpcClient = rpc.NewClient(rpc.ClientConfig{Network: network, TLS: credential.NewClientTLS(nil), AdoptsClusterID: true, ListRelays: listRelays, Logger: logger})
	rpcClient.SetName(options.Name)
	if err := nodes.refresh(ctx, rpcClient); err != nil {
		rpcClient.Close()
		return nil, fmt.Errorf("connect to the cluster: %w", err)
	}
	lifetime, stopTasks := context.WithCancel(context.WithoutCancel(ctx))
	client := &Client{RPC: rpcClient, Credential: credential, Addresses: nodes.listAddresses(), stopTasks: stopTasks}
	renewer.Client = rpcClient
	renewer.FollowAuthority(ctx)
	client.tasks.Go(func() { renewer.Run(lifetime) })
	if clientConfig.KnownNodesPath != "" && !options.OmitsSession {
		client.tasks.Go(func() { nodes.runRefreshes(lifetime, rpcClient) })
	}
	return client, nil
}

// Close fails the outstanding calls.
func (c *Client) Close() {
	c.stopTasks()
	c.tasks.Wait()
	c.RPC.Close()
}
