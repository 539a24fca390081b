package payload

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/storage/engine"
)

const (
	modelPayloadCount = 24
	modelWorkerCount  = 4
	modelHolderCount  = 8
)

// modelWorker changes its own holders of payloads that all workers share.
type modelWorker struct {
	f        *fixture
	index    int
	random   *rand.Rand
	payloads []testPayload
	// history[n] gives the payload index of each holder after n batches, or -1.
	history [][modelHolderCount]int
	// syncedCount is the number of batches known to be durable.
	syncedCount atomic.Int64
}

func (w *modelWorker) getCountKey() []byte {
	return []byte{'N', byte(w.index)}
}

func (w *modelWorker) getHolder(holderIndex int) []byte {
	return []byte{byte(w.index), byte(holderIndex)}
}

// commitRandomBatch moves a few holders, and stores the batch count with them.
func (w *modelWorker) commitRandomBatch(choosePayload func() int) {
	f, t := w.f, w.f.t
	holders := w.history[len(w.history)-1]
	batch := f.engine.NewBatch()
	for range 1 + w.random.IntN(4) {
		holderIndex, next := w.random.IntN(modelHolderCount), choosePayload()
		holder, repeatCount := w.getHolder(holderIndex), 1+w.random.IntN(2)
		if next >= 0 {
			reference := w.payloads[next].PayloadReference
			for !f.Pin(reference) {
				f.stagePayload(w.payloads[next])
			}
			defer f.Unpin(reference)
		}
		for range repeatCount {
			if previous := holders[holderIndex]; previous >= 0 {
				require.NoError(t, f.RemoveReference(batch, w.payloads[previous].PayloadReference, holder))
			}
		}
		for range repeatCount {
			if next >= 0 {
				require.NoError(t, f.AddReference(batch, w.payloads[next].PayloadReference, holder))
			}
		}
		holders[holderIndex] = next
	}
	w.sleepRandomly()
	durability := engine.Durability(w.random.IntN(8) == 0)
	require.NoError(t, batch.Set(w.getCountKey(), binary.BigEndian.AppendUint64(nil, uint64(len(w.history)))))
	require.NoError(t, f.engine.Apply(batch, durability))
	if durability == engine.Sync {
		w.syncedCount.Store(int64(len(w.history)))
	}
	w.history = append(w.history, holders)
}

// sleepRandomly wakes at the same instants as the collector, so that they race.
func (w *modelWorker) sleepRandomly() {
	if w.random.IntN(3) == 0 {
		time.Sleep(collectionInterval * time.Duration(1+w.random.IntN(3)))
	}
}

func (w *modelWorker) runStep() {
	switch w.random.IntN(8) {
	case 0:
		w.f.stagePayload(w.payloads[w.random.IntN(modelPayloadCount)])
	case 1, 2:
		w.verifyHolders()
	default:
		w.commitRandomBatch(func() int { return max(-1, w.random.IntN(2*modelPayloadCount)-modelPayloadCount) })
	}
	w.sleepRandomly()
}

func (w *modelWorker) verifyHolders() {
	for _, payloadIndex := range w.history[len(w.history)-1] {
		if payloadIndex < 0 {
			continue
		}
		payload := w.payloads[payloadIndex]
		offset := w.random.IntN(int(payload.Length))
		length := 1 + w.random.IntN(int(payload.Length)-offset)
		data, err := w.f.Read(w.f.t.Context(), payload.PayloadReference, offset, length)
		require.NoError(w.f.t, err)
		require.Equal(w.f.t, payload.data.Bytes()[offset:offset+length], data.Bytes())
		data.Release()
	}
}

// recoverHistory discards the batches that a crash lost.
func (w *modelWorker) recoverHistory(syncedCount int64) {
	var batchCount int64
	if value, closer, err := w.f.engine.Get(w.getCountKey()); err == nil {
		batchCount = int64(binary.BigEndian.Uint64(value))
		require.NoError(w.f.t, closer.Close())
	}
	require.GreaterOrEqual(w.f.t, batchCount, syncedCount)
	w.history = w.history[:batchCount+1]
	w.syncedCount.Store(batchCount)
}

// requireConsistentIndex checks that no extents overlap and that the counters match them.
func (f *fixture) requireConsistentIndex() {
	counters, err := readSegmentCounters(f.engine)
	require.NoError(f.t, err)
	var totalBytes int64
	for segmentID, counter := range counters {
		extents, err := readExtents(f.engine, segmentID)
		require.NoError(f.t, err)
		var end, segmentBytes int64
		for _, allocated := range extents {
			require.GreaterOrEqual(f.t, allocated.offset, end)
			end = allocated.offset + allocated.length
			segmentBytes += allocated.length
		}
		require.Equal(f.t, segmentBytes, counter)
		totalBytes += segmentBytes
	}
	require.Equal(f.t, totalBytes, f.allocator.getUsedBytes())
	require.Equal(f.t, f.countRecords(kindLocation), f.countRecords(kindExtent))
}

// crashDuringLoad restarts the store from its disk as of a random disk operation.
func crashDuringLoad(f *fixture, workers []*modelWorker, random *rand.Rand) {
	var disk *vfs.MemFS
	syncedCounts := make([]int64, len(workers))
	crashConfig := vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(3) * 50, RNG: random}
	cloneDisk := sync.OnceFunc(func() {
		for index, worker := range workers {
			syncedCounts[index] = worker.syncedCount.Load()
		}
		disk = f.disk.CrashClone(crashConfig)
	})
	var remainingCount atomic.Int64
	remainingCount.Store(1 + random.Int64N(600))
	hook := errorfs.InjectorFunc(func(errorfs.Op) error {
		if remainingCount.Add(-1) == 0 {
			cloneDisk()
		}
		return nil
	})
	f.diskHook.Store(&hook)
	var group sync.WaitGroup
	for _, worker := range workers {
		group.Go(func() {
			for range 40 {
				worker.runStep()
			}
		})
	}
	group.Wait()
	f.diskHook.Store(nil)
	cloneDisk()
	f.closeStore()
	f.openMemoryStore(disk, 0)
	for index, worker := range workers {
		worker.recoverHistory(syncedCounts[index])
	}
}

func TestModelWithCrashes(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runStoreTest(t, func(t *testing.T, f *fixture) {
				random := rand.New(rand.NewPCG(seed, 0))
				payloads := make([]testPayload, modelPayloadCount)
				for index := range payloads {
					payloads[index] = generatePayload(random.Uint64(), 1+random.IntN(testSegmentBytes*3/2>>random.IntN(8)))
				}
				workers := make([]*modelWorker, modelWorkerCount)
				for index := range workers {
					var noHolders [modelHolderCount]int
					for holderIndex := range noHolders {
						noHolders[holderIndex] = -1
					}
					workers[index] = &modelWorker{
						f: f, index: index, random: rand.New(rand.NewPCG(seed, uint64(index+1))), payloads: payloads,
						history: [][modelHolderCount]int{noHolders},
					}
				}
				for range 6 {
					crashDuringLoad(f, workers, random)
					f.requireConsistentIndex()
					for _, worker := range workers {
						worker.verifyHolders()
					}
				}
				for _, worker := range workers {
					for holderIndex, payloadIndex := range worker.history[len(worker.history)-1] {
						if payloadIndex >= 0 {
							f.requireContent(payloads[payloadIndex])
							f.removeHolder(payloads[payloadIndex], string(worker.getHolder(holderIndex)))
						}
					}
				}
				f.requireEmpty()
			})
		})
	}
}
