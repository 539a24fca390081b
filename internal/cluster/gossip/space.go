package gossip

import (
	"context"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/payload"
)

// ReplicaCount is the number of voters of a metadata or data range.
const ReplicaCount = 3

const (
	usageInterval = 500 * time.Millisecond
	// usageThresholdBytes is the smallest change that a node publishes. It keeps an idle cluster silent.
	usageThresholdBytes = 64 << 10
	// Other programs on the disk change the available bytes too. Such a change is
	// published only when it exceeds the available bytes divided by availableThresholdDivisor.
	availableThresholdDivisor = 1000
	// Every node receives each report, so the interval between two grows by usageInterval for
	// each nodesPerUsageInterval nodes. A node then receives the same number in any large cluster.
	nodesPerUsageInterval = 32
	// A change of more than the available bytes divided by urgentThresholdDivisor
	// is published at once, so that peers learn in time that a disk is full.
	urgentThresholdDivisor = 16
)

// GetSpace returns the space of the live nodes that are not decommissioned.
// It counts the capacity and the available bytes of a shared filesystem once.
func (d *Directory) GetSpace() *wire.SpaceResponse {
	var nodes, returningNodes []*wire.NodeRecord
	for _, member := range d.ListMembers() {
		switch {
		case member.GetMode() == wire.NodeMode_DECOMMISSIONED:
		case member.Liveness == Live:
			nodes = append(nodes, member.Record)
		case member.Liveness == Unreachable && member.Record.CapacityBytes > 0:
			returningNodes = append(returningNodes, member.Record)
		}
	}
	// A node that restarts keeps its part of the files, and must store its part of what is written meanwhile.
	space := &wire.SpaceResponse{Files: ComputeFileSpace(append(returningNodes, nodes...), Replication)}
	for _, indexes := range groupIndexes(nodes, getDiskID) {
		space.CapacityBytes += nodes[indexes[0]].CapacityBytes
		space.AvailableBytes += nodes[indexes[0]].AvailableBytes
		for _, index := range indexes {
			space.UsedBytes += nodes[index].UsedBytes
		}
	}
	return space
}

// IsFull reports whether the node nodeID is live and has reported that it has no available bytes.
func (d *Directory) IsFull(nodeID uint64) bool {
	member, isKnown := d.FindMember(nodeID)
	return isKnown && member.Liveness == Live && member.Record.CapacityBytes > 0 && member.Record.AvailableBytes == 0
}

func (d *Directory) runUsageReports(ctx context.Context) {
	for clock.Sleep(ctx, usageInterval) {
		d.publishUsage(d.config.GetUsage())
	}
}

func (d *Directory) publishUsage(usage payload.Usage) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	self := d.members[d.nodeID].record
	availableChange := getDistance(self.AvailableBytes, usage.AvailableBytes)
	hasChanged := getDistance(self.UsedBytes, usage.UsedBytes) >= usageThresholdBytes || availableChange > usage.AvailableBytes/availableThresholdDivisor
	isDue := time.Since(d.members[d.nodeID].changeTime) > usageInterval*time.Duration(len(d.members)/nodesPerUsageInterval)
	if hasChanged && isDue || availableChange > usage.AvailableBytes/urgentThresholdDivisor {
		self = self.CloneVT()
		self.Version++
		setUsage(self, usage)
		d.storeRecordLocked(self, 0)
	}
}

func getDistance(a, b uint64) uint64 { return max(a, b) - min(a, b) }

func setUsage(record *wire.NodeRecord, usage payload.Usage) {
	record.CapacityBytes, record.UsedBytes, record.AvailableBytes = usage.CapacityBytes, usage.UsedBytes, usage.AvailableBytes
}
