package storage

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// slowFlushFS delays the creation of each table by a second.
type slowFlushFS struct{ vfs.FS }

func (f slowFlushFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == "pebble-memtable-flush" {
		time.Sleep(time.Second)
	}
	return f.FS.Create(name, category)
}

func TestWriterThatWaitsForFlushesNeverStallsTheEngine(t *testing.T) {
	for _, waits := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var log bytes.Buffer
			logger := slog.New(slog.NewTextHandler(&log, nil))
			engine, err := Open(Config{FS: slowFlushFS{vfs.NewMem()}, Directory: "engine", CacheBytes: MinCacheBytes, Logger: logger})
			require.NoError(t, err)
			for index := range uint64(200) {
				if waits {
					require.NoError(t, engine.WaitForFlushes(t.Context()))
				}
				require.NoError(t, engine.Set(binary.BigEndian.AppendUint64(nil, index), make([]byte, 16<<10), pebble.NoSync))
			}
			require.NoError(t, engine.Close())
			require.Equal(t, !waits, bytes.Contains(log.Bytes(), []byte("write stall")))
		})
	}
}
