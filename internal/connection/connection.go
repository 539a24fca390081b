// Package connection assembles the client side of a cluster from a configuration:
// the RPC client with its certificates, the store client and the filesystem.
package connection

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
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
	KV *kv.Client
	// FileSystem is nil with Options.OmitsSession.
	FileSystem *fs.FileSystem
	rpc        *rpc.Client
}

// Options configures a Connection.
type Options struct {
	Network rpc.Network
	Logger  *slog.Logger
	// UsesLeases is kv.Config.UsesLeases.
	UsesLeases bool
	// OmitsSession connects to the store only, so that an idle connection sends no heartbeats.
	OmitsSession bool
	// Name follows the host name in the lists of clients. It defaults to the program and its process ID.
	Name string
}

// Open connects to the cluster that client describes.
func Open(ctx context.Context, client config.Client, options Options) (*Connection, error) {
	if err := client.Validate(); err != nil {
		return nil, err
	}
	rpcClient, err := NewRPCClient(client.CertificateDirectory, certificate.RoleWorker, options.Network, options.Logger)
	if err != nil {
		return nil, err
	}
	hostName, _ := os.Hostname()
	rpcClient.SetName(hostName + ":" + cmp.Or(options.Name, fmt.Sprintf("%s[%d]", filepath.Base(os.Args[0]), os.Getpid())))
	kvClient := kv.New(kv.Config{RPC: rpcClient, SeedAddresses: client.Addresses, Timeout: client.Timeout, UsesLeases: options.UsesLeases, Logger: options.Logger})
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go detectRejection(ctx, rpcClient, client.Addresses, cancel)
	var fileSystem *fs.FileSystem
	if options.OmitsSession {
		err = fs.CheckFormat(ctx, kvClient)
	} else {
		fileSystem, err = fs.Open(ctx, fs.Config{KV: kvClient, Logger: options.Logger})
	}
	if err != nil {
		if cause := context.Cause(ctx); errors.Is(cause, rpc.ErrHandshake) {
			err = cause
		}
		kvClient.Close()
		rpcClient.Close()
		return nil, fmt.Errorf("connect to the cluster at %s: %w", strings.Join(client.Addresses, ", "), err)
	}
	return &Connection{KV: kvClient, FileSystem: fileSystem, rpc: rpcClient}, nil
}

// detectRejection calls onRejection if every address rejects the handshake. The
// store client would retry until its timeout, because to it one rejection may
// only mean that an address has passed to another cluster.
func detectRejection(ctx context.Context, client *rpc.Client, addresses []string, onRejection func(error)) {
	var err error
	for _, address := range addresses {
		if _, err = client.Call(ctx, address, kv.MethodGetSpace, nil, nil, nil); !errors.Is(err, rpc.ErrHandshake) {
			return
		}
	}
	onRejection(err)
}

// Close ends the session, which releases its open files and locks.
func (c *Connection) Close() {
	if c.FileSystem != nil {
		c.FileSystem.Close()
	}
	c.KV.Close()
	c.rpc.Close()
}
