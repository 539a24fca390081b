package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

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
			// Once a local replica has a leader, restored nodes may have answered the reads.
			if isWitness[report.NodeId] && !report.IsUnconfirmed || i.isServingWithout(report.Address, isWitness) && !slices.ContainsFunc(host.ListReplicas(), hasLeader) {
				i.fail(fmt.Errorf("%w: the node at %s has seen a later epoch", replication.ErrStaleDisk, report.Address))
			}
		}
	}
}

// isServingWithout reports whether the cluster of the node at address has retained no node of isWitness, and answers a read from each range.
func (i *instance) isServingWithout(address string, isWitness map[uint64]bool) bool {
	view := &wire.ClusterStatusResponse{}
	err := callNode(i.lifetime, i.client, address, methodGetClusterStatus, &wire.ClusterStatusRequest{OmitsRoutes: true}, view)
	if err != nil || view.HasRangeWithoutMajority || slices.ContainsFunc(view.Members, func(peer *wire.ClusterStatusResponse_Member) bool {
		return isWitness[peer.Record.GetNodeId()] && gossip.Member{Record: peer.Record}.IsRetained()
	}) {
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

// refuseStaleClone returns failure, unless that would make a copy at another address join the cluster of its original. The instance must be closed.
func (i *instance) refuseStaleClone(failure error) error {
	m := i.member.Load()
	if m == nil || !errors.Is(failure, replication.ErrStaleDisk) || i.identity.Address == i.self.Address || gossip.IsDeclaredLost(m.directory.GetSelf().Record) {
		return failure
	}
	return fmt.Errorf("data directory %s is an old copy of node %v, which ran at %s: empty it to join that cluster as a new node, or run it where it cannot reach that cluster (%s)",
		i.config.DataDirectory, ID(i.self.NodeId), i.identity.Address, failure.Error())
}
