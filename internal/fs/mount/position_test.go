package mount_test

import (
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"sync/atomic"
	"testing"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/verify/knownbug"
)

// getRefusedRingResult returns the result of an io_uring call that would repeat a file position.
func getRefusedRingResult() int {
	if isKernelAtLeast(7, 3) {
		return -int(unix.EOPNOTSUPP)
	}
	return -int(unix.EINVAL)
}

func TestRingCallAtFilePositionAdvancesOrFails(t *testing.T) {
	checkRingCallsAtPosition(t, false)
}

func TestRingCallAtPositionOfRegisteredFileAdvancesOrFails(t *testing.T) {
	checkRingCallsAtPosition(t, true)
}

func checkRingCallsAtPosition(t *testing.T, isRegistered bool) {
	runOnMounts(t, func(mounts mountPair) {
		writerPath, readerPath := mounts.getPaths("file")
		writer, expected := openFile(t, writerPath, unix.O_WRONLY|unix.O_CREAT), "first"
		require.Equal(t, 5, runIOURing(t, asyncRequest{descriptor: writer, data: []byte("first"), offset: -1, isRegistered: isRegistered, isWrite: true}))
		if result := runIOURing(t, asyncRequest{descriptor: writer, data: []byte("later"), offset: -1, isRegistered: isRegistered, isWrite: true}); result != getRefusedRingResult() {
			expected += "later"
		}
		requireContent(t, readerPath, []byte(expected))

		read := asyncRequest{descriptor: openFile(t, readerPath, unix.O_RDWR), data: make([]byte, 2), offset: -1, isRegistered: isRegistered}
		require.Equal(t, 2, runIOURing(t, read))
		if result := runIOURing(t, read); result != getRefusedRingResult() {
			require.Equal(t, "rs", string(read.data))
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
			require.Equal(t, "a", string(readAt(t, descriptor, 1, 1)))
			require.Equal(t, 1, runAIO(t, asyncRequest{descriptor: descriptor, data: make([]byte, 1), offset: 2}))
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
func writeBesideCompletedEntry(t *testing.T, offset, completedOffset int64, completedIndex int, isRegistered bool) (accepted, content string) {
	file := startOutcomeFile(t)
	descriptor := openFile(t, file.path, unix.O_RDWR|unix.O_DIRECT)
	writeAt(t, descriptor, []byte("0123456789"), 0)
	addCompletedEntry := func(submission *ringSubmission, laterEntries []byte) {
		completed := *submission
		completed.Offset = uint64(completedOffset)
		require.NoError(t, getError(binary.Encode(laterEntries[(completedIndex-1)*binary.Size(completed):], binary.NativeEndian, completed)))
	}
	for _, data := range []string{"first", "later"} {
		result := runIOURing(t, asyncRequest{descriptor: descriptor, data: []byte(data), offset: offset, isWrite: true, isRegistered: isRegistered, editSubmission: addCompletedEntry})
		if result != getRefusedRingResult() {
			require.Equal(t, len(data), result)
			accepted += data
		}
	}
	require.NotEmpty(t, accepted)
	content = string(readAt(t, descriptor, len(accepted), 0))
	file.requireContent(t, []byte(content+"0123456789"[len(accepted):]))
	return accepted, content
}

func TestRingWriteAtFilePositionIsNotHiddenByCompletedEntry(t *testing.T) {
	accepted, content := writeBesideCompletedEntry(t, -1, 0, 63, false)
	require.Equal(t, accepted, content)
}

func TestRingWriteWithOffsetSucceedsAfterEntryAtFilePosition(t *testing.T) {
	accepted, _ := writeBesideCompletedEntry(t, 0, -1, 63, false)
	require.Equal(t, "firstlater", accepted)
}

func TestRingWriteAtFilePositionIsNotHiddenByDistantEntry(t *testing.T) {
	accepted, content := writeBesideCompletedEntry(t, -1, 0, 1, false)
	require.Equal(t, accepted, content)
}

func TestRingWriteWithOffsetSucceedsAfterDistantEntryAtFilePosition(t *testing.T) {
	accepted, _ := writeBesideCompletedEntry(t, 0, -1, 1, false)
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
	require.NotEmpty(t, expected)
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
	knownbug.ExpectIntermittentFailure(t, "T98", func() error {
		if expected != content {
			return fmt.Errorf("the file has %q instead of %q", content, expected)
		}
		return nil
	})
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
		descriptor, attemptWrite := prepareRingWrites(t, true)
		require.True(t, attemptWrite(ringIndex, "early", 0))
		require.True(t, attemptWrite(0, "first", -1))
		expected := "first56789"
		if attemptWrite(0, "later", -1) {
			expected = "firstlater"
		}
		require.Equal(t, expected, string(readAt(t, descriptor, 10, 0)))
	}
}

func TestRingWriteWithOffsetSucceedsAfterEntryInOtherRing(t *testing.T) {
	for _, isRegistered := range []bool{false, true} {
		descriptor, attemptWrite := prepareRingWrites(t, isRegistered)
		require.True(t, attemptWrite(1, "early", -1))
		for _, data := range []string{"first", "later"} {
			require.True(t, attemptWrite(0, data, 0))
			require.Equal(t, data+"56789", string(readAt(t, descriptor, 10, 0)))
		}
	}
}
