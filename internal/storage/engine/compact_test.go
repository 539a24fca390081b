package engine

import (
	"context"
	"crypto/rand"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// Pebble repeats a failed automatic compaction before any manual one, and only a closed engine can be repaired.
func TestCompactDeletionsEndsWhileAnotherCompactionKeepsFailing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newRepairFixture(t, 50, 2000)
		editFile(t, f.disk, f.replicatedPath, invertBytes(0, 1))
		config := newTestConfig(errorfs.Wrap(f.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && operation.Path == f.replicatedPath && operation.Offset == 0 {
				time.Sleep(time.Second)
			}
			return nil
		})))
		config.OnCorruption = func(error) {}
		engine := openEngine(t, config)
		defer engine.Close()
		for range 8 {
			for group := range uint64(40) {
				require.NoError(t, engine.Delete(EncodeKey(TableLatest, 15+group, nil), NoSync))
			}
			require.NoError(t, engine.Flush())
		}
		synctest.Wait()

		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		result := make(chan error, 1)
		go func() { result <- engine.CompactDeletions(ctx) }()
		select {
		case err := <-result:
			require.NoError(t, err)
		case <-time.After(20 * time.Second):
			require.Fail(t, "CompactDeletions has outlasted its context")
		}
	})
}

func TestRepeatedReadsOfACorruptBlockArePaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newRepairFixture(t, 50, 2000)
		editFile(t, f.disk, f.replicatedPath, invertBytes(0, 1))
		config := newTestConfig(f.disk)
		config.OnCorruption = func(error) {}
		engine, startTime := openEngine(t, config), time.Now()
		defer engine.Close()
		for range 3 {
			iterator, err := engine.NewIterator(GetPrefixSpan([]byte{byte(TableLatest)}))
			require.NoError(t, err)
			require.False(t, iterator.First())
			require.Error(t, iterator.Close())
		}
		require.GreaterOrEqual(t, time.Since(startTime), 2*corruptReadDelay, "virtual time")
	})
}

func TestCompactDeletionsWaitsForTheStatisticsOfNewTables(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rowCount, valueBytes = 50, 2000
		f := newRepairFixture(t, rowCount, valueBytes)
		var isSlow atomic.Bool
		engine := openEngine(t, newTestConfig(errorfs.Wrap(f.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && isSlow.Load() {
				time.Sleep(time.Millisecond)
			}
			return nil
		}))))
		defer engine.Close()
		synctest.Wait()
		isSlow.Store(true)
		for group := range uint64(rowCount) {
			require.NoError(t, engine.Delete(EncodeKey(TableLatest, 10+group, nil), NoSync))
		}
		require.NoError(t, engine.CompactDeletions(t.Context()))
		require.Less(t, engine.Metrics().Table.Local.LiveSize, uint64(rowCount*valueBytes*11/10), "only the local rows remain")
	})
}

func TestCompactDeletionsAcceptsTheEmptyReplacementOfALostTable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newRepairFixture(t, 50, 2000)
		editFile(t, f.disk, f.replicatedPath, lossEdits["removed"])
		repairAndRead(t, f.disk)
		engine := openEngine(t, newTestConfig(f.disk))
		defer engine.Close()
		require.NoError(t, engine.CompactDeletions(t.Context()))
	})
}

func TestCompactDeletionsFreesLittleGarbageOnAFullDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rowCount, deletedCount, valueBytes = 400, 4, 30_000
		disk := vfs.NewMem()
		disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 32 << 20, AvailBytes: 1 << 20})
		engine := openEngine(t, newTestConfig(disk))
		defer engine.Close()
		value := make([]byte, valueBytes)
		for group := range uint64(rowCount) {
			_, _ = rand.Read(value)
			require.NoError(t, engine.Set(EncodeKey(TableLatest, group, nil), value, NoSync))
		}
		require.NoError(t, engine.Compact(t.Context(), GetPrefixSpan([]byte{byte(TableLatest)})))
		initialBytes := engine.Metrics().Table.Local.LiveSize
		for group := range uint64(deletedCount) {
			require.NoError(t, engine.Delete(EncodeKey(TableLatest, group, nil), NoSync))
		}
		require.NoError(t, engine.CompactDeletions(t.Context()))
		require.Less(t, engine.Metrics().Table.Local.LiveSize, initialBytes-deletedCount/2*valueBytes)
	})
}
