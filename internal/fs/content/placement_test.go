package content

import (
	"context"
	"math"
	"slices"
	"testing"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// newTestPlacer rates the original group of intent with original, and the other groups with drawn, in turn.
func newTestPlacer(intent *wire.Extent, original rangeRating, drawn ...rangeRating) *stripePlacer {
	locations, _ := lru.New[stripeKey, location](1)
	ratings := map[uint64]rangeRating{schema.GetExtentGroup(0, intent): original}
	return &stripePlacer{locations: locations, rateRange: func(_ context.Context, group uint64, failedGroups []uint64) (rangeRating, error) {
		if slices.Contains(failedGroups, group) {
			return rangeRating{}, nil
		}
		if _, isRated := ratings[group]; !isRated {
			ratings[group] = drawn[len(ratings)%len(drawn)]
		}
		return ratings[group], nil
	}}
}

func rateHealthy(cost time.Duration) rangeRating {
	return rangeRating{isUsable: true, isHealthy: true, cost: cost}
}

func TestPlacerLeavesARangeOnlyForAClearlyBetterOne(t *testing.T) {
	leaderless := rangeRating{isUsable: true}
	for name, test := range map[string]struct {
		original      rangeRating
		drawn         []rangeRating
		intervalCount int
		expected      rangeRating
	}{
		"no pressure":               {rateHealthy(0), []rangeRating{rateHealthy(1)}, 0, rateHealthy(0)},
		"better of two":             {rateHealthy(100), []rangeRating{rateHealthy(40), leaderless, rateHealthy(20)}, 0, rateHealthy(20)},
		"uniform overload":          {rateHealthy(100), []rangeRating{rateHealthy(60)}, 0, rateHealthy(100)},
		"leaderless":                {leaderless, []rangeRating{rateHealthy(500)}, 0, rateHealthy(500)},
		"no healthy range":          {leaderless, []rangeRating{{}}, 0, leaderless},
		"pressure in a long commit": {rateHealthy(100), []rangeRating{rateHealthy(0)}, maxMappedIntervalCount / 2, rateHealthy(100)},
		"failure in a long commit":  {leaderless, []rangeRating{rateHealthy(0)}, maxMappedIntervalCount / 2, rateHealthy(0)},
		"failure in a full commit":  {leaderless, []rangeRating{rateHealthy(0)}, maxMappedIntervalCount, leaderless},
	} {
		intent := &wire.Extent{Length: 10, SourceId: 1, SourceOffset: schema.StripeSize + 5}
		placer := newTestPlacer(intent, test.original, test.drawn...)
		target, err := placer.placeIntent(t.Context(), placementRequest{intent: intent, intervalCount: test.intervalCount})
		require.NoError(t, err, name)
		actual, _ := placer.rateRange(t.Context(), schema.GetExtentGroup(0, target), nil)
		assert.Equal(t, test.expected, actual, name)
		assert.EqualValues(t, 5, target.SourceOffset%schema.StripeSize, name)
	}
}

func TestEachAttemptHasANewSource(t *testing.T) {
	request := placementRequest{intent: &wire.Extent{Length: 10, SourceId: 1}}
	placer, sourceIDs := newTestPlacer(request.intent, rateHealthy(0), rateHealthy(0)), map[uint64]bool{}
	for range maxAttemptCount {
		target, err := placer.placeIntent(t.Context(), request)
		require.NoError(t, err)
		request.failedAttempts, sourceIDs[target.SourceId] = append(request.failedAttempts, target), true
	}
	assert.Len(t, sourceIDs, maxAttemptCount)
}

// Each mapped interval divides one interval of the transaction into three.
func TestCommitWithAFullSourceMapFitsInATransaction(t *testing.T) {
	const offset, length = MaxFileSize / 2, 1 << 35
	stage := &staging{inode: math.MaxUint64, id: &wire.RequestID{}}
	var mutations []*wire.Operation
	for index := range uint64(maxTransactionIntervalCount) {
		sourceID := math.MaxInt64 + index
		mutations = append(mutations, buildWriteExtent(stage.inode, &wire.WriteExtent{Extent: &wire.Extent{Offset: offset, Length: 3 * length, SourceId: sourceID, SourceOffset: offset}}))
		if index < maxMappedIntervalCount+maxPiecesInFlight {
			stage.stored.setInterval(mappedInterval{sourceID, &wire.Extent{Offset: offset + length, Length: length, SourceId: ^sourceID + 1<<62, SourceOffset: offset, IsCoded: true}})
		}
	}
	transaction := &wire.Transaction{Operations: stage.completeMutations(mutations)}
	require.Len(t, transaction.Operations, maxTransactionIntervalCount+2*(maxMappedIntervalCount+maxPiecesInFlight)+1)
	assert.Less(t, transaction.SizeVT(), wire.MaxTransactionSize)
	assert.Less(t, len(transaction.Operations[len(transaction.Operations)-1].GetPut().Data), wire.MaxDataSize)
}
