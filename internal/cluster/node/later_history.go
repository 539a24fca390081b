package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// laterHistoryQueueLength bounds the reports that wait for failOnLaterHistory. Gossip repeats those that are dropped.
const laterHistoryQueueLength = 4

func (m *member) queueLaterHistory(report *wire.HistoryReport) {
	select {
	case m.laterHistories <- report:
	default:
	}
}

// failOnLaterHistory retires an unconfirmed store that is old, once it cannot be a part of the restore of the whole cluster.
// That needs the nodes with which it shares ranges: one of them has continued, or the cluster serves without them all.
func (i *instance) failOnLaterHistory(m *member) {
	host, isWitness := m.store.GetHost(), map[uint64]bool{}
	for _, replica := range host.ListReplicas() {
		for _, peer := range replica.GetDescriptor().Replicas {
			isWitness[peer.NodeId] = peer.NodeId != m.nodeID
		}
	}
	for {
		select {
		case <-i.lifetime.Done():
			return
		case report := <-m.laterHistories:
			if (isWitness[report.NodeId] && !report.IsUnconfirmed || i.isServingWithout(m, report.Address, isWitness)) && m.history.BuildReport().IsUnconfirmed {
				m.laterAddress.Store(&report.Address)
				i.fail(fmt.Errorf("%w: the node at %s has seen a later epoch", replication.ErrStaleDisk, report.Address))
			}
		}
	}
}

// isServingWithout reports whether the cluster of the node at address has retained no node of isWitness, and answers a read from each range.
func (i *instance) isServingWithout(m *member, address string, isWitness map[uint64]bool) bool {
	view := &wire.ClusterStatusResponse{}
	err := callNode(i.lifetime, i.client, address, methodGetClusterStatus, &wire.ClusterStatusRequest{OmitsRoutes: true}, view)
	retained := slices.DeleteFunc(slices.Clone(view.Members), func(peer *wire.ClusterStatusResponse_Member) bool {
		return !isWitness[peer.Record.GetNodeId()] || !gossip.Member{Record: peer.Record}.IsRetained()
	})
	if len(retained) > 1 {
		m.isRetainedLater.Store(true)
	}
	if err != nil || view.HasRangeWithoutMajority || len(retained) > 0 {
		return false
	}
	// The view may be seconds old, and restored nodes at its addresses would answer the reads.
	if slices.Contains(concurrent.Map(view.Members, nodeConcurrency, func(peer *wire.ClusterStatusResponse_Member) bool {
		if gossip.Liveness(peer.Liveness) != gossip.Live {
			return true
		}
		description, _ := describeNode(i.lifetime, i.client, peer.Record.GetAddress())
		return description.Node.GetNodeId() == peer.Record.GetNodeId() && peer.Record.GetNodeId() != i.self.NodeId
	}), false) {
		return false
	}
	router := kvclient.New(kvclient.Config{RPC: i.client, SeedAddresses: []string{address}})
	defer router.Close()
	ctx, cancel := context.WithTimeout(i.lifetime, callTimeout)
	defer cancel()
	return checkRanges(ctx, router) == nil
}

// failOnExclusion stops a node whose history is discarded. A later start may reach no restored node, so it leaves a file for checkExclusion.
func (i *instance) failOnExclusion(cause error) {
	i.fail(errors.Join(cause, engine.ReplaceFile(i.config.FS, getExclusionPath(i.config), []byte(cause.Error()))))
}

func checkExclusion(config Config) error {
	cause, err := engine.ReadFile(config.FS, getExclusionPath(config))
	if err != nil {
		return nil //nolint:nilerr // The file is normally absent, and the engine reports a failing disk.
	}
	return fmt.Errorf("%s; to undo that restore instead, stop the restored nodes and delete %s", cause, getExclusionPath(config))
}

func getExclusionPath(config Config) string {
	return config.FS.PathJoin(getStoreDirectory(config), exclusionFileName)
}

// isDeclaredLostByPeer asks directly, because gossip merges nothing from a later history. It works after the end of the lifetime.
func (i *instance) isDeclaredLostByPeer(ctx context.Context, m *member) bool {
	addresses := i.listPeerAddresses()
	if address := m.laterAddress.Load(); address != nil {
		addresses = append(addresses, *address)
	}
	return slices.Contains(concurrent.Map(addresses, nodeConcurrency, func(address string) bool {
		description, _ := describeNode(ctx, i.client, address)
		return slices.ContainsFunc(description.Membership.GetPeers(), func(peer *wire.NodeRecord) bool { return peer.NodeId == m.nodeID && gossip.IsDeclaredLost(peer) })
	}), true)
}

// closeAfterFailure returns the failure, unless that would make a copy at another address join the cluster of its original.
func (i *instance) closeAfterFailure(ctx context.Context) error {
	m, failure := i.member.Load(), context.Cause(i.lifetime)
	isStale := m != nil && errors.Is(failure, replication.ErrStaleDisk)
	if isStale {
		failure = errors.Join(failure, i.saveRetiredRanges(m))
	}
	isStaleClone := isStale && i.hasNewAddress.Load() &&
		!gossip.IsDeclaredLost(m.directory.GetSelf().Record) && !i.isDeclaredLostByPeer(ctx, m)
	if failure = errors.Join(failure, i.close()); !isStaleClone {
		return failure
	}
	return fmt.Errorf("data directory %s is an old copy of node %v, which ran at %s: empty it to join that cluster as a new node, or run it where it cannot reach that cluster (%s)",
		i.config.DataDirectory, ID(i.self.NodeId), i.identity.Address, failure.Error())
}
