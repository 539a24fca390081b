package recordlog_test

import (
	"bytes"
	"log/slog"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/recordlog"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/vfs"
)

const cachedRecordBytes = 64 << 10

// cacheFixture has a store whose cache holds four records. Each byte of a record is its sequence number.
type cacheFixture struct {
	*recordlog.Store
	t *testing.T
}

func newCacheFixture(t *testing.T) cacheFixture {
	db, err := engine.Open(engine.Config{FS: vfs.NewMem(), Directory: "/engine", CacheBytes: engine.MinCacheBytes, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	store, err := recordlog.Open(recordlog.Config{
		Engine: db, IsFirstStart: true, MaxCacheBytes: 4 * cachedRecordBytes,
		PrepareSync: func() func() error { return db.Sync }, GetAvailableBytes: func() int64 { return 1 << 30 },
	})
	require.NoError(t, err)
	return cacheFixture{store, t}
}

func (f cacheFixture) appendRecords(group, truncatedSequence uint64, sequences ...uint64) {
	request := &wire.LogAppend{Log: &wire.LogDescriptor{Group: group, DelegationId: &wire.RequestID{Timestamp: 1}}, TruncatedSequence: truncatedSequence}
	var attachment []byte
	for _, sequence := range sequences {
		data := bytes.Repeat([]byte{byte(sequence)}, cachedRecordBytes)
		request.Headers = append(request.Headers, &wire.LogRecord{Sequence: sequence, Checksum: wire.ComputeChecksum(data)})
		request.DataLengths, attachment = append(request.DataLengths, cachedRecordBytes), append(attachment, data...)
	}
	f.AdmitLog(request.Log)
	appends, err := recordlog.VerifyAppends([]*wire.LogAppend{request}, attachment)
	require.NoError(f.t, err)
	replies, err := f.AppendRecords(appends, 0).WaitForReplies()
	require.NoError(f.t, err)
	require.Equal(f.t, wire.LogReply_OPEN, replies[0].Status)
	clear(attachment)
}

func buildLogKey(group uint64) wire.LogKey {
	return (&wire.LogDescriptor{Group: group, DelegationId: &wire.RequestID{Timestamp: 1}}).GetKey()
}

func (f cacheFixture) countCachedRecords(group, firstSequence, lastSequence uint64) int {
	records, release := f.ReadCachedRecords(buildLogKey(group), firstSequence, lastSequence)
	defer release()
	return len(records)
}

func TestCacheReturnsOnlyCompleteIntervals(t *testing.T) {
	f := newCacheFixture(t)
	f.appendRecords(1, 0, 1, 2, 4, 5)
	require.Equal(t, 2, f.countCachedRecords(1, 1, 2))
	require.Equal(t, 1, f.countCachedRecords(1, 4, 4))
	for _, interval := range [][2]uint64{{1, 3}, {1, 4}, {3, 4}, {5, 6}, {2, 1}, {0, 0}, {1, math.MaxUint64}} {
		require.Zero(t, f.countCachedRecords(1, interval[0], interval[1]), "records %v", interval)
	}
	require.Zero(t, f.countCachedRecords(2, 1, 1), "an unknown log")
}

func TestLogThatOverflowsTheCacheLeavesItUntilItsNextCheckpoint(t *testing.T) {
	f := newCacheFixture(t)
	f.appendRecords(1, 0, 1, 2)
	f.appendRecords(2, 0, 1, 2, 3, 4)
	f.appendRecords(1, 0, 3, 4)
	require.Equal(t, 4, f.countCachedRecords(1, 1, 4))
	require.Zero(t, f.countCachedRecords(2, 1, 1)+f.countCachedRecords(2, 4, 4))

	f.DropLog(buildLogKey(1), true)
	f.appendRecords(2, 4, 5, 6, 7, 8)
	require.Equal(t, 4, f.countCachedRecords(2, 5, 8))
}

func TestTruncationKeepsTheRecordsOfARead(t *testing.T) {
	f := newCacheFixture(t)
	f.appendRecords(1, 0, 1, 2, 3, 4)
	records, release := f.ReadCachedRecords(buildLogKey(1), 1, 4)
	defer release()
	f.appendRecords(1, 4, 5, 6, 7, 8)
	require.Equal(t, 4, f.countCachedRecords(1, 5, 8))
	require.Len(t, records, 4)
	for index, record := range records {
		require.Equal(t, cachedRecordBytes, bytes.Count(record.Data, []byte{byte(index + 1)}))
	}
}
