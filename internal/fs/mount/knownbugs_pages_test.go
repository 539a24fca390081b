package mount_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/verify/knownbug"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// expectIntermittentFailureOnMounts runs check in the subprocess, in a subtest because that must pass.
func expectIntermittentFailureOnMounts(t *testing.T, bugID string, check func(t *testing.T, mounts mountPair) error) {
	requireWritableMappings(t)
	runOnMounts(t, func(mounts mountPair) {
		t.Run(bugID, func(t *testing.T) {
			knownbug.ExpectIntermittentFailure(t, bugID, func() error { return check(t, mounts) })
		})
	})
}

// A splice takes the last page, and reads the cached size only afterwards. No request separates the two, so the order cannot be forced.
func TestSpliceOfGrowingFileNeverEndsInZeros(t *testing.T) {
	expectIntermittentFailureOnMounts(t, "K14", func(t *testing.T, mounts mountPair) error {
		readerPath, appenderPath := mounts.getPaths("file")
		appender := openFile(t, appenderPath, unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND)
		reader, destination := openFile(t, readerPath, unix.O_RDONLY), openFile(t, t.TempDir()+"/copy", unix.O_RDWR|unix.O_CREAT)
		defer repeatInBackground(t, func() { writeAt(t, appender, []byte("x"), 0) })()
		for length := 0; length < 100 && !t.Failed(); {
			require.NoError(t, getError(unix.Seek(destination, 0, unix.SEEK_SET)))
			var err error
			length, err = unix.Sendfile(destination, reader, new(int64), os.Getpagesize())
			require.NoError(t, err)
			if bytes.Contains(readAt(t, destination, length, 0), []byte{0}) {
				return fmt.Errorf("a copy of %d bytes has zeros", length)
			}
		}
		return nil
	})
}

// A mapping of another mount, which can take stores too, shows the write before this mount has got its update.
func TestStoreThatFollowsAWriteInAnotherWritableMappingSurvives(t *testing.T) {
	update, store := newEvent(), newEvent()
	file, mapping := startUpdatedFile(t, 0, func(*remoteFile, []byte, func()) error {
		update.signal()
		store.wait(t, "store")
		return nil
	})
	_, otherMapping := mapForWriting(t, file.startOtherMount(t), len(mapping))
	var change fs.PendingChange
	file.commitWithoutWait(t, &change, []byte("REQ"))
	update.wait(t, "update")
	requireMapped(t, []byte("REQ"), otherMapping[:len("REQ")])
	copyInKernel(t, mapping, []byte("ack"))
	store.signal()
	require.NoError(t, openFileSystem(t, file.cluster).WaitForCaches(t.Context(), &change))
	require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
	// An expiry of the delayed update also keeps the store.
	knownbug.ExpectIntermittentFailure(t, "U51", func() error {
		if data := readAt(t, openFile(t, file.path, unix.O_RDONLY), len("ack"), 0); string(data) != "ack" {
			return fmt.Errorf("the file has %q after msync", data)
		}
		return nil
	})
}

// The reader has opened the file before the store, and only a marker tells it that the file is complete.
func TestEarlierDescriptorElsewhereReadsUnsyncedStores(t *testing.T) {
	file, _, _ := startDirtyFile(t)
	data := make([]byte, len("new"))
	require.NoError(t, getError(file.writer.ReadAt(t.Context(), data, 0)))
	// The kernel's own writeback can precede that read.
	knownbug.ExpectIntermittentFailure(t, "U4", func() error {
		if string(data) != "new" {
			return fmt.Errorf("another client reads %q", data)
		}
		return nil
	})
}

// The leader asks no mount for an update with its own write.
func TestStoreThatFollowsAnOwnWriteObservedElsewhereSurvives(t *testing.T) {
	var isExposed atomic.Bool
	file, mapping := startUpdatedFile(t, 0, func(file *remoteFile, mapping []byte, _ func()) error {
		// A fix makes this read wait for the update.
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		data := make([]byte, len("REQ"))
		if _, err := file.writer.ReadAt(ctx, data, 0); err == nil && string(data) == "REQ" {
			isExposed.Store(true)
			copyInKernel(t, mapping, []byte("ack"))
		}
		return nil
	})
	descriptor := openFile(t, file.path, unix.O_RDWR)
	writeAt(t, descriptor, []byte("REQ"), 0)
	require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
	// An expiry or a writeback during the delayed update also keeps the store.
	knownbug.ExpectIntermittentFailure(t, "U51", func() error {
		if data := readAt(t, descriptor, len("ack"), 0); isExposed.Load() && string(data) != "ack" {
			return fmt.Errorf("the file has %q after msync", data)
		}
		return nil
	})
}

// checkOpenElsewhere returns an error if another client opens the file at path, and reads the bytes from before the store of "new".
func checkOpenElsewhere(t *testing.T, cluster *testcluster.Cluster, path string) error {
	reader, _, err := openFileSystem(t, cluster).OpenPath(t.Context(), fs.Credentials{}, path, unix.O_RDONLY, 0)
	if errors.Is(err, unix.EIO) {
		return nil
	}
	require.NoError(t, err)
	data := make([]byte, len("new"))
	require.NoError(t, getError(reader.ReadAt(t.Context(), data, 0)))
	if string(data) != "new" {
		return fmt.Errorf("another client opens the file, and reads %q", data)
	}
	return nil
}

func TestOpenElsewhereOmitsNoStoreOfAnIsolatedMount(t *testing.T) {
	requireWritableMappings(t)
	file := startRemoteFile(t)
	file.write(t, []byte("old"), 0)
	_, mapping := mapForWriting(t, file.path, len("old"))
	requireMapped(t, []byte("old"), mapping)
	defer file.mount.SuspendCommits(file.writer.GetInode())()
	copyInKernel(t, mapping, []byte("new"))
	file.cluster.Network.Isolate(file.mountClient.Name)
	defer file.cluster.Heal()
	knownbug.ExpectFailure(t, "U4", func() error { return checkOpenElsewhere(t, file.cluster, "/file") })
}

func TestOpenElsewhereReportsAFailedWriteback(t *testing.T) {
	file, root := startFileWithLostStores(t)
	knownbug.ExpectFailure(t, "U4", func() error { return checkOpenElsewhere(t, file.cluster, strings.TrimPrefix(file.path, root)) })
}

// The program stores the former value of an updated byte. Only a kernel before Linux 6.16 can drop the page before its writeback is answered.
func TestDropDuringAWritebackKeepsAStoreThatRevertsAnUpdate(t *testing.T) {
	var isDropped atomic.Bool
	var syncError error
	synced := newEvent()
	file, mapping := startUpdatedFile(t, 1, func(file *remoteFile, mapping []byte, evictPages func()) error {
		file.mount.InterceptRetrievals(sync.OnceFunc(func() {
			drop := newEvent()
			go func() {
				evictPages()
				drop.signal()
			}()
			select {
			case <-drop.occurred:
				isDropped.Store(true)
			case <-time.After(200 * time.Millisecond):
			}
		}))
		copyInKernel(t, mapping, []byte{0})
		syncError = unix.Msync(mapping, unix.MS_SYNC)
		synced.signal()
		return nil
	})
	file.write(t, []byte("a\x00b"), 0)
	if synced.wait(t, "msync"); isDropped.Load() {
		knownbug.ExpectFailure(t, "U7", func() error { return syncError })
	}
	require.NoError(t, syncError)
	requireSyncedPrefix(t, file, mapping, "\x00\x00b")
}
