package payload

import (
	"cmp"
	"context"
	"encoding/binary"
	"path"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/vfs"
	"github.com/nereidfs/nereid/internal/storage/vfs/errorfs"
)

func TestScrubContinuesPastUnreadableTables(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tableCount, valueBytes, scrubInterval = 2, 50_000, 2 * time.Second
		var reportedErrors sync.Map
		f := &fixture{t: t, onCorruption: func(err error) { reportedErrors.Store(err.Error(), nil) }}
		f.openMemoryStore(vfs.NewCrashableMem(), 16<<20)
		t.Cleanup(f.closeStore)
		// The payload index gets a small table of its own, which stays readable.
		payload := generatePayload(1, 5000)
		f.holdPayload(payload, "a")
		f.corruptPayload(payload, 0)
		require.NoError(t, f.engine.Flush())

		for index := range byte(tableCount) {
			require.NoError(t, f.engine.WriteBatch(engine.Sync, func(batch *engine.Batch) error {
				return batch.Set([]byte{byte(engine.TableLatest), index}, generatePayload(2, valueBytes).data.Bytes())
			}))
			require.NoError(t, f.engine.Flush())
		}
		synctest.Wait()
		failRead := errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind != errorfs.OpFileReadAt || !strings.HasSuffix(operation.Path, ".sst") {
				return nil
			}
			if info, err := f.disk.Stat(operation.Path); err == nil && info.Size() > valueBytes {
				return syscall.EIO
			}
			return nil
		})
		f.diskHook.Store(&failRead)
		require.Zero(t, f.countRecords(kindMissing))

		ctx, cancel := context.WithTimeout(t.Context(), scrubInterval*3/2)
		defer cancel()
		f.RunScrub(ctx, scrubInterval)

		var messages []any
		for message := range reportedErrors.Range {
			messages = append(messages, message)
		}
		require.Len(t, messages, tableCount, "expected one report for each unreadable table")
		require.Equal(t, 1, f.countRecords(kindMissing), "the scrub did not reach the corrupt payload")
	})
}

const scrubbedPayloadCount = 300

func (f *fixture) holdScrubbedPayloads() (payloads []testPayload) {
	for index := range uint64(scrubbedPayloadCount) {
		payloads = append(payloads, generatePayload(index, 5000))
		f.holdPayload(payloads[index], "a")
	}
	return payloads
}

func TestScrubReadsEachSegmentOnceInTheOrderOfItsOffsets(t *testing.T) {
	runStoreTest(t, func(t *testing.T, f *fixture) {
		f.holdScrubbedPayloads()
		reads := make(chan errorfs.Op, 2*scrubbedPayloadCount)
		recordRead := errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && path.Ext(operation.Path) == path.Ext(f.files.getPath(1)) {
				reads <- operation
			}
			return nil
		})
		f.diskHook.Store(&recordRead)
		_, err := f.scrubPayloads(t.Context())
		require.NoError(t, err)
		require.Len(t, reads, scrubbedPayloadCount)
		previous, isVisited := errorfs.Op{}, map[string]bool{}
		for range scrubbedPayloadCount {
			read := <-reads
			require.True(t, !isVisited[read.Path] || read.Path == previous.Path && read.Offset > previous.Offset, "%+v follows %+v", read, previous)
			previous, isVisited[read.Path] = read, true
		}
		require.Greater(t, len(isVisited), 1)
	})
}

func TestScrubSlowsDownForOtherReadsAndReportsItsProgress(t *testing.T) {
	runStoreTest(t, func(t *testing.T, f *fixture) {
		payloads := f.holdScrubbedPayloads()
		measureScrub := func() time.Duration {
			startTime := time.Now()
			_, err := f.scrubPayloads(t.Context())
			assert.NoError(t, err)
			return time.Since(startTime)
		}
		// The first pause is the one that finds the drive busy.
		const minBusyDuration = (scrubbedPayloadCount - 1) * minScrubCost * time.Second / scrubBytesPerSecond
		require.Less(t, measureScrub(), minBusyDuration/4)

		durations := make(chan time.Duration, 1)
		go func() { durations <- measureScrub() }()
		var lastProgress *wire.ScrubProgress
		for delay := 100 * time.Microsecond; len(durations) == 0; delay = 20 * time.Millisecond {
			time.Sleep(delay)
			f.requireContent(payloads[0])
			lastProgress = cmp.Or(f.GetScrubProgress(), lastProgress)
		}
		require.GreaterOrEqual(t, <-durations, minBusyDuration)
		require.InEpsilon(t, float64(f.allocator.getUsedBytes())/minBusyDuration.Seconds(), lastProgress.BytesPerSecond, 0.1)
		require.Less(t, lastProgress.RemainingBytes, f.allocator.getUsedBytes()/10)
		require.Nil(t, f.GetScrubProgress())
	})
}

func TestScrubReadsThePayloadsOfDiskFormat2(t *testing.T) {
	runStoreTest(t, func(t *testing.T, f *fixture) {
		payload := f.holdScrubbedPayloads()[0]
		f.corruptPayload(payload, 0)
		location := f.findLocation(payload)
		require.NoError(t, f.engine.WriteBatch(engine.Sync, func(batch *engine.Batch) error {
			key := encodeNumericKey(kindExtent, location.SegmentId, uint64(location.Offset))
			return batch.Set(key, binary.BigEndian.AppendUint32(nil, uint32(getExtent(location).length)))
		}))
		result, err := f.scrubPayloads(t.Context())
		require.NoError(t, err)
		require.Equal(t, scrubResult{payloadCount: scrubbedPayloadCount, corruptCount: 1}, result)
	})
}
