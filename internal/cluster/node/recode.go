package node

import "github.com/nereidfs/nereid/internal/fs/maintenance"

func (m *services) listLedRanges() (ranges []maintenance.LedRange) {
	for _, replica := range m.store.GetHost().ListReplicas() {
		if replica.IsLeader() {
			ranges = append(ranges, maintenance.LedRange{AppliedIndex: replica.GetStatus().AppliedIndex, Descriptor: replica.GetDescriptor()})
		}
	}
	return ranges
}

// GetMaintenanceMetrics returns nil until the node is a member of a cluster.
func (n *Node) GetMaintenanceMetrics() *maintenance.Metrics {
	if m := n.current.Load().services.Load(); m != nil {
		return &m.maintenanceMetrics
	}
	return nil
}
