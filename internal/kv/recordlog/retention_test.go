package recordlog_test

import (
	"log/slog"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/recordlog"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/vfs"
)

func TestOldRecordsOnFullDiskTakeNoFurtherSpace(t *testing.T) {
	const recordCount, recordBytes = 64, 16 << 10
	config := engine.Config{FS: vfs.NewMem(), Directory: "/engine", CacheBytes: engine.MinCacheBytes, Logger: slog.New(slog.DiscardHandler)}
	availableBytes := int64(1 << 30)
	openStore := func() (*engine.Engine, *recordlog.Store) {
		db, err := engine.Open(config)
		require.NoError(t, err)
		store, err := recordlog.Open(recordlog.Config{Engine: db, IsFirstStart: true, PrepareSync: func() func() error { return db.Sync }, GetAvailableBytes: func() int64 { return availableBytes }})
		require.NoError(t, err)
		return db, store
	}
	db, store := openStore()
	log := &wire.LogDescriptor{DelegationId: &wire.RequestID{Timestamp: 1}}
	store.AdmitLog(log)
	data := make([]byte, recordCount*recordBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for index := range recordCount {
		content := data[index*recordBytes:][:recordBytes]
		header := &wire.LogRecord{Sequence: uint64(index + 1), Checksum: wire.ComputeChecksum(content)}
		appends, err := recordlog.VerifyAppends([]*wire.LogAppend{{Log: log, Headers: []*wire.LogRecord{header}, DataLengths: []uint32{recordBytes}}}, content)
		require.NoError(t, err)
		_, err = store.AppendRecords(appends, 0).WaitForReplies()
		require.NoError(t, err)
		for range 8 {
			_, err = db.Attach(content) // These stand for the dropped records of other logs.
			require.NoError(t, err)
		}
	}

	availableBytes = 0
	oldest, err := store.MoveOldRecords(t.Context(), math.MaxUint64)
	require.NoError(t, err)
	require.Greater(t, oldest.GetSegmentNumber(), uint64(recordCount/2))
	db.ReleaseAttachments(oldest)
	require.NoError(t, db.Flush())
	require.Less(t, db.Metrics().Table.Local.LiveSize, uint64(len(data)/10))
	require.NoError(t, db.Close())

	db, store = openStore()
	defer db.Close()
	reply, err := store.FenceLog(log.GetKey(), 0)
	require.NoError(t, err)
	require.Len(t, reply.Records, recordCount)
	for index, record := range reply.Records {
		require.Equal(t, data[index*recordBytes:][:recordBytes], record.Data)
	}
}
