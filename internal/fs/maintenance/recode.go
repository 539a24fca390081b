package maintenance

import (
	"context"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/chunkclient"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// recodeInterval is the pause between passes. A stripe is coded only after it has been unchanged for that long.
	recodeInterval = 10 * time.Second
	// maxCandidateCount is the number of stripes after which a pass stops scanning to rewrite them.
	maxCandidateCount   = 16 << 10
	intentPageLength    = 1024
	deferralLogInterval = 10 * time.Minute
)

// LedRange is a range that the node leads.
type LedRange struct {
	Descriptor *wire.RangeDescriptor
	// AppliedIndex changes with every change of the range.
	AppliedIndex uint64
}

// recoder moves file bytes out of replicated ranges into the coded space, and out of
// sealed coded ranges into any other. It finds them among the keys of the ranges that
// the node leads, so nodes divide the work on one file without coordination.
type recoder struct {
	config Config
	// store may use either space, but only the groups that SpaceChecker.CanCopyChunks has approved.
	// The others may use any coded group with space, and duplicateStore is for bytes that a snapshot retains.
	store, codedStore, duplicateStore *content.Store
	limits                            recodeLimits
	// mustRescan invalidates ranges, whose scans have omitted the deferred intents.
	mustRescan      bool
	deferralLogRate rate.Sometimes
	// ranges is keyed by range ID. Losing it costs only time.
	ranges map[uint64]*recodeState
	// candidates is keyed by inode.
	candidates     map[uint64]*recodeCandidate
	candidateCount int
}

// recodeState is the result of the last scan of a range.
type recodeState struct {
	// finishedIndex is the applied index at which the range had nothing to rewrite, or 0.
	finishedIndex uint64
	// newestTimestamp is the timestamp of its newest intent. It tells the age of an intent without a comparison of clocks.
	newestTimestamp int64
}

// recodeCandidate is a file with stripes to rewrite.
type recodeCandidate struct {
	stripes stripeSet
	// oldestTimestamp is the lowest staging timestamp in stripes.
	oldestTimestamp int64
}

// stripeSet maps some groups of one file to the states of their ranges.
type stripeSet map[uint64]*recodeState

func runRecoder(ctx context.Context, config Config) {
	store := content.New(content.Config{KV: config.KV, CacheBytes: content.NoCache, StagingBytes: schema.StripeSize, Relocation: content.RelocateNever, IsBackground: true})
	defer store.Close()
	r := &recoder{
		config: config, store: store, codedStore: newCodedStore(config, false), duplicateStore: newCodedStore(config, true),
		candidates: map[uint64]*recodeCandidate{}, deferralLogRate: rate.Sometimes{Interval: deferralLogInterval},
	}
	defer r.codedStore.Close()
	defer r.duplicateStore.Close()
	for clock.Sleep(ctx, recodeInterval) {
		r.runPass(ctx)
	}
}

func (r *recoder) runPass(ctx context.Context) {
	canCode := r.codedStore.GetChunkClient().CanCode(ctx, schema.GetCodedGroup(rand.Uint64(), 0))
	if r.limits.deferredEndTimestamp != 0 {
		r.getLimits(ctx)
	}
	if r.mustRescan {
		r.ranges, r.mustRescan = nil, false
	}
	previousRanges := r.ranges
	r.ranges = map[uint64]*recodeState{}
	for _, led := range r.config.ListLedRanges() {
		isReplicated := wire.GetSpace(led.Descriptor.FirstGroup) == wire.SpaceReplicated
		if !isReplicated && !led.Descriptor.IsSealed {
			continue
		}
		state := previousRanges[led.Descriptor.RangeId]
		if state == nil {
			state = &recodeState{}
		}
		r.ranges[led.Descriptor.RangeId] = state
		if state.finishedIndex == led.AppliedIndex || isReplicated && !canCode {
			continue
		}
		state.finishedIndex = led.AppliedIndex
		if err := r.findCandidates(ctx, led.Descriptor, state); err != nil {
			state.finishedIndex = 0
			r.logFailure(ctx, err, "range", led.Descriptor.RangeId)
		}
		if r.candidateCount >= maxCandidateCount {
			r.rewriteCandidates(ctx)
		}
	}
	r.rewriteCandidates(ctx)
}

// stripeSummary describes the intents of one file in one group.
type stripeSummary struct {
	group, inode                     uint64
	byteCount                        int64
	oldestTimestamp, newestTimestamp int64
	// isRelocated means that the adjacent bytes of the file may be in other groups, so byteCount does not limit a run.
	isRelocated bool
}

// findCandidates scans the keys of a range. A marked intent counts only once it is resolved, which changes the range.
func (r *recoder) findCandidates(ctx context.Context, descriptor *wire.RangeDescriptor, state *recodeState) error {
	var stripe stripeSummary
	idleTimestamp := state.newestTimestamp
	finishStripe := func() {
		state.newestTimestamp = max(state.newestTimestamp, stripe.newestTimestamp)
		switch {
		case stripe.byteCount == 0 || !descriptor.IsSealed && !stripe.isRelocated && stripe.byteCount < content.MinCodedLength:
		case !descriptor.IsSealed && stripe.newestTimestamp > idleTimestamp:
			state.finishedIndex = 0
		case !descriptor.IsSealed && r.isCodingDeferred(ctx, stripe.oldestTimestamp):
		default:
			candidate := r.candidates[stripe.inode]
			if candidate == nil {
				candidate = &recodeCandidate{stripes: stripeSet{}, oldestTimestamp: math.MaxInt64}
				r.candidates[stripe.inode] = candidate
			}
			candidate.stripes[stripe.group], candidate.oldestTimestamp = state, min(candidate.oldestTimestamp, stripe.oldestTimestamp)
			r.candidateCount++
		}
	}
	defer finishStripe()
	return kvclient.VisitGroups(ctx, r.config.KV.Read, descriptor.FirstGroup, descriptor.LastGroup, intentPageLength, func(row *wire.Row) error {
		inode, endOffset, isIntent := schema.ParseIntentKey(row.Key)
		if row.Group != stripe.group || inode != stripe.inode {
			finishStripe()
			stripe = stripeSummary{group: row.Group, inode: inode, oldestTimestamp: math.MaxInt64, isRelocated: endOffset > schema.FirstRelocatedOffset}
		}
		stripe.newestTimestamp = max(stripe.newestTimestamp, row.Value.Timestamp)
		if isIntent && !row.Value.IsMarked {
			stripe.byteCount += int64(row.Value.GetPayload().GetLength())
			stripe.oldestTimestamp = min(stripe.oldestTimestamp, content.GetStagingTimestamp(row.Value))
		}
		return nil
	})
}

// rewriteCandidates leaves a range unfinished until a pass finds nothing in it to
// rewrite, because a rewrite skips the extents that change while it runs.
func (r *recoder) rewriteCandidates(ctx context.Context) {
	for _, inode := range slices.Sorted(maps.Keys(r.candidates)) {
		isFinished, err := r.recodeFile(ctx, inode, r.candidates[inode])
		if err != nil {
			r.logFailure(ctx, err, "inode", inode)
		}
		if !isFinished {
			for _, state := range r.candidates[inode].stripes {
				state.finishedIndex = 0
			}
		}
	}
	clear(r.candidates)
	r.candidateCount = 0
}

func (r *recoder) logFailure(ctx context.Context, err error, subjectName string, subjectID uint64) {
	if ctx.Err() == nil && !errors.Is(err, chunkclient.ErrNotCoded) {
		r.config.Logger.Warn("maintenance failed and will be retried", "task", "recode", subjectName, subjectID, "error", err)
	}
}
