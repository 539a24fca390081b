package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/cluster/identity"
	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// greetingInterval paces the handshakes of a start. A cluster of 1,000 nodes takes 5 s.
	greetingInterval = 5 * time.Millisecond
	greetingTimeout  = 3 * time.Second
)

// findRunningNode implements identity.Greeter.FindNode.
func (i *instance) findRunningNode() *identity.RunningNode {
	if isInstalled := i.installation.Load(); isInstalled != nil {
		<-*isInstalled
	}
	m := i.services.Load()
	if m == nil {
		return nil
	}
	return &identity.RunningNode{Counters: m.store.GetHost().GetCounters(), ResolveAddress: m.gossip.ResolveAddress}
}

// closeUncheckedConnections makes the peers of a node that has joined repeat the handshakes that had no cluster ID to check.
func (i *instance) closeUncheckedConnections(manifest *wire.ClusterManifest) {
	// The nodes that create a cluster have no counters to compare.
	isInitialNode := slices.ContainsFunc(manifest.Nodes, func(node *wire.NodeRecord) bool { return node.NodeId == i.self.NodeId })
	i.client.CloseConnections(func(*wire.Greeting) bool { return true })
	i.server.CloseConnections(func(client *wire.Greeting) bool {
		return client.AdoptsClusterId || client.IsForeignTo(manifest.ClusterId) || client.NodeId != 0 && !isInitialNode
	})
}

// runVerification makes every change of a member's identity record, so that none overlap.
func (i *instance) runVerification(m *services) {
	if !i.isFirstStart {
		i.greetClusterNodes()
	}
	for _, runStep := range []func(*services) error{i.verifyStore, i.awaitRestoredCluster, i.confirmAddress, i.announceRestore} {
		if err := runStep(m); err != nil {
			i.fail(err)
			return
		}
	}
}

// greetClusterNodes compares the write counters with every node that may run, because one that shares no range can still reveal a rollback.
func (i *instance) greetClusterNodes() {
	var greetings sync.WaitGroup
	defer greetings.Wait()
	addresses := slices.Compact(slices.Sorted(slices.Values(slices.Concat(i.listPeerAddresses(), i.config.JoinAddresses, []string{i.self.Address}))))
	// Each node begins with its successor, so that nodes which start together do not all dial the same one.
	ownIndex := slices.Index(addresses, i.self.Address)
	for _, address := range slices.Concat(addresses[ownIndex+1:], addresses[:ownIndex]) {
		greetings.Go(func() {
			ctx, cancel := context.WithTimeout(i.lifetime, greetingTimeout)
			defer cancel()
			if err := i.client.GreetServer(ctx, address); err != nil {
				i.config.Logger.Debug("greeting failed", "address", address, "error", err)
			}
		})
		if !clock.Sleep(i.lifetime, greetingInterval) {
			return
		}
	}
}

// verifyStore activates an unverified store once it has every write that its peers know of.
func (i *instance) verifyStore(m *services) error {
	for i.identity.GetState() == identity.Unverified {
		i.config.Logger.Warn("the data directory is a copy, so its replicas do not vote until every peer has confirmed that it is current: "+
			"start the other nodes, or pass --trust-copied-directory if one of them is lost",
			"directory", i.config.DataDirectory, "evidence", i.identity.GetEvidence())
		select {
		case <-i.lifetime.Done():
			return i.lifetime.Err()
		case <-time.After(copyWarningInterval):
		case <-m.store.GetHost().LogsCaughtUp():
			if err := i.activateStore(); err != nil {
				return err
			}
			i.closeAdoptingConnections()
			i.config.Logger.Info("accepted the copied data directory", "directory", i.config.DataDirectory)
		}
	}
	return nil
}

// closeAdoptingConnections makes the clients without a cluster ID repeat their handshakes.
func (i *instance) closeAdoptingConnections() {
	if i.identity.IsAdoptable() {
		i.server.CloseConnections(func(client *wire.Greeting) bool { return client.AdoptsClusterId })
	}
}

// awaitRestoredCluster makes a restored store adoptable once its cluster serves.
func (i *instance) awaitRestoredCluster(m *services) error {
	if !i.identity.IsRestoring() {
		return nil
	}
	i.config.Logger.Info("waiting for a majority of the restored nodes: if this node was restored by mistake, run 'nereid node reset' on it", "restore_id", ID(i.identity.GetRecord().Restore.RestoreId))
	if err := i.pollUntil(func() bool { return m.isSystemRangeServing(i.lifetime) }); err != nil {
		return err
	}
	defer i.closeAdoptingConnections()
	return i.identity.UpdateRecord(func(record *wire.NodeIdentity) { record.Restore.HasServed = true })
}

func (i *instance) activateStore() error {
	if err := i.copyDetector.activateMarkers(); err != nil {
		return err
	}
	return i.identity.Confirm()
}

// confirmAddress records a new address once a majority of each local range has accepted the disk there.
// Until then the node may be an old copy, which must not join the cluster of its original as a new node.
func (i *instance) confirmAddress(m *services) error {
	if i.identity.GetRecord().Address == i.self.Address {
		return nil
	}
	host := m.store.GetHost()
	lacksMajority := func(replica *replication.Replica) bool {
		return !replica.GetDescriptor().HasNodeMajority(host.RequestDiskConfirmation)
	}
	if err := i.pollUntil(func() bool { return !slices.ContainsFunc(host.ListReplicas(), lacksMajority) }); err != nil {
		return err
	}
	return i.identity.UpdateRecord(func(record *wire.NodeIdentity) { record.Address = i.self.Address })
}

// announceRestore makes the node fence the nodes of the superseded clusters, once the restored system range serves.
func (i *instance) announceRestore(m *services) error {
	record := i.identity.GetRecord()
	if len(record.Manifest.SupersededClusterIds) == 0 || record.IsRestoreAnnounced {
		return nil
	}
	if err := i.pollUntil(func() bool {
		var addresses []string
		for _, replica := range slices.Concat(record.Restore.GetSystemRange().GetReplicas(), m.gossip.FindRoute(systemGroup).GetRange().GetReplicas()) {
			if address, isKnown := m.gossip.ResolveAddress(replica.NodeId); isKnown && !slices.Contains(addresses, address) {
				addresses = append(addresses, address)
			}
		}
		return identity.CanAnnounceRestore(record, identity.FetchReports(i.lifetime, i.client, addresses)) && m.isSystemRangeServing(i.lifetime)
	}); err != nil {
		return err
	}
	i.config.Logger.Info("the restore is complete: nodes and clients of the former cluster are now told to stop")
	return i.identity.UpdateRecord(func(record *wire.NodeIdentity) { record.IsRestoreAnnounced = true })
}

func (m *services) isSystemRangeServing(ctx context.Context) bool {
	_, err := m.router.Get(ctx, systemGroup, nil)
	return err == nil
}

// pollUntil returns an error only when the instance ends.
func (i *instance) pollUntil(condition func() bool) error {
	for startTime := time.Now(); !condition() && clock.Sleep(i.lifetime, computePollDelay(startTime)); {
	}
	return i.lifetime.Err()
}
