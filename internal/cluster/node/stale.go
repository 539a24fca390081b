package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/cluster/access"
	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/cluster/lifecycle"
	"github.com/nereidfs/nereid/internal/cluster/monitor"
	"github.com/nereidfs/nereid/internal/kv/payloadserver"
	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

const (
	staleDirectoryPrefix = "stale-"
	// retiredRangesFileName is in a store that disk format 3 has retired on the word of a single peer.
	retiredRangesFileName = "retired-ranges"
	staleCheckInterval    = 5 * time.Second
	// minRefillPercent is the share of the disk in which a store as large as the rest fits, with a margin for growth.
	minRefillPercent = 55
)

func getStaleDirectory(config Config, nodeID uint64) string {
	return config.FS.PathJoin(config.DataDirectory, staleDirectoryPrefix+ID(nodeID).String())
}

// failOnDeclaredLoss retires the store of a node that an administrator has declared lost.
func (i *instance) failOnDeclaredLoss(cache *gossip.Cache) {
	select {
	case <-i.lifetime.Done():
	case <-cache.WatchOwnLoss():
		i.reportProof(fmt.Errorf("%w: 'nereid node recover' has declared this node lost", replication.ErrStaleDisk))
	}
}

// replaceStore retires the closed store and starts an instance on an empty one.
// The old store may hold the only copy of a range whose other replicas are lost
// too, so it is only renamed.
func replaceStore(config Config, cause error) (*instance, error) {
	saved, err := readMembershipFile(config, getStoreDirectory(config))
	if err != nil {
		return nil, errors.Join(cause, err)
	}
	nodeID := saved.Node.GetNodeId()
	config.Logger.Warn("the store is stale or corrupt: joining the cluster as a new node", "node", ID(nodeID), "cause", cause)
	if err := retireStore(config, nodeID); err != nil {
		return nil, err
	}
	return startInstance(config)
}

// retireStore durably renames the closed store, whose node is nodeID.
func retireStore(config Config, nodeID uint64) error {
	staleDirectory := getStaleDirectory(config, nodeID)
	if _, err := config.FS.Stat(staleDirectory); err == nil {
		return fmt.Errorf("retire the store: %s holds another store of the same node: move it out of the data directory, or delete it", staleDirectory)
	}
	// An empty node has no cluster ID, so it could pass the revocations of a clone to the original.
	if saved, _ := readMembershipFile(config, getStoreDirectory(config)); saved.GetMembership().GetManifest().GetIsClone() {
		if err := config.FS.RemoveAll(config.FS.PathJoin(config.DataDirectory, access.RegistryFileName)); err != nil {
			return fmt.Errorf("retire the store: %w", err)
		}
	}
	// A store that was reinstated still has the file of its earlier retirement.
	if err := config.FS.RemoveAll(config.FS.PathJoin(getStoreDirectory(config), retiredRangesFileName)); err != nil {
		return fmt.Errorf("retire the store: %w", err)
	}
	if err := config.FS.Rename(getStoreDirectory(config), staleDirectory); err != nil {
		return fmt.Errorf("retire the store: %w", err)
	}
	return engine.SyncDirectory(config.FS, config.DataDirectory)
}

// listStaleNodeIDs returns the IDs of the retired stores in the data directory.
func listStaleNodeIDs(config Config) ([]uint64, error) {
	names, err := config.FS.List(config.DataDirectory)
	if err != nil {
		return nil, fmt.Errorf("list data directory: %w", err)
	}
	var nodeIDs []uint64
	for _, name := range names {
		digits, hasPrefix := strings.CutPrefix(name, staleDirectoryPrefix)
		if nodeID, err := strconv.ParseUint(digits, 16, 64); hasPrefix && err == nil && digits == ID(nodeID).String() {
			nodeIDs = append(nodeIDs, nodeID)
		}
	}
	return nodeIDs, nil
}

// mayHaveDiverged reports whether the store of nodeID was retired without the majority rule, so that it can hold writes which the cluster lacks.
func mayHaveDiverged(config Config, nodeID uint64) bool {
	_, err := config.FS.Stat(config.FS.PathJoin(getStaleDirectory(config, nodeID), retiredRangesFileName))
	return !errors.Is(err, fs.ErrNotExist)
}

func (m *services) isDeclaredLost(nodeID uint64) bool {
	former, _ := m.gossip.FindNode(nodeID)
	return gossip.IsDeclaredLost(former.Record)
}

// loadStaleMembership returns the membership in a retired store, or nil. A node
// therefore finds its cluster even if it crashed during replaceStore.
func loadStaleMembership(config Config) (*wire.ClusterMembership, error) {
	nodeIDs, err := listStaleNodeIDs(config)
	if err != nil || len(nodeIDs) == 0 {
		return nil, err
	}
	saved, err := readMembershipFile(config, getStaleDirectory(config, nodeIDs[0]))
	if saved.GetMembership().GetManifest().GetIsClone() {
		return nil, nil // Some of its addresses may be the addresses of the original.
	}
	return saved.GetMembership(), err
}

// deleteStaleStores deletes each retired store once the cluster serves without a replica on its node ID, and needs none of its bytes.
// On a disk that cannot hold both stores, it does so as soon as the other replicas are complete. It keeps one that may have diverged.
func (i *instance) deleteStaleStores(m *services) {
	defer m.hasDivergedStore.Store(false)
	for delay := staleCheckInterval; ; {
		nodeIDs, err := listStaleNodeIDs(i.config)
		if err == nil && len(nodeIDs) == 0 || !clock.Sleep(i.lifetime, delay) {
			return
		}
		routes, startTime := m.gossip.ListRoutes(), time.Now()
		var retiredBytes uint64
		var divergedIDs []ID
		for _, nodeID := range nodeIDs {
			isKept := mayHaveDiverged(i.config, nodeID)
			if isKept {
				divergedIDs = append(divergedIDs, ID(nodeID))
			}
			hasReplica := slices.ContainsFunc(routes, func(route *wire.Route) bool { return route.Range.FindReplica(nodeID) != nil })
			if monitor.CountGaps(routes) > 0 {
				continue
			}
			isRedundant := !hasReplica && m.isClusterServing(i.lifetime, routes) || hasReplica && !i.hasRefillSpace() && i.confirmRedundancy(m, nodeID)
			// The offer must not wait for the replacement of the replicas of nodeID, for which no node may have space.
			if usedBytes, cause := i.offerStaleParts(m, nodeID); cause != nil {
				retiredBytes += usedBytes
				i.config.Logger.Warn("keeping a stale store, because the cluster may need its bytes", "node", ID(nodeID), "cause", cause)
			} else if isRedundant && !isKept {
				i.config.Logger.Info("deleting a stale store", "node", ID(nodeID))
				err = errors.Join(err, removeStore(i.config, getStaleDirectory(i.config, nodeID)))
			}
		}
		if wasReported := m.hasDivergedStore.Swap(len(divergedIDs) > 0); len(divergedIDs) > 0 && !wasReported {
			i.config.Logger.Warn("keeping stale stores that may hold writes which the cluster lacks", "nodes", divergedIDs)
		}
		if i.payloads.SetRetiredBytes(retiredBytes); err != nil {
			i.config.Logger.Error("deleting the stale stores failed", "error", err)
		}
		delay = staleCheckInterval + time.Since(startTime)
	}
}

// isClusterServing reports whether routes are the routes of a running cluster. One node of a discarded history can
// also spread its routes, and until they are suspected, its stopped peers count as live.
func (m *services) isClusterServing(ctx context.Context, routes []*wire.Route) bool {
	isLive := func(replica *wire.ReplicaDescriptor) bool { return m.isNodeLive(replica.NodeId) }
	if slices.ContainsFunc(routes, func(route *wire.Route) bool { return !route.Range.HasMajority(isLive) }) {
		return false
	}
	_, err := m.router.Get(ctx, wire.FirstMetadataGroup, nil)
	return err == nil
}

// hasRefillSpace reports whether the replacements of the replicas of a retired store fit beside it.
func (i *instance) hasRefillSpace() bool {
	// The retired store is at most as large as what the current one cannot use of the disk.
	usage := i.payloads.GetUsage()
	return usage.UsedBytes+usage.AvailableBytes >= usage.CapacityBytes/100*minRefillPercent
}

// confirmRedundancy reports whether the replacements of the replicas of nodeID can be filled without its retired store.
func (i *instance) confirmRedundancy(m *services, nodeID uint64) bool {
	err := lifecycle.ConfirmRedundancy(i.lifetime, i.client, m.gossip, nodeID)
	if err != nil {
		i.config.Logger.Warn("keeping a stale store that may leave no space for the refill, because a range may need it", "node", ID(nodeID), "cause", err)
	}
	return err == nil
}

// offerStaleParts returns nil once the cluster needs no copy or fragment in the retired store of nodeID.
// Until then it also returns the size of that store, or 0 if it cannot be opened.
func (i *instance) offerStaleParts(m *services, nodeID uint64) (usedBytes uint64, err error) {
	if !m.isDeclaredLost(nodeID) {
		return 0, nil
	}
	directory := getStaleDirectory(i.config, nodeID)
	if _, err := resolveStaleEngineLink(i.config, directory); err != nil {
		return 0, err
	}
	engineConfig := buildEngineConfig(i.config)
	engineConfig.Directory, engineConfig.CacheBytes = i.config.FS.PathJoin(directory, engineDirectoryName), engine.MinCacheBytes
	engineConfig.OnCorruption = func(error) {} // The read returns the error.
	defer func() {
		if errors.Is(err, engine.ErrCorrupt) {
			err = errors.Join(err, engine.Repair(engineConfig, err))
		}
	}()
	retired := payloadserver.RetiredStore{GetValue: m.router.Get}
	if retired.Engine, err = engine.Open(engineConfig); err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, retired.Engine.Close()) }()
	if retired.Store, err = openPayloads(i.config, retired.Engine, directory, nil); err != nil {
		return 0, err
	}
	lacksSpace := !i.hasRefillSpace() || i.payloads.GetUsage().AvailableBytes <= retired.Store.GetUsage().UsedBytes
	retired.FreesParts = lacksSpace && !mayHaveDiverged(i.config, nodeID)
	err = errors.Join(m.store.GetPayloadServer().OfferRetiredParts(i.lifetime, retired), retired.Store.CollectAndClose(i.lifetime))
	return retired.Store.GetUsage().UsedBytes, err
}
