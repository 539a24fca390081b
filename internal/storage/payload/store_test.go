package payload

import (
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

func runStoreTest(t *testing.T, test func(t *testing.T, f *fixture)) {
	synctest.Test(t, func(t *testing.T) { test(t, newFixture(t, 0)) })
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	runStoreTest(t, func(t *testing.T, f *fixture) {
		payload, other := generatePayload(1, 100_000), generatePayload(2, 100_000)
		require.ErrorContains(t, f.Stage(t.Context(), &wire.PayloadReference{}, nil), "payload length 0")
		require.ErrorContains(t, f.Stage(t.Context(), &wire.PayloadReference{Length: 1}, nil), "0 checksums")
		require.ErrorIs(t, f.Stage(t.Context(), payload.PayloadReference, nil), ErrCorrupt)
		require.ErrorIs(t, f.Stage(t.Context(), payload.PayloadReference, other.data), ErrCorrupt)
		require.False(t, f.Pin(payload.PayloadReference))

		f.stagePayload(payload)
		other.IdHigh, other.IdLow = payload.IdHigh, payload.IdLow
		require.ErrorContains(t, f.Stage(t.Context(), other.PayloadReference, other.data), "other checksums")
		for _, span := range [][2]int{{-1, 1}, {0, -1}, {100_000, 1}, {1, math.MaxInt}} {
			_, err := f.Read(t.Context(), payload.PayloadReference, span[0], span[1])
			require.ErrorContains(t, err, "outside a payload of 100000 bytes")
		}
		f.requireContent(payload)
		f.requireEmpty()
	})
}

func TestStagedPayloadExpires(t *testing.T) {
	runStoreTest(t, func(_ *testing.T, f *fixture) {
		payload := generatePayload(1, 5000)
		f.stagePayload(payload)
		advanceTime(StagingTimeout - time.Second)
		f.requireContent(payload)
		f.stagePayload(payload)
		advanceTime(StagingTimeout - time.Second)
		f.requireContent(payload)
		advanceTime(fullScanInterval + time.Second)
		f.requireAbsent(payload)
	})
}

func TestRefusalForLackOfSpaceFreesStagedPayloads(t *testing.T) {
	runStoreTest(t, func(t *testing.T, f *fixture) {
		staged, held, refused := generatePayload(1, 5000), generatePayload(2, 5000), generatePayload(3, 5000)
		f.stagePayload(staged)
		f.holdPayload(held, "a")
		advanceTime(StagingTimeout / 2)
		f.disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 50 << 30})
		require.ErrorIs(t, f.Stage(t.Context(), refused.PayloadReference, refused.data), ErrNoSpace)
		advanceTime(collectionInterval)
		f.requireAbsent(staged)
		f.requireContent(held)
	})
}

func TestRestartFreesStagedPayload(t *testing.T) {
	runStoreTest(t, func(t *testing.T, f *fixture) {
		payload := generatePayload(1, 5000)
		f.stagePayload(payload)
		require.NoError(t, f.engine.Sync())
		f.crashStore(vfs.CrashCloneCfg{})
		advanceTime(collectionInterval)
		f.requireAbsent(payload)
		f.requireEmpty()
	})
}

func TestPinAndReaderDelayFreeing(t *testing.T) {
	runStoreTest(t, func(t *testing.T, f *fixture) {
		pinnedPayload, readPayload := generatePayload(1, 5000), generatePayload(2, 5000)
		f.holdPayload(pinnedPayload, "a")
		f.holdPayload(readPayload, "a")
		require.True(t, f.Pin(pinnedPayload.PayloadReference))
		resume := make(chan struct{})
		f.setFileHook(segmentSuffix, errorfs.OpFileReadAt, func() error { <-resume; return nil })
		var reader sync.WaitGroup
		reader.Go(func() { f.requireContent(readPayload) })
		synctest.Wait()

		f.removeHolder(pinnedPayload, "a")
		f.removeHolder(readPayload, "a")
		advanceTime(2 * StagingTimeout)
		f.stagePayload(generatePayload(3, testSegmentBytes))
		close(resume)
		reader.Wait()
		f.requireContent(pinnedPayload)
		f.Unpin(pinnedPayload.PayloadReference)
		f.requireEmpty()
	})
}

func TestExtentIsReusedOnlyAfterRemovalIsDurable(t *testing.T) {
	runStoreTest(t, func(t *testing.T, f *fixture) {
		first, second := generatePayload(1, testSegmentBytes), generatePayload(2, testSegmentBytes)
		f.holdPayload(first, "a")
		segmentID := f.findLocation(first).SegmentId
		usedBytes := f.allocator.getUsedBytes()
		f.removeHolder(first, "a")
		advanceTime(collectionInterval)
		require.Equal(t, usedBytes-testSegmentBytes, f.allocator.getUsedBytes())
		f.stagePayload(second)
		require.Equal(t, segmentID, f.findLocation(second).SegmentId)

		f.crashStore(vfs.CrashCloneCfg{})
		require.Zero(t, f.countRecords(kindHolder))
		f.requireAbsent(first)
	})
}

func TestExtentStaysReservedDuringSyncOfRemoval(t *testing.T) {
	runStoreTest(t, func(t *testing.T, f *fixture) {
		const length = testSegmentBytes / 2
		removed, neighbor, added := generatePayload(1, length), generatePayload(2, length), generatePayload(3, length)
		f.holdPayload(removed, "a")
		f.holdPayload(neighbor, "a")
		neighborLocation := f.findLocation(neighbor)
		f.removeHolder(neighbor, "a")
		advanceTime(collectionInterval)

		resume := make(chan struct{})
		f.setFileHook(".wal", errorfs.OpFileSyncData, func() error { <-resume; return nil })
		f.removeHolder(removed, "a")
		advanceTime(collectionInterval)
		f.stagePayload(added)
		addedLocation := f.findLocation(added)
		disk := f.disk.CrashClone(vfs.CrashCloneCfg{})
		close(resume)
		f.closeStore()
		f.openMemoryStore(disk, 0)
		require.Equal(t, neighborLocation.SegmentId, addedLocation.SegmentId)
		f.requireContent(removed)
	})
}

func TestDelayedBatchIsCollected(t *testing.T) {
	runStoreTest(t, func(t *testing.T, f *fixture) {
		payload := generatePayload(1, 5000)
		f.holdPayload(payload, "a")
		batch := f.engine.NewBatch()
		require.NoError(t, f.RemoveReference(batch, payload.PayloadReference, []byte("a")))
		advanceTime(2 * StagingTimeout)
		f.requireContent(payload)
		require.NoError(t, f.engine.Apply(batch, engine.NoSync))
		f.requireEmpty()
	})
}

func TestConcurrentWritersShareSyncs(t *testing.T) {
	runStoreTest(t, func(t *testing.T, f *fixture) {
		var syncCount atomic.Int32
		f.setFileHook(segmentSuffix, errorfs.OpFileSyncData, func() error {
			syncCount.Add(1)
			time.Sleep(time.Millisecond)
			return nil
		})
		var writers sync.WaitGroup
		for index := range uint64(40) {
			payload := generatePayload(index/2, 8192)
			writers.Go(func() { f.holdPayload(payload, "a") })
		}
		writers.Wait()
		require.LessOrEqual(t, syncCount.Load(), int32(2))
		require.EqualValues(t, 20*8192, f.allocator.getUsedBytes())
		f.crashStore(vfs.CrashCloneCfg{})
		for seed := range uint64(20) {
			f.requireContent(generatePayload(seed, 8192))
		}
	})
}

func TestSyncWaitsForWritesInProgress(t *testing.T) {
	runStoreTest(t, func(t *testing.T, f *fixture) {
		const writerCount = 4
		var writeCount, syncCount atomic.Int32
		f.setFileHook(segmentSuffix, errorfs.OpFileWriteAt, func() error {
			time.Sleep(time.Duration(writeCount.Add(1)) * time.Millisecond)
			return nil
		})
		var writers sync.WaitGroup
		for seed := range uint64(writerCount) {
			writers.Go(func() { f.holdPayload(generatePayload(seed, 8192), "a") })
		}
		synctest.Wait()
		f.setFileHook(segmentSuffix, errorfs.OpFileSyncData, func() error {
			syncCount.Add(1)
			return nil
		})
		writers.Wait()
		require.EqualValues(t, 1, syncCount.Load())
		f.crashStore(vfs.CrashCloneCfg{})
		for seed := range uint64(writerCount) {
			f.requireContent(generatePayload(seed, 8192))
		}
	})
}

func TestFailedSyncStopsNode(t *testing.T) {
	runStoreTest(t, func(t *testing.T, f *fixture) {
		var fatalErr error
		f.onFatal = func(err error) {
			fatalErr = err
			runtime.Goexit()
		}
		f.setFileHook(segmentSuffix, errorfs.OpFileSyncData, func() error { return syscall.EIO })
		payload := generatePayload(1, 5000)
		var writer sync.WaitGroup
		writer.Go(func() {
			err := f.Stage(t.Context(), payload.PayloadReference, payload.data)
			assert.Fail(t, "Stage returned after a failed sync", "error: %v", err)
		})
		writer.Wait()
		require.ErrorIs(t, fatalErr, syscall.EIO)
		require.False(t, f.Pin(payload.PayloadReference))
	})
}

func TestFailedWriteLeaksNothing(t *testing.T) {
	runStoreTest(t, func(t *testing.T, f *fixture) {
		payload := generatePayload(1, 5000)
		f.setFileHook(segmentSuffix, errorfs.OpFileWriteAt, func() error { return syscall.ENOSPC })
		require.ErrorIs(t, f.Stage(t.Context(), payload.PayloadReference, payload.data), ErrNoSpace)
		require.Zero(t, f.allocator.getUsedBytes())
		f.diskHook.Store(nil)
		f.stagePayload(payload)
		f.requireContent(payload)
		f.requireEmpty()
	})
}

// fillStore holds payloads until Stage reports ErrNoSpace.
func (f *fixture) fillStore(firstSeed uint64, length int) (payloads []testPayload) {
	for seed := firstSeed; ; seed++ {
		payload := generatePayload(seed, length)
		if err := f.Stage(f.t.Context(), payload.PayloadReference, payload.data); err != nil {
			require.ErrorIs(f.t, err, ErrNoSpace)
			return payloads
		}
		f.holdPayload(payload, "a")
		payloads = append(payloads, payload)
	}
}

func TestFullStoreRecoversDespiteFragmentation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacityBytes = 32 << 20
		f := newFixture(t, capacityBytes)
		smallPayloads := f.fillStore(0, 64<<10)
		usage := f.GetUsage()
		require.EqualValues(t, capacityBytes, usage.CapacityBytes)
		require.InDelta(t, capacityBytes*7/8, usage.UsedBytes, 64<<10)
		require.Less(t, usage.AvailableBytes, uint64(64<<10))

		for index := 0; index < len(smallPayloads); index += 2 {
			f.removeHolder(smallPayloads[index], "a")
		}
		advanceTime(collectionInterval)
		availableBytes := f.GetUsage().AvailableBytes
		require.Greater(t, availableBytes, uint64(13<<20))
		require.Len(t, f.fillStore(1000, 512<<10), int(availableBytes/(512<<10)))
		for index := 1; index < len(smallPayloads); index += 2 {
			f.requireContent(smallPayloads[index])
		}
	})
}

func TestSharedDiskLimitsAvailableBytes(t *testing.T) {
	runStoreTest(t, func(t *testing.T, f *fixture) {
		f.disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 50 << 30, AvailBytes: 1<<30 + 8192})
		require.EqualValues(t, 50<<30, f.GetUsage().CapacityBytes)
		require.EqualValues(t, 8192, f.GetUsage().AvailableBytes)
		payload := generatePayload(1, 8193)
		require.ErrorIs(t, f.Stage(t.Context(), payload.PayloadReference, payload.data), ErrNoSpace)
	})
}

func TestChurnReusesSegments(t *testing.T) {
	runStoreTest(t, func(t *testing.T, f *fixture) {
		// One payload in eight survives, so no segment becomes empty.
		const payloadCount, length = 1024, 32 << 10
		for seed := range uint64(payloadCount) {
			payload := generatePayload(seed, length)
			f.holdPayload(payload, "a")
			if seed%8 != 0 {
				f.removeHolder(payload, "a")
			}
			advanceTime(collectionInterval / 8)
		}
		fileCount, _ := f.measureSegments()
		require.LessOrEqual(t, fileCount, payloadCount/8*length/testSegmentBytes+2)
		require.Empty(t, f.entries)
	})
}

func TestOpenFilesAreBounded(t *testing.T) {
	runStoreTest(t, func(t *testing.T, f *fixture) {
		f.allocator.segmentBytes = 4096
		for seed := range uint64(maxOpenFileCount + 50) {
			f.stagePayload(generatePayload(seed, 4096))
		}
		for seed := range uint64(maxOpenFileCount + 50) {
			f.requireContent(generatePayload(seed, 4096))
		}
		require.Len(t, f.files.files, maxOpenFileCount)
	})
}
