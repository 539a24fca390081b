package maintenance

import (
	"context"
	"math"
	"math/rand/v2"
	"time"

	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// limitsLifetime bounds the time for which the recoder overlooks a new snapshot.
	limitsLifetime = time.Second
	// sampledGroupCount is the number of coded groups that must lack space before the recoder defers its work.
	sampledGroupCount = 64
)

// SpaceChecker keeps rewrites from taking the space that clients need. isRetained means that a named
// snapshot keeps the former bytes, so the rewrite frees nothing until that snapshot is deleted.
type SpaceChecker interface {
	// HasRewriteSpace reports whether the nodes of group may receive an intent.
	HasRewriteSpace(ctx context.Context, group uint64, isRetained bool) bool
	// CanCopyChunks reports whether the replicated group has space for a stripe from a sealed range.
	CanCopyChunks(ctx context.Context, group uint64, isRetained bool) bool
}

type unlimitedSpace struct{}

func (unlimitedSpace) HasRewriteSpace(context.Context, uint64, bool) bool { return true }
func (unlimitedSpace) CanCopyChunks(context.Context, uint64, bool) bool   { return true }

// buildRewriteConfig configures a store that obeys config.Space. Its staging budget bounds the bytes that a check has yet to see.
func buildRewriteConfig(config Config, isRetained bool) content.Config {
	return content.Config{
		KV: config.KV, CacheBytes: content.NoCache, StagingBytes: 2 * schema.ChunkSize,
		AdmitsGroup: func(ctx context.Context, group uint64) bool {
			return config.Space.HasRewriteSpace(ctx, group, isRetained)
		},
	}
}

func newCodedStore(config Config, isRetained bool) *content.Store {
	storeConfig := buildRewriteConfig(config, isRetained)
	storeConfig.RequiresCode, storeConfig.IsBackground = true, true
	return content.New(storeConfig)
}

// getNewestSnapshot returns the timestamp up to which the intents of a file may be in a snapshot, or 0.
func getNewestSnapshot(snapshots *wire.SnapshotTimestamps) int64 {
	if timestamps := snapshots.GetTimestamps(); len(timestamps) > 0 {
		return timestamps[len(timestamps)-1]
	}
	return 0
}

// recodeLimits classifies intents by their staging timestamps.
type recodeLimits struct {
	readTime time.Time
	// The intents below retainedEndTimestamp may be in a snapshot. Those below deferredEndTimestamp lack the space to be coded.
	retainedEndTimestamp, deferredEndTimestamp int64
}

// getLimits also makes the next pass scan every range again once deferred intents may be coded.
func (r *recoder) getLimits(ctx context.Context) recodeLimits {
	if time.Since(r.limits.readTime) < limitsLifetime {
		return r.limits
	}
	var limits recodeLimits
	// All metadata ranges list the same snapshots.
	if results, err := r.config.KV.Read(ctx, kvclient.ScanNamedSnapshots(wire.FirstMetadataGroup)); err != nil {
		limits.retainedEndTimestamp = math.MaxInt64
	} else if newest := getNewestSnapshot(results[0].NamedSnapshots); newest != 0 {
		limits.retainedEndTimestamp = newest + 1
	}
	if !r.hasCodedSpace(ctx, limits.retainedEndTimestamp != 0) {
		if limits.deferredEndTimestamp = math.MaxInt64; r.hasCodedSpace(ctx, false) {
			limits.deferredEndTimestamp = limits.retainedEndTimestamp
		}
	}
	if limits.deferredEndTimestamp < r.limits.deferredEndTimestamp {
		r.mustRescan = true
	}
	limits.readTime = time.Now()
	r.limits = limits
	return limits
}

func (r *recoder) hasCodedSpace(ctx context.Context, isRetained bool) bool {
	for range sampledGroupCount {
		if r.config.Space.HasRewriteSpace(ctx, schema.GetCodedGroup(rand.Uint64(), 0), isRetained) {
			return true
		}
	}
	return false
}

// isCodingDeferred reports whether an intent with timestamp lacks the space to be coded.
func (r *recoder) isCodingDeferred(ctx context.Context, timestamp int64) bool {
	isDeferred := timestamp < r.getLimits(ctx).deferredEndTimestamp
	if isDeferred {
		r.deferralLogRate.Do(func() {
			r.config.Logger.Info("erasure coding waits for space on the disks, or for the deletion of snapshots that would retain the three copies")
		})
	}
	return isDeferred
}
