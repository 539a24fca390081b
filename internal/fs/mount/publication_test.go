package mount_test

import (
	"bytes"
	"os"
	"runtime/pprof"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
)

// storeToAlternatePages sets the first byte of every second page of mapping, which has zeros, and returns its content.
func storeToAlternatePages(t *testing.T, mapping []byte) []byte {
	expected := make([]byte, len(mapping))
	for offset := 0; offset < len(mapping); offset += 2 * os.Getpagesize() {
		expected[offset] = 1
		copyInKernel(t, mapping[offset:][:1], expected[offset:][:1])
	}
	return expected
}

// Another client's refresh outlasts the timeout of a request, while the file keeps changing.
func TestWritebacksShareOneWaitThatOutlastsASlowRefresh(t *testing.T) {
	requireWritableMappings(t)
	file, length := startRemoteFileWithShortTimeout(t), 64*os.Getpagesize()
	file.write(t, make([]byte, length+1), 0)
	descriptor, mapping := mapForWriting(t, file.path, length)
	refreshEnd := newEvent()
	var syncCall sync.WaitGroup
	defer syncCall.Wait()
	defer refreshEnd.signal()
	file.runAfterNextCommit(t, func() { <-refreshEnd.occurred })
	expected, actual := storeToAlternatePages(t, mapping), make([]byte, length)
	syncCall.Go(func() { assert.NoError(t, unix.Fsync(descriptor)) })
	waitUntil(t, "the stores are committed", func() bool {
		_, err := file.writer.ReadAt(t.Context(), actual, 0)
		return err == nil && bytes.Equal(expected, actual)
	})
	var stacks bytes.Buffer
	require.NoError(t, pprof.Lookup("goroutine").WriteTo(&stacks, 2))
	assert.LessOrEqual(t, bytes.Count(stacks.Bytes(), []byte(".WaitForCaches(")), 1)

	ctx := new(fs.PendingChange).Defer(t.Context())
	for range 50 {
		require.NoError(t, file.writer.WriteChanges(ctx, fs.Credentials{}, []byte{1}, []byte{0}, int64(length)))
		time.Sleep(100 * time.Millisecond)
	}
}
