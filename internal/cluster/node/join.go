package node

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/cluster/access"
	"github.com/nereidfs/nereid/internal/net/rpc"
)

const joinInterval = 500 * time.Millisecond

// joinCluster asks for a membership until the node has one. Besides the join addresses it
// asks nodes from the registry, which the peers restore on a node that has lost its disk.
func (i *instance) joinCluster() {
	for isFirstRound := true; i.member.Load() == nil && (len(i.config.JoinAddresses) > 0 || i.access != nil); isFirstRound = false {
		addresses := i.config.JoinAddresses
		if i.access != nil {
			addresses = slices.Concat(addresses, i.access.SamplePeers(1))
		}
		for _, address := range addresses {
			if i.member.Load() != nil {
				return
			}
			description, err := describeNode(i.lifetime, i.client, address)
			if err == nil && description.Membership != nil && !description.DefersJoins {
				err = i.installMembership(description.Membership)
			}
			if errors.Is(err, rpc.ErrHandshake) && slices.Contains(i.config.JoinAddresses, address) && !errors.Is(err, access.ErrServerRevoked) {
				i.fail(fmt.Errorf("join the cluster: %w", err))
				return
			}
			if err != nil && isFirstRound {
				i.config.Logger.Info("join address is not usable yet", "error", err)
			}
		}
		if !clock.Sleep(i.lifetime, joinInterval) {
			return
		}
	}
}

// checkJoinAddresses stops a member whose join addresses lead only to another
// cluster: it was started with the wrong data directory or the wrong addresses.
func (i *instance) checkJoinAddresses() {
	ownClusterID := i.member.Load().manifest.ClusterId
	var failure error
	for _, address := range i.config.JoinAddresses {
		description, err := describeNode(i.lifetime, i.client, address)
		if err != nil || description.Membership == nil || description.Node.GetNodeId() == i.self.NodeId {
			continue
		}
		clusterID := description.Membership.Manifest.GetClusterId()
		if clusterID == ownClusterID {
			return
		}
		failure = fmt.Errorf("%w: data directory %s is from cluster %v, and join address %s is in cluster %v",
			ErrForeignCluster, i.config.DataDirectory, ID(ownClusterID), address, ID(clusterID))
	}
	if failure != nil {
		i.fail(failure)
	}
}
