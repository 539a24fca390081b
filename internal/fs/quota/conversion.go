package quota

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// conversionConcurrency bounds the directories, or the ranges, whose inodes change at once.
const conversionConcurrency = 16

// convertDirectories returns when no directory awaits its conversion. It lists them
// again while conversions run, so that a large directory delays no other.
func (t *term) convertDirectories(ctx context.Context) error {
	var workers errgroup.Group
	workers.SetLimit(conversionConcurrency)
	var runningKeys sync.Map
	var hasFailed atomic.Bool
	for {
		keyCount := 0
		err := t.KV.VisitPrefix(ctx, schema.ConversionGroup, schema.ConversionPrefix(), func(rows []*wire.Row) error {
			for _, row := range rows {
				keyCount++
				if _, isRunning := runningKeys.LoadOrStore(string(row.Key), true); isRunning {
					continue
				}
				workers.Go(func() error {
					defer runningKeys.Delete(string(row.Key))
					err := t.catalog.projects.ConvertDirectory(ctx, row.Key)
					hasFailed.CompareAndSwap(false, err != nil)
					return err
				})
			}
			return nil
		})
		if err != nil || keyCount == 0 || hasFailed.Load() || !clock.Sleep(ctx, conversionPollInterval) {
			return errors.Join(err, workers.Wait())
		}
	}
}

// computeConversionDigest returns wire.QuotaState.ConversionDigest. quotas must have been read before the call.
func (t *term) computeConversionDigest(ctx context.Context, storedState *wire.Value, quotas []fs.StoredQuota) (digest uint64, _ error) {
	for _, quota := range quotas {
		digest ^= quota.ConversionId
	}
	var stored wire.QuotaState
	if stored.UnmarshalVT(storedState.GetData()) != nil || digest == stored.ConversionDigest {
		return digest, nil //nolint:nilerr // The round replaces a damaged state.
	}
	results, err := t.KV.Read(ctx, kvclient.ScanKeys(schema.ConversionGroup, schema.ConversionPrefix(), wire.GetPrefixEnd(schema.ConversionPrefix()), 1))
	if err != nil || len(results[0].Rows) > 0 {
		return stored.ConversionDigest, err
	}
	return digest, nil
}

// countOldInodes gives an owner to each stat key of disk formats 1 to 3.
func (t *term) countOldInodes(ctx context.Context) (err error) {
	if t.isUsageComplete {
		return nil
	}
	if t.isUsageComplete, err = IsUsageComplete(ctx, t.KV.Read); err != nil || t.isUsageComplete {
		return err
	}
	if err := t.KV.VisitRanges(ctx, schema.RootInode+1, lastMetadataGroup, conversionConcurrency, t.countGroups); err != nil {
		return err
	}
	return t.countGroups(ctx, schema.RootInode, schema.RootInode)
}

func (t *term) countGroups(ctx context.Context, group, lastGroup uint64) error {
	for group <= lastGroup {
		report, err := requestReport(ctx, t.KV, group, wire.UsageRequest_LIST_UNCOUNTED)
		if err != nil {
			return err
		}
		if group = report.LastGroup + 1; len(report.UncountedGroups) > 0 {
			group = slices.Max(report.UncountedGroups) + 1
		}
		if err := t.catalog.projects.CountInodes(ctx, report.UncountedGroups); err != nil {
			return err
		}
	}
	return nil
}
