package mount_test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/fs/mount/kernelprobe"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

var asyncInterfaces = map[string]func(*testing.T, asyncRequest) int{"AIO": runAIO, "io_uring": runIOURing}

func requireLargeRequests(t *testing.T) {
	if requireFUSE(t); !mount.HasLargeRequests() {
		t.Skip("needs Linux 6.13 and a writable fs.fuse.max_pages_limit")
	}
}

func allowSplitCalls(_ *kernelprobe.Behavior, config *mount.Config) { config.AllowSplitCalls = true }

// writeReplacer passes each WRITE to replace, and serves it with the data that that returns.
type writeReplacer struct {
	fuse.RawFileSystem
	replace func(input *fuse.WriteIn, data []byte) []byte
}

func (r writeReplacer) Write(cancel <-chan struct{}, input *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	return r.RawFileSystem.Write(cancel, input, r.replace(input, data))
}

// startAdaptedPair mounts a new cluster twice. adapt and replace apply to the first mount, and may be nil.
func startAdaptedPair(t *testing.T, adapt func(*kernelprobe.Behavior, *mount.Config), replace func(*fuse.WriteIn, []byte) []byte) mountPair {
	requireFUSE(t)
	cluster, mounts := testcluster.Start(t, testcluster.Config{NodeCount: 3}), mountPair{createMountPoint(t), createMountPoint(t)}
	var intercept func(fuse.RawFileSystem) fuse.RawFileSystem
	if replace != nil {
		intercept = func(handler fuse.RawFileSystem) fuse.RawFileSystem { return writeReplacer{handler, replace} }
	}
	startMountWith(t, mount.NewAdaptedStart(adapt, intercept), openFileSystem(t, cluster), mounts[0])
	startMount(t, openFileSystem(t, cluster), mounts[1])
	return mounts
}

// Each interface has its own test, and so its own bodyTimeout, because the race detector makes it slow.
func TestAsynchronousReadIsNeverTorn(t *testing.T) { checkNoTornAsynchronousRead(t, "AIO") }

func TestRingReadIsNeverTorn(t *testing.T) { checkNoTornAsynchronousRead(t, "io_uring") }

func checkNoTornAsynchronousRead(t *testing.T, interfaceName string) {
	requireLargeRequests(t)
	mounts := runOnMounts(t, func(mounts mountPair) {
		newTransfer := func(isWrite bool) func(int, []byte) (int, error) {
			return func(descriptor int, data []byte) (int, error) {
				return asyncInterfaces[interfaceName](t, asyncRequest{descriptor: descriptor, data: data, isWrite: isWrite}), nil
			}
		}
		checkNoTornRead(t, mounts, interfaceName, transferForm{8 * mebibyte, newTransfer(false), newTransfer(true)}, func() {})
	})
	for _, started := range mounts {
		require.Zero(t, started.GetUninspectedRequestCount())
	}
}

// Each segment but the last begins and ends within a page.
func TestLongestWholeCallTakesOneRequest(t *testing.T) {
	requireLargeRequests(t)
	var requestCount atomic.Int32
	localPath, remotePath := startAdaptedPair(t, nil, func(_ *fuse.WriteIn, data []byte) []byte {
		requestCount.Add(1)
		return data
	}).getPaths("file")
	const segmentLength = mount.MaxWholeCallLength/1024 + 2
	source := allocateAlignedBuffer(t, 2*segmentLength)
	copy(source, generateBytes(len(source)))
	var segments [][]byte
	for remaining := mount.MaxWholeCallLength; remaining > 0; remaining -= segmentLength {
		segments = append(segments, source[os.Getpagesize()-1:][:min(remaining, segmentLength)])
	}
	require.Equal(t, mount.MaxWholeCallLength, getLength(t)(unix.Writev(openFile(t, localPath, unix.O_WRONLY|unix.O_CREAT), segments)))
	require.EqualValues(t, 1, requestCount.Load())
	requireContent(t, remotePath, bytes.Join(segments, nil))
}

func TestLongerAsynchronousCallIsRefusedWithoutEffect(t *testing.T) {
	requireLargeRequests(t)
	mounts, data := startAdaptedPair(t, nil, nil), generateBytes(mount.MaxWholeCallLength+mebibyte)
	for name, run := range asyncInterfaces {
		localPath, remotePath := mounts.getPaths(name)
		writeFile(t, remotePath, []byte("old"))
		descriptor, buffer := openFile(t, localPath, unix.O_RDWR), make([]byte, len(data))
		require.Equal(t, -int(unix.EOPNOTSUPP), run(t, asyncRequest{descriptor: descriptor, data: data, isWrite: true}), name)
		require.Equal(t, len("old"), run(t, asyncRequest{descriptor: descriptor, data: buffer}), "%s read of a short file", name)
		requireContent(t, remotePath, []byte("old"))

		require.Equal(t, mount.MaxWholeCallLength, run(t, asyncRequest{descriptor: descriptor, data: data[:mount.MaxWholeCallLength], isWrite: true}), name)
		writeAt(t, descriptor, data, 0)
		require.Equal(t, -int(unix.EOPNOTSUPP), run(t, asyncRequest{descriptor: descriptor, data: buffer}), name)
		require.True(t, bytes.Equal(data, readAt(t, descriptor, len(data), 0)), name)
	}
}

func TestLongerAsynchronousCallIsServedIfSplitCallsAreAllowed(t *testing.T) {
	mounts, data := startAdaptedPair(t, allowSplitCalls, nil), generateBytes(mount.MaxWholeCallLength+mebibyte)
	for name, run := range asyncInterfaces {
		descriptor, buffer := openFile(t, mounts[0]+"/"+name, unix.O_RDWR|unix.O_CREAT), make([]byte, len(data))
		require.Equal(t, len(data), run(t, asyncRequest{descriptor: descriptor, data: data, isWrite: true}), name)
		require.Equal(t, len(data), run(t, asyncRequest{descriptor: descriptor, data: buffer}), name)
		require.True(t, bytes.Equal(data, buffer), name)
	}
}

// The kernel sends the pages before the inaccessible one as a request that is below every limit.
func TestPinnedPrefixOfWriteChangesNothing(t *testing.T) {
	localPath, remotePath := startAdaptedPair(t, nil, nil).getPaths("file")
	writeFile(t, localPath, []byte("old"))
	data := allocateWithInaccessiblePage(t, 16*os.Getpagesize(), 8*os.Getpagesize())
	for _, flags := range []int{unix.O_WRONLY, unix.O_WRONLY | unix.O_DIRECT} {
		descriptor := openFile(t, localPath, flags)
		require.ErrorIs(t, getError(unix.Write(descriptor, data)), unix.EFAULT)
		for name, run := range asyncInterfaces {
			require.Equal(t, -int(unix.EFAULT), run(t, asyncRequest{descriptor: descriptor, data: data, isWrite: true, flags: unix.RWF_APPEND}), name)
		}
	}
	requireContent(t, remotePath, []byte("old"))
}

// No hook can deliver a signal while the kernel pins a buffer, so the test shortens the request as the kernel then does.
func TestPrefixOfKilledWriterChangesNothing(t *testing.T) {
	mounts := startAdaptedPair(t, nil, func(input *fuse.WriteIn, data []byte) []byte {
		if assert.NotZero(t, input.Pid) {
			assert.NoError(t, unix.Kill(int(input.Pid), unix.SIGTERM))
		}
		return data[:1]
	})
	for name, program := range map[string]string{"pwrite": `import os, sys; os.pwrite(os.open(sys.argv[1], os.O_WRONLY), b"new", 0)`, "AIO": execProgram} {
		localPath, remotePath := mounts.getPaths(name)
		writeFile(t, remotePath, []byte("old"))
		require.ErrorContains(t, exec.Command("python3", "-c", program, localPath, fmt.Sprint(unix.SYS_IO_SETUP), fmt.Sprint(unix.SYS_IO_SUBMIT)).Run(), "terminated", name)
		requireContent(t, remotePath, []byte("old"))
	}
}

func TestWriteOfOneRequestIsWholeOrFailsIfItsMountEnds(t *testing.T) {
	requireLargeRequests(t)
	var mountPoint atomic.Pointer[string]
	data, abort := generateBytes(3*mebibyte), newEvent()
	path, _ := startAdaptedPair(t, nil, func(input *fuse.WriteIn, part []byte) []byte {
		if int(input.Offset)+len(part) == len(data) {
			// This aborts the connection, as the death of the process does.
			assert.ErrorIs(t, unix.Unmount(*mountPoint.Load(), unix.MNT_FORCE), unix.EBUSY)
			abort.signal()
		}
		return part
	}).getPaths("file")
	mountPoint.Store(new(filepath.Dir(path)))
	defer func() { assert.NoError(t, mount.Detach(filepath.Dir(path))) }()
	require.ErrorIs(t, getError(unix.Write(openFile(t, path, unix.O_WRONLY|unix.O_CREAT), data)), unix.ECONNABORTED)
	abort.wait(t, "return of the forced unmount")
}

func TestVectoredAppendOfHiddenCallerIsWhole(t *testing.T) {
	requireLargeRequests(t)
	var remote atomic.Int64
	localPath, remotePath := startAdaptedPair(t, allowSplitCalls, func(input *fuse.WriteIn, data []byte) []byte {
		input.Pid = 0
		assert.NoError(t, getError(unix.Write(int(remote.Load()), []byte("remote"))))
		return data
	}).getPaths("file")
	remote.Store(int64(openFile(t, remotePath, unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND)))
	data := generateBytes(3 * mebibyte)
	require.Equal(t, len(data), getLength(t)(unix.Writev(openFile(t, localPath, unix.O_WRONLY|unix.O_APPEND), splitBuffer(data))))
	requireContent(t, remotePath, append([]byte("remote"), data...))
}

func TestLongReadOfOverlappingSegmentsNeedsNoTemporaryFile(t *testing.T) {
	path, _ := startAdaptedPair(t, mount.LimitRequests, nil).getPaths("file")
	data, first, repeated := generateBytes(3*mebibyte), make([]byte, mebibyte), make([]byte, mebibyte)
	writeFile(t, path, data)
	defer openRing(t).close()
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "absent"))
	require.Equal(t, len(data), getLength(t)(unix.Preadv(openFile(t, path, unix.O_RDWR), [][]byte{first, repeated, repeated}, 0)))
	require.True(t, bytes.HasPrefix(data, first) && bytes.HasSuffix(data, repeated))
}

// The kernel returns a short count, which no reply can prevent.
func TestSplitWriteIsStoredWholeIfItsMountEnds(t *testing.T) {
	file, data, abort := startOutcomeFile(t), generateBytes(3*mebibyte), newEvent()
	descriptor := openFile(t, file.path, unix.O_WRONLY)
	defer func() { assert.NoError(t, mount.Detach(filepath.Dir(file.path))) }()
	file.setHook(func(input *fuse.WriteIn) fuse.Status {
		if input.Offset > 0 {
			// This aborts the connection, as the death of the process does.
			assert.ErrorIs(t, unix.Unmount(filepath.Dir(file.path), unix.MNT_FORCE), unix.EBUSY)
			abort.signal()
		}
		return fuse.OK
	})
	_, _ = unix.Write(descriptor, data)
	abort.wait(t, "return of the forced unmount")
	file.requireContent(t, data)
}
