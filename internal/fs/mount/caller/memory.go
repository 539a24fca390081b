package caller

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"golang.org/x/sys/unix"
)

const (
	// maxSegmentCount is IOV_MAX.
	maxSegmentCount = 1024
)

// ErrBadAddress reports that part of a caller's buffer is not readable.
var ErrBadAddress = fmt.Errorf("buffer of the caller is not fully mapped: %w", unix.EFAULT)

// ReadAt implements io.ReaderAt over the buffer of a write call. It is valid
// while the first request of the call is outstanding, and safe for concurrent
// use. It can block in a page fault on a file of the mount, so the calling
// goroutine must hold no lock that a read request needs.
func (c *Call) ReadAt(destination []byte, offset int64) (int, error) {
	if offset < 0 || offset > c.Length {
		return 0, fmt.Errorf("offset %d is outside a call of %d bytes", offset, c.Length)
	}
	length := int(min(int64(len(destination)), c.Length-offset))
	copiedLength := copy(destination[:length], c.firstData[min(offset, int64(len(c.firstData))):])
	if copiedLength < length {
		segments := sliceSegments(c.segments, offset+int64(copiedLength), length-copiedLength)
		if err := runWithoutDescriptors(func() error { return copySegments(c.threadID, segments, destination[copiedLength:length]) }); err != nil {
			return 0, err
		}
	}
	if length < len(destination) {
		return length, io.EOF
	}
	return length, nil
}

// sliceSegments returns the memory of bytes [offset, offset+length) of the concatenated segments.
func sliceSegments(segments []unix.RemoteIovec, offset int64, length int) []unix.RemoteIovec {
	var slices []unix.RemoteIovec
	for _, segment := range segments {
		skippedLength := min(offset, int64(segment.Len))
		offset -= skippedLength
		if sliceLength := min(length, segment.Len-int(skippedLength)); sliceLength > 0 {
			slices = append(slices, unix.RemoteIovec{Base: segment.Base + uintptr(skippedLength), Len: sliceLength})
			length -= sliceLength
		}
	}
	return slices
}

// readSegments is copySegments for memory that the kernel has already read for the thread's call.
func readSegments(threadID uint32, segments []unix.RemoteIovec, destination []byte) error {
	if hasServedPages.Load() && len(segments) > 0 && !isAnonymousMemory(threadID, segments) {
		return runWithoutDescriptors(func() error { return copySegments(threadID, segments, destination) })
	}
	return copySegments(threadID, segments, destination)
}

// copySegments fills destination, whose length is the total length of the segments, from the memory of a thread.
func copySegments(threadID uint32, segments []unix.RemoteIovec, destination []byte) error {
	if len(destination) == 0 {
		return nil
	}
	local := []unix.Iovec{{Base: &destination[0]}}
	local[0].SetLen(len(destination))
	length, err := unix.ProcessVMReadv(int(threadID), local, segments, 0)
	if errors.Is(err, unix.EFAULT) || (err == nil && length < len(destination)) {
		return ErrBadAddress
	}
	if err != nil {
		return classifyError(fmt.Sprintf("memory of thread %d", threadID), err)
	}
	return nil
}

func readMemory(threadID uint32, address uint64, destination []byte) error {
	return readSegments(threadID, []unix.RemoteIovec{{Base: uintptr(address), Len: len(destination)}}, destination)
}

// readVector returns the array of struct iovec at address in the memory of a thread.
func readVector(threadID uint32, address, segmentCount uint64, isCompat bool) ([]unix.RemoteIovec, error) {
	if segmentCount > maxSegmentCount {
		return nil, fmt.Errorf("%w: its call has %d segments", ErrNotInspectable, segmentCount)
	}
	wordLength := getWordLength(isCompat)
	encoded := make([]byte, int(segmentCount)*2*wordLength)
	if err := readMemory(threadID, address, encoded); err != nil {
		if errors.Is(err, ErrBadAddress) {
			return nil, fmt.Errorf("%w: its vector at %#x is not mapped", ErrNotInspectable, address)
		}
		return nil, err
	}
	segments := make([]unix.RemoteIovec, segmentCount)
	for index := range segments {
		iovec := encoded[index*2*wordLength:]
		segments[index] = newSegment(decodeWord(iovec[:wordLength]), decodeWord(iovec[wordLength:2*wordLength]))
	}
	return segments, nil
}

// getWordLength returns the size of a pointer in a 32-bit program or in a native one.
func getWordLength(isCompat bool) int {
	if isCompat {
		return 4
	}
	return 8
}

func decodeWord(word []byte) uint64 {
	if len(word) == getWordLength(true) {
		return uint64(binary.NativeEndian.Uint32(word))
	}
	return binary.NativeEndian.Uint64(word)
}

// sumLengths returns the number of bytes that the kernel transfers for segments.
func sumLengths(segments []unix.RemoteIovec) (length int64) {
	for _, segment := range segments {
		length = min(length+int64(segment.Len), MaxCallLength)
	}
	return length
}

func newSegment(address, length uint64) unix.RemoteIovec {
	return unix.RemoteIovec{Base: uintptr(address), Len: int(min(length, uint64(MaxCallLength)))}
}
