package quota

import (
	"bytes"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	roundInterval = 400 * time.Millisecond
	// responseDelay is the time in which a report must arrive to count in its own round.
	responseDelay = 100 * time.Millisecond
	// idleCollectionInterval applies while no project exists, when only the status and statfs(2) use the counters.
	idleCollectionInterval = 5 * time.Second
	pathCheckInterval      = 30 * time.Second
)

// Config configures a Coordinator.
type Config struct {
	KV    *kvclient.Client
	Nodes Nodes
	// IsLeader reports whether this node leads the range of wire.QuotaGroup.
	IsLeader func() bool
	Logger   *slog.Logger
}

// Coordinator does the background work of quotas while its node is the leader. The zero value has no summary.
type Coordinator struct {
	summary atomic.Pointer[wire.UsageSummary]
}

// GetSummary returns nil unless the node is the leader and every range has reported. The caller must not modify the result.
func (c *Coordinator) GetSummary() *wire.UsageSummary { return c.summary.Load() }

// Run returns when ctx has ended.
func (c *Coordinator) Run(ctx context.Context, config Config) {
	for clock.Sleep(ctx, roundInterval) {
		if config.IsLeader() {
			current := &term{Config: config, catalog: NewCatalog(config.KV), summary: &c.summary, collector: collector{nodes: config.Nodes, isCalled: map[string]bool{}}}
			current.runJobs(ctx)
			c.summary.Store(nil)
		}
	}
}

// term is the state of one period of leadership.
type term struct {
	Config
	catalog   *Catalog
	summary   *atomic.Pointer[wire.UsageSummary]
	collector collector
	// Only runRound uses the next three fields. collectionTime is the start of the collector's last round.
	collectionTime time.Time
	hasQuotas      bool
	// reservationSamples holds those that have not expired, in order.
	reservationSamples []reservationSample
	// isUsageComplete is used only by countOldInodes.
	isUsageComplete bool
}

// runJobs returns when the node has lost its leadership or ctx has ended.
func (t *term) runJobs(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	var jobs sync.WaitGroup
	repeatJob := func(name string, interval time.Duration, runJob func(context.Context) error) {
		jobs.Go(func() {
			for isRunning := true; isRunning; isRunning = clock.Sleep(ctx, interval) {
				if err := runJob(ctx); err != nil && ctx.Err() == nil {
					t.Logger.Warn("quota maintenance failed and will be retried", "task", name, "error", err)
				}
			}
		})
	}
	repeatJob("update the usage", roundInterval, t.runRound)
	repeatJob("convert directories", roundInterval, t.convertDirectories)
	repeatJob("count the inodes of earlier formats", roundInterval, t.countOldInodes)
	repeatJob("update the paths of projects", pathCheckInterval, t.updatePaths)
	for t.IsLeader() && ctx.Err() == nil {
		clock.Sleep(ctx, roundInterval)
	}
	cancel()
	jobs.Wait()
	t.collector.calls.Wait()
}

// runRound collects the counters, and stores what has changed.
func (t *term) runRound(ctx context.Context) error {
	if last := t.summary.Load(); last == nil || t.hasQuotas || time.Since(t.collectionTime) >= idleCollectionInterval {
		t.collectionTime = time.Now()
		t.collector.startRound(ctx, last.GetInodeCount())
	}
	clock.Sleep(ctx, responseDelay)
	quotas, err := t.catalog.projects.ListQuotas(ctx)
	if err != nil {
		return err
	}
	t.hasQuotas = len(quotas) > 0
	operations, err := t.updateUsage(ctx, quotas)
	if err != nil {
		return err
	}
	storedState, err := t.KV.Get(ctx, schema.EpochGroup, schema.QuotaStateKey())
	if err != nil {
		return err
	}
	conversionDigest, err := t.computeConversionDigest(ctx, storedState, quotas)
	if err != nil {
		return err
	}
	if change := buildStateChange(storedState, quotas, conversionDigest); change != nil {
		operations = append(operations, change.WithGuards(kvclient.IsUnchanged(storedState)))
	}
	return t.KV.CommitByGroup(ctx, operations)
}

// updateUsage sets the usage of quotas and the summary, and returns the changes of the keys that depend on the usage.
func (t *term) updateUsage(ctx context.Context, quotas []fs.StoredQuota) ([]*wire.Operation, error) {
	reportValues, err := t.readUsageKeys(ctx, schema.RangeUsagePrefix())
	if err != nil {
		return nil, err
	}
	allowances, err := t.readUsageKeys(ctx, schema.AllowancePrefix())
	if err != nil {
		return nil, err
	}
	collected, allowanceSample := t.collector.listReports(), t.recordReservations(allowances)
	// After an upgrade, no stored report can complete the collected ones, so the usage in quotas stays.
	if _, _, hasGap := collected.findGap(); hasGap && len(reportValues) == 0 && slices.ContainsFunc(quotas, func(quota fs.StoredQuota) bool { return quota.InodeCount > 0 }) {
		return buildAllowanceChanges(allowances, quotas, allowanceSample), nil
	}
	reports := completeReports(collected, decodeReports(reportValues))
	usages, _ := reports.sumCounters().SumProjects()
	operations, summary := buildReportChanges(reportValues, reports), &wire.UsageSummary{}
	for _, quota := range quotas {
		// A recovery can leave a sum negative.
		byteCount, inodeCount := max(usages[quota.Project].ByteCount, 0), max(usages[quota.Project].InodeCount, 0)
		if byteCount != quota.ByteCount || inodeCount != quota.InodeCount {
			quota.ByteCount, quota.InodeCount = byteCount, inodeCount
			operations = append(operations, quota.BuildUpdate())
		}
		summary.Quotas = append(summary.Quotas, quota.Quota)
	}
	if accounts := t.collector.sumReports(); accounts != nil {
		_, total := accounts.SumProjects()
		summary.ByteCount, summary.InodeCount = total.ByteCount, total.InodeCount
		t.summary.Store(summary)
	}
	return append(operations, buildAllowanceChanges(allowances, quotas, allowanceSample)...), nil
}

// buildStateChange returns the operation that makes the value of schema.QuotaStateKey describe quotas, or nil if stored does.
func buildStateChange(stored *wire.Value, quotas []fs.StoredQuota, conversionDigest uint64) *wire.Operation {
	state := &wire.QuotaState{ConversionDigest: conversionDigest}
	for _, quota := range quotas {
		if quota.IsAtByteLimit() {
			state.ProjectsAtByteLimit = append(state.ProjectsAtByteLimit, quota.Project)
		}
		if quota.IsAtInodeLimit() {
			state.ProjectsAtInodeLimit = append(state.ProjectsAtInodeLimit, quota.Project)
		}
	}
	encoded, _ := state.MarshalVT() // Generated marshaling cannot fail.
	switch isNeeded := len(quotas) > 0 || conversionDigest != 0; {
	case !isNeeded && stored != nil:
		return kvclient.Delete(schema.EpochGroup, schema.QuotaStateKey())
	case isNeeded && (stored == nil || !bytes.Equal(stored.Data, encoded)):
		return kvclient.Put(schema.EpochGroup, schema.QuotaStateKey(), &wire.Value{Data: encoded})
	default:
		return nil
	}
}

// updatePaths follows the renames of the projects' directories, and deletes the quota of a removed directory.
func (t *term) updatePaths(ctx context.Context) error {
	quotas, err := t.catalog.projects.ListQuotas(ctx)
	for index := 0; err == nil && index < len(quotas); index++ {
		err = t.updatePath(ctx, quotas[index].Quota)
	}
	return err
}

func (t *term) updatePath(ctx context.Context, quota *wire.Quota) error {
	path, err := t.catalog.findPath(ctx, quota)
	switch {
	case err != nil:
	case path == "":
		_, err = t.KV.CommitIdempotent(ctx, kvclient.Delete(wire.QuotaGroup, schema.QuotaKey(quota.Project)))
	case path != string(quota.Path):
		err = t.catalog.projects.SetPath(ctx, quota.Project, path)
	}
	return err
}
