package node

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const epochCheckInterval = 100 * time.Millisecond

// markUnconfirmed durably records a start on a copy, or at another address, where a cloned disk has its original markers.
func (i *instance) markUnconfirmed() error {
	if i.isFirstStart {
		return nil
	}
	saved, _ := readMembershipFile(i.config, getStoreDirectory(i.config)) // Only an identity of disk format 2 needs it.
	i.identity.Address = cmp.Or(i.identity.Address, saved.GetNode().GetAddress(), i.self.Address)
	if i.identity.Manifest == nil || !i.copyDetector.isCopy() && i.identity.Address == i.self.Address {
		return nil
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
	return history, i.advanceEpoch(history)
}

// advanceEpoch also confirms the node.
func (i *instance) advanceEpoch(history *gossip.History) error {
	next := history.BuildNextEpoch()
	i.identity.Epoch, i.identity.Address, i.identity.IsUnconfirmed = next, i.self.Address, false
	if err := saveIdentity(i.engine, i.identity); err != nil {
		return fmt.Errorf("begin epoch %d: %w", next.Number, err)
	}
	history.PublishEpoch(next)
	return nil
}

// runEpochs confirms the node. It then advances the epoch after each join, so that a copy of the running node lacks one that the new member knows.
func (i *instance) runEpochs(m *member, isUnconfirmed bool, nodeCount int) {
	for clock.Sleep(i.lifetime, epochCheckInterval) {
		currentCount := m.history.CountNodes()
		if isUnconfirmed && !hasRejoinedRanges(m.store.GetHost()) || !isUnconfirmed && currentCount == nodeCount {
			continue
		}
		isUnconfirmed, nodeCount = false, currentCount
		if err := i.advanceEpoch(m.history); err != nil {
			i.fail(err)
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
