package connection

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"

	"github.com/nereidfs/nereid/internal/access"
	"github.com/nereidfs/nereid/internal/certificate"
	"github.com/nereidfs/nereid/internal/config"
	"github.com/nereidfs/nereid/internal/rpc"
)

// Client is an RPC client whose certificate is renewed until Close.
type Client struct {
	RPC        *rpc.Client
	Credential *certificate.Credential
	// Addresses are the configured nodes.
	Addresses []string

	stopRenewal context.CancelFunc
	renewal     sync.WaitGroup
}

// Dial loads the credential and renews it if that is due. It fails only if the
// cause is certain, so it succeeds while the nodes are silent. ctx bounds only this call.
// Of options it uses Network, Logger and Name, which are optional.
func Dial(ctx context.Context, clientConfig config.Client, options Options) (*Client, error) {
	network, logger := cmp.Or[rpc.Network](options.Network, rpc.TCPNetwork{}), cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if err := clientConfig.Validate(); err != nil {
		return nil, err
	}
	credential, err := certificate.LoadCredential(clientConfig.CredentialPath)
	if err != nil {
		return nil, err
	}
	renewer := access.Renewer{Credential: credential, Path: clientConfig.CredentialPath, Network: network, Addresses: clientConfig.Addresses, Logger: logger}
	if err := renewer.RenewIfDue(ctx); err != nil {
		return nil, err
	}
	rpcClient := rpc.NewClient(rpc.ClientConfig{Network: network, TLS: credential.NewClientTLS(nil), Logger: logger})
	rpcClient.SetName(options.Name)
	if err := access.CheckAccess(ctx, rpcClient, clientConfig.Addresses); err != nil {
		rpcClient.Close()
		return nil, fmt.Errorf("connect to the cluster: %w", err)
	}
	lifetime, stopRenewal := context.WithCancel(context.WithoutCancel(ctx))
	client := &Client{RPC: rpcClient, Credential: credential, Addresses: clientConfig.Addresses, stopRenewal: stopRenewal}
	client.renewal.Go(func() { renewer.Run(lifetime) })
	return client, nil
}

// Close fails the outstanding calls.
func (c *Client) Close() {
	c.stopRenewal()
	c.renewal.Wait()
	c.RPC.Close()
}
