package mount_test

import (
	"bytes"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
)

func TestWriteThatFollowsAsynchronousWriteOfSameBytesCommitsOnce(t *testing.T) {
	file, data := startOutcomeFile(t), generateBytes(3*mebibyte)
	descriptor := openFile(t, file.path, unix.O_WRONLY|unix.O_DIRECT)
	writeAt(t, descriptor, make([]byte, len(data)), 0)
	asynchronousData := slices.Concat(data[:4096], generateBytes(4096))
	overwriteRemotely := sync.OnceFunc(func() {
		// Another client sees the whole call, and then overwrites a part of it.
		content := make([]byte, len(data))
		assert.NoError(t, getError(file.remote.ReadAt(t.Context(), content, 0)))
		assert.True(t, bytes.Equal(data, content))
		assert.NoError(t, file.remote.Write(t.Context(), fs.Credentials{}, bytes.NewReader([]byte("remote")), 0, int64(len("remote"))))
	})
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	contextID, destroyContext := createAIOContext(t)
	defer destroyContext()
	collectResults := submitAIO(t, contextID, asyncRequest{descriptor: descriptor, data: asynchronousData, isWrite: true})
	file.afterWrite.Store(&overwriteRemotely)
	writeAt(t, descriptor, data, 0)
	require.Equal(t, []int{len(asynchronousData)}, collectResults())
	file.requireContent(t, slices.Concat([]byte("remote"), data[len("remote"):]))
}

func TestOverwriteDuringAppendThroughOtherNodeIsStored(t *testing.T) {
	file, data, appended := startOutcomeFile(t), generateBytes(4096), generateBytes(3*mebibyte)
	openFile(t, file.path, unix.O_WRONLY|unix.O_APPEND)
	// The node of the second appender keeps its cached size of 0.
	appender, descriptor := openFile(t, file.path, unix.O_WRONLY|unix.O_APPEND), openFile(t, file.path, unix.O_WRONLY|unix.O_DIRECT)
	require.NoError(t, unix.Ftruncate(descriptor, int64(len(data))))
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	contextID, destroyContext := createAIOContext(t)
	defer destroyContext()
	collectResults := submitAIO(t, contextID, asyncRequest{descriptor: descriptor, data: data, isWrite: true})
	writeAt(t, appender, appended, 0)
	require.Equal(t, []int{len(data)}, collectResults())
	file.requireContent(t, slices.Concat(data, appended))
}
