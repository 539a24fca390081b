package mount_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount"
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

// The mount cannot find the buffer of an asynchronous read, and mmap drops the pages that the read has pinned.
func TestAsynchronousReadIntoMappingSurvivesTheDropOfItsPages(t *testing.T) {
	expectIntermittentFailureOnMounts(t, "N16", func(t *testing.T, mounts mountPair) error {
		path, data := mounts[0]+"/output", generateBytes(150_000)
		writeFile(t, mounts[0]+"/input", data)
		writeFile(t, path, make([]byte, len(data)))
		descriptor, mapping := mapForWriting(t, path, len(data))
		stop := repeatInBackground(t, func() {
			other, err := unix.Mmap(descriptor, 0, 1, unix.PROT_READ, unix.MAP_SHARED)
			assert.NoError(t, err)
			assert.NoError(t, unix.Munmap(other))
		})
		count := runAIO(t, asyncRequest{descriptor: openFile(t, mounts[0]+"/input", unix.O_RDONLY|unix.O_DIRECT), data: mapping})
		stop()
		require.Equal(t, len(data), count)
		if !bytes.Equal(data, mapping) {
			return errors.New("the mapping lacks bytes of the read")
		}
		return nil
	})
}

// After the reply to a truncation that raises the size, the kernel zeroes the cached bytes beyond the former size.
func TestGrowingTruncationKeepsStoresToAnUnreturnedAppend(t *testing.T) {
	file := startGrowingFile(t)
	err := file.checkStoreToUnreturnedAppend(t, func() func() {
		reply, release := blockNextCall(t, &file.afterSetAttr)
		file.calls.Go(func() { assert.NoError(t, unix.Ftruncate(file.descriptor, int64(len("oldnew")))) })
		reply.wait(t, "reply to the truncation")
		return release
	})
	knownbug.ExpectIntermittentFailure(t, "N15", func() error { return err })
}

// One call must return before the other mount has dropped its dirty page.
func TestSimultaneousTruncationsWithoutBarriersAreVisibleAtOnce(t *testing.T) {
	err := checkSimultaneousTruncations(t, false)
	knownbug.ExpectIntermittentFailure(t, "N31", func() error { return err })
}

// The stat zeroes the rest of the page after its read, which therefore must not show the append.
func TestLoweringThatOutlastsAnOutageHidesNoAppend(t *testing.T) {
	sink := openFile(t, os.DevNull, unix.O_WRONLY)
	file := startGrowingFile(t)
	releaseRead := file.blockLowering(t, func() { assert.NoError(t, getError(unix.Sendfile(sink, file.descriptor, new(int64), 1))) })
	file.cluster.Network.Isolate(file.mountClient.Name)
	file.write(t, []byte("new"), int64(len("old")))
	getResult := startSplice(t, file.descriptor)
	time.Sleep(unblockedCallDelay)
	file.cluster.Heal()
	releaseRead()
	knownbug.ExpectIntermittentFailure(t, "T82", func() error {
		if actual := getResult(); string(actual) != "oldnew" {
			return fmt.Errorf(`sendfile gave %.20q instead of "oldnew"`, actual)
		}
		return nil
	})
}

// Each page that an expiry keeps locked takes a thread.
func TestTruncationWithManyDirtyPagesOutlastsAnExpiry(t *testing.T) {
	requireWritableMappings(t)
	mount.LimitLockedPages(t, 1)
	file, length := startRemoteFile(t), 4*os.Getpagesize()
	file.write(t, make([]byte, length), 0)
	descriptor, mapping := mapForWriting(t, file.path, length)
	storeToAlternatePages(t, mapping)
	file.isolateAfterNextCommit(t)
	defer time.AfterFunc(10*time.Second, file.cluster.Heal).Stop()
	err := unix.Ftruncate(descriptor, int64(2*length))
	file.cluster.Heal()
	// munmap would wait for the writebacks with the mmap_lock of the process that serves the mount.
	require.NoError(t, unix.Fsync(descriptor))
	knownbug.ExpectIntermittentFailure(t, "T24", func() error { return err })
}

// Nothing shows the mount that the file is about to be mapped.
func TestLongCopyKeepsTheFirstStoreToAFile(t *testing.T) {
	c, data := prepareCopy(t), generateBytes(100_000)
	writeFile(t, c.path+".source", data)
	require.NoError(t, unix.Mprotect(c.mapping, unix.PROT_READ))
	c.afterCopy.Store(new(func() {
		assert.NoError(t, unix.Mprotect(c.mapping, unix.PROT_READ|unix.PROT_WRITE))
		copyInKernel(t, c.mapping[:1], []byte("!"))
	}))
	require.NoError(t, getError(unix.CopyFileRange(c.source, new(int64), c.destination, new(int64(1)), len(data), 0)))
	knownbug.ExpectIntermittentFailure(t, "N21", func() error {
		if string(readAt(t, c.destination, 1, 0)) != "!" {
			return errors.New("the copy has discarded a store")
		}
		return nil
	})
}

// A splice takes the last page, and reads the cached size only afterwards.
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

// The kernel answers FIONREAD from its cached size, which an expiry inflates.
func TestIsolatedMountReportsTheExactReadableLength(t *testing.T) {
	file := startRemoteFile(t)
	file.write(t, []byte("old"), 0)
	descriptor := openFile(t, file.path, unix.O_RDONLY)
	file.cluster.Network.Isolate(file.mountClient.Name)
	defer file.cluster.Heal()
	waitUntil(t, "the size is inflated", func() bool { return getCachedSize(t, descriptor) > int64(len("old")) })
	length, err := unix.IoctlGetUint32(descriptor, unix.TIOCINQ) // This is FIONREAD.
	require.NoError(t, err)
	knownbug.ExpectFailure(t, "K21", func() error {
		if int(length) != len("old") {
			return fmt.Errorf("FIONREAD gave %d instead of %d", length, len("old"))
		}
		return nil
	})
}

// A splice takes the page of the held writeback without its lock.
func TestSpliceOfDirtyPageWithoutBarrierIsNotStale(t *testing.T) {
	requireWritableMappings(t)
	file, length := startRemoteFile(t), 2*os.Getpagesize()
	file.mount.DisableSpliceBarriers()
	file.write(t, make([]byte, length), 0)
	descriptor, mapping := mapForWriting(t, file.path, length)
	destination := openFile(t, t.TempDir()+"/copy", unix.O_RDWR|unix.O_CREAT)
	copyInKernel(t, mapping[:1], []byte("a"))

	file.cluster.Network.Isolate(file.mountClient.Name)
	defer file.cluster.Heal()
	file.write(t, []byte("b"), 1) // This returns once the mount's subscription has expired.
	defer time.AfterFunc(time.Second, file.cluster.Heal).Stop()
	require.NoError(t, getError(unix.Sendfile(destination, descriptor, new(int64(1)), 1)))
	knownbug.ExpectIntermittentFailure(t, "N35", func() error {
		if actual := readAt(t, destination, 1, 0); string(actual) != "b" {
			return fmt.Errorf(`sendfile gave %q instead of "b"`, actual)
		}
		return nil
	})
}

// The kernel writes no dirty page back before a stat.
func TestBlockCountOfAnotherLinkIncludesStoresToAHole(t *testing.T) {
	requireWritableMappings(t)
	file := startRemoteFile(t)
	descriptor, mapping := mapForWriting(t, file.path, mebibyte)
	require.NoError(t, unix.Ftruncate(descriptor, mebibyte))
	copyInKernel(t, mapping[:1], []byte("!"))
	require.NoError(t, os.Link(file.path, file.path+".link"))
	blockCount := getStatus(t, file.path+".link").Blocks
	require.NoError(t, unix.Fsync(descriptor))
	knownbug.ExpectIntermittentFailure(t, "T165", func() error {
		if blockCount == 0 {
			return errors.New("st_blocks is 0 after a store")
		}
		return nil
	})
}
