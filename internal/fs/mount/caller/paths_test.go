package caller

import (
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestGetChangedPathsOfBlockedCreate(t *testing.T) {
	path := filepath.Join(t.TempDir(), "fifo")
	require.NoError(t, unix.Mkfifo(path, 0o600))
	inspector, threadIDs := NewInspector(RequestLimits{}), make(chan uint32)
	defer inspector.Close()
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer close(threadIDs)
		threadIDs <- uint32(unix.Gettid())
		// The open blocks until the FIFO has a writer.
		if file, err := os.OpenFile(path, os.O_RDONLY|os.O_CREATE, 0o600); assert.NoError(t, err) {
			assert.NoError(t, file.Close())
		}
	}()
	threadID := <-threadIDs
	assert.Eventually(t, func() bool { return slices.Equal(inspector.GetChangedPaths(threadID), []string{path}) }, time.Minute, time.Millisecond)
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	<-threadIDs
}

func TestReadPathAtPageBoundaries(t *testing.T) {
	pageLength := os.Getpagesize()
	memory, err := unix.Mmap(-1, 0, 3*pageLength, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(memory)) }()
	require.NoError(t, unix.Mprotect(memory[2*pageLength:], unix.PROT_NONE))
	storeAndRead := func(offset int, content string) string {
		copy(memory[offset:], content)
		return readPath(uint32(os.Getpid()), uint64(uintptr(unsafe.Pointer(&memory[offset]))))
	}
	require.Equal(t, "two/pages", storeAndRead(pageLength-3, "two/pages\x00"))
	require.Equal(t, "last", storeAndRead(2*pageLength-5, "last\x00"))
	require.Empty(t, storeAndRead(2*pageLength-4, "open"), "the string has no terminator")
}
