package raftlog

import (
	"log/slog"
	"math"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/vfs"
)

const (
	testRangeID    = 7
	testCacheBytes = 4 * entryOverheadBytes
)

func requireEqualLogs(t *rapid.T, expected *raft.MemoryStorage, actual *Log) {
	firstIndex, _ := expected.FirstIndex()
	lastIndex, _ := expected.LastIndex()
	require.Equal(t, [2]uint64{firstIndex - 1, lastIndex}, [2]uint64{actual.GetTruncatedIndex(), actual.GetLastIndex()})
	for index := firstIndex - 2; index <= lastIndex+1; index++ {
		expectedTerm, expectedErr := expected.Term(index)
		term, err := actual.Term(index)
		require.Equal(t, expectedErr, err)
		require.Equal(t, expectedTerm, term)
	}
	if firstIndex > lastIndex {
		return
	}
	expectedEntries, _ := expected.Entries(firstIndex, lastIndex+1, math.MaxUint64)
	entries, err := actual.Entries(firstIndex, lastIndex+1, math.MaxUint64)
	require.NoError(t, err)
	require.Equal(t, raft.DescribeEntries(expectedEntries, nil), raft.DescribeEntries(entries, nil))
	entries, err = actual.Entries(firstIndex, lastIndex+1, 1)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

func TestLogMatchesMemoryStorage(t *testing.T) {
	db, err := engine.Open(engine.Config{FS: vfs.NewMem(), Directory: "/engine", CacheBytes: engine.MinCacheBytes, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer db.Close()
	rapid.Check(t, func(t *rapid.T) {
		store := NewStore(db, testCacheBytes)
		log, model := store.NewLog(testRangeID), raft.NewMemoryStorage()
		term := uint64(1)
		commitBatch := func(write func(*engine.Batch) error) {
			batch := db.NewBatch()
			defer batch.Close()
			require.NoError(t, write(batch))
			require.NoError(t, db.Apply(batch, engine.NoSync))
		}
		resetLog := func(*rapid.T) {
			index := log.GetLastIndex() + 1
			require.NoError(t, model.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &index, Term: new(term)}}))
			commitBatch(func(batch *engine.Batch) error { return log.Reset(batch, index, term) })
		}
		resetLog(t)
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				term++
				previousIndex := rapid.Uint64Range(log.GetTruncatedIndex(), log.GetLastIndex()).Draw(t, "previousIndex")
				entries := make([]*raftpb.Entry, rapid.IntRange(1, 5).Draw(t, "entryCount"))
				for i := range entries {
					entries[i], err = NewEntry(&wire.RaftEntryHeader{}, rapid.SliceOf(rapid.Byte()).Draw(t, "command"))
					require.NoError(t, err)
					entries[i].Index, entries[i].Term = new(previousIndex+1+uint64(i)), new(term)
				}
				require.NoError(t, model.Append(entries))
				commitBatch(func(batch *engine.Batch) error { return log.Append(batch, entries) })
			},
			"truncate": func(t *rapid.T) {
				if index := rapid.Uint64Range(0, log.GetLastIndex()).Draw(t, "index"); index > log.GetTruncatedIndex() {
					require.NoError(t, model.Compact(index))
					commitBatch(func(batch *engine.Batch) error { return log.Truncate(batch, index) })
				}
			},
			"reset": resetLog,
			"evict": func(*rapid.T) { log.EvictEntries(log.GetLastIndex()) },
			"reload": func(t *rapid.T) {
				store = NewStore(db, testCacheBytes)
				logs, err := store.LoadLogs()
				require.NoError(t, err)
				log = logs[testRangeID]
			},
			"": func(t *rapid.T) {
				requireEqualLogs(t, model, log)
				require.LessOrEqual(t, store.cacheBytes.Load(), int64(testCacheBytes))
			},
		})
		commitBatch(log.Destroy)
		logs, err := store.LoadLogs()
		require.NoError(t, err)
		require.Empty(t, logs)
		require.Zero(t, store.cacheBytes.Load())
	})
}

func TestEmptyCommandDiffersFromEmptyEntry(t *testing.T) {
	entry, err := NewEntry(&wire.RaftEntryHeader{}, nil)
	require.NoError(t, err)
	_, command, err := DecodeEntry(entry)
	require.NoError(t, err)
	assert.NotNil(t, command)
	_, command, err = DecodeEntry(&raftpb.Entry{})
	require.NoError(t, err)
	assert.Nil(t, command)
}

func FuzzDecodeEntry(f *testing.F) {
	entry, err := NewEntry(&wire.RaftEntryHeader{Range: &wire.RangeDescriptor{RangeId: 1}}, []byte("command"))
	require.NoError(f, err)
	f.Add(entry.Data, false)
	f.Add([]byte{0xff, 0xff}, true)
	f.Fuzz(func(t *testing.T, data []byte, isMembershipChange bool) {
		_, command, err := DecodeEntry(ConvertFromWire(&wire.RaftEntry{Data: data, IsMembershipChange: isMembershipChange}, 1))
		if err == nil {
			assert.Equal(t, string(data[len(data)-len(command):]), string(command))
		}
	})
}
