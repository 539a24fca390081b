package node

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	epochCheckInterval = 100 * time.Millisecond
	// confirmationDelay lets a running cluster find a copy that knows none of its nodes. Each node probes 16 silent addresses per second.
	confirmationDelay = 10 * time.Second
)

// deriveEpochs gives a store of disk format 2 the write counters as its epoch numbers. Like those, they
// only rise, and are durable before a peer sees them. They are far below any number that is a time.
func (i *instance) deriveEpochs(membership *wire.ClusterMembership) error {
	if i.identity.Manifest == nil || i.identity.Epoch != nil || len(membership.History.GetEpochs()) > 0 {
		return nil
	}
	ownValue, peerCounters, err := replication.ReadWriteCounters(i.engine)
	if err != nil {
		return err
	}
	i.identity.Epoch, membership.History = &wire.NodeEpoch{NodeId: i.self.NodeId, Number: ownValue}, &wire.History{}
	for _, nodeID := range slices.Sorted(maps.Keys(peerCounters)) {
		membership.History.Epochs = append(membership.History.Epochs, &wire.NodeEpoch{NodeId: nodeID, Number: peerCounters[nodeID].Value})
	}
	return nil
}

// markUnconfirmed durably records a start on a copy, or at another address, where a cloned disk has its original markers.
func (i *instance) markUnconfirmed() error {
	if i.identity.Manifest == nil {
		i.identity.Address = i.self.Address
		return nil
	}
	saved, _ := readMembershipFile(i.config, getStoreDirectory(i.config)) // recoverMembership reports its loss.
	i.identity.Address = cmp.Or(i.identity.Address, saved.GetNode().GetAddress(), i.self.Address)
	i.hasNewAddress.Store(i.identity.Address != i.self.Address)
	if !i.copyDetector.isCopy() && !i.hasNewAddress.Load() {
		return nil
	}
	// The membership file must be no later than the engine, so gossip must not have updated it.
	isLater := slices.ContainsFunc(saved.GetMembership().GetHistory().GetEpochs(), func(epoch *wire.NodeEpoch) bool {
		return epoch.NodeId == i.self.NodeId && epoch.Number > i.identity.Epoch.GetNumber()
	})
	for _, peer := range saved.GetMembership().GetPeers() {
		if peer.IsReplaced && !isLater && !i.identity.IsUnconfirmed {
			i.identity.ReplacedNodeIds = append(i.identity.ReplacedNodeIds, peer.NodeId)
		}
	}
	i.identity.IsUnconfirmed = true
	return saveIdentity(i.engine, i.identity)
}

// openHistory begins the epoch of this start, unless the node is unconfirmed.
func (i *instance) openHistory(saved *wire.History) (*gossip.History, error) {
	history := gossip.NewHistory(cmp.Or(i.identity.Epoch, &wire.NodeEpoch{NodeId: i.self.NodeId}), i.identity.IsUnconfirmed, saved)
	if i.identity.IsUnconfirmed {
		return history, nil
	}
	return history, i.advanceEpoch(history, true)
}

// releaseSoleVoter begins an ordinary epoch on a copy that would otherwise confirm itself. Any peer that has seen more then retires it.
func (i *instance) releaseSoleVoter(m *member) error {
	isSoleVoter := func(replica *replication.Replica) bool {
		return replica.GetDescriptor().HasMajority(func(peer *wire.ReplicaDescriptor) bool { return peer.NodeId == m.nodeID })
	}
	if !i.identity.IsUnconfirmed || !slices.ContainsFunc(m.store.GetHost().ListReplicas(), isSoleVoter) {
		return nil
	}
	return i.advanceEpoch(m.history, true)
}

// advanceEpoch also confirms the node and its address, unless isStart.
func (i *instance) advanceEpoch(history *gossip.History, isStart bool) error {
	next := history.BuildNextEpoch(isStart, max(uint64(time.Unix(0, i.config.Clock.ReadWall()).UnixMicro()), i.copyDetector.readEpochNumber()+1))
	if i.identity.IsUnconfirmed && !isStart {
		i.identity.Address = i.self.Address
		i.hasNewAddress.Store(false)
	}
	i.identity.Epoch, i.identity.IsUnconfirmed, i.identity.ReplacedNodeIds = next, false, nil
	if err := saveIdentity(i.engine, i.identity); err != nil {
		return fmt.Errorf("begin epoch %d: %w", next.Number, err)
	}
	history.PublishEpoch(next)
	i.copyDetector.writeEpochNumber(next.Number)
	return nil
}

// runEpochs confirms the node. It then advances the epoch after each join, so that a copy of the running node lacks one that the new member knows.
func (i *instance) runEpochs(m *member, isUnconfirmed bool, nodeCount int) {
	for confirmationTime := time.Now().Add(confirmationDelay); clock.Sleep(i.lifetime, epochCheckInterval); {
		if m.history.GetEpoch(m.nodeID).IsRolledBack {
			i.fail(fmt.Errorf("%w: a peer has seen an epoch that the disk never had", replication.ErrStaleDisk))
			return
		}
		currentCount := m.history.CountNodes()
		isAwaiting := isUnconfirmed && time.Now().Before(confirmationTime)
		if isUnconfirmed && (!isAwaiting || m.isRetainedLater.Load()) && hasRejoinedRanges(m.store.GetHost()) || !isUnconfirmed && currentCount != nodeCount {
			isUnconfirmed, isAwaiting, nodeCount = false, false, currentCount
			if err := i.advanceEpoch(m.history, false); err != nil {
				i.fail(err)
				return
			}
			m.directory.AcceptHistory()
		}
		m.isAwaitingProbes.Store(isAwaiting)
		if !time.Now().Before(confirmationTime) {
			m.directory.AcceptHistory()
		}
	}
}

// hasRejoinedRanges reports whether a majority of each local range has continued with this copy. No node
// can therefore discard a history alone, even if it has no replica or Config.TrustsCopiedDirectory.
func hasRejoinedRanges(host *replication.Host) bool {
	replicas := host.ListReplicas()
	return host.IsVoting() && len(replicas) > 0 && !slices.ContainsFunc(replicas, func(replica *replication.Replica) bool { return !hasLeader(replica) })
}

func hasLeader(replica *replication.Replica) bool { return replica.GetRoute().LeaderNodeId != 0 }
