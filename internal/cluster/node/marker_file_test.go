package node

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/identity"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/vfs"
)

const (
	testMarkerDirectory = "/markers/0000000000000001/"
	testValueKey        = string(engine.TableNode) + "test"
)

// syncHookFS calls beforeSync at each fdatasync of a log segment or a marker file.
type syncHookFS struct {
	vfs.FS
	beforeSync func(isMarker bool) error
}

type syncHookFile struct {
	vfs.File
	beforeSync func() error
}

func (f *syncHookFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(path, category, options...)
	if isMarker := strings.HasSuffix(path, markerFileName); err == nil && (isMarker || strings.HasSuffix(path, ".wal")) {
		file = syncHookFile{file, func() error { return f.beforeSync(isMarker) }}
	}
	return file, err
}

func (f syncHookFile) SyncData() error {
	if err := f.beforeSync(); err != nil {
		return err
	}
	return f.File.SyncData()
}

// openTestStore opens the store of node 1 without a network. beforeSync, which may be nil, applies once it is open.
func openTestStore(t *testing.T, disk vfs.FS, beforeSync func(isMarker bool) error) *instance {
	fileSystem := &syncHookFS{disk, func(bool) error { return nil }}
	config := Config{FS: fileSystem, DataDirectory: "/data", MarkerDirectory: "/markers", CacheBytes: engine.MinCacheBytes, CapacityBytes: 1 << 30}.applyDefaults()
	config.Logger = slog.New(slog.DiscardHandler)
	i := &instance{config: config, copyDetector: newCopyDetector(config)}
	i.lifetime, i.fail = context.WithCancelCause(t.Context())
	require.NoError(t, i.openStore())
	if i.isFirstStart {
		require.NoError(t, i.identity.UpdateRecord(func(record *wire.NodeIdentity) {
			record.NodeId, record.Manifest = 1, &wire.ClusterManifest{ClusterId: 1}
		}))
		require.NoError(t, i.close())
		return openTestStore(t, disk, beforeSync)
	}
	if synctest.Wait(); beforeSync != nil {
		fileSystem.beforeSync = beforeSync
	}
	return i
}

// copyMarkerDirectory replaces the external marker of destination with that of source.
func copyMarkerDirectory(t *testing.T, source, destination vfs.FS) {
	require.NoError(t, destination.RemoveAll("/markers"))
	names, err := source.List(testMarkerDirectory)
	require.NoError(t, err)
	for _, name := range names {
		if name != markerFileName {
			require.NoError(t, destination.MkdirAll(testMarkerDirectory+name, 0o700))
		}
	}
	content, err := engine.ReadFile(source, testMarkerDirectory+markerFileName)
	require.NoError(t, err)
	require.NoError(t, engine.ReplaceFile(destination, testMarkerDirectory+markerFileName, content))
}

// diskImage is what a power loss leaves after writeCount acknowledged writes.
type diskImage struct {
	disk       *vfs.MemFS
	writeCount byte
}

// recordDiskImages returns an image from before each sync, and from after each write.
func recordDiskImages(t *testing.T, markerDelay time.Duration, markerError error) (images []diskImage) {
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0))
	var mutex sync.Mutex
	var writeCount byte
	addImage := func(unsyncedPercent int) {
		mutex.Lock()
		defer mutex.Unlock()
		images = append(images, diskImage{disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: random}), writeCount})
	}
	i := openTestStore(t, disk, func(isMarker bool) error {
		defer addImage(50)
		if isMarker {
			time.Sleep(markerDelay)
			return markerError
		}
		time.Sleep(2 * time.Microsecond)
		return nil
	})
	for _, length := range []int{1, 1, 20 << 10, 40 << 10, 20 << 10, 20 << 10, 1} {
		require.NoError(t, i.engine.Set([]byte(testValueKey), bytes.Repeat([]byte{writeCount + 1}, length), engine.Sync))
		writeCount++
		addImage(0)
	}
	require.NoError(t, i.close())
	return images
}

func TestStoreIsFencedOnlyByARollbackAndLosesNoWrite(t *testing.T) {
	for name, test := range map[string]struct {
		markerDelay time.Duration
		markerError error
	}{
		"the marker syncs first": {time.Microsecond, nil},
		"the log syncs first":    {3 * time.Microsecond, nil},
		"the marker file fails":  {time.Microsecond, syscall.ENOSPC},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				images := recordDiskImages(t, test.markerDelay, test.markerError)
				for markerIndex, markerImage := range images {
					for dataIndex := max(markerIndex-7, 0); dataIndex <= markerIndex; dataIndex++ {
						label := fmt.Sprintf("data of image %d, marker of image %d", dataIndex, markerIndex)
						disk := images[dataIndex].disk.CrashClone(vfs.CrashCloneCfg{})
						copyMarkerDirectory(t, markerImage.disk, disk)
						i := openTestStore(t, disk, nil)
						if dataIndex == markerIndex {
							require.Equal(t, identity.Active, i.identity.GetState(), label)
						}
						if !i.isFenced() && markerImage.writeCount > 0 {
							value, closer, err := i.engine.Get([]byte(testValueKey))
							require.NoError(t, err, label)
							require.GreaterOrEqual(t, value[0], markerImage.writeCount, label)
							require.NoError(t, closer.Close())
						}
						require.NoError(t, i.close())
					}
				}
			})
		})
	}
}

func TestSmallWriteSyncsItsEncryptedMarkerInParallel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, value := vfs.NewMem(), []byte("the bytes of a user")
		i := openTestStore(t, disk, func(bool) error {
			time.Sleep(time.Millisecond)
			return nil
		})
		defer i.close()
		startTime := time.Now()
		require.NoError(t, i.engine.Set([]byte(testValueKey), value, engine.Sync))
		require.Equal(t, time.Millisecond, time.Since(startTime))
		content, err := engine.ReadFile(disk, testMarkerDirectory+markerFileName)
		require.NoError(t, err)
		require.False(t, bytes.Contains(content, value))
		frame, err := i.copyDetector.external.Load().readLastFrame()
		require.NoError(t, err)
		require.True(t, bytes.Contains(frame.Content, value))
	})
}

func TestStalledMarkerDelaysEverySync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		i := openTestStore(t, vfs.NewMem(), func(isMarker bool) error {
			if isMarker {
				time.Sleep(time.Minute)
			}
			return nil
		})
		defer i.close()
		startTime := time.Now()
		for _, length := range []int{1, 1, slotBytes} {
			require.NoError(t, i.engine.Set([]byte(testValueKey), make([]byte, length), engine.Sync))
		}
		require.Equal(t, 3*time.Minute, time.Since(startTime))
	})
}
