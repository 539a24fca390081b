package fs

import (
	"bytes"
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/clock"
	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv"
	"github.com/nereidfs/nereid/internal/wire"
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
	KV *kv.Client
	// ScanMarks visits the marked keys of the ranges that this node leads, until visit returns false.
	ScanMarks func(ctx context.Context, visit func(*wire.Row) bool) error
	// Logger may be nil.
	Logger *slog.Logger
}

// markHandler does one kind of background work, in a goroutine of its own.
type markHandler struct {
	name       string
	acceptsRow func(*wire.Row) bool
	// handleBatch receives all accepted marks of a scan. Work that it leaves stays marked.
	handleBatch func(context.Context, []*wire.Row) error
	// batches has no buffer, so a handler that is busy skips a scan.
	batches chan []*wire.Row
}

// RunMaintenance does the background work of the ranges that this node leads,
// until ctx ends. Every step is conditional, so stale marks and several nodes
// that work on one mark do no harm.
func RunMaintenance(ctx context.Context, config MaintenanceConfig) {
	logger := getLogger(config.Logger)
	contentStore := content.New(content.Config{KV: config.KV, Logger: logger})
	defer contentStore.Close()
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() { contentStore.RunMaintenance(ctx, config.ScanMarks) })

	sessions := &sessionMonitor{transactor: newTransactor(config.KV), logger: logger}
	orphans := &reclaimer{kv: config.KV}
	handlers := []markHandler{
		{name: "epoch", acceptsRow: isEpochRow, handleBatch: sessions.advanceEpoch},
		{name: "ended sessions", acceptsRow: isEndedSessionRow, handleBatch: sessions.removeEndedSessions},
		{name: "orphans", acceptsRow: isOrphanRow, handleBatch: orphans.reclaimOrphans},
	}
	for index := range handlers {
		handlers[index].batches = make(chan []*wire.Row)
		workers.Go(func() { handlers[index].run(ctx, logger) })
	}
	for clock.Sleep(ctx, markScanInterval) {
		if err := dispatchMarks(ctx, config, handlers); err != nil && ctx.Err() == nil {
			logger.Warn("scan of the work index failed", "error", err)
		}
	}
}

func dispatchMarks(ctx context.Context, config MaintenanceConfig, handlers []markHandler) error {
	batches := make([][]*wire.Row, len(handlers))
	err := config.ScanMarks(ctx, func(row *wire.Row) bool {
		for index, handler := range handlers {
			if len(batches[index]) < maxBatchLength && handler.acceptsRow(row) {
				batches[index] = append(batches[index], row)
			}
		}
		return true
	})
	for index, handler := range handlers {
		select {
		case handler.batches <- batches[index]:
		default:
		}
	}
	return err
}

func (h *markHandler) run(ctx context.Context, logger *slog.Logger) {
	for {
		select {
		case <-ctx.Done():
			return
		case rows := <-h.batches:
			batchContext, cancel := context.WithTimeout(ctx, batchTimeout)
			if err := h.handleBatch(batchContext, rows); err != nil && ctx.Err() == nil {
				logger.Info("maintenance will be repeated", "work", h.name, "error", err)
			}
			cancel()
		}
	}
}

func isEpochRow(row *wire.Row) bool { return row.Group == schema.EpochGroup }

func isEndedSessionRow(row *wire.Row) bool { return schema.IsSessionGroup(row.Group) }

func isOrphanRow(row *wire.Row) bool {
	return schema.IsInode(row.Group) && bytes.Equal(row.Key, schema.OrphanKey())
}
