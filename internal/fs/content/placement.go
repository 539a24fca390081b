package content

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/nereidfs/nereid/internal/base/randomid"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/chunkclient"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// Relocation says when a Store stages a stripe in another group than its source offset selects.
type Relocation int

const (
	// RelocateWhenUseful avoids ranges that are leaderless, incomplete, short of space or have long queues.
	RelocateWhenUseful Relocation = iota
	// RelocateNever is for a caller that checks the group of each stripe itself.
	RelocateNever
	// RelocateAlways gives each stripe its own extent, and is only for tests. See journal/design/stripe-relocation.md.
	RelocateAlways
)

const (
	// candidateCount healthy ranges are compared. maxDrawCount finds one even if a node of seven is down, which six of seven coded ranges include.
	candidateCount = 4
	maxDrawCount   = 64
	// retryCandidateCount replaces candidateCount after a failed attempt, whose error does not say which member to avoid.
	retryCandidateCount = 32
	// After drawTimeout, only ranges with a cached route are candidates.
	drawTimeout = time.Second
	// pressureDelay is the cost of a saturated range before its queue. A stripe leaves a healthy range only for one of less than half the cost.
	pressureDelay = 50 * time.Millisecond
	// maxCachedLocationCount bounds the relocated stripes that further writes can continue.
	maxCachedLocationCount = 4096
)

// stripeKey identifies one stripe of an original source, in one space.
type stripeKey struct {
	sourceID uint64
	index    int64
	isCoded  bool
}

// location is where the bytes of a stripe are staged. shift is a multiple of schema.StripeSize, and is added to their source offsets.
type location struct {
	sourceID uint64
	shift    int64
}

func (l location) moveIntent(intent *wire.Extent) *wire.Extent {
	moved := intent.CloneVT()
	moved.SourceId, moved.SourceOffset = l.sourceID, intent.SourceOffset+l.shift
	return moved
}

// placementRequest asks where to stage intent, which is within one chunk of its original source.
type placementRequest struct {
	inode  uint64
	intent *wire.Extent
	// failedAttempts are earlier results for intent. Neither their sources nor their ranges are used again.
	failedAttempts []*wire.Extent
	// intervalCount is that of the staging's sourceMap, which each relocation may raise.
	intervalCount int
}

// rangeRating describes the range of one candidate.
type rangeRating struct {
	// isUsable means that an attempt may succeed, and isHealthy that it probably will.
	isUsable, isHealthy bool
	// isSpaceClosed reports a coded range that has no code or is sealed. All coded ranges change together.
	isSpaceClosed bool
	// suspectCount is the number of members that the ranges of all failed attempts have too.
	suspectCount int
	cost         time.Duration
}

// stripePlacer chooses the group of each stripe. It is safe for concurrent use.
type stripePlacer struct {
	relocation Relocation
	// rateRange rates the range of group, which is unusable if it contains one of failedGroups.
	rateRange func(ctx context.Context, group uint64, failedGroups []uint64) (rangeRating, error)
	// locations holds the relocated stripes. A location belongs to one key, so it stages each offset only as often as the original source would.
	locations *lru.Cache[stripeKey, location]
}

func newStripePlacer(config Config, chunks *chunkclient.Client) *stripePlacer {
	locations, _ := lru.New[stripeKey, location](maxCachedLocationCount) // Only a non-positive capacity fails.
	rater := &rangeRater{kv: config.KV, chunks: chunks, router: kvclient.NewRouter(config.KV)}
	rateRange := func(ctx context.Context, group uint64, failedGroups []uint64) (rangeRating, error) {
		rating, err := rater.rateRange(ctx, group, failedGroups)
		if rating.isUsable && config.AdmitsGroup != nil && !config.AdmitsGroup(ctx, group) {
			rating.isUsable, rating.isHealthy = false, false
		}
		return rating, err
	}
	return &stripePlacer{relocation: config.Relocation, rateRange: rateRange, locations: locations}
}

// placeIntent returns request.intent at the source interval that the next attempt must stage, or nil if it knows no usable range.
// A stripe stays at its location while that is good enough, so that its extents join.
func (p *stripePlacer) placeIntent(ctx context.Context, request placementRequest) (*wire.Extent, error) {
	intent := request.intent
	key := stripeKey{intent.SourceId, intent.SourceOffset / schema.StripeSize, intent.IsCoded}
	hasRoom := request.intervalCount < maxMappedIntervalCount
	current, isRelocated := p.locations.Get(key)
	if !isRelocated || !hasRoom {
		current = location{sourceID: intent.SourceId}
	}
	rating, err := p.rateLocation(ctx, request, current)
	if err != nil {
		return nil, err
	}
	// Half of the intervals are left to the relocations that a write needs.
	mayOptimize := request.intervalCount < maxMappedIntervalCount/2
	mustLeave := !rating.isHealthy || rating.suspectCount > 0 || p.relocation == RelocateAlways && !isRelocated && mayOptimize
	mayRelocate := p.relocation != RelocateNever && hasRoom && !rating.isSpaceClosed
	if mayRelocate && (mustLeave || rating.cost > 0 && mayOptimize) {
		if candidate, candidateRating := p.drawLocation(ctx, request); candidate.sourceID != 0 && (mustLeave || 2*candidateRating.cost < rating.cost) {
			p.locations.Add(key, candidate)
			return candidate.moveIntent(intent), nil
		}
	}
	// A repeated attempt sends the bytes again, which only a healthy range is worth.
	if !rating.isUsable || !rating.isHealthy && len(request.failedAttempts) > 0 {
		return nil, nil
	}
	return current.moveIntent(intent), nil
}

// drawLocation returns the best of a few healthy random locations, with a new source ID, or else the zero value.
func (p *stripePlacer) drawLocation(ctx context.Context, request placementRequest) (best location, bestRating rangeRating) {
	ctx, cancel := context.WithTimeout(ctx, drawTimeout)
	defer cancel()
	const firstIndex = schema.FirstRelocatedOffset / schema.StripeSize
	requiredCount := candidateCount
	if len(request.failedAttempts) > 0 {
		requiredCount = retryCandidateCount
	}
	for drawCount, healthyCount := 0, 0; drawCount < maxDrawCount && healthyCount < requiredCount; drawCount++ {
		index := firstIndex + rand.Int64N(firstIndex)
		drawn := location{randomid.Generate(), (index - request.intent.SourceOffset/schema.StripeSize) * schema.StripeSize}
		rating, err := p.rateLocation(ctx, request, drawn)
		if err != nil || !rating.isHealthy {
			continue
		}
		if healthyCount++; healthyCount == 1 || cmp.Or(cmp.Compare(rating.suspectCount, bestRating.suspectCount), cmp.Compare(rating.cost, bestRating.cost)) < 0 {
			best, bestRating = drawn, rating
		}
	}
	return best, bestRating
}

func (p *stripePlacer) rateLocation(ctx context.Context, request placementRequest, candidate location) (rangeRating, error) {
	var failedGroups []uint64
	for _, attempt := range request.failedAttempts {
		failedGroups = append(failedGroups, schema.GetExtentGroup(request.inode, attempt))
	}
	return p.rateRange(ctx, schema.GetExtentGroup(request.inode, candidate.moveIntent(request.intent)), failedGroups)
}
