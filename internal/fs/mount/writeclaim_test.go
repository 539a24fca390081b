package mount_test

import (
	"bytes"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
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
	writing, committed := newEvent(), newEvent()
	file.setHook(func(input *fuse.WriteIn) fuse.Status {
		if int(input.Size) == len(asynchronousData) {
			writing.wait(t, "request of pwrite")
		} else {
			writing.signal()
			committed.wait(t, "end of the asynchronous request")
		}
		return fuse.OK
	})
	file.afterWrite.Store(new(sync.OnceFunc(func() {
		defer committed.signal()
		// Another client sees the whole call, and then overwrites a part of it.
		content := make([]byte, len(data))
		assert.NoError(t, getError(file.remote.ReadAt(t.Context(), content, 0)))
		assert.True(t, bytes.Equal(data, content))
		assert.NoError(t, file.remote.Write(t.Context(), fs.Credentials{}, bytes.NewReader([]byte("remote")), 0, int64(len("remote"))))
	})))
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	contextID, destroyContext := createAIOContext(t)
	defer destroyContext()
	collectResults := submitAIO(t, contextID, asyncRequest{descriptor: descriptor, data: asynchronousData, isWrite: true})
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
	committed, overwritten := newEvent(), newEvent()
	file.setHook(func(input *fuse.WriteIn) fuse.Status {
		if input.Flags&unix.O_APPEND == 0 {
			committed.wait(t, "second request of the append")
			file.afterWrite.Store(&overwritten.signal)
		} else if input.Offset >= mebibyte/2 {
			committed.signal()
			overwritten.wait(t, "end of the overwrite")
		}
		return fuse.OK
	})
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	contextID, destroyContext := createAIOContext(t)
	defer destroyContext()
	collectResults := submitAIO(t, contextID, asyncRequest{descriptor: descriptor, data: data, isWrite: true})
	writeAt(t, appender, appended, 0)
	require.Equal(t, []int{len(data)}, collectResults())
	file.requireContent(t, slices.Concat(data, appended))
}
