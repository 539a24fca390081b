package kvserver

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"

	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/base/slowlog"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/leaseproxy"
	"github.com/nereidfs/nereid/internal/kv/logclient"
	"github.com/nereidfs/nereid/internal/kv/namedsnapshot"
	"github.com/nereidfs/nereid/internal/kv/payloadserver"
	"github.com/nereidfs/nereid/internal/kv/readlease"
	"github.com/nereidfs/nereid/internal/kv/recordlog"
	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/kv/replication/liveness"
	"github.com/nereidfs/nereid/internal/kv/statemachine"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/payload"
)

// DefaultSplitBytes is the size at which a range splits, before jitter.
const DefaultSplitBytes = 96 << 20

// Config configures a Store.
type Config struct {
	// Replication is passed to replication.Open. The store sets NewStateMachine, WallClock, IsFull, CheckSpace and RowObserver.
	Replication replication.Config
	Payloads    *payload.Store
	// IsFirstStart reports that no earlier process has had the node ID.
	IsFirstStart bool
	// Routes is what the node has heard of all ranges.
	Routes payloadserver.RouteCache
	// Router sends the commit protocol's requests to other ranges.
	Router *kvclient.Client
	// RevokeDelegation ends the write delegations that requests conflict with.
	RevokeDelegation RevokeFunc
	// SplitBytes is the size at which a range splits. 0 selects DefaultSplitBytes.
	SplitBytes int64
	// HotHolderCount is the number of holders from which clients read a key through lease proxies. 0 selects DefaultHotHolderCount.
	HotHolderCount int
	// MaxReadCacheBytes is payloadserver.Config.MaxCacheBytes.
	MaxReadCacheBytes int64
	// FindPeerUsage returns the space of another node, if that is live. A result with at most requiredBytes for rows is current.
	FindPeerUsage func(ctx context.Context, nodeID, requiredBytes uint64) (usage payload.Usage, isKnown bool)
	// FindReportedUsage returns the space that a live node last reported. It does not block.
	FindReportedUsage func(nodeID uint64) (usage payload.Usage, isKnown bool)
	// HasLiveMajority reports whether a range can have a leader. It affects only the metrics.
	HasLiveMajority func(*wire.RangeDescriptor) bool
	// GetClusterSpace returns the sum over the live nodes.
	GetClusterSpace func() *wire.SpaceResponse
	// CheckServing returns an error while the node must answer no client. It does not block.
	CheckServing func() error
}

// Store serves the replicas of one node.
type Store struct {
	nodeID            uint64
	host              *replication.Host
	engine            *engine.Engine
	payloads          *payload.Store
	payloadServer     *payloadserver.Server
	router            *kvclient.Client
	logClient         *logclient.Client
	busyLocalities    busyLocalities
	logger            *slog.Logger
	slowLog           *slowlog.Log
	splitBytes        int64
	findPeerUsage     func(ctx context.Context, nodeID, requiredBytes uint64) (payload.Usage, bool)
	findReportedUsage func(nodeID uint64) (payload.Usage, bool)
	hasLiveMajority   func(*wire.RangeDescriptor) bool
	getClusterSpace   func() *wire.SpaceResponse
	checkServing      func() error
	clock             *nodeClock
	barriers          barrierGate
	attempts          attemptSet
	leases            *readlease.Table
	leaseProxy        *leaseproxy.Proxy
	hotHolderCount    int
	logs              *recordlog.Store
	revocations       *revocationSet
	space             spaceAccount

	requestMetrics    RequestMetrics
	maxReaderKeyCount atomic.Int64

	// lifetime ends with Close, and tasks counts the work that uses the engine.
	lifetime context.Context
	tasks    *concurrent.Group
}

// Open starts the replicas in the engine and registers the store's handlers.
func Open(config Config) (*Store, error) {
	s := &Store{
		nodeID:            config.Replication.NodeID,
		engine:            config.Replication.Engine,
		payloads:          config.Payloads,
		router:            config.Router,
		logClient:         logclient.New(config.Router),
		logger:            cmp.Or(config.Replication.Logger, slog.Default()),
		slowLog:           slowlog.New(cmp.Or(config.Replication.Logger, slog.Default())),
		splitBytes:        cmp.Or(config.SplitBytes, DefaultSplitBytes),
		findPeerUsage:     config.FindPeerUsage,
		findReportedUsage: config.FindReportedUsage,
		space:             spaceAccount{checkpointLock: make(chan struct{}, 1)},
		hasLiveMajority:   config.HasLiveMajority,
		getClusterSpace:   config.GetClusterSpace,
		checkServing:      config.CheckServing,
		clock:             &nodeClock{source: config.Replication.Clock, wall: liveness.NewWallClock(config.Replication.Clock)},
		leases:            readlease.NewTable(config.Replication.Clock),
		hotHolderCount:    cmp.Or(config.HotHolderCount, DefaultHotHolderCount),
		revocations:       newRevocationSet(config.RevokeDelegation),
		attempts:          attemptSet{senderID: rand.Uint64(), running: map[wire.RequestKey]*attempt{}},
	}
	s.maxReaderKeyCount.Store(maxReaderKeyCount)
	s.payloadServer = payloadserver.New(payloadserver.Config{
		NodeID:         s.nodeID,
		Engine:         s.engine,
		Store:          s.payloads,
		MaxCacheBytes:  config.MaxReadCacheBytes,
		Client:         config.Replication.Client,
		ResolveAddress: config.Replication.ResolveAddress,
		Routes:         config.Routes,
		Logger:         s.logger,
	})
	config.Replication.CheckSpace, config.Replication.RowObserver = s.payloads.CheckReplicationSpace, s.payloadServer
	config.Replication.IsFull = func() bool { return s.payloads.GetUsage().AvailableBytes == 0 }
	config.Replication.WallClock = s.clock.wall
	config.Replication.NewStateMachine = func(replica *replication.Replica) replication.StateMachine {
		r := &rangeServer{store: s, replica: replica, appends: newAppendBatcher(), registry: readlease.NewRegistry(s.clock.source, replica.GetLeaderTerm)}
		r.Machine = statemachine.New(s.engine, r)
		return r
	}
	err := s.loadLogs(&config.Replication, config.IsFirstStart)
	if err == nil {
		s.host, err = replication.Open(config.Replication)
	}
	if err != nil {
		s.payloadServer.Close()
		return nil, err
	}
	s.leaseProxy = leaseproxy.New(s.clock.source, s.leases, s.router)
	s.tasks, s.lifetime = concurrent.NewGroup()
	rpc.Handle(config.Replication.Server, kvclient.MethodExecute, s.handleMeasuredRequest)
	rpc.Handle(config.Replication.Server, kvclient.MethodExecuteBulk, s.handleMeasuredRequest)
	rpc.Handle(config.Replication.Server, kvclient.MethodWatch, s.handleMeasuredRequest)
	rpc.Handle(config.Replication.Server, kvclient.MethodPollRecalls, s.handleRecallPoll)
	rpc.Handle(config.Replication.Server, namedsnapshot.MethodRunStep, s.handleSnapshotStep)
	rpc.Handle(config.Replication.Server, namedsnapshot.MethodControlBarrier, s.handleBarrier)
	s.payloadServer.Start(s.host, config.Replication.Server)
	s.startTask(s.runSweeps)
	s.serveLogs(config.Replication.Server)
	return s, nil
}

// Close stops the replicas, and waits for requests and background work.
func (s *Store) Close() {
	s.tasks.Cancel()
	s.leaseProxy.Close()
	s.host.Close()
	s.payloadServer.Close()
	s.tasks.Wait()
}

// startTask runs task in the background, unless the store is closed.
func (s *Store) startTask(task func(ctx context.Context)) {
	s.tasks.StartTask(func() { task(s.lifetime) })
}

// GetHost returns the replication layer.
func (s *Store) GetHost() *replication.Host {
	return s.host
}

// GetPayloadServer returns the payload layer.
func (s *Store) GetPayloadServer() *payloadserver.Server {
	return s.payloadServer
}

// RangeStatus describes one replica.
type RangeStatus struct {
	Replica   *replication.Replica
	SizeBytes int64
	// RequestCount is the number of requests that this replica has received since the node started.
	RequestCount uint64
}

// ListRanges describes the replicas of this node.
func (s *Store) ListRanges() []RangeStatus {
	var statuses []RangeStatus
	for _, replica := range s.host.ListReplicas() {
		server := getRangeServer(replica)
		status := RangeStatus{Replica: replica, RequestCount: server.load.requestCount.Load()}
		err := replica.View(func(*wire.RangeDescriptor) error {
			status.SizeBytes = max(0, server.GetState().SizeBytes)
			return nil
		})
		if err == nil {
			statuses = append(statuses, status)
		}
	}
	return statuses
}
