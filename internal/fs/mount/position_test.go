package mount_test

import (
	"encoding/binary"
	"math"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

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
		if result := runIOURing(t, asyncRequest{descriptor: writer, data: []byte("later"), offset: -1, isRegistered: isRegistered, isWrite: true}); result != -int(unix.EOPNOTSUPP) {
			expected += "later"
		}
		requireContent(t, readerPath, []byte(expected))

		read := asyncRequest{descriptor: openFile(t, readerPath, unix.O_RDWR), data: make([]byte, 2), offset: -1, isRegistered: isRegistered}
		require.Equal(t, 2, runIOURing(t, read))
		if result := runIOURing(t, read); result != -int(unix.EOPNOTSUPP) {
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
			if result := runIOURing(t, asyncRequest{descriptor: descriptor, data: data, offset: -1, isWrite: true}); result != -int(unix.EOPNOTSUPP) {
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
