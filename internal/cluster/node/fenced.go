package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/cluster/identity"
	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/kv/replication/liveness"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// The delay between two polls of the peers is a tenth of the time since the first, within these bounds.
const (
	minPollDelay = 100 * time.Millisecond
	maxPollDelay = 5 * time.Second
)

// errReplaceable ends the instance of a fenced store that the cluster does not need.
var errReplaceable = errors.New("the cluster continues without the fenced store")

func computePollDelay(startTime time.Time) time.Duration {
	return min(max(time.Since(startTime)/10, minPollDelay), maxPollDelay)
}

// isProof reports whether failure fences the store.
func isProof(failure error) bool {
	return errors.Is(failure, replication.ErrStaleDisk) || errors.Is(failure, identity.ErrSuperseded) || errors.Is(failure, identity.ErrDiscarded)
}

// reportProof stops the replicas at once, and ends the instance. saveFence follows.
func (i *instance) reportProof(proof error) {
	i.fail(proof)
	if m := i.services.Load(); m != nil {
		m.store.GetHost().Stop(proof)
	}
}

// saveFence fences the store if proof has ended the instance.
func (i *instance) saveFence() error {
	if cause := context.Cause(i.lifetime); i.identity != nil && isProof(cause) {
		return i.identity.Fence(cause)
	}
	return nil
}

// retryFence repeats saveFence until it succeeds or ctx ends. An exit would lose the proof, and the next start could vote.
func (i *instance) retryFence(ctx context.Context) {
	for err := i.saveFence(); err != nil; err = i.saveFence() {
		i.config.Logger.Error("the outdated store cannot be fenced, so the node stays stopped", "evidence", context.Cause(i.lifetime).Error(), "error", err)
		if !clock.Sleep(ctx, maxPollDelay) {
			return
		}
	}
}

// startFenced lets a fenced instance wait for its replacement. The engine stays open, because its lock excludes Restore and Reset.
func (i *instance) startFenced(membership *wire.ClusterMembership) error {
	ranges, err := replication.ReadDescriptors(i.engine)
	if err != nil {
		return fmt.Errorf("read the ranges of the fenced store: %w", err)
	}
	i.tasks.Go(func() {
		warningRate := rate.Sometimes{Interval: copyWarningInterval}
		for startTime := time.Now(); ; {
			replacementErr := i.checkReplacement(membership, ranges, startTime)
			if replacementErr == nil {
				i.fail(fmt.Errorf("%w: %s", errReplaceable, i.identity.GetEvidence()))
				return
			}
			warningRate.Do(func() {
				i.config.Logger.Error(i.buildFenceError().Error(), "not_replaced_because", replacementErr.Error())
			})
			if !clock.Sleep(i.lifetime, computePollDelay(startTime)) {
				return
			}
		}
	})
	return nil
}

func (i *instance) buildFenceError() error {
	return fmt.Errorf("the store is fenced: %s. %s", i.identity.GetEvidence(), identity.FenceAdvice)
}

// checkReplacement returns nil if the fenced store, which has ranges and has been stopped since stopTime, may be replaced.
func (i *instance) checkReplacement(membership *wire.ClusterMembership, ranges []*wire.RangeDescriptor, stopTime time.Time) error {
	fence, record := i.identity.GetFence(), i.identity.GetRecord()
	if err := identity.CheckMajorityRule(fence, nil, nil); err != nil {
		return err
	}
	view, err := fetchPeerView(i.lifetime, i.config, i.client, membership)
	if err != nil {
		return err
	}
	var peerAddresses []string
	for _, peer := range view.Nodes {
		if peer.Record.NodeId == record.NodeId && gossip.IsDeclaredLost(peer.Record) {
			return nil // 'nereid node recover' was the operator's command.
		}
		if slices.ContainsFunc(ranges, func(descriptor *wire.RangeDescriptor) bool { return descriptor.FindReplica(peer.Record.NodeId) != nil }) {
			peerAddresses = append(peerAddresses, peer.Record.Address)
		}
	}
	if record.Address != i.self.Address {
		return fmt.Errorf("the data directory is an old copy of node %v, which ran at %s", ID(record.NodeId), record.Address)
	}
	reports := identity.FetchReports(i.lifetime, i.client, peerAddresses)
	if err := identity.CheckMajorityRule(fence, ranges, reports); err != nil {
		return err
	}
	// The ranges may have other voters than the store lists. Their reads must not use a lease that rests on this node's liveness grants.
	clock.Sleep(i.lifetime, liveness.Duration-time.Since(stopTime))
	return errors.Join(i.readThroughPeers(ranges, reports), readRangesOfNode(i.lifetime, i.client, view, record.NodeId))
}

// readThroughPeers reads each of ranges by the routes of each of its active members, because the members may belong to different histories.
func (i *instance) readThroughPeers(ranges []*wire.RangeDescriptor, reports map[uint64]*wire.StoreReport) error {
	return cmp.Or(concurrent.Map(slices.Sorted(maps.Keys(reports)), maxSeedCount, func(nodeID uint64) error {
		if reports[nodeID].State != identity.Active {
			return nil
		}
		return readRanges(i.lifetime, i.client, []string{reports[nodeID].Node.Address}, ranges, nodeID)
	})...)
}
