package payload

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/storage/engine"
)

func TestIdleEngineFreesDeletedKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keyCount, valueLength = 100, 32 << 10
		f := newFixture(t, 0)
		getKey := func(index uint64) []byte { return engine.EncodeKey(engine.TableLatest, index, nil) }
		for index := range uint64(keyCount) {
			require.NoError(t, f.engine.Set(getKey(index), generatePayload(index, valueLength).data.Bytes(), engine.NoSync))
		}
		require.NoError(t, f.engine.Compact(t.Context(), engine.Span{Start: getKey(0), End: getKey(keyCount)}))
		for index := range uint64(keyCount) {
			require.NoError(t, f.engine.Delete(getKey(index), engine.NoSync))
		}

		time.Sleep(4 * idleInterval)
		require.Less(t, f.engine.Metrics().Table.Local.LiveSize, uint64(valueLength))
		require.LessOrEqual(t, f.engine.Metrics().WAL.PhysicalSize, uint64(3*64<<10), "the segments of the last checkpoint, of new writes and the prepared one")
		flushCount := f.engine.Metrics().Flush.Count
		require.NoError(t, f.engine.Set(getKey(0), nil, engine.NoSync))
		time.Sleep(3 * idleInterval)
		require.Equal(t, flushCount, f.engine.Metrics().Flush.Count, "one small write starts no pass")
	})
}

func TestEngineFreesDeletedKeysUnderALightLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const valueLength, keyCount = 32 << 10, 2 * minBusyGarbageBytes / (32 << 10)
		// The load does not fill a memtable of the default size.
		f := &fixture{t: t}
		f.openStore(Config{FS: vfs.NewMem(), Directory: "/node/payloads", SegmentBytes: testSegmentBytes}, engine.DefaultCacheBytes)
		t.Cleanup(f.closeStore)
		getKey := func(index uint64) []byte { return engine.EncodeKey(engine.TableLatest, index, nil) }
		for index := range uint64(keyCount) {
			require.NoError(t, f.engine.Set(getKey(index), generatePayload(index, valueLength).data.Bytes(), engine.NoSync))
		}
		require.NoError(t, f.engine.Compact(t.Context(), engine.Span{Start: getKey(0), End: getKey(keyCount)}))
		for index := range uint64(keyCount) {
			require.NoError(t, f.engine.Delete(getKey(index), engine.NoSync))
		}

		const writesPerInterval = maxIdleBytes/valueLength + 2
		for range 2*writesPerInterval + 1 {
			require.NoError(t, f.engine.Set(getKey(keyCount), make([]byte, valueLength), engine.NoSync))
			time.Sleep(idleInterval / writesPerInterval)
		}
		require.Less(t, f.engine.Metrics().Table.Local.LiveSize, uint64(minBusyGarbageBytes))
	})
}
