package kvclient

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/kv/routing"
	"github.com/nereidfs/nereid/internal/net/flowcontrol"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// maxRequestBytes admits the largest transaction with its leased reads.
	maxRequestBytes = wire.MaxTransactionSize + 2*wire.MaxLeasedReadCount*wire.MaxKeySize
	// locateCallWeight accounts for a response with thousands of routes.
	locateCallWeight = 16
)

// The methods that every node serves.
var (
	MethodExecute     = rpc.Method{ID: 1, Name: "execute", Class: rpc.ClassRequest, MaxRequestBytes: maxRequestBytes}
	MethodExecuteBulk = rpc.Method{ID: 2, Name: "execute bulk", Class: rpc.ClassBulk, MaxRequestBytes: maxRequestBytes}
	MethodLocate      = rpc.Method{ID: 3, Name: "locate", Class: rpc.ClassRequest, CallWeight: locateCallWeight}
	MethodGetSpace    = rpc.Method{ID: 4, Name: "get space", Class: rpc.ClassRequest}
	MethodPollRecalls = rpc.Method{ID: 5, Name: "poll recalls", Class: rpc.ClassRequest, IsLongPoll: true, IsOnePerClient: true}
	MethodWatch       = rpc.Method{ID: 6, Name: "watch", Class: rpc.ClassRequest, IsLongPoll: true, MaxRequestBytes: maxRequestBytes}
	// MethodListNodeAddresses has no request. Its wire.LocateResponse has no routes.
	MethodListNodeAddresses = rpc.Method{ID: 7, Name: "list node addresses", Class: rpc.ClassRequest}
)

// DefaultTimeout limits one call, retries included.
const DefaultTimeout = 25 * time.Second

// Config configures a Client.
type Config struct {
	RPC *rpc.Client
	// SeedAddresses are nodes to ask for routes. One reachable node is enough.
	SeedAddresses []string
	// Timeout limits one call. 0 selects DefaultTimeout.
	Timeout time.Duration
	// UsesLeases makes ReadCached keep results under read leases. It suits a long-lived client, because
	// when the client ends, a write to a key that it has just read waits for the lease to expire.
	UsesLeases bool
	// DetectsRestore makes every call fail with ErrStateLost once a range lacks a change that the client has seen.
	DetectsRestore bool
	// OwnerID, if not 0, is the credential of a read-only client. The nodes then accept only IDs from NewID.
	OwnerID uint64
	Logger  *slog.Logger
}

// Client is a connection to a cluster. It is safe for concurrent use.
type Client struct {
	rpc           *rpc.Client
	seedAddresses []string
	timeout       time.Duration
	logger        *slog.Logger

	// lifetime ends with Close, and tasks counts the goroutines that use it.
	lifetime context.Context
	tasks    *concurrent.Group

	routes *routing.Table
	// addresses maps a node ID to its address.
	addresses     sync.Map
	probers       *proberTable
	requestQueues requestQueues
	locateCalls   singleflight.Group
	preferredNode atomic.Pointer[preferredNode]

	ownerID uint64
	// senderID is never 0.
	senderID uint64
	sequence atomic.Uint64
	// observedTimestamp is the highest timestamp in any response, and
	// observationTime is the time from startTime to the latest response.
	observedTimestamp atomic.Int64
	observationTime   atomic.Int64
	startTime         time.Time

	// timestampOffset is the timestamp of that response, less discountElapsed of observationTime.
	timestampOffset atomic.Int64
	// clusterOffset is the highest RangeResponse.TimestampOffset.
	clusterOffset atomic.Int64
	// outageEndTime is relative to startTime. See HasBlockedCall.
	outageEndTime atomic.Int64
	// holders maps a group to the Holder of its delegation.
	holders sync.Map

	unsettled      unsettledSet
	busyLocalities busyLocalities
	// restoreDetector is nil without Config.DetectsRestore.
	restoreDetector *restoreDetector
	// cache is nil without Config.UsesLeases.
	cache         *leaseCache
	pollers       recallPollers
	subscriptions subscriptionTable
	sharedHolds   sharedHoldTable
	proxy         proxySelection
	// forwardRecall is nil unless the client is an Upstream.
	forwardRecall RecallFunc

	pressures *flowcontrol.PressureCache
	// slowUntil maps a node ID to the time.Time until which no writer waits for it, and readers prefer another replica.
	slowUntil sync.Map
}

// New returns a client. It connects on first use.
func New(config Config) *Client {
	tasks, lifetime := concurrent.NewGroup()
	c := &Client{
		rpc:           config.RPC,
		seedAddresses: config.SeedAddresses,
		timeout:       cmp.Or(config.Timeout, DefaultTimeout),
		logger:        cmp.Or(config.Logger, slog.Default()),
		lifetime:      lifetime,
		tasks:         tasks,
		routes:        routing.NewTable(),
		ownerID:       config.OwnerID,
		senderID:      generateID(config.OwnerID),
		startTime:     time.Now(),
		sharedHolds:   sharedHoldTable{holds: map[uint64][]*sharedHold{}},
		pressures:     flowcontrol.NewPressureCache(),
		pollers:       recallPollers{lastReadTimes: map[uint64]time.Time{}},
	}
	c.probers = newProberTable(c)
	if config.DetectsRestore {
		c.restoreDetector = newRestoreDetector()
	}
	if config.UsesLeases {
		c.cache = newLeaseCache()
	}
	return c
}

// Close stops the background work. It does not close Config.RPC.
func (c *Client) Close() {
	c.tasks.Cancel()
	c.tasks.Wait()
}

// startBackground runs task, which must end with c.lifetime. A call that overlaps
// Close may still start one, which then ends at once and is not waited for.
func (c *Client) startBackground(task func()) {
	if !c.tasks.StartTask(task) {
		go task()
	}
}

// ObserveTimestamp makes the timestamps of later commits exceed timestamp.
func (c *Client) ObserveTimestamp(timestamp int64) {
	concurrent.StoreMax(&c.observedTimestamp, timestamp)
}

func (c *Client) observeResponse(response *wire.RangeResponse) {
	c.ObserveTimestamp(response.Timestamp)
	concurrent.StoreMax(&c.clusterOffset, response.TimestampOffset)
	if response.Error != nil {
		return // The node may not know the time.
	}
	elapsed := time.Since(c.startTime)
	c.observationTime.Store(int64(elapsed))
	c.timestampOffset.Store(response.Timestamp - discountElapsed(elapsed))
}

// maxObservationAge limits how much older than the truth a new request appears.
const maxObservationAge = 4 * time.Second

// GetTimeout returns the longest duration of one call.
func (c *Client) GetTimeout() time.Duration {
	return c.timeout
}

// NewRequestID returns an ID for one transaction.
func (c *Client) NewRequestID(ctx context.Context) (*wire.RequestID, error) {
	if c.observedTimestamp.Load() == 0 || time.Since(c.startTime)-time.Duration(c.observationTime.Load()) > maxObservationAge {
		if err := c.refreshTimestamp(ctx); err != nil {
			return nil, err
		}
	}
	return &wire.RequestID{Timestamp: c.observedTimestamp.Load(), SenderId: c.senderID, Sequence: c.sequence.Add(1)}, nil
}
