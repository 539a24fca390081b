package payload

import (
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// restoreDirectory simulates a power failure, after which directory has its content in backup.
func (f *fixture) restoreDirectory(backup vfs.FS, directory string) {
	disk := f.disk.CrashClone(vfs.CrashCloneCfg{})
	f.closeStore()
	require.NoError(f.t, disk.RemoveAll(directory))
	_, err := vfs.Clone(backup, disk, directory, directory)
	require.NoError(f.t, err)
	f.openMemoryStore(disk, 0)
}

func (f *fixture) requireStored(payload testPayload, expected bool) {
	f.t.Helper()
	isStored, err := f.IsStored(payload.PayloadReference)
	require.NoError(f.t, err)
	require.Equal(f.t, expected, isStored)
}

func TestOpenFindsThePayloadsThatOlderSegmentsLack(t *testing.T) {
	for name, delay := range map[string]time.Duration{"with their candidates": 0, "after a collection": time.Minute} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, earlier, later := newFixture(t, 0), generatePayload(1, 100_000), generatePayload(2, 100_000)
				f.holdPayload(earlier, "earlier")
				time.Sleep(time.Minute)
				backup := f.disk.CrashClone(vfs.CrashCloneCfg{})
				f.holdPayload(later, "later")
				time.Sleep(delay)
				require.NoError(t, f.engine.Sync())
				f.restoreDirectory(backup, f.config.Directory)
				f.requireStored(earlier, true)
				f.requireStored(later, false)
				require.Equal(t, 1, f.countRecords(kindMissing))
			})
		})
	}
}

func TestOpenFindsThePayloadsThatNewerSegmentsHaveFreed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, freed := newFixture(t, 0), generatePayload(1, 100_000)
		f.holdPayload(freed, "freed")
		time.Sleep(time.Minute)
		require.NoError(t, f.engine.Sync())
		backup := f.disk.CrashClone(vfs.CrashCloneCfg{})
		f.removeHolder(freed, "freed")
		time.Sleep(time.Minute)
		f.holdPayload(generatePayload(2, 100_000), "later")
		f.restoreDirectory(backup, f.config.Directory+"-engine")
		f.requireStored(freed, false)
	})
}

func TestOpenAfterACrashReadsNoOldPayload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 0)
		f.holdPayload(generatePayload(1, 100_000), "old")
		time.Sleep(time.Minute)
		require.NoError(t, f.engine.Sync())
		f.setFileHook(segmentSuffix, errorfs.OpFileReadAt, func() error { return syscall.EIO })
		for range 3 {
			f.crashStore(vfs.CrashCloneCfg{})
			require.Zero(t, f.countRecords(kindMissing))
		}
	})
}

func TestIdleStoreStopsTheNodeWhenItsDriveFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, failures := newFixture(t, 0), make(chan error, 1)
		f.onFatal = func(err error) {
			failures <- err
			runtime.Goexit()
		}
		f.setFileHook(versionFileName, errorfs.OpFileWriteAt, func() error { return syscall.EIO })
		time.Sleep(versionProbeInterval + time.Second)
		require.Len(t, failures, 1)
		require.ErrorIs(t, <-failures, syscall.EIO)
	})
}

func TestStoreWithoutSpaceForItsVersionOpensAndFreesPayloads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, deleted := newFixture(t, 0), generatePayload(1, 100_000)
		f.holdPayload(deleted, "deleted")
		var openCount atomic.Int64
		f.setFileHook(versionFileName, errorfs.OpOpen, func() error {
			if openCount.Add(1) == 1 {
				return nil // The first one only reads.
			}
			return syscall.ENOSPC
		})
		f.crashStore(vfs.CrashCloneCfg{})
		require.Nil(t, f.versionFile.file)
		f.removeHolder(deleted, "deleted")
		time.Sleep(time.Minute)
		f.requireAbsent(deleted)
	})
}
