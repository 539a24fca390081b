package engine

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

const testDirectory = "/data/node/engine"

func newTestConfig(fileSystem vfs.FS) Config {
	return Config{FS: fileSystem, Directory: testDirectory, CacheBytes: MinCacheBytes, Logger: slog.New(slog.DiscardHandler)}
}

func openEngine(tb testing.TB, config Config) *Engine {
	tb.Helper()
	engine, err := Open(config)
	require.NoError(tb, err)
	return engine
}

func readValue(t *testing.T, engine *Engine, key []byte) []byte {
	t.Helper()
	value, closer, err := engine.Get(key)
	require.NoError(t, err)
	defer closer.Close()
	return append([]byte(nil), value...)
}

// Each subtest has its own bubble, so it also fails if Pebble's pools carry a
// channel or a wait group from one bubble to the next.
func TestCrashKeepsPrefixOfBatches(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(seed, 0))
				fileSystem := vfs.NewCrashableMem()
				engine := openEngine(t, newTestConfig(fileSystem))
				counterKey := []byte("counter")
				require.NoError(t, engine.Set(counterKey, []byte{0}, Sync))
				var batchCount, syncedCount int64
				for range 4 {
					for range random.IntN(1500) {
						batch := engine.NewBatch()
						require.NoError(t, batch.Set(EncodeKey(TableLatest, uint64(batchCount), nil), make([]byte, random.IntN(4096))))
						require.NoError(t, AddToCounter(batch, counterKey, 1))
						require.NoError(t, engine.Apply(batch, NoSync))
						require.NoError(t, batch.Close())
						if batchCount++; random.IntN(100) == 0 {
							require.NoError(t, engine.Sync())
							syncedCount = batchCount
						}
					}
					fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(3) * 50, RNG: random})
					require.NoError(t, engine.Close())
					engine = openEngine(t, newTestConfig(fileSystem))

					var err error
					batchCount, err = DecodeCounter(readValue(t, engine, counterKey))
					require.NoError(t, err)
					require.GreaterOrEqual(t, batchCount, syncedCount)
					for group := range uint64(batchCount) {
						readValue(t, engine, EncodeKey(TableLatest, group, nil))
					}
					_, _, err = engine.Get(EncodeKey(TableLatest, uint64(batchCount), nil))
					require.ErrorIs(t, err, ErrNotFound)
				}
				require.NoError(t, engine.Close())
			})
		})
	}
}

func TestOpenRefusesDirectoryInUse(t *testing.T) {
	config := newTestConfig(vfs.Default)
	config.Directory = t.TempDir()
	engine := openEngine(t, config)
	_, err := Open(config)
	require.ErrorIs(t, err, ErrDirectoryInUse)
	require.ErrorContains(t, err, config.Directory)
	require.NoError(t, engine.Close())
	require.NoError(t, openEngine(t, config).Close())
}

func TestOpenRefusesNewerFormat(t *testing.T) {
	config := newTestConfig(vfs.NewMem())
	require.NoError(t, openEngine(t, config).Close())
	require.NoError(t, writeFormatVersion(config.FS, testDirectory, FormatVersion+1))
	_, err := Open(config)
	require.ErrorContains(t, err, fmt.Sprintf("disk format version %d", FormatVersion+1))

	require.NoError(t, writeFormatVersion(config.FS, testDirectory, FormatVersion))
	require.NoError(t, openEngine(t, config).Close())
}

func TestOpenRaisesAnOlderFormatVersion(t *testing.T) {
	config := newTestConfig(vfs.NewMem())
	require.NoError(t, openEngine(t, config).Close())
	require.NoError(t, writeFormatVersion(config.FS, testDirectory, FormatVersion-1))
	require.NoError(t, openEngine(t, config).Close())
	content, err := ReadFile(config.FS, config.FS.PathJoin(testDirectory, formatFileName))
	require.NoError(t, err)
	require.Equal(t, fmt.Sprintln(FormatVersion), string(content))
}

func TestOpenRefusesSmallCache(t *testing.T) {
	config := newTestConfig(vfs.NewMem())
	config.CacheBytes = 1
	_, err := Open(config)
	require.ErrorContains(t, err, "CacheBytes is 1")
}

func TestFailedSyncStopsNode(t *testing.T) {
	var isFailing atomic.Bool
	config := newTestConfig(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpFileSyncData {
			return errorfs.ErrInjected
		}
		return nil
	})))
	var fatalErr, syncErr error
	config.OnFatal = func(err error) {
		fatalErr = err
		runtime.Goexit()
	}
	engine := openEngine(t, config)
	require.NoError(t, engine.Set([]byte("key"), nil, Sync))
	require.NoError(t, engine.Set([]byte("key"), nil, NoSync))
	isFailing.Store(true)
	hasReturned, done := false, make(chan struct{})
	go func() {
		defer close(done)
		syncErr = engine.Sync()
		hasReturned = true
	}()
	<-done
	require.False(t, hasReturned, "Sync returned %v", syncErr)
	require.ErrorContains(t, fatalErr, errorfs.ErrInjected.Error())
	require.Error(t, engine.Close())
}
