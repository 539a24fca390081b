package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	iofs "io/fs"
	"log/slog"
	"os"
	"syscall"
	"time"

	"github.com/nereidfs/nereid/internal/base/config"
	"github.com/nereidfs/nereid/internal/cluster/connection"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/net/rpc"
)

// Config locates a cluster.
type Config struct {
	// Addresses names some nodes as HOST:PORT. One reachable node is enough.
	Addresses []string
	// CredentialPath is the file that 'nereid join' wrote. The client renews the certificate in it.
	CredentialPath string
	// KnownNodesPath is optional. The client records the current nodes in this file, and
	// finds the cluster through them after the nodes in Addresses have been replaced.
	KnownNodesPath string
	// Timeout bounds each request to the cluster, retries included. Zero selects 25 seconds.
	Timeout time.Duration
	// UsesLeases caches names and attributes under read leases, as a mount does. No
	// result is stale either way. Without it, every path reads the root directory at
	// one node, which limits the calls of all clients together. It is off by default
	// because a write waits up to 0.63 s for the lease of a process that has exited:
	// set it in a long-lived process. See journal/design/metadata-scale.md.
	UsesLeases bool
	// Umask holds the permissions that a new file or directory lacks, unless its directory has a default ACL.
	Umask iofs.FileMode
	// Logger may be nil.
	Logger *slog.Logger
}

// LoadConfig reads a client.toml file. If path is empty, it reads the file that
// the environment variable NEREID_CONFIG names, or else /etc/nereid/client.toml.
func LoadConfig(path string) (Config, error) {
	loaded, err := config.Load(path)
	return Config{Addresses: loaded.Addresses, CredentialPath: loaded.CredentialPath, KnownNodesPath: loaded.KnownNodesPath, Timeout: loaded.Timeout}, err
}

// Client is a session with a cluster. It is safe for concurrent use, and a process needs only one.
type Client struct {
	connection  *connection.Connection
	fileSystem  *fs.FileSystem
	credentials fs.Credentials
	// lifetime ends at Close.
	lifetime    context.Context
	endLifetime context.CancelCauseFunc
}

// Connect starts a session. ctx bounds only this call.
func Connect(ctx context.Context, clientConfig Config) (*Client, error) {
	return connectClient(ctx, clientConfig, connection.Options{UsesLeases: clientConfig.UsesLeases})
}

func connectClient(ctx context.Context, clientConfig Config, options connection.Options) (*Client, error) {
	credentials, err := fs.GetProcessCredentials()
	if err != nil {
		return nil, err
	}
	credentials.Umask = uint32(clientConfig.Umask.Perm())
	options.Network, options.Logger = rpc.TCPNetwork{}, cmp.Or(clientConfig.Logger, slog.New(slog.DiscardHandler))
	opened, err := connection.Open(ctx, config.Client{
		Addresses:      clientConfig.Addresses,
		CredentialPath: clientConfig.CredentialPath,
		KnownNodesPath: clientConfig.KnownNodesPath,
		Timeout:        clientConfig.Timeout,
	}, options)
	if err != nil {
		return nil, err
	}
	lifetime, endLifetime := context.WithCancelCause(context.Background())
	return &Client{connection: opened, fileSystem: opened.FileSystem, credentials: credentials, lifetime: lifetime, endLifetime: endLifetime}, nil
}

// Close ends the session. Its open files become unusable, and its uncommitted transactions abort.
func (c *Client) Close() error {
	c.endLifetime(iofs.ErrClosed)
	c.connection.Close()
	return nil
}

// Wait waits for each of paths in turn, until it exists. It is woken by the commit
// that creates a path, does not poll, and outlasts outages. It fails when ctx ends, the
// client is closed, or its credential is revoked.
func (c *Client) Wait(ctx context.Context, paths ...string) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(c.lifetime, func() { cancel(iofs.ErrClosed) })()
	for _, path := range paths {
		err := fs.WaitForPath(ctx, c.connection.KV, c.credentials, path)
		if err != nil && ctx.Err() != nil {
			return &iofs.PathError{Op: "wait", Path: path, Err: context.Cause(ctx)}
		} else if err != nil {
			return newPathError("wait", path, err)
		}
	}
	return nil
}

// Wait is Client.Wait for a process that makes no other call. It starts no
// session, and so spares the cluster the heartbeats of one.
func Wait(ctx context.Context, clientConfig Config, paths ...string) error {
	waiter, err := connectClient(ctx, clientConfig, connection.Options{OmitsSession: true, OutlastsOutage: true})
	if err != nil {
		return err
	}
	defer waiter.Close()
	return waiter.Wait(ctx, paths...)
}

// convertError reduces an error of package fs to its errno. EIO keeps its cause,
// which the errno does not explain.
func convertError(err error) error {
	if errno := fs.GetErrno(err); errno != syscall.EIO {
		return errno
	}
	if errors.Is(err, rpc.ErrClosed) {
		err = iofs.ErrClosed
	}
	return fmt.Errorf("%w: %w", syscall.EIO, err)
}

// newPathError returns nil if err is nil.
func newPathError(operation, path string, err error) error {
	if err == nil {
		return nil
	}
	return &iofs.PathError{Op: operation, Path: path, Err: convertError(err)}
}

// newLinkError returns nil if err is nil.
func newLinkError(operation, oldPath, newPath string, err error) error {
	if err == nil {
		return nil
	}
	return &os.LinkError{Op: operation, Old: oldPath, New: newPath, Err: convertError(err)}
}
