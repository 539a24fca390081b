package maintenance

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"
	"math"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	contentScanInterval = 100 * time.Millisecond
	batchScanInterval   = 500 * time.Millisecond
	// maxBatchRows bounds the rows that a batch handler keeps in memory. Orphans wait there for about 5 s.
	maxBatchRows = 1 << 18
	// batchTimeout keeps an unavailable range from delaying the work of the others for long.
	batchTimeout = 5 * time.Second
)

// Config configures Run.
type Config struct {
	KV        *kvclient.Client
	ScanMarks ScanMarksFunc
	// ListLedRanges may be nil, which disables recoding.
	ListLedRanges func() []LedRange
	// Space may be nil, which admits every rewrite.
	Space SpaceChecker
	// Metrics and Logger may be nil.
	Metrics *Metrics
	Logger  *slog.Logger
}

// Run does the background work of the ranges that this node leads, until ctx ends.
func Run(ctx context.Context, config Config) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.Metrics = cmp.Or(config.Metrics, &Metrics{})
	store := content.New(content.Config{KV: config.KV, CacheBytes: content.NoCache})
	defer store.Close()
	config.Space = cmp.Or[SpaceChecker](config.Space, unlimitedSpace{})
	collector := NewCollector(config.KV, store)
	collector.checkedStore, collector.duplicateStore = content.New(buildRewriteConfig(config, false)), content.New(buildRewriteConfig(config, true))
	defer collector.checkedStore.Close()
	defer collector.duplicateStore.Close()
	sessions := NewSessionMonitor(config.KV, config.Metrics, config.Logger)
	measuredConfig := config
	measuredConfig.ScanMarks = config.Metrics.measureBacklog(config.ScanMarks)

	// Each has its own scans, so that a backlog of one kind does not delay the expiry of sessions.
	var schedulers sync.WaitGroup
	sessions.startTask = func(task func(context.Context)) { schedulers.Go(func() { task(ctx) }) }
	for _, s := range []*scheduler{
		newBatchScheduler(config, "advance the epoch", epochDuration, schema.EpochGroup, isEpochRow, sessions.advanceEpoch),
		{config: config, interval: batchScanInterval, lastGroup: wire.FirstCodedGroup - 1, handlers: []*handler{sessions.newRemovalHandler()}},
		newBatchScheduler(config, "reclaim orphans", batchScanInterval, wire.FirstDataGroup-1, isOrphanRow, NewReclaimer(config.KV).reclaimOrphans),
		{config: measuredConfig, interval: contentScanInterval, lastGroup: math.MaxUint64, handlers: collector.listHandlers()},
	} {
		schedulers.Go(func() { s.run(ctx) })
	}
	if config.ListLedRanges != nil {
		schedulers.Go(func() { runRecoder(ctx, config) })
	}
	schedulers.Wait()
}

// newBatchScheduler returns a scheduler with one task, for all rows up to lastGroup that acceptsRow selects.
func newBatchScheduler(
	config Config, name string, interval time.Duration, lastGroup uint64,
	acceptsRow func(*wire.Row) bool, handleBatch func(context.Context, []*wire.Row) error,
) *scheduler {
	return &scheduler{config: config, interval: interval, lastGroup: lastGroup, maxScanRows: maxBatchRows, handlers: []*handler{{
		name: name, maxTaskRows: maxBatchRows,
		matchRow:   func(row *wire.Row) (subject, bool) { return subject{}, acceptsRow(row) },
		handleRows: func(ctx context.Context, _ uint64, rows []*wire.Row) error { return handleBatch(ctx, rows) },
	}}}
}

func isEpochRow(row *wire.Row) bool { return row.Group == schema.EpochGroup }

func isEndedSessionRow(row *wire.Row) bool { return schema.IsSessionGroup(row.Group) }

func isOrphanRow(row *wire.Row) bool {
	return schema.IsInode(row.Group) && bytes.Equal(row.Key, schema.OrphanKey())
}
