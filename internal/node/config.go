package node

import (
	"crypto/tls"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nereidfs/nereid/internal/clock"
	"github.com/nereidfs/nereid/internal/rpc"
)

// Config configures a Node. Only DataDirectory and ListenAddress are required.
type Config struct {
	// DataDirectory holds all state of the node. It is created if it is absent.
	DataDirectory string
	ListenAddress string
	// AdvertiseAddress is the address that peers and clients dial. It defaults to the listener's address.
	AdvertiseAddress string
	// JoinAddresses names members of the cluster. A node with an empty disk joins through
	// the first of them that is a member. A restarted node needs them only if all its peers have new addresses.
	JoinAddresses []string
	// FailureDomain names the machines that fail together. By default the node is a domain of its own.
	FailureDomain string

	// ServerTLS and ClientTLS are nil only on an in-memory network.
	ServerTLS *tls.Config
	ClientTLS *tls.Config

	// CacheBytes, CapacityBytes, SegmentBytes and SplitBytes are passed to the
	// engine, the payload store and the store. Zero selects their defaults.
	CacheBytes    int64
	CapacityBytes int64
	SegmentBytes  int64
	SplitBytes    int64

	// RepairDelay is how long a node stays unreachable before its replicas are
	// created elsewhere. Zero selects DefaultRepairDelay.
	RepairDelay time.Duration
	// DisablesPlacement and DisablesMaintenance stop background work, so that a test controls every change.
	DisablesPlacement   bool
	DisablesMaintenance bool

	// Network, FS and Clock default to those of the operating system.
	Network rpc.Network
	FS      vfs.FS
	Clock   clock.Clock
	Logger  *slog.Logger
	// OnFatal is called after a disk error that the node cannot survive. It should exit the process.
	OnFatal func(error)
}

// DefaultRepairDelay exceeds the time that a machine needs to reboot.
const DefaultRepairDelay = 5 * time.Minute
