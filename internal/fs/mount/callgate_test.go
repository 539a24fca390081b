package mount_test

import (
	"bytes"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount"
)

func TestAsynchronousReadNeverStoresToBufferOfReturnedCall(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		data := generateBytes(mebibyte / 2)
		writeFile(t, mounts[0]+"/file", data)
		descriptor, buffers := openFile(t, mounts[0]+"/file", unix.O_RDONLY|unix.O_DIRECT), [][]byte{make([]byte, len(data))}
		if hasWritableMappings() {
			writeFile(t, mounts[0]+"/buffer", make([]byte, 4096))
			_, mapping := mapForWriting(t, mounts[0]+"/buffer", 4096)
			buffers = append(buffers, mapping)
		}
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		contextID, destroyContext := createAIOContext(t)
		defer destroyContext()
		for _, buffer := range buffers {
			for range 100 {
				collectResults := submitAIO(t, contextID, asyncRequest{descriptor: descriptor, data: make([]byte, 4096)})
				length, err := unix.Pread(descriptor, buffer, 0)
				clear(buffer)
				require.NoError(t, err)
				require.Equal(t, []int{4096, len(buffer)}, append(collectResults(), length))
				require.True(t, isUniform(buffer), "a buffer of %d bytes has changed after its call", len(buffer))
			}
		}
	})
}

func TestWriteOutlastsTheInspectionOfItsThread(t *testing.T) {
	file, results, uses := startOutcomeFile(t), make(chan error, 1), make(chan func(), 1)
	descriptor := openFile(t, file.path, unix.O_WRONLY)
	file.setHook(func(input *fuse.WriteIn) fuse.Status {
		uses <- mount.BeginCallUseOf(file.RawFileSystem, input.Pid)
		return fuse.OK
	})
	go func() { results <- getError(unix.Write(descriptor, []byte("data"))) }()
	endUse := <-uses
	defer endUse()
	waitUntilRunning(t, "waitForCallUses")
	require.Empty(t, results)
	endUse()
	require.NoError(t, <-results)
}

// readScheduler passes each READ request to schedule, which must call serve.
type readScheduler struct {
	fuse.RawFileSystem
	schedule func(input *fuse.ReadIn, serve func())
}

func (s readScheduler) Read(cancel <-chan struct{}, input *fuse.ReadIn, destination []byte) (result fuse.ReadResult, status fuse.Status) {
	s.schedule(input, func() { result, status = s.RawFileSystem.Read(cancel, input, destination) })
	return result, status
}

func TestLongReadBesideAsynchronousReadIsOneSnapshot(t *testing.T) {
	const asynchronousLength = 4096
	for _, asynchronousOffset := range []int64{0, mebibyte} {
		var writer atomic.Int64
		firstServed, asynchronousServed := newEvent(), newEvent()
		schedule := func(input *fuse.ReadIn, serve func()) {
			switch {
			case input.Size == asynchronousLength:
				firstServed.wait(t, "first request of pread")
				serve()
				assert.NoError(t, getError(unix.Pwrite(int(writer.Load()), make([]byte, 3*mebibyte), 0)))
				asynchronousServed.signal()
			case input.Offset == 0:
				serve()
			default:
				firstServed.signal()
				asynchronousServed.wait(t, "asynchronous request")
				serve()
			}
		}
		mounts := startInterceptedPair(t, func(handler fuse.RawFileSystem) fuse.RawFileSystem { return readScheduler{handler, schedule} })
		data, asynchronousData := generateBytes(3*mebibyte), make([]byte, asynchronousLength)
		writeFile(t, mounts[1]+"/file", data)
		writer.Store(int64(openFile(t, mounts[1]+"/file", unix.O_WRONLY)))
		descriptor := openFile(t, mounts[0]+"/file", unix.O_RDONLY|unix.O_DIRECT)
		buffer := mapFile(t, -1, len(data), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
		runtime.LockOSThread()
		contextID, destroyContext := createAIOContext(t)
		collectResults := submitAIO(t, contextID, asyncRequest{descriptor: descriptor, data: asynchronousData, offset: asynchronousOffset})
		assert.Equal(t, len(data), getLength(t)(unix.Pread(descriptor, buffer, 0)))
		assert.Equal(t, []int{asynchronousLength}, collectResults())
		destroyContext()
		runtime.UnlockOSThread()
		assert.True(t, bytes.Equal(data, buffer), "pread beside an asynchronous read at offset %d", asynchronousOffset)
		assert.True(t, bytes.HasPrefix(data[asynchronousOffset:], asynchronousData))
	}
}

func TestAsynchronousReadGetsNoBytesOfOverlappingSegments(t *testing.T) {
	const asynchronousLength = 4096
	firstServed, asynchronousServed := newEvent(), newEvent()
	schedule := func(input *fuse.ReadIn, serve func()) {
		if input.Offset == asynchronousLength {
			firstServed.wait(t, "first request of preadv")
			defer asynchronousServed.signal()
		} else if input.Offset > 0 {
			firstServed.signal()
			asynchronousServed.wait(t, "asynchronous request")
		}
		serve()
	}
	mounts := startInterceptedPair(t, func(handler fuse.RawFileSystem) fuse.RawFileSystem { return readScheduler{handler, schedule} })
	data, asynchronousData, segment := generateBytes(3*mebibyte), make([]byte, asynchronousLength), make([]byte, mebibyte)
	writeFile(t, mounts[1]+"/file", data)
	descriptor := openFile(t, mounts[0]+"/file", unix.O_RDONLY|unix.O_DIRECT)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	contextID, destroyContext := createAIOContext(t)
	defer destroyContext()
	collectResults := submitAIO(t, contextID, asyncRequest{descriptor: descriptor, data: asynchronousData, offset: asynchronousLength})
	assert.Equal(t, len(data), getLength(t)(unix.Preadv(descriptor, [][]byte{segment, segment, segment}, 0)))
	require.Equal(t, []int{asynchronousLength}, collectResults())
	require.True(t, bytes.HasPrefix(data[asynchronousLength:], asynchronousData))
}
