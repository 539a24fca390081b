package gossip

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// partnerCount includes the ring successor.
	partnerCount = 3
	// maxProbeCount bounds the probes that a node starts in one idleInterval.
	maxProbeCount = 16
)

// listRing returns the records of the other nodes in ring order, beginning with the successor of this one.
func (d *Cache) listRing() []*wire.NodeRecord {
	d.mutex.RLock()
	ring := make([]*wire.NodeRecord, 0, len(d.nodes))
	for nodeID, entry := range d.nodes {
		if nodeID != d.nodeID {
			ring = append(ring, entry.record)
		}
	}
	d.mutex.RUnlock()
	slices.SortFunc(ring, func(a, b *wire.NodeRecord) int { return cmp.Compare(a.NodeId-d.nodeID, b.NodeId-d.nodeID) })
	return ring
}

// choosePartners returns the first unsuspected node of ring, and others by
// rendezvous hashing. One node that joins or fails therefore changes only a few links.
func choosePartners(nodeID uint64, ring []*wire.NodeRecord) []uint64 {
	var candidates []uint64
	for _, record := range ring {
		if !record.IsSuspected {
			candidates = append(candidates, record.NodeId)
		}
	}
	if len(candidates) <= partnerCount {
		return candidates
	}
	slices.SortFunc(candidates[1:], func(a, b uint64) int { return cmp.Compare(hashPair(nodeID, a), hashPair(nodeID, b)) })
	return candidates[:partnerCount]
}

func hashPair(first, second uint64) uint64 {
	return rand.NewPCG(first, second).Uint64()
}

// runPartners keeps one goroutine running for each current partner.
func (d *Cache) runPartners(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	// A link outlives its goroutine, so that a partner that returns resumes from its cursors.
	links := map[uint64]*link{}
	cancelFunctions := map[uint64]context.CancelFunc{}
	for {
		partnerIDs := choosePartners(d.nodeID, d.listRing())
		for nodeID, cancel := range cancelFunctions {
			if !slices.Contains(partnerIDs, nodeID) {
				cancel()
				delete(cancelFunctions, nodeID)
			}
		}
		var partners []*link
		for _, nodeID := range partnerIDs {
			if links[nodeID] == nil {
				links[nodeID] = newLink(nodeID)
			}
			partners = append(partners, links[nodeID])
		}
		d.mutex.Lock()
		d.partners = partners
		d.mutex.Unlock()
		for _, partner := range partners {
			if cancelFunctions[partner.nodeID] == nil {
				linkContext, cancel := context.WithCancel(ctx)
				cancelFunctions[partner.nodeID] = cancel
				tasks.Go(func() { d.runLink(linkContext, partner) })
			}
		}

		select {
		case <-ctx.Done():
			return
		case <-d.topologySignal:
		}
	}
}

// runProbes contacts nodes that are not partners. An answer carries a fresh record, which makes that node eligible as a partner again.
// The probes overlap, or unresponsive addresses would delay the contact with an outdated or a restored node.
func (d *Cache) runProbes(ctx context.Context) {
	var probes sync.WaitGroup
	defer probes.Wait()
	for firstIndex := 0; ; firstIndex += maxProbeCount {
		targets := d.listProbeTargets()
		for offset := range min(len(targets), maxProbeCount) {
			target := targets[(firstIndex+offset)%len(targets)]
			probes.Go(func() { d.probeNode(ctx, target) })
		}
		if !clock.Sleep(ctx, idleInterval) {
			return
		}
	}
}

// listProbeTargets returns the suspected nodes that precede the ring successor,
// and the seed addresses, as records without an ID. It omits addresses at which a known node answers.
func (d *Cache) listProbeTargets() []*wire.NodeRecord {
	targets := d.listRing()
	if index := slices.IndexFunc(targets, func(record *wire.NodeRecord) bool { return !record.IsSuspected }); index >= 0 {
		targets = targets[:index]
	}
	for _, address := range d.config.SeedAddresses {
		targets = append(targets, &wire.NodeRecord{Address: address})
	}
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return slices.DeleteFunc(targets, d.isReplacedLocked)
}
