package payload

import (
	"encoding/binary"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// FuzzIndexRecords stores one value as each kind of record.
func FuzzIndexRecords(f *testing.F) {
	db, err := engine.Open(engine.Config{FS: vfs.NewMem(), Directory: "/engine", CacheBytes: engine.MinCacheBytes, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(f, err)
	defer func() { require.NoError(f, db.Close()) }()
	seed, err := (&wire.PayloadLocation{Reference: wire.NewPayloadReference([]byte("data")), SegmentId: 1}).MarshalVT()
	require.NoError(f, err)
	f.Add(seed)
	f.Add([]byte{})
	f.Add([]byte{0, 0, 16, 0})
	f.Fuzz(func(t *testing.T, value []byte) {
		var id wire.PayloadID
		for _, key := range [][]byte{encodeLocationKey(id), encodeNumericKey(kindExtent, 1, 0), encodeNumericKey(kindSegment, 1), encodeNumericKey(kindCandidate, 1)} {
			require.NoError(t, db.Set(key, value, engine.NoSync))
		}
		if location, err := readLocation(db, id); err == nil {
			require.Positive(t, getExtent(location).length)
		}
		_, err := readExtents(db, 1)
		require.Equal(t, len(value) == 4, err == nil)
		_, err = (&Store{engine: db}).readCandidates(1, 1)
		require.Equal(t, len(value) == len(id), err == nil)
		if counters, err := readSegmentCounters(db); err == nil {
			expected, _ := binary.Varint(value)
			require.Equal(t, expected, counters[1])
		}
	})
}
