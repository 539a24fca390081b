package engine

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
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

func writeRandomRow(t *testing.T, engine *Engine, valueBytes int) {
	assert.NoError(t, engine.Set(binary.BigEndian.AppendUint64(nil, rand.Uint64()), make([]byte, valueBytes), NoSync))
}

// blockedFlushFS delays the creation of each table until unblocked is closed.
type blockedFlushFS struct {
	vfs.FS
	unblocked chan struct{}
}

func (f blockedFlushFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == flushCategory {
		<-f.unblocked
	}
	return f.FS.Create(name, category)
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(line []byte) (int, error) { return f(line) }

// This is the control of the next test. It runs in real time, because a stalled write holds a mutex.
func TestWriterWithoutAdmissionStallsTheEngine(t *testing.T) {
	var hasStalled atomic.Bool
	fileSystem := blockedFlushFS{vfs.NewMem(), make(chan struct{})}
	unblockFlushes := sync.OnceFunc(func() { close(fileSystem.unblocked) })
	config := newTestConfig(fileSystem)
	config.Logger = slog.New(slog.NewTextHandler(writerFunc(func(line []byte) (int, error) {
		if bytes.Contains(line, []byte("write stall")) {
			hasStalled.Store(true)
			unblockFlushes()
		}
		return len(line), nil
	}), nil))
	engine := openEngine(t, config)
	for range 200 {
		writeRandomRow(t, engine, 16<<10)
	}
	unblockFlushes()
	require.NoError(t, engine.Close())
	require.True(t, hasStalled.Load())
}

// Without admission, the writers would fill 40 memtables during the first flush.
func TestAdmittedWritersNeverDelaySmallWrites(t *testing.T) {
	const writerCount, valueBytes = 16, 16 << 10
	for _, priority := range []Priority{Foreground, Background, Burst} {
		synctest.Test(t, func(t *testing.T) {
			var log bytes.Buffer
			config := newTestConfig(slowFlushFS{vfs.NewMem()})
			config.Logger = slog.New(slog.NewTextHandler(&log, nil))
			engine := openEngine(t, config)
			var writers sync.WaitGroup
			for index := range writerCount {
				writers.Go(func() {
					for range 40 {
						time.Sleep(time.Duration(index+1) * time.Microsecond)
						assert.NoError(t, engine.Admit(t.Context(), priority, valueBytes))
						writeRandomRow(t, engine, valueBytes)
					}
				})
			}
			for range 100 {
				time.Sleep(100 * time.Millisecond)
				startTime := time.Now()
				require.NoError(t, engine.Admit(t.Context(), priority, 100))
				writeRandomRow(t, engine, 100)
				require.Zero(t, time.Since(startTime))
			}
			writers.Wait()
			require.NoError(t, engine.Close())
			require.NotContains(t, log.String(), "write stall")
		})
	}
}
