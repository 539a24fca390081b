package fs

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	markScanInterval = 500 * time.Millisecond
	// maxBatchLength bounds the marks of one kind that a node keeps in memory.
	maxBatchLength = 1 << 17
	// batchTimeout keeps an unavailable range from delaying the work of the others for long.
	batchTimeout = 5 * time.Second
)

// MaintenanceConfig configures RunMaintenance.
type MaintenanceConfig struct {
	KV *kvclient.Client
	// ScanMarks visits the marked keys of the ranges that this node leads, in key order, until visit returns false.
	ScanMarks func(ctx context.Context, visit func(*wire.Row) bool) error
	// Metrics and Logger may be nil.
	Metrics *MaintenanceMetrics
	Logger  *slog.Logger
}

// markHandler does one kind of background work. Each has its own scans, so that
// a backlog of orphans does not delay the expiry of sessions.
type markHandler struct {
	name     string
	interval time.Duration
	// lastGroup ends the scan.
	lastGroup  uint64
	acceptsRow func(*wire.Row) bool
	// handleBatch receives the accepted marks of a scan, even if there is none. Work that it leaves stays marked.
	handleBatch func(context.Context, []*wire.Row) error
}

// RunMaintenance does the background work of the ranges that this node leads,
// until ctx ends. Every step is conditional, so stale marks and several nodes
// that work on one mark do no harm.
func RunMaintenance(ctx context.Context, config MaintenanceConfig) {
	config.Logger = getLogger(config.Logger)
	config.Metrics = cmp.Or(config.Metrics, &MaintenanceMetrics{})
	sessions := &sessionMonitor{metrics: config.Metrics, transactor: newTransactor(config.KV), logger: config.Logger}
	orphans := &reclaimer{transactor: newTransactor(config.KV)}
	var workers sync.WaitGroup
	for _, handler := range []markHandler{
		{"epoch", epochDuration, schema.EpochGroup, isEpochRow, sessions.advanceEpoch},
		{"ended sessions", markScanInterval, wire.FirstMetadataGroup - 1, isEndedSessionRow, sessions.removeEndedSessions},
		{"orphans", markScanInterval, wire.FirstDataGroup - 1, isOrphanRow, orphans.reclaimOrphans},
	} {
		workers.Go(func() { handler.run(ctx, config) })
	}
	contentStore := content.New(content.Config{KV: config.KV, Logger: config.Logger, CacheBytes: content.NoCache})
	defer contentStore.Close()
	contentStore.RunMaintenance(ctx, config.Metrics.measureBacklog(config.ScanMarks))
	workers.Wait()
}

func (h markHandler) run(ctx context.Context, config MaintenanceConfig) {
	for delay := h.interval; clock.Sleep(ctx, delay); {
		startTime := time.Now()
		if err := h.handleMarks(ctx, config); err != nil && ctx.Err() == nil {
			config.Logger.Info("maintenance will be repeated", "work", h.name, "error", err)
		}
		delay = max(h.interval-time.Since(startTime), h.interval/2)
	}
}

func (h markHandler) handleMarks(ctx context.Context, config MaintenanceConfig) error {
	var rows []*wire.Row
	err := config.ScanMarks(ctx, func(row *wire.Row) bool {
		if h.acceptsRow(row) {
			rows = append(rows, row)
		}
		return row.Group <= h.lastGroup && len(rows) < maxBatchLength
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, batchTimeout)
	defer cancel()
	return h.handleBatch(ctx, rows)
}

func isEpochRow(row *wire.Row) bool { return row.Group == schema.EpochGroup }

func isEndedSessionRow(row *wire.Row) bool { return schema.IsSessionGroup(row.Group) }

func isOrphanRow(row *wire.Row) bool {
	return schema.IsInode(row.Group) && bytes.Equal(row.Key, schema.OrphanKey())
}
