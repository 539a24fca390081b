package payloadserver

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/base/metrics"
	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/net/flowcontrol"
	"github.com/nereidfs/nereid/internal/net/payloadclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/payload"
)

// RouteCache holds committed descriptors, which may be outdated.
type RouteCache interface {
	// FindRoute returns nil if the range of group is unknown.
	FindRoute(group uint64) *wire.Route
}

// Config holds the dependencies of a Server.
type Config struct {
	NodeID uint64
	Engine *engine.Engine
	Store  *payload.Store
	Client *rpc.Client
	// ResolveAddress must not block.
	ResolveAddress func(nodeID uint64) (string, bool)
	Routes         RouteCache
	Logger         *slog.Logger
	// MaxCacheBytes limits the cache of fragments, which follows the available memory above 64 MiB. 0 selects 64 MiB.
	MaxCacheBytes int64
}

// Server is the payload layer of one node.
type Server struct {
	config Config
	store  *payload.Store
	// host is set by Start.
	host     *replication.Host
	lifetime context.Context
	tasks    *concurrent.Group

	arrivals arrivalTable
	credits  *flowcontrol.Receiver
	cache    fragmentCache
	backlogs backlogTable
	// passSlots has maxPassCount units.
	passSlots *semaphore.Weighted
	// needsBackfill and hasRetentions spare an idle node the scans of those records.
	needsBackfill, hasRetentions atomic.Bool

	pullCount, pulledBytes, reconstructionCount atomic.Uint64
	// These count the received bytes of parts, also those that arrive twice or belong to an abandoned write.
	writerBytes, backfillBytes atomic.Int64
	backfillRate               rateMeter
}

var errNotServing = errors.New("node is stopping, or its peers have not yet confirmed its disk")

// New returns a server that can observe rows. It serves after Start.
func New(config Config) *Server {
	s := &Server{config: config, store: config.Store, cache: newFragmentCache(config.MaxCacheBytes), passSlots: semaphore.NewWeighted(maxPassCount)}
	s.arrivals.waiters, s.arrivals.deadlines = map[wire.PayloadID][]chan struct{}{}, map[wire.PayloadID]time.Time{}
	s.credits = flowcontrol.NewReceiver(s.arrivals.expectPart)
	s.backlogs.entries = map[*replication.Replica]*backlog{}
	s.tasks, s.lifetime = concurrent.NewGroup()
	s.needsBackfill.Store(true)
	s.hasRetentions.Store(true)
	return s
}

// Start registers the handlers on server, and begins the background work.
func (s *Server) Start(host *replication.Host, server *rpc.Server) {
	s.host = host
	s.reportInitialBacklog()
	s.credits.RegisterHandlers(server)
	s.tasks.StartTask(func() { s.credits.Run(s.lifetime, func() time.Duration { return host.GetNodeHealth().SyncLatency }) })
	rpc.Handle(server, payloadclient.MethodStore, s.handleStore)
	rpc.Handle(server, methodStoreRetired, s.handleStoreRetired)
	rpc.Handle(server, payloadclient.MethodFetch, s.handleFetch)
	rpc.Handle(server, payloadclient.MethodInventory, s.handleInventory)
	rpc.Handle(server, payloadclient.MethodCatchUp, s.handleCatchUp)
	for _, run := range []func(context.Context){s.runBackfill, s.runRetention, s.releaseFormat1Holders} {
		s.startWhenConfirmed(run)
	}
}

// GetReceiver returns what admits the transfers of the node.
func (s *Server) GetReceiver() *flowcontrol.Receiver { return s.credits }

func (s *Server) startWhenConfirmed(run func(context.Context)) {
	s.tasks.StartTask(func() {
		select {
		case <-s.host.DiskConfirmed():
			run(s.lifetime)
		case <-s.lifetime.Done():
		}
	})
}

// Close waits for the background work. The RPC server must be closed first.
func (s *Server) Close() {
	s.tasks.Cancel()
	s.tasks.Wait()
	s.cache.Close()
}

// waitUntilServing refuses a request for an earlier node at this address. It keeps a disk that may be old from answering.
func (s *Server) waitUntilServing(ctx context.Context, nodeID uint64) error {
	if nodeID != s.config.NodeID {
		return fmt.Errorf("a request for node %016x reached node %016x", nodeID, s.config.NodeID)
	}
	select {
	case <-s.host.DiskConfirmed():
		return nil
	case <-s.lifetime.Done():
	case <-ctx.Done():
	}
	return errNotServing
}

// getOwnPart returns what this node's member of descriptor stores of reference.
func (s *Server) getOwnPart(descriptor *wire.RangeDescriptor, reference *wire.PayloadReference) *wire.PayloadReference {
	return reference.GetStoredPart(s.getOwnSlot(descriptor))
}

func (s *Server) getOwnSlot(descriptor *wire.RangeDescriptor) uint32 {
	return descriptor.FindReplica(s.config.NodeID).GetSlot()
}

// Statistics counts, since the start, the work that a healthy cluster does not need.
type Statistics struct {
	// PullCount and PulledBytes count the parts that were backfilled, and ReconstructionCount those that no peer had.
	PullCount, PulledBytes, ReconstructionCount uint64
	// CorruptCount counts the parts that were found corrupt, and RepairCount those that were then overwritten.
	CorruptCount, RepairCount uint64
}

// GetStatistics returns the current counts.
func (s *Server) GetStatistics() Statistics {
	statistics := Statistics{PullCount: s.pullCount.Load(), PulledBytes: s.pulledBytes.Load(), ReconstructionCount: s.reconstructionCount.Load()}
	statistics.CorruptCount, statistics.RepairCount = s.store.GetCorruptionCounts()
	return statistics
}

// GetReceivedBytes returns the bytes of copies and fragments that the node has received since its start.
func (s *Server) GetReceivedBytes() int64 { return s.writerBytes.Load() + s.backfillBytes.Load() }

// WriteMetrics writes the metrics of the server and of its store.
func (s *Server) WriteMetrics(w metrics.Writer) {
	s.store.WriteMetrics(w)
	s.credits.WriteMetrics(w)
	s.cache.GetStatistics().WriteMetrics(w)
	var missingCount, lostCount int64
	for _, backlog := range s.GetBacklog() {
		missingCount, lostCount = missingCount+backlog.MissingCount, lostCount+backlog.LostCount
	}
	w.WriteGauge("payloads_missing", "Copies and fragments that the node has yet to backfill.", float64(missingCount))
	w.WriteGauge("payloads_unrestorable", "Missing copies and fragments that the reachable peers cannot restore.", float64(lostCount))
	const receivedHelp = "Bytes of copies and fragments received, including repeated and abandoned ones."
	w.WriteCounter("payload_received_bytes_total", receivedHelp, float64(s.writerBytes.Load()), "source", "writer")
	w.WriteCounter("payload_received_bytes_total", receivedHelp, float64(s.backfillBytes.Load()), "source", "backfill")
	w.WriteCounter("payload_pulls_total", "Copies and fragments backfilled from peers.", float64(s.pullCount.Load()))
	w.WriteCounter("payload_pulled_bytes_total", "Bytes of the copies and fragments backfilled from peers.", float64(s.pulledBytes.Load()))
	w.WriteCounter("payload_reconstructions_total", "Backfilled fragments that were decoded from others.", float64(s.reconstructionCount.Load()))
}
