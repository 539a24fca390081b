package node

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/cluster/access"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const joinInterval = 500 * time.Millisecond

// joinCluster asks for a membership until the node has one. Besides the join addresses it asks the nodes of
// retired, which may be nil, and nodes from the registry, which the peers restore on a node that has lost its disk.
func (i *instance) joinCluster(retired *wire.ClusterMembership) {
	for isFirstRound := true; i.services.Load() == nil && (len(i.config.JoinAddresses) > 0 || retired != nil || i.access != nil); isFirstRound = false {
		addresses := slices.Concat(i.config.JoinAddresses, sampleAddresses(nil, retired))
		if i.access != nil {
			addresses = slices.Concat(addresses, i.access.SamplePeers(1))
		}
		if err := i.requestMembership(addresses, isFirstRound); err != nil {
			i.fail(fmt.Errorf("join the cluster: %w", err))
			return
		}
		if !clock.Sleep(i.lifetime, joinInterval) {
			return
		}
	}
}

// requestMembership asks each of addresses once. It returns the rejected handshake of a join address only if no
// other node answers, because an outdated address can belong to another cluster by now.
func (i *instance) requestMembership(addresses []string, logsErrors bool) error {
	var rejection error
	hasPeer := false
	for _, address := range addresses {
		description, err := describeNode(i.lifetime, i.client, address)
		hasPeer = hasPeer || (err == nil && description.Node.GetNodeId() != i.self.NodeId)
		if err == nil && description.Membership != nil && !description.DefersJoins {
			err = i.installMembership(description.Membership)
		}
		if i.services.Load() != nil {
			return nil
		}
		if errors.Is(err, rpc.ErrHandshake) && slices.Contains(i.config.JoinAddresses, address) && !errors.Is(err, access.ErrServerRevoked) {
			rejection = err
		}
		if err != nil && logsErrors {
			i.config.Logger.Info("join address is not usable yet", "error", err)
		}
	}
	if hasPeer {
		return nil
	}
	return rejection
}

// checkJoinAddresses stops a member whose join addresses lead only to another
// cluster: it was started with the wrong data directory or the wrong addresses.
// A restored copy of its own cluster does not count, because that may be a mistake or incomplete.
func (i *instance) checkJoinAddresses() {
	var failure error
	for _, address := range i.config.JoinAddresses {
		description, err := describeNode(i.lifetime, i.client, address)
		if description.Membership != nil && description.Node.GetNodeId() != i.self.NodeId {
			return
		}
		if errors.Is(err, ErrForeignCluster) {
			failure = fmt.Errorf("data directory %s does not match a join address: %w", i.config.DataDirectory, err)
		}
	}
	if failure != nil {
		i.fail(failure)
	}
}
