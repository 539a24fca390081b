package payload

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

const (
	testSegmentBytes = 1 << 20
	fullScanInterval = fullScanPassCount * collectionInterval
)

// testPayload is a reference with its content.
type testPayload struct {
	*wire.PayloadReference
	data *buffer.Buffer
}

func generatePayload(seed uint64, length int) testPayload {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	random := rand.NewChaCha8(key)
	data := buffer.Allocate(length)
	_, _ = random.Read(data.Bytes())
	reference := wire.NewPayloadReference(data.Bytes())
	reference.IdHigh, reference.IdLow = random.Uint64(), random.Uint64()
	return testPayload{reference, data}
}

// fixture is a store with its engine and disk.
type fixture struct {
	*Store
	t    testing.TB
	disk *vfs.MemFS
	// diskHook, if set, precedes each operation on the disk and may fail it.
	diskHook atomic.Pointer[errorfs.InjectorFunc]
	onFatal  func(error)
	// onCorruption is engine.Config.OnCorruption, and must be set before the store is opened.
	onCorruption func(error)
}

// newFixture opens a store on a crashable in-memory disk.
func newFixture(tb testing.TB, capacityBytes int64) *fixture {
	f := &fixture{t: tb}
	f.openMemoryStore(vfs.NewCrashableMem(), capacityBytes)
	tb.Cleanup(f.closeStore)
	return f
}

// newDiskFixture opens a store on the real disk.
func newDiskFixture(tb testing.TB, segmentBytes int64) *fixture {
	f := &fixture{t: tb}
	f.openStore(Config{FS: vfs.Default, Directory: tb.TempDir() + "/payloads", SegmentBytes: segmentBytes}, 0)
	tb.Cleanup(f.closeStore)
	return f
}

func (f *fixture) openMemoryStore(disk *vfs.MemFS, capacityBytes int64) {
	f.disk = disk
	fileSystem := errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if hook := f.diskHook.Load(); hook != nil {
			return (*hook)(operation)
		}
		return nil
	}))
	f.openStore(Config{FS: fileSystem, Directory: "/node/payloads", CapacityBytes: capacityBytes, SegmentBytes: testSegmentBytes}, engine.MinCacheBytes)
}

func (f *fixture) openStore(config Config, cacheBytes int64) {
	config.Logger = slog.New(slog.DiscardHandler)
	var err error
	config.Engine, err = engine.Open(engine.Config{
		FS: config.FS, Directory: config.Directory + "-engine", CacheBytes: cacheBytes, Logger: config.Logger, OnCorruption: f.onCorruption,
		OnFatal: func(err error) {
			if f.onFatal != nil {
				f.onFatal(err)
			}
		},
	})
	require.NoError(f.t, err)
	f.Store, err = Open(config)
	require.NoError(f.t, err)
}

func (f *fixture) closeStore() {
	require.NoError(f.t, f.Close())
	require.NoError(f.t, f.engine.Close())
}

// crashStore simulates a power failure and a restart.
func (f *fixture) crashStore(config vfs.CrashCloneCfg) {
	disk := f.disk.CrashClone(config)
	f.closeStore()
	f.openMemoryStore(disk, f.config.CapacityBytes)
}

// setFileHook runs hook before each operation of one kind on the files whose names end in suffix.
func (f *fixture) setFileHook(suffix string, kind errorfs.OpKind, hook func() error) {
	injector := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind != kind || !strings.HasSuffix(operation.Path, suffix) {
			return nil
		}
		return hook()
	})
	f.diskHook.Store(&injector)
}

func (f *fixture) stagePayload(payload testPayload) {
	f.t.Helper()
	require.NoError(f.t, f.Stage(f.t.Context(), payload.PayloadReference, payload.data))
}

// holdPayload stages a payload and gives it a durable holder.
func (f *fixture) holdPayload(payload testPayload, holder string) {
	f.t.Helper()
	f.stagePayload(payload)
	require.True(f.t, f.Pin(payload.PayloadReference))
	defer f.Unpin(payload.PayloadReference)
	batch := f.engine.NewBatch()
	require.NoError(f.t, f.AddReference(batch, payload.PayloadReference, []byte(holder)))
	require.NoError(f.t, f.engine.Apply(batch, engine.NoSync))
	isStored, err := f.ConfirmStored(payload.PayloadReference, []byte(holder))
	require.NoError(f.t, errors.Join(err, f.engine.Sync()))
	require.True(f.t, isStored)
}

// removeHolder does not sync.
func (f *fixture) removeHolder(payload testPayload, holder string) {
	batch := f.engine.NewBatch()
	require.NoError(f.t, f.RemoveReference(batch, payload.PayloadReference, []byte(holder)))
	require.NoError(f.t, f.engine.Apply(batch, engine.NoSync))
}

func (f *fixture) requireContent(payload testPayload) {
	f.t.Helper()
	data, err := f.Read(f.t.Context(), payload.PayloadReference, 0, int(payload.Length))
	require.NoError(f.t, err)
	defer data.Release()
	require.Equal(f.t, payload.data.Bytes(), data.Bytes())
}

func (f *fixture) requireAbsent(payload testPayload) {
	f.t.Helper()
	_, err := f.Read(f.t.Context(), payload.PayloadReference, 0, 1)
	require.ErrorIs(f.t, err, ErrNotFound)
}

func (f *fixture) findLocation(payload testPayload) *wire.PayloadLocation {
	location, err := readLocation(f.engine, payload.GetID())
	require.NoError(f.t, err)
	return location
}

// corruptPayload inverts one stored byte.
func (f *fixture) corruptPayload(payload testPayload, offset int) {
	location := f.findLocation(payload)
	file, err := f.config.FS.OpenReadWrite(f.files.getPath(location.SegmentId), vfs.WriteCategoryUnspecified)
	require.NoError(f.t, err)
	_, err = file.WriteAt([]byte{^payload.data.Bytes()[offset]}, location.Offset+int64(offset))
	require.NoError(f.t, err)
	require.NoError(f.t, file.Sync())
	require.NoError(f.t, file.Close())
}

// measureSegments returns the number of segment files and their disk space.
func (f *fixture) measureSegments() (fileCount int, diskBytes int64) {
	segmentIDs, err := f.files.listSegmentIDs()
	require.NoError(f.t, err)
	for _, segmentID := range segmentIDs {
		info, err := f.config.FS.Stat(f.files.getPath(segmentID))
		require.NoError(f.t, err)
		diskBytes += getDiskBytes(info)
	}
	return len(segmentIDs), diskBytes
}

func (f *fixture) countRecords(kind recordKind) (recordCount int) {
	require.NoError(f.t, scanRecords(f.engine, engine.GetPrefixSpan(encodeNumericKey(kind)), func(_, _ []byte) bool {
		recordCount++
		return true
	}))
	return recordCount
}

// requireEmpty waits for all timeouts and checks that nothing has leaked.
func (f *fixture) requireEmpty() {
	f.t.Helper()
	advanceTime(StagingTimeout + fullScanInterval + releaseDelay + 2*releaseInterval)
	require.Zero(f.t, f.allocator.getUsedBytes())
	fileCount, _ := f.measureSegments()
	require.Zero(f.t, fileCount)
	for _, kind := range []recordKind{kindLocation, kindHolder, kindCandidate, kindExtent, kindSegment, kindPending, kindMissing, kindRetained} {
		require.Zero(f.t, f.countRecords(kind), "records of kind %c", kind)
	}
	require.Empty(f.t, f.entries)
	require.Empty(f.t, f.allocator.segments)
}

// advanceTime advances the bubble's clock and waits for the background work.
func advanceTime(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}
