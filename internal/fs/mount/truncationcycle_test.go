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
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// watchLapses returns a function that reports whether writers may not have waited for set, as after a stall of the machine.
func watchLapses(set *fs.CacheSet) (hasLapsed func() bool) {
	lapseCount := set.CountLapses()
	return func() bool { return set.HasExpired() || set.CountLapses() != lapseCount }
}

// Each truncation waits for the dirty page of a mount that is truncating too (N31).
func TestSimultaneousTruncationsWithDirtyPagesAreVisibleAtOnce(t *testing.T) {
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
		if index == 0 {
			writeFile(t, path, make([]byte, length))
		}
		descriptors[index], mappings[index] = mapForWriting(t, path, length)
		hasLapsed[index] = watchLapses(fileSystem.AddCache(getStatus(t, path).Ino, &callbackCache{func(fs.ContentVersion) {}}))
		hooks.isActive.Store(true)
	}
	for index, mapping := range mappings {
		copyInKernel(t, mapping[length-1-index:], []byte{1})
	}
	runConcurrently(len(descriptors), func(index int) {
		assert.NoError(t, unix.Ftruncate(descriptors[index], int64(length/2-index)))
		isMapped := loadInKernel(t, mappings[1-index][length-1:]) == nil
		if count, _ := unix.Sendfile(sink, descriptors[1-index], new(int64(length-1)), 1); (isMapped || count > 0) && !hasLapsed[1-index]() {
			results[index] = errors.New("the other mount has served a removed byte")
		}
	})
	require.NoError(t, errors.Join(results[:]...))
}

// The kernel keeps the former size until the reply to the truncation, so a short page would end in zeros.
func TestSpliceDuringSlowTruncationDoesNotEndInZeros(t *testing.T) {
	const subscriberDelay = 2500 * time.Millisecond
	file := startGrowingFile(t)
	commit := newEvent()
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
	require.Equal(t, "o", string(startSplice(t, file.descriptor)()))
}

func TestSpliceAfterAnExpiryDoesNotWaitForTheReplyToATruncation(t *testing.T) {
	file := startGrowingFile(t)
	reply, releaseReply := blockNextCall(t, &file.afterSetAttr)
	defer releaseReply()
	file.calls.Go(func() { assert.NoError(t, unix.Ftruncate(file.descriptor, int64(len("old")))) })
	reply.wait(t, "reply to the truncation")
	file.expireCaches()
	getResult := startSplice(t, file.descriptor)
	require.Equal(t, "old", string(getResult()))
}
