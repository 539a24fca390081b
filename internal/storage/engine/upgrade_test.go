package engine

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

var payloadIndexSpan = GetPrefixSpan([]byte{byte(TablePayload)})

// newDiskWithCorruptDeletedRow returns a closed engine with a table of tombstones, and
// below it a table with one block for each deleted row. The last of these blocks is corrupt.
func newDiskWithCorruptDeletedRow(t *testing.T, deleteKey func(batch *Batch, key []byte) error) vfs.FS {
	const rowCount = 3
	disk, random, value := vfs.NewMem(), rand.NewChaCha8([32]byte{}), make([]byte, 16<<10)
	engine := openEngine(t, newTestConfig(disk))
	for index := range uint64(rowCount) {
		_, _ = random.Read(value)
		require.NoError(t, engine.Set(EncodeKey(TablePayload, index, nil), value, Sync))
	}
	require.NoError(t, engine.Compact(t.Context(), payloadIndexSpan))
	tables, err := engine.listTables()
	require.NoError(t, err)
	table := tables[slices.IndexFunc(tables, func(table pebble.TableInfo) bool { return table.Largest.UserKey[0] == byte(TablePayload) })]
	require.NoError(t, engine.WriteBatch(Sync, func(batch *Batch) (err error) {
		for index := range uint64(rowCount) {
			err = errors.Join(err, deleteKey(batch, EncodeKey(TablePayload, index, nil)))
		}
		return err
	}))
	require.NoError(t, engine.Close())

	// The flush must start no compaction before the block is corrupt.
	engine, err = lockEngine(newTestConfig(disk))
	require.NoError(t, err)
	engine.options.DisableAutomaticCompactions = true
	require.NoError(t, errors.Join(engine.recoverState(), engine.Flush(), engine.Close()))
	editFile(t, disk, engine.getTableFile(table).path, func(content []byte) []byte {
		return invertBytes(bytes.Index(content, value[:16]), 1)(content)
	})
	return disk
}

func TestCompactionReportsCorruptBlockAfterTombstone(t *testing.T) {
	config := newTestConfig(newDiskWithCorruptDeletedRow(t, (*Batch).Delete))
	config.OnCorruption = func(error) {}
	engine, err := lockEngine(config)
	require.NoError(t, err)
	engine.options.DisableAutomaticCompactions = true
	require.NoError(t, engine.recoverState())
	require.True(t, isCorruption(engine.Compact(t.Context(), payloadIndexSpan)))
	require.NoError(t, engine.Close())
	require.Empty(t, repairAndRead(t, config.FS).rows)
}

func TestUpgradeRemovesSingleDeletions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := newDiskWithCorruptDeletedRow(t, func(batch *Batch, key []byte) error { return batch.inner.SingleDelete(key, nil) })
		require.NoError(t, disk.Remove(disk.PathJoin(testDirectory, upgradedFileName)))
		_, cause := Open(newTestConfig(disk))
		require.ErrorIs(t, cause, ErrCorrupt)
		require.NoError(t, Repair(newTestConfig(disk), cause))

		engine := openEngine(t, newTestConfig(disk))
		defer engine.Close()
		levels, err := engine.db.SSTables(pebble.WithProperties())
		require.NoError(t, err)
		for _, table := range slices.Concat(levels...) {
			require.Zero(t, table.Properties.NumDeletions)
		}
		names, err := disk.List(testDirectory)
		require.NoError(t, err)
		require.Contains(t, names, upgradedFileName)
	})
}
