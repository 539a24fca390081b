package mount_test

import (
	"bytes"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// These tests run a step between the notifications that update a mapped page in place.

// startUpdatedFile returns a mapping of a cached page of zeros. beforeUpdate precedes the notification with updateIndex.
func startUpdatedFile(t *testing.T, updateIndex int32, beforeUpdate func(file *remoteFile, mapping []byte, evictPages func()) error) (*remoteFile, []byte) {
	requireWritableMappings(t)
	file, zeros := startRemoteFile(t), make([]byte, os.Getpagesize())
	file.write(t, zeros, 0)
	_, mapping := mapForWriting(t, file.path, len(zeros))
	requireMapped(t, zeros, mapping)
	var updateCount atomic.Int32
	file.mount.InterceptPageUpdates(func(evictPages func()) error {
		if updateCount.Add(1) != updateIndex+1 {
			return nil
		}
		return beforeUpdate(file, mapping, evictPages)
	})
	return file, mapping
}

func requireSyncedPrefix(t *testing.T, file *remoteFile, mapping []byte, prefix string) {
	t.Helper()
	expected := append([]byte(prefix), make([]byte, len(mapping)-len(prefix))...)
	require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
	requireContent(t, file.path, expected)
	requireMapped(t, expected, mapping)
}

// The program sees the write in the page that the kernel has read again, before the notification arrives (U11).
func TestLateUpdateUndoesNoStoreToAPageThatWasReadAgain(t *testing.T) {
	file, mapping := startUpdatedFile(t, 0, func(_ *remoteFile, mapping []byte, evictPages func()) error {
		evictPages()
		requireMapped(t, []byte("REQ"), mapping[:len("REQ")])
		copyInKernel(t, mapping, []byte("ack"))
		return nil
	})
	file.write(t, []byte("REQ"), 0)
	requireSyncedPrefix(t, file, mapping, "ack")
}

// The dirty page keeps the former value of the last byte of the write, which is no store.
func TestFailedUpdateOfADirtyPageUndoesNoWrite(t *testing.T) {
	file, mapping := startUpdatedFile(t, 1, func(_ *remoteFile, mapping []byte, _ func()) error {
		copyInKernel(t, mapping[3:], []byte("s"))
		return unix.ENOMEM
	})
	file.write(t, []byte("a\x00b"), 0)
	requireSyncedPrefix(t, file, mapping, "a\x00bs")
}

// The writeback of the drop has the former values of two updated bytes. The program has stored one, and the other is not updated yet (U7).
func TestExpiryDuringAnUpdateLosesNoStore(t *testing.T) {
	expiry := newEvent()
	file, mapping := startUpdatedFile(t, 1, func(file *remoteFile, mapping []byte, _ func()) error {
		requireMapped(t, []byte("a"), mapping[:1])
		copyInKernel(t, mapping, []byte{0})
		go func() {
			defer expiry.signal()
			for _, cache := range file.mount.GetFileSystem().ListCaches(file.writer.GetInode()) {
				cache.Expire()
			}
		}()
		select {
		case <-expiry.occurred:
		case <-time.After(unblockedCallDelay):
		}
		return nil
	})
	file.write(t, []byte("a\x00b\x00c"), 0)
	expiry.wait(t, "expiry")
	requireSyncedPrefix(t, file, mapping, "\x00\x00b\x00c")
}

// The update takes longer than a subscription, and than a step without progress (U2).
func TestSlowUpdateDropsNoPage(t *testing.T) {
	requireWritableMappings(t)
	const updatedPageCount, updateDelay = 100, 100 * time.Millisecond
	file, data := startRemoteFile(t), make([]byte, (updatedPageCount+1)*os.Getpagesize())
	file.write(t, data, 0)
	_, mapping := mapForWriting(t, file.path, len(data))
	file.mount.InterceptPageUpdates(func(func()) error {
		time.Sleep(updateDelay)
		return nil
	})
	page := make([]byte, os.Getpagesize())
	file.repeatUntilNoLapse(t, file.mount.GetFileSystem(), func() func() {
		requireMapped(t, data, mapping)
		page[0]++
		copy(data, bytes.Repeat(page, updatedPageCount))
		file.write(t, data, 0)
		residentCount := countResidentPages(t, mapping)
		return func() { assert.Equal(t, updatedPageCount+1, residentCount) }
	})
	requireMapped(t, data, mapping)
}

// The guard of a stopped mount holds the lock of the page until the reply to its writeback, and then drops it (T251).
func TestDropByTheGuardDuringAnUpdateFailsNoSync(t *testing.T) {
	drop := newEvent()
	file, mapping := startUpdatedFile(t, 1, func(_ *remoteFile, mapping []byte, evictPages func()) error {
		copyInKernel(t, mapping[1:], []byte("s"))
		go func() {
			defer drop.signal()
			evictPages()
		}()
		select {
		case <-drop.occurred:
		case <-time.After(unblockedCallDelay):
		}
		return nil
	})
	file.write(t, []byte("a\x00b\x00c"), 0)
	drop.wait(t, "drop")
	requireSyncedPrefix(t, file, mapping, "asb\x00c")
}

// The program stores the former value of an updated byte, and the guard drops the page before the update has ended (U7).
func TestDropByTheGuardKeepsAStoreThatRevertsAnUpdate(t *testing.T) {
	file, mapping := startUpdatedFile(t, 1, func(_ *remoteFile, mapping []byte, evictPages func()) error {
		copyInKernel(t, mapping, []byte{0})
		evictPages()
		return nil
	})
	file.write(t, []byte("a\x00b"), 0)
	requireSyncedPrefix(t, file, mapping, "\x00\x00b")
}
