package node

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/cluster/access"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/storage/vfs"
)

// Config configures a Node. Only DataDirectory and ListenAddress are required.
type Config struct {
	// DataDirectory holds all state of the node. It is created if it is absent.
	DataDirectory string
	// EngineDirectory, if not empty, holds the engine and its log instead. It needs the operating system's FS.
	EngineDirectory string
	ListenAddress   string
	// AdvertiseAddress is the address that peers and clients dial. It defaults to the listener's address.
	AdvertiseAddress string
	// JoinAddresses names members of the cluster. A node with an empty disk joins through
	// the first of them that is a member. A restarted node needs them only if all its peers have new addresses.
	JoinAddresses []string
	// FailureDomain names the machines that fail together. The default is the host of the advertised address.
	FailureDomain string
	// Version is the version of the program. It is only reported.
	Version string
	// TrustsCopiedDirectory lets a node on a copy of its data directory serve before every
	// peer has confirmed the copy. If the copy is old, acknowledged writes can be lost.
	// It is for a copy that was taken from a stopped node while a peer is lost (journal/design/restored-disks.md).
	TrustsCopiedDirectory bool
	// MarkerDirectory, if not empty, records how far the node has written. On another filesystem than
	// DataDirectory, it reveals a rollback to a disk snapshot. Nodes may share it, and losing it is harmless.
	MarkerDirectory string

	// Credential is nil only on an in-memory network, where the node has no TLS and no access service.
	Credential *certificate.Credential
	// CertificateLifetime applies to the certificates that the node issues. Zero selects access.DefaultCertificateLifetime.
	CertificateLifetime time.Duration

	// CacheBytes, CapacityBytes, SegmentBytes and SplitBytes are passed to the
	// engine, the payload store and the store. Zero selects their defaults.
	CacheBytes    int64
	CapacityBytes int64
	SegmentBytes  int64
	SplitBytes    int64
	// HotHolderCount is kvserver.Config.HotHolderCount. Tests lower it.
	HotHolderCount int
	// MaxReadCacheBytes is payloadserver.Config.MaxCacheBytes.
	MaxReadCacheBytes int64

	// RepairDelay is how long a node stays unreachable before its replicas are
	// created elsewhere. Zero selects DefaultRepairDelay.
	RepairDelay time.Duration
	// MergeDelay is how long two ranges stay small and idle before they merge. Zero selects placement.DefaultMergeDelay.
	MergeDelay time.Duration
	// ScrubInterval is the time between two verifications of the whole disk. Zero selects DefaultScrubInterval.
	ScrubInterval time.Duration
	// DisablesPlacement and DisablesMaintenance stop background work, so that a test controls every change.
	DisablesPlacement   bool
	DisablesMaintenance bool
	// DisablesRelays keeps the node's connections direct, so that a test can separate two nodes that both reach a third.
	DisablesRelays bool

	// Network, FS and Clock default to the implementations of the operating system.
	Network rpc.Network
	FS      vfs.FS
	Clock   clock.Clock
	Logger  *slog.Logger
	// OnFatal is called after a disk error that the node cannot survive. It should exit the process.
	OnFatal func(error)
	// OnRestartRequest is called when an administrator restarts the node. It must not block.
	OnRestartRequest func()
}

// DefaultRepairDelay exceeds the time that a restart of the process needs. A longer
// outage costs little, because repair is throttled and stops when the node returns.
const DefaultRepairDelay = time.Minute

// DefaultScrubInterval is the default of Config.ScrubInterval.
const DefaultScrubInterval = 24 * time.Hour

// applyDefaults returns config with its optional dependencies filled in.
func (config Config) applyDefaults() Config {
	config.RepairDelay = cmp.Or(config.RepairDelay, DefaultRepairDelay)
	config.ScrubInterval = cmp.Or(config.ScrubInterval, DefaultScrubInterval)
	config.CertificateLifetime = cmp.Or(config.CertificateLifetime, access.DefaultCertificateLifetime)
	config.Network = cmp.Or[rpc.Network](config.Network, rpc.TCPNetwork{})
	config.FS = cmp.Or(config.FS, vfs.Default)
	config.Clock = cmp.Or(config.Clock, clock.NewSystem())
	config.Logger = cmp.Or(config.Logger, slog.Default())
	return config
}

func (config Config) validate() error {
	switch {
	case config.DataDirectory == "":
		return errors.New("data directory is empty")
	case config.ListenAddress == "":
		return errors.New("listen address is empty")
	case config.RepairDelay < 0:
		return fmt.Errorf("repair delay is %v, expected a positive duration", config.RepairDelay)
	case config.ScrubInterval < 0:
		return fmt.Errorf("scrub interval is %v, expected a positive duration", config.ScrubInterval)
	case isWildcard(cmp.Or(config.AdvertiseAddress, config.ListenAddress)):
		return fmt.Errorf("peers cannot dial the wildcard address %q: set an advertise address with a host",
			cmp.Or(config.AdvertiseAddress, config.ListenAddress))
	}
	return nil
}

func isWildcard(address string) bool {
	host, _, err := net.SplitHostPort(address)
	return err == nil && (host == "" || net.ParseIP(host).IsUnspecified())
}
