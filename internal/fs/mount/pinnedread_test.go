package mount_test

import (
	"bytes"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/verify/knownbug"
)

// readAcrossExpiry returns the first byte of a file into whose mapping read has put "!", while the pinned page was dropped.
func readAcrossExpiry(t *testing.T, read func(*testing.T, asyncRequest) int) string {
	file := startGrowingFile(t)
	writeFile(t, file.path+".input", []byte("!"))
	input := openFile(t, file.path+".input", unix.O_RDONLY|unix.O_DIRECT)
	request, release := blockNextCall(t, &file.beforeRead)
	file.calls.Go(func() { assert.Equal(t, 1, read(t, asyncRequest{descriptor: input, data: file.mapping[:1]})) })
	request.wait(t, "asynchronous read")
	file.expireCaches()
	release()
	file.calls.Wait()
	require.NoError(t, unix.Msync(file.mapping, unix.MS_SYNC))
	return string(readAt(t, file.descriptor, 1, 0))
}

// N16
func TestAIOReadIntoMappingSurvivesAnExpiry(t *testing.T) {
	require.Equal(t, "!", readAcrossExpiry(t, runAIO))
}

// The drop precedes the arrival of the request.
func TestRingReadIntoMappingSurvivesAnExpiry(t *testing.T) {
	stored := readAcrossExpiry(t, func(t *testing.T, request asyncRequest) int {
		runIOURing(t, request) // Another expiry can fail it.
		return len(request.data)
	})
	knownbug.ExpectFailure(t, "N16", func() error {
		if stored != "!" {
			return fmt.Errorf("the file has %q after the read and msync", stored)
		}
		return nil
	})
}

// The entry of a completed read matches a request whose own entry has been reused (T405).
func TestCompletedRingEntryGetsNoStore(t *testing.T) {
	file := startGrowingFile(t)
	writeFile(t, file.path+".input", []byte("!"))
	input, idle, active := openFile(t, file.path+".input", unix.O_RDONLY|unix.O_DIRECT), openRing(t), openRing(t)
	defer idle.close()
	defer active.close()
	require.Equal(t, 1, idle.runRequest(t, asyncRequest{descriptor: input, data: file.mapping[:1]}))
	copyInKernel(t, file.mapping, []byte("S"))
	request, release := blockNextCall(t, &file.beforeRead)
	file.calls.Go(func() { active.runRequest(t, asyncRequest{descriptor: input, data: make([]byte, 1)}) })
	request.wait(t, "asynchronous read")
	clear(active.entries)
	file.expireCaches()
	release()
	file.calls.Wait()
	require.Equal(t, "S", string(readAt(t, file.descriptor, 1, 0)))
}

// N16
func TestRingReadFailsOnlyIfItMayFillADroppedPage(t *testing.T) {
	requireWritableMappings(t)
	file := startRemoteFile(t)
	file.write(t, []byte("old"), 0)
	_, mapping := mapForWriting(t, file.path, len("old"))
	requireMapped(t, []byte("old"), mapping)
	expireCaches := func() {
		for _, cache := range file.mount.GetFileSystem().ListCaches(file.writer.GetInode()) {
			cache.Expire()
		}
	}
	// readTwice returns the result of a read into second, during which the pages are dropped.
	readTwice := func(name string, first, second []byte) (result int) {
		writer, _, err := openFileSystem(t, file.cluster).OpenPath(t.Context(), fs.Credentials{}, "/file"+name, unix.O_WRONLY|unix.O_CREAT, 0o644)
		require.NoError(t, err)
		writeInput := func() {
			require.NoError(t, writer.Write(t.Context(), fs.Credentials{}, bytes.NewReader(bytes.Repeat([]byte("!"), mebibyte)), 0, mebibyte))
		}
		writeInput()
		ring, input := openRing(t), openFile(t, file.path+name, unix.O_RDONLY|unix.O_DIRECT)
		defer ring.close()
		require.Equal(t, 1, ring.runRequest(t, asyncRequest{descriptor: input, data: first}))
		writeInput()
		fetch, allowFetches := file.blockFetches()
		var reader sync.WaitGroup
		reader.Go(func() { result = ring.runRequest(t, asyncRequest{descriptor: input, data: second}) })
		fetch.wait(t, "fetch of the read")
		expireCaches()
		allowFetches()
		reader.Wait()
		return result
	}
	require.Equal(t, 1, readTwice(".private", make([]byte, 1), make([]byte, 1)))
	require.Equal(t, -int(unix.EIO), readTwice(".mapped", mapping[:1], mapping[1:2]))
}
