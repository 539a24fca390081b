package statemachine

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/mvcc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

const usageGroupCount = 64

func newUsageRange(t *testing.T) *testRange {
	return loadRange(t, newTestRange(t).engine, &wire.RangeDescriptor{FirstGroup: wire.FirstMetadataGroup, LastGroup: wire.FirstMetadataGroup + usageGroupCount - 1}, nil)
}

// applyOperation returns the bytes of the rows that operation has written.
func (r *testRange) applyOperation(operation *wire.Operation) (batchBytes int) {
	encoded, err := (&wire.Command{Group: operation.Group, Body: &wire.Command_Commit{Commit: &wire.CommitCommand{Operations: []*wire.Operation{operation}}}}).MarshalVT()
	require.NoError(r.t, err)
	batch := r.engine.NewIndexedBatch(0)
	_, err = r.Apply(batch, r.descriptor, encoded)
	require.NoError(r.t, err)
	batchBytes = batch.Len()
	require.NoError(r.t, r.engine.Apply(batch, engine.NoSync))
	return batchBytes
}

func buildCountedUpdate(group uint64, owner, project, byteCount int64) *wire.Operation {
	return kvclient.Update(group, []byte(wire.CountedKey),
		kvclient.SetField(wire.UsageFieldOwner, owner), kvclient.SetField(wire.UsageFieldProject, project), kvclient.SetField(wire.ExtentFieldCoveredBytes, byteCount))
}

func (r *testRange) changeRandomUsage(random *rand.Rand) {
	for range 40 {
		group := r.descriptor.FirstGroup + random.Uint64N(r.descriptor.LastGroup-r.descriptor.FirstGroup+1)
		if random.IntN(4) == 0 {
			r.applyOperation(kvclient.Delete(group, []byte(wire.CountedKey)))
		} else {
			r.applyOperation(buildCountedUpdate(group, random.Int64N(4), random.Int64N(3), random.Int64N(1000)))
		}
	}
}

func (r *testRange) splitInHalves() (left, right *testRange) {
	firstGroup, lastGroup := r.descriptor.FirstGroup, r.descriptor.LastGroup
	middleGroup := firstGroup + (lastGroup-firstGroup)/2
	return loadRange(r.t, r.engine, &wire.RangeDescriptor{FirstGroup: firstGroup, LastGroup: middleGroup}, r.EncodeSplitState()),
		loadRange(r.t, r.engine, &wire.RangeDescriptor{FirstGroup: middleGroup + 1, LastGroup: lastGroup}, r.EncodeSplitState())
}

func requireExactUsage(t *testing.T, ranges ...*testRange) {
	reader, expected := mvcc.NewReader(ranges[0].engine, 0), wire.UsageTable{}
	for _, value := range reader.ScanCountedKeys(wire.FirstMetadataGroup, wire.FirstDataGroup-1) {
		expected.AddUsage(value.GetCharge())
	}
	actual := reader.SumUsageRows(wire.FirstMetadataGroup, wire.FirstDataGroup-1)
	for _, r := range ranges {
		actual.AddCounters(r.state.Usage.GetChanges())
	}
	require.NotEmpty(t, expected)
	require.Equal(t, expected, actual)
}

func TestCountersSumToTheUsageOfTheKeysAcrossSplits(t *testing.T) {
	random, ranges := rand.New(rand.NewPCG(1, 2)), []*testRange{newUsageRange(t)}
	for range 7 {
		for _, r := range ranges {
			r.changeRandomUsage(random)
			require.LessOrEqual(t, len(r.state.Usage.Changes), maxUsageChangeCount)
		}
		left, right := ranges[0].splitInHalves()
		ranges = append(ranges[1:], left, right)
		requireExactUsage(t, ranges...)
	}
	require.Positive(t, ranges[0].countRows(engine.TableUsage))
}

func TestCountingRecentAccountsWritesNoRow(t *testing.T) {
	r := newUsageRange(t)
	uncountedBytes := r.applyOperation(buildCountedUpdate(wire.FirstMetadataGroup, 0, 0, 1))
	for index := range int64(40) {
		require.Equal(t, uncountedBytes, r.applyOperation(buildCountedUpdate(wire.FirstMetadataGroup+uint64(index), 1+index%maxUsageChangeCount, 0, 1)))
	}
	requireExactUsage(t, r)
}
