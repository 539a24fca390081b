package mount_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount"
)

// checkStoreToUnreturnedAppend stores to the bytes of an append that has not returned, if the mapping shows them. It fails if that store is lost.
// startTruncation precedes the append, and its result follows the store.
func (f *growingFile) checkStoreToUnreturnedAppend(t *testing.T, startTruncation func() (releaseTruncation func())) error {
	const stallTimeout = 3 * time.Second
	cache, expected := f.getCache(), make([]byte, len(f.mapping))
	releaseRefreshes := sync.OnceFunc(mount.BlockRefreshes(cache))
	defer releaseRefreshes()
	// After an expiry, the calls below can wait for what is blocked here.
	defer time.AfterFunc(stallTimeout, releaseRefreshes).Stop()
	releaseTruncation := startTruncation()
	defer time.AfterFunc(stallTimeout, releaseTruncation).Stop()
	f.commitAppend(t)
	if copyInKernel(t, expected, f.mapping); string(expected) == "oldnew" {
		expected = []byte("old\x00!!")
		copyInKernel(t, f.mapping, expected)
	} else {
		expected = []byte("oldnew")
	}
	releaseTruncation()
	releaseRefreshes()
	f.calls.Wait()
	require.NoError(t, unix.Fsync(f.descriptor))
	if mount.CountExpiries(cache) > 0 {
		t.Skip("a stall of the machine has let the subscription expire")
	}
	if actual := readAt(t, f.descriptor, len(expected), 0); string(actual) != string(expected) {
		return fmt.Errorf("the file has %q instead of %q", actual, expected)
	}
	return nil
}

func TestMappingShowsNoAppendBeyondTheCachedSizeAfterATruncation(t *testing.T) {
	file := startGrowingFile(t)
	file.write(t, []byte("removed"), int64(len("old")))
	require.NoError(t, file.checkStoreToUnreturnedAppend(t, func() func() {
		require.NoError(t, unix.Ftruncate(file.descriptor, int64(len("old"))))
		return func() {}
	}))
}

func TestMappingShowsNoAppendBeyondTheCachedSizeDuringATruncation(t *testing.T) {
	file, commit, released := startGrowingFile(t), newEvent(), newEvent()
	file.runAfterNextCommit(t, func() {
		commit.signal()
		released.wait(t, "release of the truncation")
	})
	require.NoError(t, file.checkStoreToUnreturnedAppend(t, func() func() {
		file.calls.Go(func() { assert.NoError(t, unix.Ftruncate(file.descriptor, int64(len("old")))) })
		commit.wait(t, "commit of the truncation")
		return released.signal
	}))
}
