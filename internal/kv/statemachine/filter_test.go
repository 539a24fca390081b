package statemachine

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nereidfs/nereid/internal/net/wire"
)

func TestFilterCoversEveryAddedID(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var filter outcomeFilter
		var ids []*wire.RequestID
		senderCount := rapid.SampledFrom([]uint64{1, 3, 4 * maxFilterSenderCount}).Draw(t, "senderCount")
		for index := range uint64(2 * maxFilterSenderCount) {
			id := &wire.RequestID{
				Timestamp: rapid.Int64Range(1, 1000).Draw(t, "timestamp"),
				SenderId:  index % senderCount,
				Sequence:  index + rapid.Uint64Range(0, 2*sequenceWindowLength).Draw(t, "sequenceOffset"),
			}
			filter.addID(id)
			ids = append(ids, id)
			if earlierID := rapid.SampledFrom(ids).Draw(t, "earlierID"); !filter.mayContain(id) || !filter.mayContain(earlierID) {
				t.Fatalf("the filter excludes %v or %v", id, earlierID)
			}
		}
		require.LessOrEqual(t, len(filter.windows), maxFilterSenderCount)
	})
}

func TestFilterExcludesNewIDsInAnyOrder(t *testing.T) {
	filter := outcomeFilter{baseTimestamp: 10}
	assert.True(t, filter.mayContain(&wire.RequestID{Timestamp: 10, SenderId: 1, Sequence: 1}))
	for _, sequence := range []uint64{100, 99, 102, 40, 101} {
		id := &wire.RequestID{Timestamp: 11, SenderId: 1, Sequence: sequence}
		assert.False(t, filter.mayContain(id), "sequence %d", sequence)
		filter.addID(id)
	}
}
