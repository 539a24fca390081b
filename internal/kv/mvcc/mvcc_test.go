package mvcc

import (
	"bytes"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/vfs"
)

const testGroup = 7

// testStore applies transactions with consecutive timestamps, always under a hold.
type testStore struct {
	cache     Cache
	t         *testing.T
	engine    *engine.Engine
	timestamp int64
	sizeBytes int64
	holders   map[string]wire.PayloadID
	costLimit int64
}

func newTestStore(t *testing.T) *testStore {
	db, err := engine.Open(engine.Config{FS: vfs.NewMem(), Directory: "/engine", CacheBytes: engine.MinCacheBytes, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	return &testStore{t: t, engine: db, holders: map[string]wire.PayloadID{}}
}

func (s *testStore) NeedsVersion(uint64, int64, int64) bool { return true }

func (s *testStore) ObserveHistory(int64) {}

func (s *testStore) ObserveRetention(*wire.Retention) {}

func (s *testStore) ObserveUsage(wire.Account, wire.Usage) {}

func (s *testStore) ObserveWrite(_ uint64, _ []byte, sizeDifference int64) {
	s.sizeBytes += sizeDifference
}

func (s *testStore) AddReference(_ *engine.Batch, reference *wire.PayloadReference, holder []byte) error {
	s.holders[string(holder)] = reference.GetID()
	return nil
}

func (s *testStore) RemoveReference(_ *engine.Batch, reference *wire.PayloadReference, holder []byte) error {
	require.Equal(s.t, reference.GetID(), s.holders[string(holder)])
	delete(s.holders, string(holder))
	return nil
}

func (s *testStore) mutate(operations ...*wire.Operation) []*wire.Value {
	for _, operation := range operations {
		require.NoError(s.t, ValidateOperation(operation))
	}
	s.timestamp++
	var values []*wire.Value
	remainders := s.runStep(func(writer *Writer) { values = writer.Mutate(operations) })
	for len(remainders) > 0 {
		remainders = append(s.runStep(func(writer *Writer) { writer.Resume(remainders[0].Operations, remainders[0].Progress) }), remainders[1:]...)
	}
	return values
}

func (s *testStore) runStep(write func(*Writer)) []*Remainder {
	batch := s.engine.NewIndexedBatch(0)
	writer := NewWriter(batch, &s.cache, s, s, s.timestamp)
	writer.CostLimit = s.costLimit
	write(writer)
	require.NoError(s.t, writer.Err())
	require.NoError(s.t, s.engine.Apply(batch, engine.NoSync))
	return writer.GetRemainders()
}

func (s *testStore) listMarkedKeys() []string {
	var keys []string
	for engineKey := range NewReader(s.engine, 0).ScanEngine(engine.GetGroupSpan(engine.TableMark, 0, math.MaxUint64)) {
		_, key := engine.DecodeKey(engineKey)
		keys = append(keys, string(key))
	}
	return keys
}

func runSeeds(t *testing.T, test func(t *testing.T, random *rand.Rand)) {
	for seed := range uint64(20) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) { test(t, rand.New(rand.NewPCG(seed, 0))) })
	}
}

func TestEveryPastTimestampReadsAsItWas(t *testing.T) {
	// These keys are prefixes of one another, and contain the bytes of the history encoding.
	keys := []string{"", "\x00", "\x00\x00", "\x00\x01", "\x00\xff", "a", "a\x00", "a\x00\x01b", "a\x01", "\xff"}
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		store := newTestStore(t)
		states := []map[string]string{{}}
		for step := range 60 {
			state := maps.Clone(states[step])
			var operations []*wire.Operation
			for index := range 1 + random.IntN(3) {
				if key := keys[random.IntN(len(keys))]; random.IntN(3) == 0 {
					delete(state, key)
					operations = append(operations, kvclient.Delete(testGroup, []byte(key)))
				} else {
					state[key] = strconv.Itoa(step*10 + index)
					operations = append(operations, kvclient.Put(testGroup, []byte(key), &wire.Value{Data: []byte(state[key])}))
				}
			}
			store.mutate(append(operations, kvclient.Update(testGroup+1, nil, kvclient.AddToField(0, 1)))...)
			states = append(states, state)
		}
		for timestamp := 1; timestamp < len(states); timestamp++ {
			reader := NewReader(store.engine, int64(timestamp))
			span := NewSpan(testGroup, []byte(keys[random.IntN(len(keys))]), []byte(keys[random.IntN(len(keys))]))
			var expectedRows, rows []string
			for _, key := range keys {
				require.Equal(t, states[timestamp][key], string(reader.Get(testGroup, []byte(key)).GetData()))
				if data, exists := states[timestamp][key]; exists && span.ContainsKey(testGroup, []byte(key)) {
					expectedRows = append(expectedRows, key+"="+data)
				}
			}
			for row := range reader.Scan(span) {
				rows = append(rows, string(row.Key)+"="+string(row.Value.Data))
			}
			require.Equal(t, expectedRows, rows)
			require.EqualValues(t, timestamp, reader.Get(testGroup+1, nil).GetField(0))
			require.NoError(t, reader.Err())
		}
	})
}

// sourceByte names one byte of a source. Inline bytes have source ID 0 and their content as the offset.
type sourceByte struct {
	sourceID uint64
	offset   int64
}

func listSourceBytes(extent *wire.Extent) []sourceByte {
	sourceBytes := make([]sourceByte, extent.Length)
	for index := range sourceBytes {
		if sourceBytes[index] = (sourceByte{extent.SourceId, extent.SourceOffset + int64(index)}); extent.SourceId == 0 {
			sourceBytes[index].offset = int64(extent.Data[index])
		}
	}
	return sourceBytes
}

func readExtentMap(store *testStore, headerKey []byte) map[int64]sourceByte {
	content := map[int64]sourceByte{}
	var endOffset int64
	for extent := range NewReader(store.engine, 0).ScanExtents(testGroup, headerKey, 0, math.MaxInt64) {
		for index, source := range listSourceBytes(extent) {
			content[extent.Offset+int64(index)] = source
		}
		require.GreaterOrEqual(store.t, extent.Offset, endOffset, "extents overlap")
		endOffset = extent.GetEndOffset()
	}
	return content
}

func TestExtentMapMatchesModelAndReleasesEachSourceByteOnce(t *testing.T) {
	headerKey := []byte("h")
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		store := newTestStore(t)
		content, writeTimestamps := map[int64]sourceByte{}, map[int64]int64{}
		staged := map[sourceByte]int{}
		var length int64
		for step := range uint64(150) {
			extent := &wire.Extent{Offset: random.Int64N(100), Length: 1 + random.Int64N(20)}
			if random.IntN(5) == 0 {
				store.mutate(kvclient.ClipExtents(testGroup, headerKey, extent.Offset, extent.GetEndOffset()))
				maps.DeleteFunc(content, func(offset int64, _ sourceByte) bool {
					return extent.Offset <= offset && offset < extent.GetEndOffset()
				})
				continue
			}
			if random.IntN(2) == 0 {
				extent.SourceId, extent.SourceOffset = step+1, random.Int64N(100)
			} else {
				for range extent.Length {
					extent.Data = append(extent.Data, byte(random.Uint32()))
				}
			}
			write := &wire.WriteExtent{Mode: wire.WriteExtent_Mode(random.IntN(3)), Extent: extent, ReadTimestamp: store.timestamp - random.Int64N(8)}
			store.mutate(kvclient.WriteExtent(testGroup, headerKey, write))
			offset := extent.Offset
			if write.Mode == wire.WriteExtent_APPEND {
				offset = length
			}
			for _, source := range listSourceBytes(extent) {
				if source.sourceID != 0 {
					staged[source]++
				}
				if _, exists := content[offset]; write.Mode != wire.WriteExtent_REPLACE || exists && writeTimestamps[offset] <= write.ReadTimestamp {
					content[offset], writeTimestamps[offset], length = source, store.timestamp, max(length, offset+1)
				}
				offset++
			}
			require.Equal(t, content, readExtentMap(store, headerKey))
		}

		reader := NewReader(store.engine, 0)
		accounted, inlineBytes := map[sourceByte]int{}, 0
		for _, source := range content {
			if source.sourceID == 0 {
				inlineBytes++
			} else {
				accounted[source]++
			}
		}
		var sizeBytes int64
		for row := range reader.Scan(NewSpan(testGroup, nil, nil)) {
			sizeBytes += GetRowSize(row.Key, row.Value)
			if bytes.HasPrefix(row.Key, wire.ReleasedExtentPrefix(headerKey)) {
				released := &wire.Extent{}
				require.NoError(t, released.UnmarshalVT(row.Value.Data))
				require.True(t, row.Value.IsMarked)
				for _, source := range listSourceBytes(released) {
					accounted[source]++
				}
			}
		}
		require.Equal(t, staged, accounted, "each staged byte is either live or released, once")
		require.Equal(t, sizeBytes, store.sizeBytes)
		require.Equal(t, []int64{length, int64(len(content)), int64(inlineBytes)}, reader.Get(testGroup, headerKey).Fields[:3])
	})
}

func TestSequentialWritesOfOneSourceFormOneExtent(t *testing.T) {
	store := newTestStore(t)
	for offset := int64(0); offset < 50; offset += 10 {
		extent := &wire.Extent{Offset: offset, Length: 10, SourceId: 1, SourceOffset: offset}
		store.mutate(kvclient.WriteExtent(testGroup, nil, &wire.WriteExtent{Extent: extent}))
	}
	extents := slices.Collect(NewReader(store.engine, 0).ScanExtents(testGroup, nil, 0, math.MaxInt64))
	require.Len(t, extents, 1)
	require.EqualValues(t, 50, extents[0].Length)
}

func TestGuardsSeeEarlierMutations(t *testing.T) {
	store, key := newTestStore(t), []byte("k")
	store.mutate(kvclient.Put(testGroup, key, &wire.Value{Fields: []int64{2}}))
	decrementAndMarkAtZero := func() *wire.Value {
		return store.mutate(
			kvclient.Update(testGroup, key, kvclient.AddToField(0, -1)),
			kvclient.Check(testGroup, key).WithGuards(kvclient.FieldEquals(0, 0)).WithMark().WithReturnedValue(),
		)[0]
	}
	require.False(t, decrementAndMarkAtZero().IsMarked)
	require.True(t, decrementAndMarkAtZero().IsMarked)
	require.Equal(t, []string{"k"}, store.listMarkedKeys())
	store.mutate(kvclient.Delete(testGroup, key))
	require.Empty(t, store.listMarkedKeys())
}

func TestClearMarksSparesNewerKeysAndKeepsVersions(t *testing.T) {
	store := newTestStore(t)
	for _, key := range []string{"a", "z", "b"} {
		store.mutate(kvclient.Put(testGroup, []byte(key), &wire.Value{}).WithMark())
	}
	store.mutate(kvclient.ClearMarks(testGroup, []byte("a"), []byte("c"), 3))
	require.Equal(t, []string{"b", "z"}, store.listMarkedKeys())
	require.EqualValues(t, 1, NewReader(store.engine, 0).Get(testGroup, []byte("a")).Timestamp)
}

func TestPayloadReferenceFollowsItsKey(t *testing.T) {
	store, key := newTestStore(t), []byte("k")
	first, second := wire.NewPayloadReference([]byte("1")), wire.NewPayloadReference([]byte("2"))
	store.mutate(kvclient.Put(testGroup, key, &wire.Value{Payload: first}))
	store.mutate(kvclient.Update(testGroup, key, kvclient.SetField(0, 1)))
	require.Equal(t, []wire.PayloadID{first.GetID()}, slices.Collect(maps.Values(store.holders)))
	store.mutate(kvclient.Put(testGroup, key, &wire.Value{Payload: second}))
	require.Equal(t, []wire.PayloadID{second.GetID()}, slices.Collect(maps.Values(store.holders)))
	store.mutate(kvclient.Delete(testGroup, key))
	require.Empty(t, store.holders)
	require.Zero(t, store.sizeBytes)
}

// FuzzMutate checks that no sequence of valid operations makes the writer fail or panic.
func FuzzMutate(f *testing.F) {
	seed, err := (&wire.Transaction{Operations: []*wire.Operation{
		kvclient.Put(0, wire.AppendOffset(wire.ExtentPrefix(nil), 5), &wire.Value{Fields: []int64{9}}),
		kvclient.Update(0, nil, kvclient.SetField(wire.ExtentFieldLength, math.MaxInt64)),
		kvclient.WriteExtent(0, nil, &wire.WriteExtent{Mode: wire.WriteExtent_APPEND, Extent: &wire.Extent{Length: 2, SourceId: 1}}),
		kvclient.WriteExtent(0, nil, &wire.WriteExtent{Extent: &wire.Extent{Offset: 1, Length: 2, Data: []byte("ab")}}),
		kvclient.ClipExtents(0, nil, 2, 9),
	}}).MarshalVT()
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		transaction := &wire.Transaction{}
		if transaction.UnmarshalVT(encoded) == nil {
			newTestStore(t).mutate(slices.DeleteFunc(transaction.Operations, func(o *wire.Operation) bool { return ValidateOperation(o) != nil })...)
		}
	})
}
