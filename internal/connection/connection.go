// Package connection assembles the client side of a cluster from a configuration:
// the RPC client with its certificates, the store client and the filesystem.
package connection

import (
	"context"
	"fmt"
	"log/slog"
	"strings"

	"github.com/nereidfs/nereid/internal/certificate"
	"github.com/nereidfs/nereid/internal/config"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/kv"
	"github.com/nereidfs/nereid/internal/rpc"
)

// NewRPCClient returns a client that presents the certificate of role.
func NewRPCClient(certificateDirectory string, role certificate.Role, network rpc.Network, logger *slog.Logger) (*rpc.Client, error) {
	tlsConfig, err := certificate.LoadClientTLS(certificateDirectory, role)
	if err != nil {
		return nil, err
	}
	return rpc.NewClient(rpc.ClientConfig{Network: network, TLS: tlsConfig, Logger: logger}), nil
}

// Connection is a session with a cluster, in the worker role.
type Connection struct {
	KV         *kv.Client
	FileSystem *fs.FileSystem
	rpc        *rpc.Client
}

// Open connects to the cluster that client describes.
func Open(ctx context.Context, client config.Client, network rpc.Network, logger *slog.Logger) (*Connection, error) {
	if err := client.Validate(); err != nil {
		return nil, err
	}
	rpcClient, err := NewRPCClient(client.CertificateDirectory, certificate.RoleWorker, network, logger)
	if err != nil {
		return nil, err
	}
	kvClient := kv.New(kv.Config{RPC: rpcClient, SeedAddresses: client.Addresses, Timeout: client.Timeout, Logger: logger})
	fileSystem, err := fs.Open(ctx, fs.Config{KV: kvClient, Logger: logger})
	if err != nil {
		kvClient.Close()
		rpcClient.Close()
		return nil, fmt.Errorf("connect to the cluster at %s: %w", strings.Join(client.Addresses, ", "), err)
	}
	return &Connection{KV: kvClient, FileSystem: fileSystem, rpc: rpcClient}, nil
}

// Close ends the session, which releases its open files and locks.
func (c *Connection) Close() {
	c.FileSystem.Close()
	c.KV.Close()
	c.rpc.Close()
}
