package quota

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// readConcurrency bounds the requests in flight that read only counters or one path.
	readConcurrency = 64
	gapRetryDelay   = 10 * time.Millisecond
)

func requestReport(ctx context.Context, client *kvclient.Client, group uint64, action wire.UsageRequest_Action) (*wire.UsageReport, error) {
	response, err := kvclient.NewRouter(client).ExecuteRequest(ctx, &wire.RangeRequest{Group: group, Body: &wire.RangeRequest_Usage{Usage: &wire.UsageRequest{Action: action}}})
	return response.GetUsage(), err
}

// sumRanges returns the sum of the counters with which the metadata ranges answer action.
func sumRanges(ctx context.Context, client *kvclient.Client, action wire.UsageRequest_Action, concurrency int) (wire.UsageTable, error) {
	var mutex sync.Mutex
	var reports reportSet
	for firstGroup, lastGroup, hasGap := reports.findGap(); hasGap; firstGroup, lastGroup, hasGap = reports.findGap() {
		if len(reports) > 0 {
			clock.Sleep(ctx, gapRetryDelay) // A merge and a split have moved a boundary meanwhile.
		}
		if err := client.VisitRanges(ctx, firstGroup, lastGroup, concurrency, func(ctx context.Context, group, lastGroup uint64) error {
			for group <= lastGroup {
				report, err := requestReport(ctx, client, group, action)
				if err != nil {
					return err
				}
				mutex.Lock()
				reports.addReport(report, "")
				mutex.Unlock()
				group = report.LastGroup + 1
			}
			return nil
		}); err != nil {
			return nil, fmt.Errorf("read the usage counters: %w", err)
		}
	}
	return reports.sumCounters(), nil
}

// ReadUsage returns the usage of every account, with one request to each metadata range.
// It omits the writes of a delegation since its last checkpoint.
func ReadUsage(ctx context.Context, client *kvclient.Client) (wire.UsageTable, error) {
	return sumRanges(ctx, client, wire.UsageRequest_READ, readConcurrency)
}

// IsUsageComplete reports whether the inodes of disk formats 1 to 3 have been counted. The root directory is the last of them.
func IsUsageComplete(ctx context.Context, read kvclient.ReadFunc) (bool, error) {
	results, err := read(ctx, kvclient.ReadKey(schema.RootInode, schema.StatKey()))
	return err == nil && results[0].Value.GetField(schema.StatFieldOwner) != 0, err
}

// AuditUsage scans every stat key, and returns by how much the counters exceed their usage. Concurrent calls change
// both by the same amount. A merge and a split between two scans can falsify one result, so two must agree.
func AuditUsage(ctx context.Context, client *kvclient.Client, concurrency int) (wire.UsageTable, error) {
	for previous := (wire.UsageTable{}); ; {
		excess, err := sumRanges(ctx, client, wire.UsageRequest_AUDIT, concurrency)
		if err != nil || len(excess) == 0 || maps.Equal(excess, previous) {
			return excess, err
		}
		previous = excess
	}
}

// CorrectUsage subtracts the result of AuditUsage from the counters. Of two concurrent calls, one fails with a *kvclient.ConditionError.
func CorrectUsage(ctx context.Context, client *kvclient.Client, concurrency int) error {
	lastCorrection, err := client.Get(ctx, schema.CounterGroup, schema.UsageCorrectionKey())
	if err != nil {
		return err
	}
	excess, err := AuditUsage(ctx, client, concurrency)
	if err != nil {
		return err
	}
	for account, usage := range excess {
		excess[account] = usage.Negate()
	}
	// The counters change at the anchor, so whoever reads the new version of the key also finds them changed.
	_, err = client.Commit(ctx, &wire.Transaction{AnchorGroup: schema.RootInode, Operations: []*wire.Operation{
		{Group: schema.RootInode, Mutation: &wire.Operation_AddUsage{AddUsage: &wire.AddUsage{Counters: excess.ListCounters()}}},
		kvclient.Put(schema.CounterGroup, schema.UsageCorrectionKey(), &wire.Value{}).WithConditions(kvclient.IsUnchanged(lastCorrection)),
	}})
	return err
}
