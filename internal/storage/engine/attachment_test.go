package engine

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/storage/wal"
)

const testValueBytes = 6000

func generateValue(writerIndex, index uint64) []byte {
	value := make([]byte, testValueBytes)
	_, _ = rand.NewChaCha8([32]byte{byte(writerIndex), byte(index), byte(index >> 8)}).Read(value)
	return value
}

// writeLikeReplica replaces the attachment of writerIndex by that of index, and copies it to a row.
func writeLikeReplica(engine *Engine, writerIndex, index uint64) (Attachment, error) {
	data := slices.Concat([]byte("command"), generateValue(writerIndex, index))
	attachment, err := engine.Attach(data)
	if err != nil {
		return attachment, err
	}
	batch := engine.NewIndexedBatch(0)
	defer batch.Close()
	source := Source{Attachment: attachment, Data: data, BatchStart: batch.Len()}
	err = errors.Join(
		batch.Set(EncodeKey(TableLog, writerIndex, nil), attachment.Encode()),
		batch.Set(EncodeKey(TableLatest, writerIndex<<32+index, nil), generateValue(writerIndex, index)),
		AddToCounter(batch, EncodeKey(TableNode, writerIndex, nil), 1))
	source.BatchEnd = batch.Len()
	return attachment, errors.Join(err, engine.ApplyDerived(batch, []Source{source}))
}

// Counters reveal a batch that is replayed although it was flushed.
func TestCrashKeepsDerivedBatchesOfConcurrentWriters(t *testing.T) {
	const writerCount = 4
	for seed := range uint64(12) {
		synctest.Test(t, func(t *testing.T) {
			random, disk := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
			engine := openEngine(t, newTestConfig(disk))
			var counts, syncedCounts [writerCount]uint64
			for range 4 {
				for round := range 2 + random.IntN(20) {
					end := engine.GetLogEnd()
					var writers sync.WaitGroup
					for writerIndex := range uint64(writerCount) {
						writeCount := 1 + random.IntN(5)
						writers.Go(func() {
							for range writeCount {
								_, err := writeLikeReplica(engine, writerIndex, counts[writerIndex])
								assert.NoError(t, err)
								counts[writerIndex]++
							}
						})
					}
					writers.Wait()
					if engine.ReleaseAttachments(end); round%4 == 0 {
						require.NoError(t, engine.Sync())
						syncedCounts = counts
					}
				}
				disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(3) * 50, RNG: random})
				require.NoError(t, engine.Close())
				engine = openEngine(t, newTestConfig(disk))
				for writerIndex := range uint64(writerCount) {
					count, err := DecodeCounter(readValue(t, engine, EncodeKey(TableNode, writerIndex, nil)))
					require.NoError(t, err)
					require.GreaterOrEqual(t, uint64(count), syncedCounts[writerIndex])
					require.LessOrEqual(t, uint64(count), counts[writerIndex])
					counts[writerIndex] = uint64(count)
					for index := range uint64(count) {
						require.Equal(t, generateValue(writerIndex, index), readValue(t, engine, EncodeKey(TableLatest, writerIndex<<32+index, nil)))
					}
					attachment, err := DecodeAttachment(readValue(t, engine, EncodeKey(TableLog, writerIndex, nil)))
					require.NoError(t, err)
					data, err := engine.ReadAttachment(attachment)
					require.NoError(t, err)
					require.True(t, bytes.HasSuffix(data, generateValue(writerIndex, uint64(count-1))))
				}
			}
			require.NoError(t, engine.Close())
		})
	}
}

func TestLogHoldsEachValueOnceAndShrinksAfterRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const valueCount = 1000
		engine := openEngine(t, newTestConfig(vfs.NewMem()))
		first, err := writeLikeReplica(engine, 0, 0)
		for index := uint64(1); err == nil && index < valueCount; index++ {
			_, err = writeLikeReplica(engine, 0, index)
		}
		require.NoError(t, errors.Join(err, engine.Flush()))
		assert.InEpsilon(t, valueCount*testValueBytes, engine.Metrics().WAL.BytesIn, 0.03)
		synctest.Wait()
		_, err = engine.ReadAttachment(first)
		require.NoError(t, err)

		engine.ReleaseAttachments(engine.GetLogEnd())
		time.Sleep(time.Second + wal.SpareLifetime)
		assert.LessOrEqual(t, engine.Metrics().WAL.PhysicalSize, (maxReleasableSegmentCount+3)*engine.options.MemTableSize/segmentsPerMemTable)
		require.NoError(t, engine.Close())
	})
}

func TestDamagedAttachmentIsReported(t *testing.T) {
	config := newTestConfig(vfs.NewMem())
	var reported error
	config.OnCorruption = func(err error) { reported = err }
	engine := openEngine(t, config)
	attachment, err := writeLikeReplica(engine, 0, 0)
	require.NoError(t, err)
	attachment.checksum++
	_, err = engine.ReadAttachment(attachment)
	assert.ErrorIs(t, err, ErrCorrupt)
	assert.ErrorIs(t, reported, ErrCorrupt)
	require.NoError(t, engine.Close())
}

func FuzzDelta(f *testing.F) {
	f.Add(generateValue(0, 0), uint16(10), uint16(3000), []byte("prefix"))
	f.Add(make([]byte, 5000), uint16(0), uint16(2000), make([]byte, 300))
	f.Fuzz(func(t *testing.T, data []byte, start, length uint16, filler []byte) {
		const position = 1000
		read := func(attachment Attachment) ([]byte, error) {
			offset := uint64(attachment.Position - position)
			if offset > uint64(len(data)) || uint64(attachment.length) > uint64(len(data))-offset {
				return nil, wal.ErrCorrupt
			}
			return data[offset:][:attachment.length], nil
		}
		if _, err := decodeDelta(filler, read); err != nil {
			require.ErrorIs(t, err, wal.ErrCorrupt)
		}

		batch := new(pebble.Batch)
		source := Source{Attachment: newAttachment(position, data), Data: data, BatchStart: batch.Len()}
		for remaining := data[min(int(start), len(data)):]; len(remaining) > 0 && batch.Count() < 8; {
			partLength := min(int(length), len(remaining))
			require.NoError(t, batch.Set(filler, slices.Concat(filler, remaining[:partLength], filler), nil))
			remaining = remaining[partLength:]
		}
		source.BatchEnd = batch.Len()
		decoded, err := decodeDelta(bytes.Join(encodeDelta(nil, batch.Repr(), []Source{source}), nil), read)
		require.NoError(t, err)
		require.Equal(t, batch.Repr(), decoded)
	})
}
