package node

import (
	"context"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/metrics"
	"github.com/nereidfs/nereid/internal/cluster/monitor"
	"github.com/nereidfs/nereid/internal/fs/quota"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

var methodCollectUsage = rpc.Method{ID: 120, Name: "collect usage", Class: rpc.ClassRequest, MinimumRole: certificate.RoleNode}

func (i *instance) runQuotaCoordinator(m *services) {
	collectUsage := func(ctx context.Context, address string, request *wire.CollectUsageRequest) (*wire.CollectUsageResponse, error) {
		response := &wire.CollectUsageResponse{}
		if err := callWithTimeout(ctx, i.client, address, methodCollectUsage, request, response); err != nil {
			return nil, err
		}
		return response, nil
	}
	m.quotas.Run(i.lifetime, quota.Config{
		KV:    m.router,
		Nodes: quota.Nodes{ListLiveAddresses: i.listLiveAddresses, CollectUsage: collectUsage},
		IsLeader: func() bool {
			replica := m.store.GetHost().FindReplica(wire.QuotaGroup)
			return replica != nil && replica.IsLeader()
		},
		Logger: i.config.Logger,
	})
}

func (i *instance) handleCollectUsage(_ context.Context, request *wire.CollectUsageRequest, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	m := i.services.Load()
	if m == nil {
		return nil, nil, i.describeAbsence()
	}
	if request.InodeCount != 0 {
		m.gossip.SetInodeCount(request.InodeCount)
	}
	reports, err := m.store.ListUsageReports(request.KnownTimestamps)
	return &wire.CollectUsageResponse{Reports: reports}, nil, err
}

// writeUsageMetrics writes zeros and no project unless the node coordinates the quotas, so a maximum over the nodes describes the cluster.
func (m *services) writeUsageMetrics(w metrics.Writer) {
	usage := monitor.BuildUsageStatus(m.quotas.GetSummary())
	w.WriteGauge("usage_bytes", "Bytes of files without holes, redundancy and snapshots, on the node that coordinates the quotas.", float64(usage.ByteCount))
	w.WriteGauge("usage_inodes", "Inodes, on the node that coordinates the quotas.", float64(usage.InodeCount))
	w.WriteGauge("projects_at_limit", "Projects that have reached a limit of their quota.", float64(usage.CountProjectsAtLimit()))
	for _, project := range usage.Projects {
		w.WriteGauge("project_bytes", "Bytes of the files of a project.", float64(project.ByteCount), "path", project.Path)
		w.WriteGauge("project_inodes", "Inodes of a project.", float64(project.InodeCount), "path", project.Path)
		w.WriteGauge("project_max_bytes", "Limit of a project's bytes, or 0.", float64(project.MaxByteCount), "path", project.Path)
		w.WriteGauge("project_max_inodes", "Limit of a project's inodes, or 0.", float64(project.MaxInodeCount), "path", project.Path)
	}
}
