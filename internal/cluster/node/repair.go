package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/backoff"
	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/cluster/monitor"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

const (
	// repairTimeout is how long read errors may last before the node gives its store up.
	repairTimeout = 15 * time.Second
	// Each failure within stableDuration of the previous one doubles the delay of the next repair.
	stableDuration = time.Minute
	// maxTargetedRepairCount repairs read only the table that has failed. Later ones read every table.
	maxTargetedRepairCount = 4
	// maxSeedCount is the number of peers that a stopped node asks for the routes.
	maxSeedCount = 8
)

var repairBackoff = backoff.Exponential{Initial: 250 * time.Millisecond, Max: 16 * time.Second}

// isStoreFailure reports whether failure leads to a repair, a fence, or a new store and a new node ID.
func isStoreFailure(failure error) bool {
	return isProof(failure) || errors.Is(failure, errReplaceable) || errors.Is(failure, engine.ErrCorrupt)
}

// storeRepairer starts the next instance after a store failure. The node is
// stopped meanwhile, so it neither leads nor answers from a disk that fails.
type storeRepairer struct {
	config Config
	// repairCount is the number of repairs since an instance last ran for stableDuration.
	repairCount int
	// startTime is when the last instance started.
	startTime time.Time
}

// getDelay returns the delay before the next attempt.
func (r *storeRepairer) getDelay() time.Duration {
	if r.repairCount == 0 {
		return 0
	}
	return repairBackoff.GetDelay(r.repairCount - 1)
}

// restartInstance repeats its attempts until an instance runs or ctx ends.
func (r *storeRepairer) restartInstance(ctx context.Context, failure error) (*instance, error) {
	if time.Since(r.startTime) > stableDuration {
		r.repairCount = 0
	}
	defer func() { r.startTime = time.Now() }()
	for deadline := time.Now().Add(repairTimeout); clock.Sleep(ctx, r.getDelay()); {
		// The attempt comes last, so that a disk which has recovered meanwhile is kept.
		var isReplaceable bool
		if time.Now().After(deadline) && errors.Is(failure, engine.ErrCorrupt) {
			err := confirmMajorities(ctx, r.config)
			if isReplaceable = err == nil; !isReplaceable {
				r.config.Logger.Error("keeping the corrupt store, because a range may have no majority without it", "error", err.Error())
			}
		}
		var next *instance
		if next, failure = r.attemptRestart(failure); !isStoreFailure(failure) {
			return next, failure
		}
		if isReplaceable {
			r.config.Logger.Error("the store cannot be repaired", "error", failure.Error())
			return replaceStore(r.config, failure)
		}
		r.config.Logger.Warn("the repair of the store will be retried", "error", failure.Error())
	}
	return nil, ctx.Err()
}

// attemptRestart returns an error that includes failure, unless failure has been repaired.
func (r *storeRepairer) attemptRestart(failure error) (*instance, error) {
	switch {
	case errors.Is(failure, errReplaceable):
		return replaceStore(r.config, failure)
	case !errors.Is(failure, engine.ErrCorrupt):
		return startInstance(r.config) // The instance finds the fence.
	}
	r.config.Logger.Warn("repairing the store", "cause", failure.Error())
	cause := failure
	if r.repairCount >= maxTargetedRepairCount {
		cause = nil // Reading every table is slow, but spares a restart for each damaged one.
	}
	r.repairCount++
	if err := engine.Repair(buildEngineConfig(r.config), cause); err != nil {
		return nil, repairError{err, failure}
	}
	return startInstance(r.config)
}

// repairError has the text of the last failed repair, and wraps the failure that is still to be repaired.
type repairError struct {
	error
	failure error
}

func (e repairError) Unwrap() error { return e.failure }

// newStoppedInstance stands for a node whose store has not opened.
func newStoppedInstance(config Config, failure error) *instance {
	i := &instance{config: config, self: &wire.NodeRecord{Address: cmp.Or(config.AdvertiseAddress, config.ListenAddress)}}
	if saved, err := readMembershipFile(config, getStoreDirectory(config)); err == nil {
		i.self.NodeId = saved.Node.GetNodeId()
	}
	i.lifetime, i.fail = context.WithCancelCause(context.Background())
	i.fail(failure)
	return i
}

// confirmMajorities reads from each range that has a replica on this node, which has been stopped
// for longer than any lease. Of two nodes whose stores fail together, neither can count on the other.
func confirmMajorities(ctx context.Context, config Config) error {
	saved, err := readMembershipFile(config, getStoreDirectory(config))
	if err != nil {
		return err
	}
	caller := &instance{config: config, fail: func(error) {}}
	if err := caller.openClient(nil); err != nil {
		return err
	}
	defer caller.client.Close()
	view, err := fetchPeerView(ctx, config, caller.client, saved.Membership)
	if err != nil {
		return err
	}
	return readRangesOfNode(ctx, caller.client, view, saved.Node.GetNodeId())
}

// fetchPeerView returns the directory of a random running node in the cluster of membership.
func fetchPeerView(ctx context.Context, config Config, client *rpc.Client, membership *wire.ClusterMembership) (*wire.ClusterStatusResponse, error) {
	view, err := monitor.FetchBestView(ctx, client, sampleAddresses(config.JoinAddresses, membership), &wire.ClusterStatusRequest{})
	if err == nil && view.ClusterId != membership.GetManifest().GetClusterId() {
		return nil, fmt.Errorf("%w: %v", ErrForeignCluster, ID(view.ClusterId))
	}
	return view, err
}

// sampleAddresses returns up to maxSeedCount random ones of addresses and the addresses in membership, which may be nil.
func sampleAddresses(addresses []string, membership *wire.ClusterMembership) []string {
	addresses = slices.Clone(addresses)
	for _, peer := range listKnownNodes(membership) {
		addresses = append(addresses, peer.Address)
	}
	slices.Sort(addresses)
	addresses = slices.Compact(addresses)
	rand.Shuffle(len(addresses), func(a, b int) { addresses[a], addresses[b] = addresses[b], addresses[a] })
	return addresses[:min(len(addresses), maxSeedCount)]
}

// readRangesOfNode reads from each range of view that has a replica on the node nodeID.
func readRangesOfNode(ctx context.Context, client *rpc.Client, view *wire.ClusterStatusResponse, nodeID uint64) error {
	if count := monitor.CountGaps(view.Routes); count > 0 {
		return fmt.Errorf("the peers know no range for %d intervals of groups", count)
	}
	var ranges []*wire.RangeDescriptor
	for _, route := range view.Routes {
		ranges = append(ranges, route.Range)
	}
	_, liveAddresses := monitor.ListLiveNodes(view)
	return readRanges(ctx, client, liveAddresses, ranges, nodeID)
}

// readRanges reads from the ranges that have a replica on the node nodeID, by the routes of seedAddresses.
func readRanges(ctx context.Context, client *rpc.Client, seedAddresses []string, ranges []*wire.RangeDescriptor, nodeID uint64) error {
	var reads []*wire.Read
	for _, descriptor := range ranges {
		if descriptor.FindReplica(nodeID) != nil {
			reads = append(reads, kvclient.ReadKey(descriptor.FirstGroup, schema.StatKey()))
		}
	}
	router := kvclient.New(kvclient.Config{RPC: client, SeedAddresses: seedAddresses})
	defer router.Close()
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err := router.Read(ctx, reads...)
	return err
}
