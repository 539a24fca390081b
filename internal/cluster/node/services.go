package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/cluster/identity"
	"github.com/nereidfs/nereid/internal/cluster/lifecycle"
	"github.com/nereidfs/nereid/internal/cluster/monitor"
	"github.com/nereidfs/nereid/internal/cluster/placement"
	"github.com/nereidfs/nereid/internal/cluster/recovery"
	"github.com/nereidfs/nereid/internal/fs/delegation"
	"github.com/nereidfs/nereid/internal/fs/maintenance"
	"github.com/nereidfs/nereid/internal/fs/quota"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/kvserver"
	"github.com/nereidfs/nereid/internal/kv/namedsnapshot"
	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// ErrForeignCluster reports a node that belongs to another cluster than the expected one.
var ErrForeignCluster = identity.ErrUnrelatedCluster

// services holds the services of a node that belongs to a cluster.
type services struct {
	// hasDivergedStore is the latest result of mayHaveDiverged for any retired store.
	hasDivergedStore atomic.Bool

	nodeID   uint64
	manifest *wire.ClusterManifest
	gossip   *gossip.Cache
	router   *kvclient.Client
	revoker  *delegation.Revoker
	store    *kvserver.Store

	// refusalTime is when a write last failed for lack of space, or nil.
	refusalTime        atomic.Pointer[time.Time]
	chunkCounts        chunkCounts
	problems           problemMetrics
	placementMetrics   *placement.Metrics
	maintenanceMetrics maintenance.Metrics
	quotas             quota.Coordinator
}

func (m *services) buildMembership(peers []*wire.NodeRecord) *wire.ClusterMembership {
	return &wire.ClusterMembership{Manifest: m.manifest, Peers: peers}
}

func (m *services) close() {
	m.revoker.Close()
	m.router.Close()
	m.store.Close()
}

// installMembership makes the node a member, unless it is one. A failure of the disk stops the node.
func (i *instance) installMembership(membership *wire.ClusterMembership) error {
	if err := validateManifest(membership.GetManifest()); err != nil {
		return err
	}
	i.installMutex.Lock()
	defer i.installMutex.Unlock()
	if err := i.lifetime.Err(); err != nil {
		return fmt.Errorf("node is stopping: %w", err)
	}
	if current := i.services.Load(); current != nil {
		if clusterID := membership.Manifest.ClusterId; current.manifest.ClusterId != clusterID {
			return fmt.Errorf("%w: %v, not %v", ErrForeignCluster, ID(current.manifest.ClusterId), ID(clusterID))
		}
		return nil
	}
	if i.isFenced() {
		return i.buildFenceError()
	}

	isInstalled := make(chan struct{})
	i.installation.Store(&isInstalled)
	defer close(isInstalled)
	err := i.saveMembership(membership)
	if err == nil {
		i.closeUncheckedConnections(membership.Manifest)
		err = i.startClusterServices(membership)
	}
	if err != nil {
		i.fail(err)
	}
	return err
}

func validateManifest(manifest *wire.ClusterManifest) error {
	var routes []*wire.Route
	for _, descriptor := range manifest.GetRanges() {
		if descriptor.RangeId == 0 || descriptor.FirstGroup > descriptor.LastGroup || len(descriptor.Replicas) == 0 {
			return fmt.Errorf("manifest has the invalid range %v", descriptor)
		}
		routes = append(routes, &wire.Route{Range: descriptor})
	}
	if manifest.GetClusterId() == 0 || monitor.CountGaps(routes) > 0 {
		return errors.New("manifest has no cluster ID, or its ranges do not cover all groups")
	}
	return ErasureCode(manifest.ErasureCode).Validate()
}

// saveMembership stores the manifest before it creates any replica, so that an
// interrupted call can be completed only with the same manifest.
func (i *instance) saveMembership(membership *wire.ClusterMembership) error {
	if err := i.writeMembershipFile(membership); err != nil || i.identity.GetRecord().IsBootstrapped {
		return err
	}
	if err := replication.InheritCounters(i.engine, membership.Counters); err != nil {
		return fmt.Errorf("store the write counters of the peers: %w", err)
	}
	if err := i.identity.UpdateRecord(func(record *wire.NodeIdentity) { record.Manifest, record.Address = membership.Manifest, i.self.Address }); err != nil {
		return err
	}
	descriptors := slices.DeleteFunc(slices.Clone(membership.Manifest.Ranges), func(descriptor *wire.RangeDescriptor) bool {
		return descriptor.FindReplica(i.self.NodeId) == nil
	})
	if err := replication.Bootstrap(i.engine, i.self.NodeId, descriptors); err != nil {
		return fmt.Errorf("create the initial replicas: %w", err)
	}
	return i.identity.UpdateRecord(func(record *wire.NodeIdentity) { record.IsBootstrapped = true })
}

func (i *instance) startClusterServices(membership *wire.ClusterMembership) error {
	config := i.config
	formerNodeIDs, err := listStaleNodeIDs(config)
	if err != nil {
		return err
	}
	m := &services{nodeID: i.self.NodeId, manifest: membership.Manifest}
	m.gossip = gossip.New(gossip.Config{
		ClusterID:     m.manifest.ClusterId,
		Self:          i.self,
		Peers:         slices.Concat(membership.Peers, m.manifest.Nodes),
		FormerNodeIDs: formerNodeIDs,
		IsFirstStart:  i.isFirstStart,
		SeedAddresses: config.JoinAddresses,
		LossTimeout:   config.RepairDelay,
		GetUsage:      i.payloads.GetUsage,
		Code:          getCoding(m.manifest).Code,
		ReplicaSizes:  m.visitReplicaSizes,
		SavePeers: func(peers []*wire.NodeRecord) error {
			return i.writeMembershipFile(m.buildMembership(peers))
		},
		Client: i.client,
		Server: i.server,
		Logger: config.Logger,
	})
	m.router = kvclient.New(kvclient.Config{RPC: i.client, SeedAddresses: []string{i.self.Address}, Logger: config.Logger})
	m.revoker = delegation.NewRevoker(m.router)
	copied := i.identity.GetRecord()
	hasLeftBeforeCopy := func(nodeID uint64) bool {
		return slices.Contains(copied.ReplacedNodeIds, nodeID) && m.hasRunningSuccessor(nodeID, copied.Successors)
	}
	isUnverified := func() bool { return i.identity.GetState() == identity.Unverified }
	m.store, err = kvserver.Open(kvserver.Config{
		Replication: replication.Config{
			NodeID:            i.self.NodeId,
			Engine:            i.engine,
			Client:            i.client,
			Server:            i.server,
			Clock:             config.Clock,
			Logger:            config.Logger,
			RequiresAllPeers:  isUnverified(),
			HasLeftBeforeCopy: hasLeftBeforeCopy,
			FindRoute:         m.gossip.FindRoute,
			ResolveAddress:    m.gossip.ResolveAddress,
			IsDrained:         func() bool { return m.gossip.GetOwnMode() != wire.NodeMode_SERVING || isUnverified() },
			OnRouteChange:     m.gossip.InsertRoute,
			OnFailure:         i.fail,
		},
		IsFirstStart:      i.isFirstStart,
		Payloads:          i.payloads,
		Routes:            m.gossip,
		Router:            m.router,
		RevokeDelegation:  m.revoker.Revoke,
		SplitBytes:        config.SplitBytes,
		HotHolderCount:    config.HotHolderCount,
		MaxReadCacheBytes: config.MaxReadCacheBytes,
		FindPeerUsage:     m.gossip.FindUsage,
		FindReportedUsage: m.gossip.FindReportedUsage,
		HasLiveMajority:   m.gossip.HasLiveMajority,
		GetClusterSpace:   m.gossip.GetSpace,
		CheckServing:      i.identity.CheckActive,
	})
	if err != nil {
		m.revoker.Close()
		m.router.Close()
		return err
	}
	for _, replica := range m.store.GetHost().ListReplicas() {
		m.gossip.InsertRoute(replica.GetRoute())
	}
	m.placementMetrics = placement.RegisterHandlers(i.server, i.client, m.store, m.gossip)
	lifecycle.RegisterHandlers(i.server, lifecycle.ServiceConfig{
		NodeID:           i.self.NodeId,
		Gossip:           m.gossip,
		Host:             m.store.GetHost(),
		Client:           i.client,
		Logger:           config.Logger,
		ReplicaSizes:     m.visitReplicaSizes,
		GetUsedBytes:     i.payloads.GetUsedBytes,
		MeasureHeldBytes: i.payloads.MeasureHeldBytes,
		HasBacklog:       m.store.GetPayloadServer().HasBacklog,
		RequestRestart:   config.OnRestartRequest,
		ListSnapshots:    namedsnapshot.NewCatalog(m.router).List,
	})
	recovery.RegisterHandlers(i.server, recovery.ServiceConfig{
		NodeID: i.self.NodeId,
		Gossip: m.gossip,
		Host:   m.store.GetHost(),
		Client: i.client,
		Logger: config.Logger,
		Engine: i.engine,
		RebuildKeys: func(ctx context.Context, descriptor *wire.RangeDescriptor) error {
			return m.store.GetPayloadServer().RebuildKeys(ctx, m.router, descriptor)
		},
	})
	i.services.Store(m)
	i.startBackgroundTasks(m)
	config.Logger.Info("serving", "cluster", ID(m.manifest.ClusterId), "node", ID(i.self.NodeId), "address", i.self.Address)
	return nil
}

func (i *instance) startBackgroundTasks(m *services) {
	i.tasks.Go(func() {
		if i.identity.IsRestoring() {
			i.greetClusterNodes() // A store that does not belong to the backup must be fenced before it spreads its routes.
		}
		m.gossip.Run(i.lifetime)
	})
	i.tasks.Go(func() {
		m.gossip.RunPressureReports(i.lifetime, m.store.GetPayloadServer().GetReceiver().GetPressure)
	})
	i.tasks.Go(func() { i.reportMarkerFailures(m.gossip) })
	i.tasks.Go(func() { i.runVerification(m) })
	i.tasks.Go(func() { i.failOnDeclaredLoss(m.gossip) })
	i.tasks.Go(func() { i.deleteStaleStores(m) })
	i.tasks.Go(func() { m.removeExcludedReplicas(i.lifetime) })
	if !i.config.DisablesPlacement {
		config := placement.CoordinatorConfig{NodeID: i.self.NodeId, Gossip: m.gossip, Coding: getCoding(m.manifest), Client: i.client, Logger: i.config.Logger}
		config.Merges = placement.MergePolicy{
			SplitBytes: cmp.Or(i.config.SplitBytes, kvserver.DefaultSplitBytes), Delay: cmp.Or(i.config.MergeDelay, placement.DefaultMergeDelay), InitialRanges: m.manifest.Ranges,
		}
		i.tasks.Go(func() { placement.RunCoordinator(i.lifetime, config) })
	}
	if !i.config.DisablesMaintenance {
		config := maintenance.Config{
			KV: m.router, ScanMarks: m.store.ScanMarks, ListLedRanges: m.listLedRanges, Space: m.gossip,
			Metrics: &m.maintenanceMetrics, Logger: i.config.Logger,
		}
		i.tasks.Go(func() { maintenance.Run(i.lifetime, config) })
		i.tasks.Go(func() { i.runSnapshotCoordinator(m) })
		i.tasks.Go(func() { i.runQuotaCoordinator(m) })
		i.tasks.Go(func() { i.payloads.RunScrub(i.lifetime, i.config.ScrubInterval) })
	}
}

func (m *services) isNodeLive(nodeID uint64) bool {
	peer, isKnown := m.gossip.FindNode(nodeID)
	return isKnown && peer.Liveness == gossip.Live
}
