package gossip

import (
	"context"
	"iter"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/base/randomid"
	"github.com/nereidfs/nereid/internal/kv/routing"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/payload"
)

// Config holds the dependencies of a Cache.
type Config struct {
	ClusterID uint64
	// Self gives the ID, address and failure domain of this node.
	Self *wire.NodeRecord
	// Peers holds the nodes that were known before this start.
	Peers []*wire.NodeRecord
	// FormerNodeIDs are the node IDs of the stores that this node has given up.
	FormerNodeIDs []uint64
	// IsFirstStart says that the ID of Self is new.
	IsFirstStart bool
	// SeedAddresses are probed unless a known node answers there.
	SeedAddresses []string
	// LossTimeout is how long a node is Unreachable before it is Lost.
	LossTimeout time.Duration
	GetUsage    func() payload.Usage
	// Code is the cluster's erasure code, or nil.
	Code *wire.ErasureCode
	// ReplicaSizes, if not nil, yields the descriptor and the bytes of each replica on this node.
	ReplicaSizes iter.Seq2[*wire.RangeDescriptor, int64]
	// SavePeers receives the result of ListPeers after it changes. It should store it durably.
	SavePeers func([]*wire.NodeRecord) error
	Client    *rpc.Client
	Server    *rpc.Server
	Logger    *slog.Logger
}

// Cache is one node's cache of the cluster. Only DeclareLost and FindUsage block.
type Cache struct {
	config    Config
	nodeID    uint64
	sessionID uint64
	// startVersion is the first version of the own record. Like that of a mode, it is a time.
	startVersion uint64
	// topologySignal fires when the set of unsuspected nodes changes.
	topologySignal chan struct{}
	// addressSignal fires when the result of ListPeers changes.
	addressSignal chan struct{}
	// lossSignal fires when this node is declared lost.
	lossSignal chan struct{}
	// saveMutex orders the calls of SavePeers.
	saveMutex sync.Mutex
	lastSpace atomic.Pointer[cachedSpace]
	// inodeCount is the last argument of SetInodeCount.
	inodeCount atomic.Uint64
	// soleHolderIDs is the last result of findSoleHolders.
	soleHolderIDs atomic.Pointer[map[uint64]bool]
	// missedRecovery is the range that made HasMissedRecovery true, or nil.
	missedRecovery atomic.Pointer[wire.RangeDescriptor]

	mutex sync.RWMutex
	nodes map[uint64]nodeEntry
	// answeringCounts counts, by address, the members for which isAnswering holds.
	answeringCounts map[string]int
	routes          *routing.Table
	log             *changeLog
	// partners holds the links that have a goroutine.
	partners []*link
}

// New returns a cache and registers its handlers. It learns nothing by itself until Run.
func New(config Config) *Cache {
	d := &Cache{
		config:          config,
		nodeID:          config.Self.NodeId,
		sessionID:       randomid.Generate(),
		topologySignal:  make(chan struct{}, 1),
		addressSignal:   make(chan struct{}, 1),
		lossSignal:      make(chan struct{}, 1),
		nodes:           map[uint64]nodeEntry{},
		answeringCounts: map[string]int{},
		routes:          routing.NewTable(),
		log:             newChangeLog(),
	}
	// The wall clock usually exceeds the versions of earlier starts. If it does
	// not, the node sees its old record and supersedes it like a suspicion.
	self := config.Self.CloneVT()
	self.Version = uint64(time.Now().UnixMicro())
	d.startVersion = self.Version
	setUsage(self, config.GetUsage())
	d.storeRecordLocked(self, 0)
	for _, peer := range config.Peers {
		d.mergeRecordLocked(peer, 0)
	}
	d.registerHandlers()
	return d
}

// Run gossips until ctx ends.
func (d *Cache) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { d.runUsageReports(ctx) })
	tasks.Go(func() { d.runProbes(ctx) })
	tasks.Go(func() { d.runPeerSaves(ctx) })
	d.runPartners(ctx)
	tasks.Wait()
}

func (d *Cache) runPeerSaves(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.addressSignal:
		}
		if err := d.savePeers(); err != nil {
			d.config.Logger.Error("saving the peer addresses failed", "error", err)
		}
	}
}

func (d *Cache) savePeers() error {
	d.saveMutex.Lock()
	defer d.saveMutex.Unlock()
	return d.config.SavePeers(d.ListPeers())
}

// InsertRoute publishes route if it is newer than the cached ones. The caller must not modify it afterwards.
func (d *Cache) InsertRoute(route *wire.Route) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.mergeRouteLocked(route, 0)
}

// FindRoute returns the cached route of the range that contains group, or nil.
func (d *Cache) FindRoute(group uint64) *wire.Route { return d.routes.Find(group) }

// ListRoutes returns every cached route in group order. The routes are immutable.
func (d *Cache) ListRoutes() []*wire.Route {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	var routes []*wire.Route
	d.routes.Ascend(0, func(route *wire.Route) bool {
		routes = append(routes, route)
		return true
	})
	return routes
}

func (d *Cache) mergeRouteLocked(route *wire.Route, sourceSessionID uint64) {
	descriptor := route.GetRange()
	if descriptor != nil && descriptor.FirstGroup <= descriptor.LastGroup && d.routes.Insert(route) {
		d.appendChangeLocked(change{route: route, sourceSessionID: sourceSessionID})
	}
}

func (d *Cache) mergeChanges(changes *wire.GossipChanges, sourceSessionID uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, record := range changes.GetNodes() {
		d.mergeRecordLocked(record, sourceSessionID)
	}
	for _, route := range changes.GetRoutes() {
		d.mergeRouteLocked(route, sourceSessionID)
	}
}

func (d *Cache) appendChangeLocked(entry change) {
	d.log.appendChange(entry)
	for _, partner := range d.partners {
		signal(partner.changeSignal)
	}
}

// signal fills a channel of capacity 1 without blocking.
func signal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// SetInodeCount sets the wire.FileSpace.InodeCount that this node reports to clients.
func (d *Cache) SetInodeCount(inodeCount uint64) { d.inodeCount.Store(inodeCount) }
