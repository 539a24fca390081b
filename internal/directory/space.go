package directory

import (
	"context"
	"time"

	"github.com/nereidfs/nereid/internal/clock"
	"github.com/nereidfs/nereid/internal/storage/payload"
	"github.com/nereidfs/nereid/internal/wire"
)

const (
	usageInterval = 500 * time.Millisecond
	// usageThresholdBytes is the smallest change that a node publishes. It keeps an idle cluster silent.
	usageThresholdBytes = 64 << 10
)

// GetSpace returns the sum of the counters of the live nodes.
func (d *Directory) GetSpace() *wire.SpaceResponse {
	space := &wire.SpaceResponse{ReplicaCount: ReplicaCount}
	for _, member := range d.listUnorderedMembers() {
		if member.Liveness == Live {
			space.CapacityBytes += member.Record.CapacityBytes
			space.UsedBytes += member.Record.UsedBytes
			space.AvailableBytes += member.Record.AvailableBytes
		}
	}
	return space
}

// ReplicaCount is the number of voters of a metadata or data range.
const ReplicaCount = 3

func (d *Directory) runUsageReports(ctx context.Context) {
	for clock.Sleep(ctx, usageInterval) {
		d.publishUsage(d.config.GetUsage())
	}
}

func (d *Directory) publishUsage(usage payload.Usage) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	self := d.members[d.nodeID].record
	if exceedsThreshold(self.UsedBytes, usage.UsedBytes) || exceedsThreshold(self.AvailableBytes, usage.AvailableBytes) {
		self = self.CloneVT()
		self.Version++
		setUsage(self, usage)
		d.storeRecordLocked(self, 0)
	}
}

func exceedsThreshold(publishedBytes, currentBytes uint64) bool {
	return max(publishedBytes, currentBytes)-min(publishedBytes, currentBytes) >= usageThresholdBytes
}

func setUsage(record *wire.NodeRecord, usage payload.Usage) {
	record.CapacityBytes, record.UsedBytes, record.AvailableBytes = usage.CapacityBytes, usage.UsedBytes, usage.AvailableBytes
}
