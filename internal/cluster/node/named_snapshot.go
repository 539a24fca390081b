package node

import (
	"context"
	"fmt"

	"github.com/nereidfs/nereid/internal/base/metrics"
	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/cluster/monitor"
	"github.com/nereidfs/nereid/internal/kv/namedsnapshot"
	"github.com/nereidfs/nereid/internal/kv/namedsnapshot/coordinator"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

func (i *instance) runSnapshotCoordinator(m *services) {
	call := func(ctx context.Context, address string, method rpc.Method, request, response rpc.Message) error {
		_, err := i.client.Call(ctx, address, method, request, response, nil)
		return err
	}
	coordinator.Run(i.lifetime, coordinator.Config{
		Catalog:        namedsnapshot.NewCatalog(m.router),
		Nodes:          coordinator.Nodes{ListLiveAddresses: i.listLiveAddresses, Call: call},
		ReadLedCatalog: m.store.ReadLedCatalog,
		ReadWallTime:   m.store.GetHost().ReadWallTime,
		GetSpace:       m.gossip.GetSpace,
		CheckCreation:  m.checkSnapshotCreation,
		Logger:         i.config.Logger,
	})
}

// checkSnapshotCreation refuses a snapshot that would keep a decommission from finishing.
func (m *services) checkSnapshotCreation() error {
	for _, clusterNode := range m.gossip.ListNodes() {
		isLeaving := clusterNode.Liveness == gossip.Live && clusterNode.GetMode() == wire.NodeMode_DECOMMISSIONED
		if isLeaving && m.gossip.RequiresRecoding(clusterNode.Record.NodeId) {
			return fmt.Errorf("the decommission of %s must first rewrite the erasure-coded chunks, which a snapshot would keep", clusterNode.Record.Address)
		}
	}
	return nil
}

// writeSnapshotMetrics writes zeros unless the node leads the catalog, so a sum or a maximum over the nodes describes the cluster.
func (m *services) writeSnapshotMetrics(w metrics.Writer) {
	catalog, _ := m.store.ReadLedCatalog() // The coordinator logs a failure.
	status := monitor.BuildSnapshotStatus(catalog)
	w.WriteGauge("snapshots", "Named snapshots, on the node that leads their catalog.", float64(status.Count))
	w.WriteGauge("snapshots_damaged", "Named snapshots of which a recovery has lost a part.", float64(len(status.DamagedNames)))
	w.WriteGauge("snapshots_retained_bytes", "Bytes of files and metadata that only named snapshots keep, without redundancy.", float64(status.RetainedBytes))
	w.WriteGauge("snapshots_newest_timestamp_seconds", "Unix time of the newest named snapshot.", float64(status.NewestUnixSeconds))
	w.WriteBool("snapshots_schedule_failing", "Whether a scheduled snapshot is due and could not be created.", status.ScheduleFailure != "")
}
