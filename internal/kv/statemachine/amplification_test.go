package statemachine

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/mvcc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

func newInlineWrite(key []byte, offset int64, data []byte) *wire.Operation {
	return kvclient.WriteExtent(group, key, &wire.WriteExtent{Extent: &wire.Extent{Offset: offset, Length: int64(len(data)), Data: data}})
}

// An entry of an earlier version has no cost limit, so it must be small without a continuation.
func TestWritesIntoOneInlineExtentCopyItOnce(t *testing.T) {
	const length, writeCount = 128 << 10, 2000
	for name, getOffset := range map[string]func(index int) int{
		"ascending":  func(index int) int { return 2 * index },
		"descending": func(index int) int { return length - 1 - 2*index },
	} {
		t.Run(name, func(t *testing.T) {
			r, expected := newTestRange(t), make([]byte, length)
			_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
			r.commitOperations(nil, newInlineWrite(headerKey, 0, expected))
			var operations []*wire.Operation
			for index := range writeCount {
				expected[getOffset(index)] = 'x'
				operations = append(operations, newInlineWrite(headerKey, int64(getOffset(index)), []byte{'x'}))
			}
			require.Empty(t, r.commitOperations(nil, operations...).Continuations)
			require.Less(t, r.batchBytes, length+300*writeCount)
			var data []byte
			for extent := range mvcc.NewReader(r.engine, 0).ScanExtents(group, headerKey, 0, math.MaxInt64) {
				data = append(data, extent.Data...)
			}
			require.True(t, bytes.Equal(expected, data))
		})
	}
}

const (
	largeValueCount  = 24
	largeValueLength = 32 << 10
)

func getLargeValueKey(index int) []byte { return []byte{'v', byte(index)} }

// storeLargeRows stores what small operations can make a command rewrite: large values, large
// inline extents, and many source extents under a long key.
func (r *testRange) storeLargeRows(fragmentedKey []byte) {
	data := bytes.Repeat([]byte{1}, largeValueLength)
	var operations []*wire.Operation
	for index := range largeValueCount {
		operations = append(operations, kvclient.Put(group, getLargeValueKey(index), &wire.Value{Data: data}).WithMark(),
			newInlineWrite(headerKey, int64(index*largeValueLength), data))
	}
	for index := range int64(100) {
		operations = append(operations, kvclient.WriteExtent(group, fragmentedKey, &wire.WriteExtent{Extent: &wire.Extent{Offset: 2 * index, Length: 1, SourceId: 1}}))
	}
	r.commitOperations(nil, operations...)
}

// generateAmplifier returns a generator of small operations of one kind, each of which changes much.
func generateAmplifier(random *rand.Rand, fragmentedKey []byte) func() *wire.Operation {
	drawKey := func() []byte { return getLargeValueKey(random.IntN(largeValueCount)) }
	drawOffset := func() int64 { return random.Int64N(largeValueCount * largeValueLength) }
	drawSpan := func() *wire.Extent { return &wire.Extent{Offset: drawOffset(), Length: 1 + drawOffset(), SourceId: 2} }
	generators := []func() *wire.Operation{
		func() *wire.Operation { return newInlineWrite(headerKey, drawOffset(), []byte{2}) },
		func() *wire.Operation { return newInlineWrite(drawKey(), drawOffset(), []byte{2}) },
		func() *wire.Operation {
			return kvclient.WriteExtent(group, headerKey, &wire.WriteExtent{Extent: drawSpan()})
		},
		func() *wire.Operation {
			return kvclient.WriteExtent(group, headerKey, &wire.WriteExtent{Mode: wire.WriteExtent_REPLACE, Extent: drawSpan(), ReadTimestamp: math.MaxInt64})
		},
		func() *wire.Operation { return kvclient.ClipExtents(group, headerKey, drawOffset(), drawOffset()) },
		func() *wire.Operation { return kvclient.ClipExtents(group, fragmentedKey, 0, math.MaxInt64) },
		func() *wire.Operation {
			return kvclient.Update(group, drawKey(), kvclient.AddToField(wire.MaxFieldCount-1, 1))
		},
		func() *wire.Operation { return kvclient.Delete(group, drawKey()) },
		func() *wire.Operation { return kvclient.Put(group, drawKey(), &wire.Value{}) },
		func() *wire.Operation { return kvclient.Check(group, drawKey()).WithoutMark() },
		func() *wire.Operation { return kvclient.ClearMarks(group, []byte("v"), []byte("w"), math.MaxInt64) },
	}
	return generators[random.IntN(len(generators))]
}

// listRows omits the keys of released extents, which depend on the steps.
func (r *testRange) listRows() (rows []string) {
	for row := range mvcc.NewReader(r.engine, 0).Scan(mvcc.NewSpan(group, []byte("f"), nil)) {
		if !bytes.Contains(row.Key, []byte("r\x00")) {
			rows = append(rows, string(row.Key), strconv.Itoa(int(wire.ComputeChecksum(row.Value.Data))), (&wire.Value{Fields: row.Value.Fields, IsMarked: row.Value.IsMarked}).String())
		}
	}
	return rows
}

func TestAdversarialCommandsWriteBoundedBytes(t *testing.T) {
	// The last operation of a step rewrites at most a header and an extent, and copies both to the history.
	const limit, maxOvershootBytes = 64 << 10, 4*largeValueLength + 32<<10
	fragmentedKey := bytes.Repeat([]byte{'f'}, 2000)
	for seed := range uint64(20) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			limited, unlimited, isHeld := newTestRange(t), newTestRange(t), random.IntN(3) > 0
			var operations []*wire.Operation
			for range 1 + random.IntN(3) {
				generateOperation := generateAmplifier(random, fragmentedKey)
				for range 50 {
					operations = append(operations, generateOperation())
				}
			}
			for index := range wire.MaxReturnedValueCount {
				operations = slices.Insert(operations, random.IntN(len(operations)), kvclient.Check(group, getLargeValueKey(index)).WithReturnedValue())
			}
			for _, r := range []*testRange{limited, unlimited} {
				if r.storeLargeRows(fragmentedKey); isHeld {
					r.changeHold(wire.HoldRequest_ACQUIRE, 0)
				}
			}
			expected := unlimited.commitOperations(newID(1), operations...).Outcome

			command := &wire.Command{CostLimit: limit, Body: &wire.Command_Commit{Commit: &wire.CommitCommand{RequestId: newID(1), Operations: operations}}}
			maxBatchBytes := limit + maxOvershootBytes + command.SizeVT()
			for result := limited.apply(command); ; result = limited.apply(command) {
				require.Less(t, limited.batchBytes, maxBatchBytes)
				if len(result.Continuations) == 0 {
					break
				}
				command.Body = &wire.Command_Resolve{Resolve: &wire.ResolveRequest{AttemptId: result.Continuations[0].AttemptId}}
			}
			require.Equal(t, expected.String(), limited.commitOperations(newID(1)).Outcome.String())
			require.Equal(t, unlimited.listRows(), limited.listRows())
			require.Zero(t, limited.countRows(engine.TableLock))
		})
	}
}
