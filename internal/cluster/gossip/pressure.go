package gossip

import (
	"context"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// RunPressureReports publishes the result of getPressure in the node's record until ctx ends.
func (d *Cache) RunPressureReports(ctx context.Context, getPressure func() *wire.Pressure) {
	for interval := usageInterval; clock.Sleep(ctx, interval); {
		if interval = usageInterval; d.publishPressure(getPressure()) {
			interval += usageInterval * time.Duration(len(d.listUnorderedNodes())/nodesPerUsageInterval)
		}
	}
}

// publishPressure ignores a queue delay that has changed by less than a factor of two.
func (d *Cache) publishPressure(pressure *wire.Pressure) (isPublished bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	self := d.nodes[d.nodeID].record
	oldDelay, newDelay := self.Pressure.GetQueueDelay(), pressure.GetQueueDelay()
	isSameKind := pressure.GetResource() == self.Pressure.GetResource() && pressure.GetIsStalled() == self.Pressure.GetIsStalled()
	if isSameKind && max(oldDelay, newDelay) <= 2*min(oldDelay, newDelay) {
		return false
	}
	self = self.CloneVT()
	self.Version++
	self.Pressure = pressure
	d.storeRecordLocked(self, 0)
	return true
}
