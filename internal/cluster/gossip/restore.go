package gossip

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// The backup of a cluster lacks the nodes that joined later. After a restore, such a node holds the discarded
// history: its write counters would make every peer give up its store, and its routes would outrank theirs.
// A returning node therefore sends a peer only gossip, until it has a current record of that peer.
// The peer refuses that gossip if it does not know the sender, and was copied since the sender last heard of it.
// One refusal quarantines the sender, because the nodes that accept it may all be from the discarded history.

const (
	// exclusionTimeout lets the peers that refuse a returning node learn of it from a third, before they can stop it.
	exclusionTimeout = 5 * time.Second
	// maxRestoreProbeCount bounds the probes of one round of runRestoreChecks.
	maxRestoreProbeCount = 16
)

// IsQuarantined reports whether this node may hold a history that a restore has discarded. It must then serve no request.
func (d *Directory) IsQuarantined() bool { return d.isQuarantined.Load() }

// mayPredateSender reports whether this node may have been restored to a time before the sender of request joined.
func (d *Directory) mayPredateSender(request *wire.GossipRequest) bool {
	_, isKnown := d.FindMember(request.ReturningNodeId)
	copyTime := d.config.Self.CopyTime
	return request.ReturningNodeId != 0 && !isKnown && copyTime != 0 && copyTime != request.ReceiverCopyTime
}

// mayBeRestored reports whether the node of record may be from a time before this one joined.
func (d *Directory) mayBeRestored(record *wire.NodeRecord) bool {
	return d.config.IsReturning && record.Version == 0
}

// verifyProber probes the sender of a probe that names only this node's address. The response would introduce this node to a restored one.
func (d *Directory) verifyProber(ctx context.Context, request *wire.GossipRequest) error {
	records := request.Changes.GetNodes()
	if request.PullCursor != nil || len(records) != 2 || records[1].GetNodeId() == d.nodeID {
		return nil
	}
	sender := &wire.NodeRecord{NodeId: records[0].GetNodeId(), Address: records[0].GetAddress()}
	isUnverified := func() bool {
		member, isKnown := d.FindMember(sender.NodeId)
		return isKnown && d.mayBeRestored(member.Record)
	}
	if !isUnverified() {
		return nil
	}
	saved, _ := d.FindMember(sender.NodeId)
	sender.CopyTime = saved.Record.CopyTime
	if d.probeNode(ctx, sender); isUnverified() {
		return fmt.Errorf("node %016x has not confirmed that it knows node %016x", sender.NodeId, d.nodeID)
	}
	return nil
}

// runRestoreChecks quarantines this node while any peer refuses it. A moved node refuses it too until it meets
// its own peers, so Config.OnExcluded is called only for the refusals of several accepted copies.
func (d *Directory) runRestoreChecks(ctx context.Context) {
	var refusingIDs []uint64
	for exclusionTime := time.Now().Add(exclusionTimeout); ; {
		targets := d.sampleUnverifiedPeers(refusingIDs)
		responses := concurrent.Map(targets, maxRestoreProbeCount, func(target *wire.NodeRecord) *wire.GossipResponse {
			response := d.probeNode(ctx, target)
			// The backup of one decommissioned node must not stop the cluster that has replaced all its peers.
			if !response.GetIsSenderUnknown() || !response.IsCopyAccepted && !(Member{Record: target}).IsRetained() {
				return nil
			}
			if !d.isQuarantined.Swap(true) {
				d.config.Logger.Warn("serving no request while a peer with a restored or moved data directory does not know this node: start the other nodes",
					"address", target.Address)
			}
			return response
		})
		refusingIDs = nil
		var restoredAddresses []string
		for index, response := range responses {
			if response != nil {
				refusingIDs = append(refusingIDs, targets[index].NodeId)
			}
			if address := targets[index].Address; response.GetIsCopyAccepted() && !slices.Contains(restoredAddresses, address) {
				restoredAddresses = append(restoredAddresses, address)
			}
		}
		d.isQuarantined.Store(len(refusingIDs) > 0)
		if len(restoredAddresses) < 2 {
			exclusionTime = time.Now().Add(exclusionTimeout)
		} else if !time.Now().Before(exclusionTime) {
			slices.Sort(restoredAddresses)
			d.config.OnExcluded(fmt.Errorf("the nodes at %s were restored to a time before this node joined: empty its data directory, and it joins as a new node",
				strings.Join(restoredAddresses, ", ")))
			return
		}
		if !clock.Sleep(ctx, idleInterval) {
			return
		}
	}
}

// sampleUnverifiedPeers returns up to maxRestoreProbeCount records for which mayBeRestored holds, those of preferredIDs first.
func (d *Directory) sampleUnverifiedPeers(preferredIDs []uint64) []*wire.NodeRecord {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	var records, others []*wire.NodeRecord
	for nodeID, entry := range d.members {
		switch {
		case !d.mayBeRestored(entry.record) || d.isReplacedLocked(entry.record):
		case slices.Contains(preferredIDs, nodeID):
			records = append(records, entry.record)
		default:
			others = append(others, entry.record)
		}
	}
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	records = append(records, others...)
	return records[:min(len(records), maxRestoreProbeCount)]
}
