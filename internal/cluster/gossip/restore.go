package gossip

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// The backup of a cluster lacks the nodes that joined later. After a restore, such a node holds the discarded
// history: its write counters would make every peer give up its store, and its routes would outrank theirs.
// A returning node therefore sends a peer only gossip, until it has a current record of that peer.
// A restored node refuses that gossip unless it knows the sender.

// exclusionTimeout lets the peers that know a returning node answer, before those that do not can stop it.
const exclusionTimeout = 5 * time.Second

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
	if d.probeNode(ctx, sender); isUnverified() {
		return fmt.Errorf("node %016x has not confirmed that it knows node %016x", sender.NodeId, d.nodeID)
	}
	return nil
}

// recordAnswer calls Config.OnExcluded once several peers refuse this node, and fewer accept it. Clients would otherwise use its routes.
func (d *Directory) recordAnswer(address string, isRefusal bool) {
	d.mutex.Lock()
	if delete(d.refusingAddresses, address); !isRefusal {
		d.mutex.Unlock()
		return
	}
	d.refusingAddresses[address] = true
	addresses, acceptingCount := slices.Sorted(maps.Keys(d.refusingAddresses)), len(d.answeringCounts)-1
	d.mutex.Unlock()
	if len(addresses) > max(1, acceptingCount) && time.Since(time.UnixMicro(int64(d.startVersion))) >= exclusionTimeout {
		d.config.OnExcluded(fmt.Errorf("the nodes at %s were restored to a time before this node joined: empty its data directory, and it joins as a new node",
			strings.Join(addresses, ", ")))
	}
}
