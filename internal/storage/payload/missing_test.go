package payload

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/vfs"
)

func (f *fixture) confirmStored(payload testPayload, holder string) bool {
	isStored, err := f.ConfirmStored(payload.PayloadReference, []byte(holder))
	require.NoError(f.t, err)
	return isStored
}

func TestPayloadIsMissingUntilItsLocationIsDurable(t *testing.T) {
	runStoreTest(t, func(t *testing.T, f *fixture) {
		payload := generatePayload(1, 5000)
		require.NoError(t, f.engine.WriteBatch(engine.Sync, func(batch *engine.Batch) error { return f.AddReference(batch, payload.PayloadReference, []byte("a")) }))
		require.False(t, f.confirmStored(payload, "a"))
		require.NoError(t, f.Backfill(t.Context(), payload.PayloadReference, payload.data))
		require.True(t, f.confirmStored(payload, "a"))
		require.Zero(t, f.countRecords(kindMissing))
		f.crashStore(vfs.CrashCloneCfg{})
		f.requireAbsent(payload)
		require.Equal(t, 1, f.countRecords(kindMissing))
		f.removeHolder(payload, "a")
		f.requireEmpty()
	})
}

func TestBackfillLeavesSpaceForLogEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacityBytes, length = 16 << 20, 256 << 10
		f := newFixture(t, capacityBytes)
		f.fillStore(100, length)
		var err error
		count := 0
		for ; err == nil; count++ {
			payload := generatePayload(uint64(count), length)
			require.ErrorIs(t, f.Stage(t.Context(), payload.PayloadReference, payload.data), ErrNoSpace)
			err = f.Backfill(t.Context(), payload.PayloadReference, payload.data)
		}
		require.ErrorIs(t, err, ErrNoSpace)
		require.Equal(t, capacityBytes/32/length, count-1)
		require.NoError(t, f.CheckReplicationSpace(length))
	})
}

func TestScrubRecordsCorruptPayloadsAsMissingUntilTheirRepair(t *testing.T) {
	runStoreTest(t, func(t *testing.T, f *fixture) {
		payloads := make([]testPayload, 3*scrubBatchSize)
		var corrupt []testPayload
		for index := range payloads {
			payloads[index] = generatePayload(uint64(index), 5000)
			f.holdPayload(payloads[index], "a")
			if index%10 == 0 || f.findLocation(payloads[index]).SegmentId == 1 {
				f.corruptPayload(payloads[index], index)
				corrupt = append(corrupt, payloads[index])
			}
		}
		require.NoError(t, f.files.removeFile(1))
		startTime := time.Now()
		result, err := f.scrubPayloads(t.Context())
		require.NoError(t, errors.Join(err, f.engine.Sync()))
		require.Equal(t, scrubResult{payloadCount: len(payloads), corruptCount: len(corrupt)}, result)
		require.GreaterOrEqual(t, time.Since(startTime), time.Duration(len(payloads))*(minScrubCost*time.Second/idleScrubBytesPerSecond))

		f.crashStore(vfs.CrashCloneCfg{})
		require.Equal(t, len(corrupt), f.countRecords(kindMissing))
		for _, payload := range corrupt {
			require.False(t, f.confirmStored(payload, "a"))
			require.ErrorIs(t, f.Backfill(t.Context(), payload.PayloadReference, generatePayload(9999, 5000).data), ErrCorrupt)
			require.NoError(t, f.Backfill(t.Context(), payload.PayloadReference, payload.data))
			require.True(t, f.confirmStored(payload, "a"))
		}
		require.Zero(t, f.countRecords(kindMissing))
		f.crashStore(vfs.CrashCloneCfg{})
		for _, payload := range payloads {
			f.requireContent(payload)
		}
	})
}

func TestPendingRecordRecoversOnlyCompleteWrite(t *testing.T) {
	runStoreTest(t, func(t *testing.T, f *fixture) {
		payload := generatePayload(1, 100_000)
		var diskBeforeWrite *vfs.MemFS
		require.NoError(t, f.StageProvisionally(t.Context(), payload.PayloadReference, payload.data, &ProvisionalHolder{OnRecorded: func() {
			require.NoError(t, f.engine.WriteBatch(engine.Sync, func(batch *engine.Batch) error {
				return f.AddReference(batch, payload.PayloadReference, []byte(keyHolder))
			}))
			diskBeforeWrite = f.disk.CrashClone(vfs.CrashCloneCfg{})
		}}))
		f.crashStore(vfs.CrashCloneCfg{})
		f.stagePayload(generatePayload(2, 100_000))
		advanceTime(2 * StagingTimeout)
		f.requireContent(payload)
		f.requireConsistentIndex()

		f.closeStore()
		f.openMemoryStore(diskBeforeWrite, 0)
		f.requireAbsent(payload)
		f.removeHolder(payload, keyHolder)
		f.requireEmpty()
	})
}

const keyHolder = string(engine.TableReference) + "a"

func TestCrashTurnsProvisionalHolderIntoRetention(t *testing.T) {
	for name, delay := range map[string]time.Duration{"in the pending record": 0, "in the candidate record": StagingTimeout / 2} {
		t.Run(name, func(t *testing.T) {
			runStoreTest(t, func(t *testing.T, f *fixture) {
				payload := generatePayload(1, 100_000)
				expected := Retention{Group: 7, Generation: 3, ID: payload.GetID()}
				holder := &ProvisionalHolder{Group: expected.Group, Generation: expected.Generation, OnRecorded: func() { require.NoError(t, f.engine.Sync()) }}
				require.NoError(t, f.StageProvisionally(t.Context(), payload.PayloadReference, payload.data, holder))
				advanceTime(delay)
				for range 2 {
					f.crashStore(vfs.CrashCloneCfg{})
					advanceTime(2 * StagingTimeout)
					f.requireContent(payload)
				}
				require.NoError(t, f.engine.WriteBatch(engine.NoSync, func(batch *engine.Batch) error { return f.EndRetention(batch, expected) }))
				f.requireEmpty()
			})
		})
	}
}
