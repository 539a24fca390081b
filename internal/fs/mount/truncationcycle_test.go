package mount_test

import (
	"errors"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// watchLapses returns a function that reports whether writers may not have waited for set, as after a stall of the machine.
func watchLapses(set *fs.CacheSet) (hasLapsed func() bool) {
	lapseCount := set.CountLapses()
	return func() bool { return set.HasExpired() || set.CountLapses() != lapseCount }
}

// checkSimultaneousTruncations makes each of two kernels hold back the writeback for which the other mount's truncation waits.
func checkSimultaneousTruncations(t *testing.T, hasBarriers bool) error {
	requireFUSE(t)
	requireWritableMappings(t)
	var descriptors [2]int
	var mappings [2][]byte
	var results [2]error
	var hasLapsed [2]func() bool
	cluster, length := testcluster.Start(t, testcluster.Config{NodeCount: 3}), 2*os.Getpagesize()
	arrivals, sink := [2]event{newEvent(), newEvent()}, openFile(t, os.DevNull, unix.O_WRONLY)
	for index := range descriptors {
		hooks := &interceptor{beforeSetAttr: func(uint64) {
			arrivals[index].signal()
			arrivals[1-index].wait(t, "other truncation")
		}, afterSetAttr: func(uint64) { time.Sleep(time.Duration(index) * unblockedCallDelay) }}
		fileSystem := openFileSystem(t, cluster)
		path := startInterceptor(t, fileSystem, hooks) + "/file"
		if !hasBarriers {
			mount.DisableSpliceBarriersOf(hooks.RawFileSystem)
		}
		if index == 0 {
			writeFile(t, path, make([]byte, length))
		}
		descriptors[index], mappings[index] = mapForWriting(t, path, length)
		hasLapsed[index] = watchLapses(mount.GetSubscription(fileSystem.ListCaches(getStatus(t, path).Ino)[0]))
		hooks.isActive.Store(true)
	}
	for index, mapping := range mappings {
		copyInKernel(t, mapping[length-1-index:], []byte{1})
	}
	runConcurrently(len(descriptors), func(index int) {
		assert.NoError(t, unix.Ftruncate(descriptors[index], int64(length/2-index)))
		if count, _ := unix.Sendfile(sink, descriptors[1-index], new(int64(length-1)), 1); count > 0 && !hasLapsed[1-index]() {
			results[index] = errors.New("the other mount has served a removed byte")
		}
	})
	return errors.Join(results[:]...)
}

func TestSimultaneousTruncationsWithDirtyPagesAreVisibleAtOnce(t *testing.T) {
	requireSpliceBarriers(t)
	require.NoError(t, checkSimultaneousTruncations(t, true))
}

// The kernel keeps the former size until the reply to the truncation, so a short page would end in zeros.
func TestSpliceDuringSlowTruncationDoesNotEndInZeros(t *testing.T) {
	requireSpliceBarriers(t)
	const subscriberDelay = 2500 * time.Millisecond
	file := startGrowingFile(t)
	commit, hasStalled := newEvent(), watchLapses(mount.GetSubscription(file.getCache()))
	var isRefreshed atomic.Bool
	hasLapsed := watchLapses(file.runAfterNextCommit(t, func() {
		commit.signal()
		time.Sleep(subscriberDelay)
		isRefreshed.Store(true)
	}))
	file.calls.Go(func() {
		assert.NoError(t, unix.Ftruncate(file.descriptor, 1))
		assert.True(t, isRefreshed.Load() || hasLapsed(), "the truncation has not waited for the subscriber")
	})
	commit.wait(t, "commit of the truncation")
	require.Equal(t, "o", string(startFallibleSplice(t, file.descriptor, hasStalled)()))
}

// The kernel waits for the page after the reply, and would refuse to lower an inflated size meanwhile.
func TestPageReadEndsWhileAnExpiryWaitsForATruncation(t *testing.T) {
	file := startGrowingFile(t)
	cache := file.getCache()
	reply, releaseReply := blockNextCall(t, &file.afterSetAttr)
	defer releaseReply()
	hasStalled := watchLapses(mount.GetSubscription(cache))
	file.calls.Go(func() { assert.NoError(t, unix.Ftruncate(file.descriptor, int64(len("old")))) })
	reply.wait(t, "reply to the truncation")
	wasInflated := getCachedSize(t, file.descriptor) == fs.MaxFileSize
	file.calls.Go(cache.Expire)
	waitUntil(t, "the expiry has begun", func() bool { return mount.CountExpiries(cache) > 0 })
	getResult := startFallibleSplice(t, file.descriptor, func() bool { return wasInflated || hasStalled() })
	require.Equal(t, "old", string(getResult()))
}
