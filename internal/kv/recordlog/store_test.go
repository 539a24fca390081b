package recordlog_test

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/recordlog"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/vfs"
)

// An old snapshot can bring back the key of a log that the node has dropped on its leader's answer.
func TestDroppedLogRefusesRecordsWhenItsKeyReturns(t *testing.T) {
	db, err := engine.Open(engine.Config{FS: vfs.NewMem(), Directory: "/engine", CacheBytes: engine.MinCacheBytes, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer func() { require.NoError(t, db.Close()) }()
	openStore := func() *recordlog.Store {
		store, err := recordlog.Open(recordlog.Config{Engine: db, PrepareSync: func() func() error { return db.Sync }, GetAvailableBytes: func() int64 { return 1 << 30 }})
		require.NoError(t, err)
		store.EndCatchUp()
		return store
	}
	dropped := &wire.LogDescriptor{DelegationId: &wire.RequestID{Timestamp: 1}}
	newer := &wire.LogDescriptor{DelegationId: &wire.RequestID{Timestamp: 2}}
	store := openStore()
	store.AdmitLog(dropped)
	_, err = store.FenceLog(dropped.GetKey(), 0)
	require.NoError(t, err)
	store.DropLog(dropped.GetKey(), false)

	store = openStore()
	require.Zero(t, store.CountLogs())
	for log, expectedStatus := range map[*wire.LogDescriptor]wire.LogReply_Status{dropped: wire.LogReply_REFUSED, newer: wire.LogReply_OPEN} {
		store.AdmitLog(log)
		appends, err := recordlog.VerifyAppends([]*wire.LogAppend{{Log: log, Headers: []*wire.LogRecord{{Sequence: 1}}, DataLengths: []uint32{0}}}, nil)
		require.NoError(t, err)
		replies, err := store.AppendRecords(appends, 0).WaitForReplies()
		require.NoError(t, err)
		require.Equal(t, expectedStatus, replies[0].Status)
	}
}
