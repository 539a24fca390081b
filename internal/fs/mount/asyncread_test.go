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
)

func TestAsynchronousReadNeverStoresToBufferOfReturnedCall(t *testing.T) {
	runWithBothRequestSizes(t, func(t *testing.T, mounts mountPair) {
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

// readScheduler passes each READ request to schedule, which must call serve.
type readScheduler struct {
	fuse.RawFileSystem
	schedule func(input *fuse.ReadIn, serve func())
}

func (s readScheduler) Read(cancel <-chan struct{}, input *fuse.ReadIn, destination []byte) (result fuse.ReadResult, status fuse.Status) {
	s.schedule(input, func() { result, status = s.RawFileSystem.Read(cancel, input, destination) })
	return result, status
}

// readBesideAsynchronousRead fills segments, which have 3 MiB, with one preadv that follows an AIO read of its thread
// at asynchronousOffset. The file is zeroed after the first request of preadv. It returns the file's former content.
func readBesideAsynchronousRead(t *testing.T, segments [][]byte, asynchronousOffset int64) []byte {
	const asynchronousLength = 4096
	var writer atomic.Int64
	schedule := func(input *fuse.ReadIn, serve func()) {
		if serve(); input.Size != asynchronousLength && input.Offset == 0 {
			assert.NoError(t, getError(unix.Pwrite(int(writer.Load()), make([]byte, 3*mebibyte), 0)))
		}
	}
	mounts := startInterceptedPair(t, func(handler fuse.RawFileSystem) fuse.RawFileSystem { return readScheduler{handler, schedule} })
	data, asynchronousData := generateBytes(3*mebibyte), make([]byte, asynchronousLength)
	writeFile(t, mounts[1]+"/file", data)
	writer.Store(int64(openFile(t, mounts[1]+"/file", unix.O_WRONLY)))
	descriptor := openFile(t, mounts[0]+"/file", unix.O_RDONLY|unix.O_DIRECT)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	contextID, destroyContext := createAIOContext(t)
	defer destroyContext()
	collectResults := submitAIO(t, contextID, asyncRequest{descriptor: descriptor, data: asynchronousData, offset: asynchronousOffset})
	assert.Equal(t, len(data), getLength(t)(unix.Preadv(descriptor, segments, 0)))
	assert.Equal(t, []int{asynchronousLength}, collectResults())
	assert.True(t, bytes.HasPrefix(data[asynchronousOffset:], asynchronousData), "asynchronous read at offset %d", asynchronousOffset)
	return data
}

func allocateAlignedBuffer(t *testing.T, length int) []byte {
	return mapFile(t, -1, length, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
}

func TestLongReadBesideAsynchronousReadIsOneSnapshot(t *testing.T) {
	for _, asynchronousOffset := range []int64{0, mebibyte} {
		buffer := allocateAlignedBuffer(t, 3*mebibyte)
		data := readBesideAsynchronousRead(t, [][]byte{buffer}, asynchronousOffset)
		assert.True(t, bytes.Equal(data, buffer), "preadv beside an asynchronous read at offset %d", asynchronousOffset)
	}
}

func TestAsynchronousReadGetsNoBytesOfOverlappingSegments(t *testing.T) {
	for _, asynchronousOffset := range []int64{0, 4096, mebibyte} {
		segment := allocateAlignedBuffer(t, mebibyte)
		readBesideAsynchronousRead(t, [][]byte{segment, segment, segment}, asynchronousOffset)
	}
}

func TestReadOfOverlappingSegmentsBesideAsynchronousReadIsOneSnapshot(t *testing.T) {
	first, repeated := allocateAlignedBuffer(t, mebibyte), allocateAlignedBuffer(t, mebibyte)
	data := readBesideAsynchronousRead(t, [][]byte{first, repeated, repeated}, mebibyte)
	assert.True(t, bytes.HasPrefix(data, first) && bytes.HasSuffix(data, repeated), "the segments have different versions of the file")
}
