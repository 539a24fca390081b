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

	"github.com/nereidfs/nereid/internal/base/config"
	"github.com/nereidfs/nereid/internal/base/diskcache"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
)

// Connection is a session with a cluster.
type Connection struct {
	KV *kvclient.Client
	// FileSystem is nil with Options.OmitsSession.
	FileSystem *fs.FileSystem
	// DiskCache is nil without Options.DiskCache.
	DiskCache *diskcache.Cache
	client    *Client
}

// Options configures a Connection.
type Options struct {
	Network rpc.Network
	Logger  *slog.Logger
	// UsesLeases is kv.Config.UsesLeases.
	UsesLeases bool
	// MaxReadCacheBytes is the field of the same name in fs.Config.
	MaxReadCacheBytes int64
	// DiskCache is ignored without a Path. Its Namespace becomes the cluster ID.
	DiskCache diskcache.Config
	// OmitsSession connects to the store only, so that an idle connection sends no heartbeats.
	OmitsSession bool
	// OutlastsOutage makes Open wait for a majority and a filesystem until its context ends, instead of for one timeout.
	OutlastsOutage bool
	// Name follows the host name in the lists of clients. It defaults to the program and its process ID.
	Name string
}

// Open connects to the cluster that client describes.
func Open(ctx context.Context, client config.Client, options Options) (*Connection, error) {
	hostName, _ := os.Hostname()
	options.Name = hostName + ":" + cmp.Or(options.Name, fmt.Sprintf("%s[%d]", filepath.Base(os.Args[0]), os.Getpid()))
	dialed, err := Dial(ctx, client, options)
	if err != nil {
		return nil, err
	}
	kvConfig := kvclient.Config{RPC: dialed.RPC, SeedAddresses: dialed.Addresses, Timeout: client.Timeout, UsesLeases: options.UsesLeases, Logger: options.Logger}
	if identity := dialed.Credential.GetIdentity(); identity.Role == certificate.RoleReadOnly {
		kvConfig.OwnerID = uint64(identity.ID)
	}
	kvConfig.DetectsRestore = true
	kvClient := kvclient.New(kvConfig)
	opened := &Connection{KV: kvClient, client: dialed}
	err = fs.WaitUntilFormatted(ctx, kvClient)
	for options.OutlastsOutage && (kvclient.IsOutage(err) || errors.Is(err, fs.ErrNotFormatted)) && ctx.Err() == nil {
		err = fs.WaitUntilFormatted(ctx, kvClient)
	}
	if err == nil && options.DiskCache.Path != "" {
		options.DiskCache.Namespace = dialed.RPC.GetAdoptedClusterID()
		if opened.DiskCache, err = diskcache.Open(options.DiskCache, options.Logger); err != nil {
			opened.Close()
			return nil, err
		}
	}
	if err == nil && !options.OmitsSession {
		opened.FileSystem, err = fs.Open(ctx, fs.Config{KV: kvClient, ClientName: options.Name, Logger: options.Logger, MaxReadCacheBytes: options.MaxReadCacheBytes, DiskCache: opened.DiskCache})
	}
	if err != nil {
		opened.Close()
		return nil, fmt.Errorf("connect to the cluster at %s: %w", strings.Join(dialed.Addresses, ", "), err)
	}
	return opened, nil
}

// Close ends the session, which releases its open files and locks.
func (c *Connection) Close() {
	if c.FileSystem != nil {
		c.FileSystem.Close()
	}
	c.DiskCache.Close()
	c.KV.Close()
	c.client.Close()
}
