package caller

import (
	"encoding/binary"

	"golang.org/x/sys/unix"
)

// IsReading reports whether a thread is blocked in read(2) or one of its variants, on the file with device and inode.
func (i *Inspector) IsReading(threadID uint32, device, inode uint64) bool {
	call, err := i.readSystemCall(threadID)
	if err != nil {
		return false
	}
	switch call.number {
	case unix.SYS_READ, unix.SYS_PREAD64, unix.SYS_READV, unix.SYS_PREADV, unix.SYS_PREADV2:
		return verifyFile(Request{ThreadID: threadID, Device: device, Inode: inode}, int32(call.arguments[0])) == nil
	}
	return false
}

// MayCopyFrom reports false if a blocked thread is certainly not in a copy_file_range(2) from an offset in [minOffset, endOffset).
func (i *Inspector) MayCopyFrom(threadID uint32, minOffset, endOffset int64) bool {
	call, err := i.readSystemCall(threadID)
	if err != nil || call.number != unix.SYS_COPY_FILE_RANGE {
		return err != nil
	}
	var offset int64
	if address := call.arguments[1]; address == 0 {
		offset, err = transfer{descriptor: int32(call.arguments[0]), offset: currentPosition}.readOffset(threadID)
	} else {
		var encoded [8]byte
		err = readMemory(threadID, address, encoded[:])
		offset = int64(binary.NativeEndian.Uint64(encoded[:]))
	}
	return err != nil || minOffset <= offset && offset < endOffset
}
