package testcluster

import (
	"fmt"
	"sync"

	"github.com/nereidfs/nereid/internal/kv/chunkclient"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
)

// Client is a client process with its own network endpoint.
type Client struct {
	// Name is the name of the endpoint in Cluster.Network.
	Name   string
	KV     *kvclient.Client
	Chunks *chunkclient.Client
	RPC    *rpc.Client

	endpoint  *memnet.Endpoint
	closeOnce sync.Once
}

// StartClient returns a new client, which is closed when the test ends.
func (c *Cluster) StartClient() *Client {
	addresses := c.ListAddresses()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	client := &Client{Name: fmt.Sprintf("client%d", len(c.clients))}
	logger := c.logger.With("process", client.Name)
	client.endpoint = c.Network.NewEndpoint(client.Name)
	rpcConfig := rpc.ClientConfig{Network: client.endpoint, AdoptsClusterID: true, Logger: logger}
	if c.config.UsesRelays {
		rpcConfig.ListRelays = func() []string { return addresses }
	}
	client.RPC = rpc.NewClient(rpcConfig)
	config := kvclient.Config{RPC: client.RPC, SeedAddresses: addresses, UsesLeases: true, DetectsRestore: true, Logger: logger}
	if c.config.ConfigureClient != nil {
		c.config.ConfigureClient(&config)
	}
	client.KV = kvclient.New(config)
	client.Chunks = chunkclient.New(client.KV)
	c.clients = append(c.clients, client)
	return client
}

// NewClient returns the store client of a new Client.
func (c *Cluster) NewClient() *kvclient.Client { return c.StartClient().KV }

// Crash cuts the client off for good. Its goroutines keep running, but nothing that they send arrives.
func (c *Client) Crash() { c.endpoint.Crash() }

// Close stops the client before the test ends.
func (c *Client) Close() {
	c.closeOnce.Do(func() {
		c.KV.Close()
		c.RPC.Close()
	})
}
