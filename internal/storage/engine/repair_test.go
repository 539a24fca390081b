package engine

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// repairFixture is a closed engine with one table of local rows and one of replicated rows.
type repairFixture struct {
	disk                      *vfs.MemFS
	rows                      map[string]string
	localPath, replicatedPath string
}

func newRepairFixture(t *testing.T, rowCount uint64, valueBytes int) repairFixture {
	f := repairFixture{disk: vfs.NewCrashableMem(), rows: map[string]string{}}
	config := newTestConfig(f.disk)
	config.CacheBytes = max(MinCacheBytes, 64*int64(rowCount)*int64(valueBytes))
	engine, random := openEngine(t, config), rand.NewChaCha8([32]byte{})
	require.NoError(t, engine.WriteBatch(Sync, func(batch *Batch) (err error) {
		for _, table := range []Table{TableReplica, TableLatest} {
			for group := range rowCount {
				key, value := EncodeKey(table, 10+group, nil), make([]byte, valueBytes)
				_, _ = random.Read(value)
				f.rows[string(key)], err = string(value), errors.Join(err, batch.Set(key, value))
			}
		}
		return err
	}))
	require.NoError(t, (&checkpointer{engine: engine}).writeCheckpoint()) // The next start then adds no table.
	require.NoError(t, engine.Flush())
	tables, err := engine.listTables()
	require.NoError(t, err)
	require.Len(t, tables, 2)
	f.localPath, f.replicatedPath = engine.getTableFile(tables[0]).path, engine.getTableFile(tables[1]).path
	if isReplicatedKey(tables[0].Smallest.UserKey) {
		f.localPath, f.replicatedPath = f.replicatedPath, f.localPath
	}
	require.NoError(t, engine.Close())
	return f
}

func (f repairFixture) cloneDisk() vfs.FS { return f.disk.CrashClone(vfs.CrashCloneCfg{}) }

// editFile removes the file if edit returns nil.
func editFile(t *testing.T, disk vfs.FS, path string, edit func([]byte) []byte) {
	content, err := ReadFile(disk, path)
	require.NoError(t, err)
	require.NoError(t, disk.Remove(path))
	if content = edit(content); content != nil {
		require.NoError(t, ReplaceFile(disk, path, content))
	}
}

// invertBytes returns an edit of length bytes from offset, which counts from the end if it is negative.
func invertBytes(offset, length int) func([]byte) []byte {
	return func(content []byte) []byte {
		for index := range length {
			content[(len(content)+offset+index)%len(content)] ^= 0xff
		}
		return content
	}
}

// lossEdits exceed the parity of replicated rows.
var lossEdits = map[string]func([]byte) []byte{
	"removed":   func([]byte) []byte { return nil },
	"emptied":   func(content []byte) []byte { return content[:0] },
	"truncated": func(content []byte) []byte { return content[:len(content)/2] },
	"zeroed":    func(content []byte) []byte { return make([]byte, len(content)) },
	"inverted":  invertBytes(0, 40_000),
}

// engineContent omits the engine's own rows.
type engineContent struct {
	rows      map[string]string
	lostSpans []LostSpan
}

// scrubAndRead returns the first reported corruption, or else the first error.
func scrubAndRead(disk vfs.FS) (content engineContent, err error) {
	var reported atomic.Pointer[error]
	config := newTestConfig(disk)
	config.OnCorruption = func(err error) { reported.CompareAndSwap(nil, &err) }
	defer func() {
		if cause := reported.Load(); cause != nil {
			err = *cause
		}
	}()
	engine, err := Open(config)
	if err != nil {
		return content, err
	}
	defer engine.Close()
	iterator, err := engine.NewIterator(Span{Start: []byte{byte(TableEngine) + 1}})
	if err != nil {
		return content, err
	}
	content.rows = map[string]string{}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		content.rows[string(iterator.Key())] = string(iterator.Value())
	}
	content.lostSpans, err = engine.ListLostSpans()
	return content, errors.Join(err, iterator.Close(), engine.VerifyTables(func(int64) error { return nil }))
}

// repairAndRead requires that the damage is detected, and that one repair ends it.
func repairAndRead(t *testing.T, disk vfs.FS) engineContent {
	t.Helper()
	_, cause := scrubAndRead(disk)
	require.ErrorIs(t, cause, ErrCorrupt)
	require.NoError(t, Repair(newTestConfig(disk), cause))
	content, err := scrubAndRead(disk)
	require.NoError(t, err)
	return content
}

// The offsets cover the data, the filter, the index, the properties and the footer.
func TestRepairRestoresEveryKindOfBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newRepairFixture(t, 20, 50)
		for _, path := range []string{f.localPath, f.replicatedPath} {
			info, err := f.disk.Stat(path)
			require.NoError(t, err)
			for offset := 0; offset < int(info.Size()); offset += 7 {
				disk := f.cloneDisk()
				editFile(t, disk, path, invertBytes(offset, 1))
				require.Equal(t, engineContent{rows: f.rows}, repairAndRead(t, disk), "offset %d of %s", offset, path)
			}
		}
	})
}

func TestRepairRestoresSectorsInEachStripe(t *testing.T) {
	f := newRepairFixture(t, 300, 8000)
	for _, offset := range []int{1000, 2*replicatedStripeBytes - 5000} {
		editFile(t, f.disk, f.replicatedPath, invertBytes(offset, 3*paritySectorBytes))
	}
	require.Equal(t, engineContent{rows: f.rows}, repairAndRead(t, f.disk))
}

func TestRepairRestoresLostTableOfLocalRows(t *testing.T) {
	f := newRepairFixture(t, 50, 2000)
	for name, edit := range lossEdits {
		disk := f.cloneDisk()
		editFile(t, disk, f.localPath, edit)
		require.Equal(t, engineContent{rows: f.rows}, repairAndRead(t, disk), name)

		editFile(t, disk, f.localPath, edit)
		require.NoError(t, disk.Remove(f.localPath+paritySuffix))
		require.ErrorIs(t, Repair(newTestConfig(disk), nil), ErrCorrupt, "%s: votes are never dropped", name)
	}
}

func TestRepairRecordsLostTableOfReplicatedRows(t *testing.T) {
	f := newRepairFixture(t, 50, 2000)
	for name, edit := range lossEdits {
		disk := f.cloneDisk()
		editFile(t, disk, f.replicatedPath, edit)
		content := repairAndRead(t, disk)
		require.Len(t, content.rows, 50, name)
		require.Len(t, content.lostSpans, 1, name)
		require.Equal(t, Span{EncodeKey(TableLatest, 10, nil), EncodeKey(TableLatest, 59, []byte{0})}, content.lostSpans[0].Span, name)

		engine, key := openEngine(t, newTestConfig(disk)), EncodeKey(TableLatest, 20, nil)
		require.NoError(t, engine.Set(key, key, Sync))
		require.NoError(t, engine.Compact(t.Context(), content.lostSpans[0].Span))
		require.Equal(t, key, readValue(t, engine, key))
		require.NoError(t, engine.Close())
	}
}

func failReads(disk vfs.FS, path string, isBad func(offset int64) bool) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && operation.Path == path && isBad(operation.Offset) {
			return syscall.EIO
		}
		return nil
	}))
}

func TestRepairRestoresUnreadableSector(t *testing.T) {
	f := newRepairFixture(t, 50, 2000)
	failing := failReads(f.disk, f.replicatedPath, func(offset int64) bool { return offset < paritySectorBytes })
	editFile(t, f.disk, f.replicatedPath, invertBytes(0, paritySectorBytes))
	_, cause := scrubAndRead(failing)
	require.ErrorIs(t, cause, ErrCorrupt)
	require.NoError(t, Repair(newTestConfig(failing), cause))
	content, err := scrubAndRead(f.disk)
	require.NoError(t, err)
	require.Equal(t, engineContent{rows: f.rows}, content)
}

func TestRepairKeepsUnreadableTable(t *testing.T) {
	f := newRepairFixture(t, 50, 2000)
	failing := failReads(f.disk, f.replicatedPath, func(int64) bool { return true })
	_, cause := scrubAndRead(failing)
	require.ErrorIs(t, cause, ErrCorrupt)
	require.ErrorIs(t, Repair(newTestConfig(failing), cause), ErrCorrupt)
	content, err := scrubAndRead(f.disk)
	require.NoError(t, err)
	require.Equal(t, engineContent{rows: f.rows}, content)
}

func TestScrubRewritesParity(t *testing.T) {
	f := newRepairFixture(t, 50, 2000)
	for _, edit := range []func([]byte) []byte{lossEdits["removed"], invertBytes(5000, 1)} {
		var expected []byte
		editFile(t, f.disk, f.replicatedPath+paritySuffix, func(content []byte) []byte {
			expected = bytes.Clone(content)
			return edit(content)
		})
		_, err := scrubAndRead(f.disk)
		require.NoError(t, err)
		actual, err := ReadFile(f.disk, f.replicatedPath+paritySuffix)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestParityIsDeletedWithItsTable(t *testing.T) {
	f := newRepairFixture(t, 5, 10)
	require.NoError(t, ReplaceFile(f.disk, testDirectory+"/999999.sst"+paritySuffix, nil))
	engine := openEngine(t, newTestConfig(f.disk))
	require.NoError(t, engine.Delete(EncodeKey(TableLatest, 11, nil), Sync))
	require.NoError(t, engine.Compact(t.Context(), Span{[]byte{0}, []byte{0xff}}))
	require.NoError(t, engine.Close())
	names, err := f.disk.List(testDirectory)
	require.NoError(t, err)
	require.NotContains(t, names, f.disk.PathBase(f.replicatedPath))
	for _, name := range names {
		require.True(t, slices.Contains(names, strings.TrimSuffix(name, paritySuffix)), name)
	}
}

func TestRepairCreatesNoEngine(t *testing.T) {
	require.ErrorIs(t, Repair(newTestConfig(vfs.NewMem()), nil), ErrCorrupt)
}
