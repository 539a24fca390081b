package mount_test

import (
	"bytes"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/verify/knownbug"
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
