package gossip

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/cluster/capacity"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/payload"
)

const (
	usageInterval = 500 * time.Millisecond
	// usageThresholdBytes is the smallest change that a node publishes. An idle cluster thus publishes nothing.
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
	// maxUnreportedBytes exceeds what background rewrites add to a node between two of its reports.
	maxUnreportedBytes = 2 << 30
	// usageCallTimeout is how long FindUsage waits for a node.
	usageCallTimeout = time.Second
)

var methodGetUsage = rpc.Method{ID: 49, Name: "get usage", Class: rpc.ClassRequest, MinimumRole: certificate.RoleNode}

// cachedSpace is valid for as long as the cache has the same records, which are immutable.
type cachedSpace struct {
	nodes, returningNodes, holders []*wire.NodeRecord
	space                          *wire.SpaceResponse
}

// listStorageNodes returns the live nodes and the unreachable ones, without the nodes that are decommissioned.
func (d *Cache) listStorageNodes() (nodes, returningNodes []*wire.NodeRecord) {
	for _, node := range d.ListNodes() {
		switch {
		case node.GetMode() == wire.NodeMode_DECOMMISSIONED:
		case node.Liveness == Live:
			nodes = append(nodes, node.Record)
		case node.Liveness == Unreachable && node.Record.CapacityBytes > 0:
			returningNodes = append(returningNodes, node.Record)
		}
	}
	return nodes, returningNodes
}

// EstimateShortage is ComputeShortage for the gossiped usage, which is too high while replicas move.
func (d *Cache) EstimateShortage(nodeID uint64) uint64 {
	return d.ComputeShortage(nodeID, capacity.EstimateFileBytes(d.listHolders(), d.config.Code))
}

// ComputeShortage returns the disk space that the cluster would lack for files without the node nodeID.
func (d *Cache) ComputeShortage(nodeID uint64, files capacity.FileBytes) uint64 {
	nodes, returningNodes := d.listStorageNodes()
	remainingNodes := slices.DeleteFunc(append(nodes, returningNodes...), func(record *wire.NodeRecord) bool { return record.NodeId == nodeID })
	return capacity.ComputeShortage(files, remainingNodes, d.config.Code)
}

// GetSpace returns the space of the live nodes that are not decommissioned, which the caller must not modify.
// It counts the capacity and the available bytes of a shared filesystem once.
func (d *Cache) GetSpace() *wire.SpaceResponse {
	nodes, returningNodes := d.listStorageNodes()
	holders := d.listHolders()
	if last := d.lastSpace.Load(); last != nil && slices.Equal(last.nodes, nodes) && slices.Equal(last.returningNodes, returningNodes) && slices.Equal(last.holders, holders) {
		return last.space
	}
	space := capacity.ComputeSpace(holders, nodes, returningNodes, d.config.Code)
	d.lastSpace.Store(&cachedSpace{nodes, returningNodes, holders, space})
	return space
}

// CanCopyChunks reports whether a stripe of coded chunks may now be rewritten into the replicated group.
// Its fragments are freed only later, so the nodes of group can lack the space although all copies fit.
func (d *Cache) CanCopyChunks(ctx context.Context, group uint64, isRetained bool) bool {
	return !d.GetSpace().LacksSpaceForCopies && d.HasRewriteSpace(ctx, group, isRetained)
}

// HasRewriteSpace reports whether capacity.HasRewriteSpace holds for each live node of group.
func (d *Cache) HasRewriteSpace(ctx context.Context, group uint64, isRetained bool) bool {
	lacksSpace := func(usage payload.Usage, unreportedBytes uint64) bool {
		return !capacity.HasRewriteSpace(usage.CapacityBytes, usage.UsedBytes+unreportedBytes, usage.AvailableBytes-min(usage.AvailableBytes, unreportedBytes), isRetained)
	}
	var doubtfulNodeIDs []uint64
	for _, replica := range d.FindRoute(group).GetRange().GetReplicas() {
		if usage, isKnown := d.FindReportedUsage(replica.NodeId); isKnown && lacksSpace(usage, 0) {
			return false
		} else if isKnown && lacksSpace(usage, max(maxUnreportedBytes, usage.AvailableBytes/urgentThresholdDivisor)) {
			doubtfulNodeIDs = append(doubtfulNodeIDs, replica.NodeId)
		}
	}
	// Nodes that share a disk each report all of its available bytes.
	if isRetained && !capacity.HasDuplicateSpace(d.GetSpace().UsedBytes, d.GetSpace().AvailableBytes) {
		return false
	}
	return !slices.ContainsFunc(doubtfulNodeIDs, func(nodeID uint64) bool {
		usage, isKnown := d.FindUsage(ctx, nodeID, math.MaxUint64)
		return isKnown && lacksSpace(usage, 0)
	})
}

// FindReportedUsage returns the space of the node nodeID, if the node is live and has reported any.
func (d *Cache) FindReportedUsage(nodeID uint64) (usage payload.Usage, isKnown bool) {
	node, isKnown := d.FindNode(nodeID)
	if !isKnown || node.Liveness != Live || node.Record.CapacityBytes == 0 {
		return usage, false
	}
	return getUsage(node.Record), true
}

// FindUsage is FindReportedUsage, but if the record shows at most
// requiredBytes for rows, it asks the node: the record may predate a deletion that the caller's client has
// already seen. Without an answer, the record stands.
func (d *Cache) FindUsage(ctx context.Context, nodeID, requiredBytes uint64) (usage payload.Usage, isKnown bool) {
	if usage, isKnown = d.FindReportedUsage(nodeID); !isKnown || usage.GetRowBytes() > requiredBytes {
		return usage, isKnown
	}
	node, _ := d.FindNode(nodeID)
	ctx, cancel := context.WithTimeout(ctx, usageCallTimeout)
	defer cancel()
	current := &wire.NodeRecord{}
	if _, err := d.config.Client.Call(ctx, node.Record.GetAddress(), methodGetUsage, &wire.SpaceRequest{}, current, nil); err == nil && current.NodeId == nodeID {
		usage = getUsage(current)
	}
	return usage, true
}

// handleGetUsage returns a record that has only the node ID and the current space counters.
func (d *Cache) handleGetUsage(context.Context, *wire.SpaceRequest, *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	record := &wire.NodeRecord{NodeId: d.nodeID}
	setUsage(record, d.config.GetUsage())
	return record, nil, nil
}

func (d *Cache) runUsageReports(ctx context.Context) {
	for clock.Sleep(ctx, usageInterval) {
		d.soleHolderIDs.Store(new(d.findSoleHolders()))
		usage := d.config.GetUsage()
		d.publishUsage(usage, d.measureReplicas(usage.UsedBytes))
	}
}

func (d *Cache) publishUsage(usage payload.Usage, replicas replicaBytes) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	self := d.nodes[d.nodeID].record
	hasAvailableChange := func(divisor uint64) bool {
		return getDistance(self.AvailableBytes, usage.AvailableBytes) > usage.AvailableBytes/divisor ||
			getDistance(self.EngineAvailableBytes, usage.EngineAvailableBytes) > usage.EngineAvailableBytes/divisor
	}
	usedChange := max(getDistance(self.UsedBytes, usage.UsedBytes), getDistance(self.CodedBytes, replicas.codedBytes), getDistance(self.RetiredBytes, usage.RetiredBytes),
		getDistance(self.LostCodedBytes, replicas.lostCodedBytes), getDistance(self.LostReplicatedBytes, replicas.lostReplicatedBytes))
	hasChanged := usedChange >= usageThresholdBytes || hasAvailableChange(availableThresholdDivisor)
	isDue := time.Since(d.nodes[d.nodeID].changeTime) > usageInterval*time.Duration(len(d.nodes)/nodesPerUsageInterval)
	if hasChanged && isDue || hasAvailableChange(urgentThresholdDivisor) || self.IsExhausted != usage.IsExhausted {
		self = self.CloneVT()
		self.Version++
		setUsage(self, usage)
		self.CodedBytes, self.LostCodedBytes, self.LostReplicatedBytes = replicas.codedBytes, replicas.lostCodedBytes, replicas.lostReplicatedBytes
		d.storeRecordLocked(self, 0)
	}
}

func getDistance(a, b uint64) uint64 { return max(a, b) - min(a, b) }

func setUsage(record *wire.NodeRecord, usage payload.Usage) {
	record.CapacityBytes, record.UsedBytes, record.AvailableBytes, record.RetiredBytes = usage.CapacityBytes, usage.UsedBytes, usage.AvailableBytes, usage.RetiredBytes
	record.EngineCapacityBytes, record.EngineAvailableBytes, record.IsExhausted = usage.EngineCapacityBytes, usage.EngineAvailableBytes, usage.IsExhausted
	record.UsedReserveBytes = usage.UsedReserveBytes
}

func getUsage(record *wire.NodeRecord) payload.Usage {
	return payload.Usage{
		CapacityBytes: record.CapacityBytes, UsedBytes: record.UsedBytes, AvailableBytes: record.AvailableBytes, RetiredBytes: record.RetiredBytes,
		EngineCapacityBytes: record.EngineCapacityBytes, EngineAvailableBytes: record.EngineAvailableBytes, IsExhausted: record.IsExhausted,
		UsedReserveBytes: record.UsedReserveBytes,
	}
}
