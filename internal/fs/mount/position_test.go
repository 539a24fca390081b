package mount_test

import (
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount"
)

// getRefusedRingResult returns the result of an io_uring call that would repeat a file position, or an impossible one if the kernel always advances that.
func getRefusedRingResult() int {
	if kernel, _ := mount.ProbeKernel(); kernel.AdvancesRingOffset && kernel.AdvancesDirectRingOffset {
		return math.MinInt
	}
	return -int(unix.EOPNOTSUPP)
}

// requireAdvancingKernel skips the test where an entry at offset -1 makes the mount refuse the other calls at the file position.
func requireAdvancingKernel(t *testing.T) {
	if requireFUSE(t); getRefusedRingResult() != math.MinInt {
		t.Skip("the kernel does not advance the offset of a ring")
	}
}

func TestRingCallAtFilePositionAdvancesOrFails(t *testing.T) {
	checkRingCallsAtPosition(t, false)
}

func TestRingCallAtPositionOfRegisteredFileAdvancesOrFails(t *testing.T) {
	checkRingCallsAtPosition(t, true)
}

// transferAtPosition repeats a refused request with read or write, as libuv does, and checks the new position.
func transferAtPosition(t *testing.T, request asyncRequest, runRequest func(*testing.T, asyncRequest) int) {
	formerPosition, err := unix.Seek(request.descriptor, 0, unix.SEEK_CUR)
	require.NoError(t, err)
	length := runRequest(t, request)
	if length == getRefusedRingResult() && request.isWrite {
		length = getLength(t)(unix.Write(request.descriptor, request.data))
	} else if length == getRefusedRingResult() {
		length = getLength(t)(unix.Read(request.descriptor, request.data))
	}
	require.Equal(t, len(request.data), length)
	position, err := unix.Seek(request.descriptor, 0, unix.SEEK_CUR)
	require.NoError(t, err)
	require.Equal(t, formerPosition+int64(length), position)
}

func TestRingReadAtFilePositionIsNotHiddenByCompletedEntry(t *testing.T) {
	request := asyncRequest{descriptor: openFile(t, startOutcomeFile(t).path, unix.O_RDWR|unix.O_DIRECT), data: make([]byte, 5)}
	writeAt(t, request.descriptor, []byte("0123456789"), 0)
	ring := openRing(t)
	defer ring.close()
	require.Equal(t, 5, ring.runRequest(t, request))
	request.offset = -1
	transferAtPosition(t, request, ring.runRequest)
	request.offset = 4
	require.Equal(t, 5, ring.runRequest(t, request))
	request.offset = 5
	require.Contains(t, []int{5, getRefusedRingResult()}, ring.runRequest(t, request), "an explicit offset that equals the position")
}

func TestRingWriteAtFilePositionIsNotHiddenByReusedEntry(t *testing.T) {
	checkWriteWithReusedEntry(t, 0)
}

func TestFirstWriteOfPolledRingIsNotHiddenByReusedEntry(t *testing.T) {
	const setupPolling = 2
	checkWriteWithReusedEntry(t, setupPolling)
}

func checkWriteWithReusedEntry(t *testing.T, setupFlags uint32) {
	file, ring := startOutcomeFile(t), openRingWithFlags(t, setupFlags)
	defer ring.close()
	request := asyncRequest{descriptor: openFile(t, file.path, unix.O_RDWR), data: []byte("first"), offset: -1, isWrite: true}
	writeAt(t, request.descriptor, []byte("0123456789"), 0)
	if setupFlags == 0 {
		transferAtPosition(t, request, ring.runRequest)
	} else {
		require.NoError(t, getError(unix.Write(request.descriptor, request.data)))
	}
	file.setHook(func(*fuse.WriteIn) fuse.Status {
		clear(ring.entries)
		return fuse.OK
	})
	transferAtPosition(t, request, ring.runRequest)
	request.offset = 1
	require.Equal(t, 5, ring.runRequest(t, request))
	file.requireContent(t, []byte("ffirstirst"))
}

func checkRingCallsAtPosition(t *testing.T, isRegistered bool) {
	runOnMounts(t, func(mounts mountPair) {
		writerPath, readerPath := mounts.getPaths("file")
		write := asyncRequest{descriptor: openFile(t, writerPath, unix.O_WRONLY|unix.O_CREAT), offset: -1, isRegistered: isRegistered, isWrite: true}
		for _, content := range []string{"0123456789", "firstlater"} {
			require.NoError(t, getError(unix.Seek(write.descriptor, 0, unix.SEEK_SET)))
			for write.data = range slices.Chunk([]byte(content), 5) {
				transferAtPosition(t, write, runIOURing)
			}
			requireContent(t, readerPath, []byte(content))
		}

		read := asyncRequest{descriptor: openFile(t, readerPath, unix.O_RDWR), data: make([]byte, 2), offset: -1, isRegistered: isRegistered}
		for _, expected := range []string{"fi", "rs"} {
			transferAtPosition(t, read, runIOURing)
			require.Equal(t, expected, string(read.data))
		}
		read.offset = 0
		require.Equal(t, 2, runIOURing(t, read))
	})
}

func TestRingWriteAtFilePositionOverwritesNothingAfterOtherCalls(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		path, _ := mounts.getPaths("file")
		descriptor := openFile(t, path, unix.O_RDWR|unix.O_CREAT|unix.O_DIRECT)
		require.Empty(t, readAt(t, descriptor, 1, 0))
		var expected []byte
		for _, data := range [][]byte{[]byte("aaa"), []byte("bbb"), generateBytes(3 * mebibyte)} {
			if result := runIOURing(t, asyncRequest{descriptor: descriptor, data: data, offset: -1, isWrite: true}); result != getRefusedRingResult() {
				expected = append(expected, data...)
			}
			require.Equal(t, "a"[:min(1, len(expected))], string(readAt(t, descriptor, 1, 1)))
			require.Equal(t, min(1, len(expected)), runAIO(t, asyncRequest{descriptor: descriptor, data: make([]byte, 1), offset: 2}))
		}
		requireContent(t, path, expected)
	})
}

func TestRingEntryOfOtherRegisteredFileFailsNoRead(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		const submissionsOffset, opcodeRead, fixedFile = 0x10000000, 22, 1
		ring, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(new(ringParameters))), 0)
		require.Zero(t, errno)
		submissions, err := unix.Mmap(int(ring), submissionsOffset, 4096, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		require.NoError(t, err)
		// This is what a read of a registered pipe leaves in the ring.
		_, err = binary.Encode(submissions, binary.NativeEndian, ringSubmission{Opcode: opcodeRead, Offset: math.MaxUint64, Length: 4})
		require.NoError(t, err)
		submissions[1] = fixedFile

		path, _ := mounts.getPaths("file")
		writeFile(t, path, []byte("data"))
		request := asyncRequest{descriptor: openFile(t, path, unix.O_RDONLY|unix.O_DIRECT), data: make([]byte, 4)}
		for range 2 {
			require.Equal(t, len(request.data), runAIO(t, request))
		}
	})
}

// writeBesideCompletedEntry makes two io_uring writes at offset, from the first entry of a ring whose entry at
// completedIndex differs only by completedOffset. It returns the bytes that were accepted, and as many of the file.
func writeBesideCompletedEntry(t *testing.T, offset, completedOffset int64, completedIndex int) (accepted, content string) {
	file := startOutcomeFile(t)
	descriptor := openFile(t, file.path, unix.O_RDWR|unix.O_DIRECT)
	writeAt(t, descriptor, []byte("0123456789"), 0)
	addCompletedEntry := func(submission *ringSubmission, laterEntries []byte) {
		completed := *submission
		completed.Offset = uint64(completedOffset)
		require.NoError(t, getError(binary.Encode(laterEntries[(completedIndex-1)*binary.Size(completed):], binary.NativeEndian, completed)))
	}
	for _, data := range []string{"first", "later"} {
		result := runIOURing(t, asyncRequest{descriptor: descriptor, data: []byte(data), offset: offset, isWrite: true, editSubmission: addCompletedEntry})
		if result != getRefusedRingResult() {
			require.Equal(t, len(data), result)
			accepted += data
		}
	}
	content = string(readAt(t, descriptor, 10, 0))[:len(accepted)]
	file.requireContent(t, []byte(content+"0123456789"[len(accepted):]))
	return accepted, content
}

func TestRingWriteAtFilePositionIsNotHiddenByCompletedEntry(t *testing.T) {
	accepted, content := writeBesideCompletedEntry(t, -1, 0, 63)
	require.Equal(t, accepted, content)
}

func TestRingWriteWithOffsetSucceedsAfterEntryAtFilePosition(t *testing.T) {
	requireAdvancingKernel(t)
	accepted, _ := writeBesideCompletedEntry(t, 0, -1, 63)
	require.Equal(t, "firstlater", accepted)
}

func TestRingWriteAtFilePositionIsNotHiddenByDistantEntry(t *testing.T) {
	accepted, content := writeBesideCompletedEntry(t, -1, 0, 1)
	require.Equal(t, accepted, content)
}

func TestRingWriteWithOffsetSucceedsAfterDistantEntryAtFilePosition(t *testing.T) {
	requireAdvancingKernel(t)
	accepted, _ := writeBesideCompletedEntry(t, 0, -1, 1)
	require.Equal(t, "firstlater", accepted)
}

// writeWithReusedVector makes two io_uring writes at offset -1 whose vector changes before they are served.
// It returns the content that the accepted ones must have left, and that of the file.
func writeWithReusedVector(t *testing.T, isRegistered bool) (expected, content string) {
	const opcodeWriteVector = 2
	file := startOutcomeFile(t)
	descriptor := openFile(t, file.path, unix.O_WRONLY|unix.O_DIRECT)
	writeAt(t, descriptor, []byte("0123456789"), 0)
	vector := (*[2]atomic.Uintptr)(unsafe.Pointer(&mapFile(t, -1, 4096, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)[0]))
	file.setHook(func(*fuse.WriteIn) fuse.Status {
		vector[1].Store(1)
		return fuse.OK
	})
	useVector := func(submission *ringSubmission, _ []byte) {
		vector[0].Store(uintptr(submission.Address))
		vector[1].Store(uintptr(submission.Length))
		submission.Opcode, submission.Address, submission.Length = opcodeWriteVector, uint64(uintptr(unsafe.Pointer(vector))), 1
	}
	for _, data := range []string{"first", "later"} {
		if runIOURing(t, asyncRequest{descriptor: descriptor, data: []byte(data), offset: -1, isWrite: true, isRegistered: isRegistered, editSubmission: useVector}) != getRefusedRingResult() {
			expected += data
		}
	}
	data, err := os.ReadFile(file.path)
	require.NoError(t, err)
	file.requireContent(t, data)
	return expected + "0123456789"[len(expected):], string(data)
}

func TestRingWriteAtFilePositionIsNotHiddenByReusedVector(t *testing.T) {
	expected, content := writeWithReusedVector(t, false)
	require.Equal(t, expected, content)
}

func TestRingWriteToRegisteredFileIsNotHiddenByReusedVector(t *testing.T) {
	expected, content := writeWithReusedVector(t, true)
	require.Equal(t, expected, content)
}

// prepareRingWrites returns a file of 10 bytes, and a function that writes 5 from one buffer through one of two rings, unless that is refused.
func prepareRingWrites(t *testing.T, isRegistered bool) (descriptor int, attemptWrite func(ringIndex int, data string, offset int64) bool) {
	descriptor = openFile(t, startOutcomeFile(t).path, unix.O_RDWR|unix.O_DIRECT)
	writeAt(t, descriptor, []byte("0123456789"), 0)
	rings, buffer := []*testRing{openRing(t), openRing(t)}, make([]byte, 5)
	t.Cleanup(rings[0].close)
	t.Cleanup(rings[1].close)
	return descriptor, func(ringIndex int, data string, offset int64) bool {
		copy(buffer, data)
		result := rings[ringIndex].runRequest(t, asyncRequest{descriptor: descriptor, data: buffer, offset: offset, isWrite: true, isRegistered: isRegistered})
		require.Contains(t, []int{len(buffer), getRefusedRingResult()}, result)
		return result > 0
	}
}

func TestRingWriteToRegisteredFileIsNotHiddenByCompletedEntry(t *testing.T) {
	for ringIndex := range 2 {
		// Each subtest closes its rings, whose entries would fit the writes of the next.
		t.Run(fmt.Sprint(ringIndex), func(t *testing.T) {
			descriptor, attemptWrite := prepareRingWrites(t, true)
			require.True(t, attemptWrite(ringIndex, "early", 0))
			expected := "early56789"
			if attemptWrite(0, "first", -1) {
				require.True(t, attemptWrite(0, "later", -1))
				expected = "firstlater"
			}
			require.Equal(t, expected, string(readAt(t, descriptor, 10, 0)))
		})
	}
}

func TestRingWriteWithOffsetSucceedsAfterEntryInOtherRing(t *testing.T) {
	requireAdvancingKernel(t)
	for _, isRegistered := range []bool{false, true} {
		t.Run(fmt.Sprint(isRegistered), func(t *testing.T) {
			descriptor, attemptWrite := prepareRingWrites(t, isRegistered)
			attemptWrite(1, "early", -1)
			for _, data := range []string{"first", "later"} {
				require.True(t, attemptWrite(0, data, 0))
				require.Equal(t, data+"56789", string(readAt(t, descriptor, 10, 0)))
			}
		})
	}
}

func TestRingWriteWithOffsetSucceedsAfterEntryOfClosedFileInOtherRing(t *testing.T) {
	requireAdvancingKernel(t)
	descriptor, attemptWrite := prepareRingWrites(t, false)
	attemptWrite(1, "early", -1)
	require.NoError(t, unix.Dup3(openFile(t, fmt.Sprint("/proc/self/fd/", descriptor), unix.O_RDWR|unix.O_DIRECT), descriptor, unix.O_CLOEXEC))
	require.True(t, attemptWrite(0, "first", 0))
}
